#pragma once

// Speaks for a node's thread while that is late, and only for want of CPU time.
//
// The scheduler makes a thread with much to do wait for its share of a busy core, and its heartbeats wait
// with it. The deputy is a thread with next to nothing to do, and so gets the core soon: at once, where it
// may have real-time priority. It sleeps for as long as the node's thread is on time. It does not excuse a
// thread that is blocked or stuck in one round, and it stops with the process.

#include <mutex>
#include <thread>

#include "runtime/descriptor.h"
#include "runtime/lateness.h"
#include "runtime/node.h"
#include "runtime/port.h"

namespace perch::runtime {

class Deputy {
 public:
  // For the calling thread. Notices leave by `socket`. Any answers come by `answers`, which nobody else
  // reads.
  Deputy(int socket, Duration linger, Port* answers = nullptr);
  ~Deputy();

  void set_notices(std::shared_ptr<const BusyNotices> notices);

  // The next round is due at `deadline`. A thread that has not read all of the fabric is late already.
  void end_round(Time now, Time deadline, bool has_caught_up);

  // The thread has been late for a good part of each of the last few seconds.
  [[nodiscard]] bool is_in_demand() const;

 private:
  void arm(Duration after);
  void run(const std::stop_token& stop);
  [[nodiscard]] bool is_stuck() const;
  [[nodiscard]] bool is_overdue() const;
  [[nodiscard]] std::shared_ptr<const BusyNotices> notices();
  void speak(bool is_stuck);
  void read_answers();

  int socket_;
  Port* answers_;
  Lateness lateness_;
  Descriptor timer_;
  Descriptor state_;  // the node's thread's, in /proc
  clockid_t cpu_clock_{};
  std::mutex mutex_;  // an atomic pointer would spin, and keep its holder from the core
  std::shared_ptr<const BusyNotices> notices_;
  std::jthread thread_;
};

}  // namespace perch::runtime
