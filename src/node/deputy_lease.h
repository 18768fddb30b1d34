#pragma once

// Lets a gate's kernel go on forwarding while the gate's thread is kept from its core.
//
// The deputy then puts a stamp into each busy notice. A peer extends its leases from that stamp, as from any
// other, and answers with a renewal. The deputy checks its seal and copies it to the tables. So a lease still
// comes only from its grantor, and ends with the process.

#include <atomic>
#include <functional>
#include <mutex>

#include "ownership/timing.h"
#include "wire/fabric.h"

namespace perch::node {

// Shared by the node's thread and its deputy, either of which may let go of it first.
class DeputyLease {
 public:
  using Renew = std::function<void(Incarnation grantor, const wire::LeaseRenewal&)>;

  explicit DeputyLease(Renew renew) : renew_(std::move(renew)) {}

  // For the node's thread. It must hold the lock while it changes what `renew` reads.
  void ask_until(Time until) { asks_until_ = until; }
  // Until when the deputy has asked without a gap, since the last call.
  Time take_cover(Time now) { return covered_until_.exchange(now); }
  [[nodiscard]] std::unique_lock<std::mutex> lock() { return std::unique_lock(mutex_); }
  void close() {
    const auto held = lock();
    renew_ = nullptr;
  }

  // For the deputy, which must never wait for the thread that it speaks for.
  [[nodiscard]] bool asks_at(Time now) {
    if (now > asks_until_.load()) return false;
    Time last = covered_until_.load();
    if (now > last && now - last <= ownership::kLongestLease)
      covered_until_.compare_exchange_strong(last, now);
    return true;
  }
  void renew(Incarnation grantor, const wire::LeaseRenewal& renewal) {
    const std::unique_lock held(mutex_, std::try_to_lock);
    if (held && renew_) renew_(grantor, renewal);
  }

 private:
  std::mutex mutex_;
  Renew renew_;
  std::atomic<Time> asks_until_{};
  std::atomic<Time> covered_until_{};
};

}  // namespace perch::node
