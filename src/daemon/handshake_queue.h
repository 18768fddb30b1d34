#pragma once

// Bounds the CPU time that strangers can make a server spend on TLS handshakes, and shares it among their
// addresses. For any number of threads.

#include <condition_variable>
#include <functional>
#include <list>
#include <mutex>

#include "base/time.h"

namespace perch::daemon {

class HandshakeQueue {
 public:
  struct Limits {
    size_t at_once = 4;
    int percent_of_core = 25;
    Duration burst = 2s;  // the share of this much time may be used at once
  };

  explicit HandshakeQueue(Limits limits) : limits_(limits) {}

  // Waits until a handshake may begin. Addresses take turns. Of one address the newest goes first, as it is
  // the least likely to be given up before it ends. False if `give_up`, which is asked now and then.
  bool enter(uint32_t address, const std::function<bool()>& give_up);
  void leave();

  void charge(Duration cpu_time);

  [[nodiscard]] size_t waiting() const;

 private:
  struct Address {
    uint32_t value;
    std::list<std::condition_variable*> waiters;  // the newest first
  };

  void wake_next();

  const Limits limits_;
  mutable std::mutex mutex_;
  std::list<Address> addresses_;  // the next first
  size_t running_ = 0;
  Time affordable_at_ = Time::min();
};

}  // namespace perch::daemon
