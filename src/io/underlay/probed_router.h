#pragma once

// One router behind a switch, as one I/O node's probes find it.
//
// A reply shows nothing of its probe but the source MAC address. So a probe comes from one of a few
// addresses, drawn at random, and only its retries come from the same one. A router that cannot hear the
// probes would have to guess, and one that guesses wrong is not believed for a while.
//
// Replies come in order. So once a probe from the next address has been answered, the replies that are still
// missing are lost, and not merely late.

#include "base/random.h"
#include "io/underlay/path_probe.h"
#include "node/loss_meter.h"
#include "node/mtu_search.h"

namespace perch::io {

class ProbedRouter {
 public:
  static constexpr size_t kSmallestMtu = 576;  // a router that answers no probe this long tells nothing

  // What the first reply to the present address shows of the probes from the one before.
  struct Tally {
    int answered = 0;
    int lost = 0;
  };

  explicit ProbedRouter(const ProbeTarget& its_target)
      : target(its_target), mtu(kSmallestMtu, its_target.mtu) {}

  // Returns the number of the address to send it from.
  uint8_t note_probe(Time now, Random& random);

  // Nothing unless the reply shows that the path works now.
  std::optional<Tally> take_reply(Time now, uint8_t address);

  // The path has been down, which says nothing of how much it loses when it is up.
  void forget_losses() { is_counted_ = false; }

  // For a spare that is needed no longer.
  void set_aside() { answered_at_.reset(); }

  [[nodiscard]] int unanswered() const { return unanswered_; }
  [[nodiscard]] bool is_alive() const { return answered_at_ && unanswered_ < kUnansweredIfDead; }
  [[nodiscard]] bool has_answered_since(Time time) const { return answered_at_ && *answered_at_ >= time; }

  // It has been clean since then, every probe has been answered, and there was no gap in which a loss could
  // have gone unseen.
  [[nodiscard]] bool is_sound_since(Time time) const { return answered_at_ && sound_since_ <= time; }

  // The same, whatever it had lost before.
  [[nodiscard]] bool is_unbroken_since(Time time) const { return answered_at_ && unbroken_since_ <= time; }

  // The shortest of its latest ones, as a loss or a queue only adds to it. Nothing until it has answered
  // twice.
  [[nodiscard]] std::optional<Duration> round_trip() const;

  // When the first of the probes that were last answered was sent.
  [[nodiscard]] Time proven_at() const { return proven_at_; }

  // From then on it has been lossy, and has lost more than chance would take from only one of two paths that
  // are alike, or so much that BFD cannot wait for that. Time{} until it has.
  [[nodiscard]] Time beyond_chance_since() const {
    return std::max(lost_while_lossy_at_.front(), heavy_since_);
  }

  // When the latest spell began in which it lost half. Time{} if there has been none since it became lossy.
  [[nodiscard]] Time heavy_since() const { return heavy_since_; }
  [[nodiscard]] bool is_losing_heavily() const {
    return heavy_since_ != Time{} && answers_ - latest_losses_.front().answers_before <= kHeavyLosses + 1;
  }

  // From then on it has lost as much as makes a path lossy.
  [[nodiscard]] Time losing_since() const { return latest_losses_[kHeavyLosses - 3].at; }
  [[nodiscard]] bool has_lost_since(Time time) const { return lost_at_ > std::max(time, Time{}); }

  // With the interval between probes, three retries.
  static constexpr Duration kLongestGap = 80ms;

  ProbeTarget target;
  node::MtuSearch mtu;
  node::LossMeter loss{node::LossMeter::kMostPerSample};  // one short outage leaves it clean

 private:
  static constexpr int kUnansweredIfDead = 2;  // one may be under way

  // The node that is asked about them probes five times as often meanwhile.
  static constexpr size_t kLossesBeyondChance = 5;

  // Loss is heavy once this many probes are lost while no more are answered.
  static constexpr size_t kHeavyLosses = 6;

  struct Loss {
    Time at{};
    uint64_t answers_before = 0;
  };

  void note_loss();

  uint8_t address_ = 0;
  uint8_t previous_address_ = 0;
  std::array<Time, kProbeAddresses> used_at_{};
  int unanswered_ = 0;  // probes since its last reply
  Tally present_;
  Tally previous_;
  bool is_counted_ = false;
  int distrust_ = 0;                    // in probes
  std::optional<uint8_t> wrong_guess_;  // the latest
  std::optional<Time> answered_at_;
  Time asked_at_{};  // first, from the present address
  Time previously_asked_at_{};
  Time proven_at_{};
  Time sound_since_{};
  Time unbroken_since_{};
  Time lost_at_{};  // when the latest probe that was lost was sent
  std::array<Time, kLossesBeyondChance> lost_while_lossy_at_{};  // likewise, the oldest first
  std::array<Loss, kHeavyLosses> latest_losses_{};
  uint64_t answers_ = 0;
  std::array<uint16_t, 16> round_trips_ms_{};  // a ring, by `answers_`
  Time heavy_since_{};
};

}  // namespace perch::io
