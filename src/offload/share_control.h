#pragma once

// Finds the rate to which each customer is held on one core; see fib/fair_share.h.
//
// Linux polls a receive queue for 64 packets at a time, and counts the polls of each core. A queue *stands*
// if they are all full. That holds for any driver, whereas cards count their own drops late, or not at all.
//
// There is no rate until a queue has stood on a core with no idle time. The rate falls for as long as that
// goes on. It rises while somebody is held back and the queue leaves the core over an eighth of its time.
// Between the two it rests, so the queue is not filled again to find out what it can take.

#include "base/time.h"

namespace perch::offload {

class ShareControl {
 public:
  static constexpr Duration kInterval = 10ms;
  static constexpr double kLeastRate = 5000;

  // What has happened on the core since the last sample.
  struct Sample {
    Duration span{};
    uint64_t packets = 0;
    uint64_t shed = 0;  // of those
    uint64_t polls = 0;
    uint64_t polled = 0;          // the packets of those, whoever they were for
    bool has_overflowed = false;  // a queue of the kernel's own, as with RPS
    bool has_idled = false;
    bool has_run_threads = false;

    [[nodiscard]] bool has_full_polls() const;
  };

  void on_sample(const Sample& sample);

  // In packets a second. Zero is unlimited.
  [[nodiscard]] double rate() const { return rate_; }

  // It has been shedding for longer than a burst lasts.
  [[nodiscard]] bool is_overloaded() const;

 private:
  [[nodiscard]] bool is_standing(const Sample& sample) const;

  double rate_ = 0;
  uint64_t turns_of_threads_ = 0;  // samples in a row in which they have run
  Duration stood_for_{};
  Duration busy_for_{};  // since it last had time for anything else
  Duration spell_{};     // of shedding without a break
  Duration shedding_for_{};
  Duration calm_for_{};
};

}  // namespace perch::offload
