#pragma once

// A broadcast is copied for each switch of its circuit, so a few bundles can hold more work than a gate may
// do between two heartbeats. The copies for wide circuits therefore have one pace for the whole gate. What
// exceeds it waits here, and the customers get equal shares of the copies.

#include <map>

#include "base/token_bucket.h"
#include "wire/frame.h"

namespace perch::io {

struct Customer;

class Broadcasts {
 public:
  // On a circuit with no more switches, the copies cost about what reading the frame did.
  static constexpr size_t kFewSwitches = 4;
  // Even so, a customer with more circuits has too many to announce at once.
  static constexpr size_t kFewCircuits = 16;

  // What the gate checks again when the frame's turn has come.
  struct Permit {
    Incarnation sender{};
    Epoch epoch{};
    Time expires_at{};
  };
  struct Waiting {
    Customer* customer = nullptr;
    Vni circuit{};
    Buffer frame;
    Permit permit;
  };

  [[nodiscard]] bool may_pass(Time now) const { return turns_.empty() && pace_.is_ready(now, kPace); }
  void charge(Time now, size_t copies) { pace_.charge(now, kPace, copies); }

  // The repeat of a frame that still waits only renews its permit.
  void add(Waiting broadcast, size_t copies);
  // Also hands out those that have expired, to be dropped.
  std::optional<Waiting> take_due(Time now);
  [[nodiscard]] Time next_deadline() const { return turns_.empty() ? kNever : pace_.ready_at(kPace); }

 private:
  // A copy takes 2 to 3 µs, so the burst is a step of 3 ms.
  static constexpr Rate kPace{200'000, 5ms};

  struct Entry {
    Permit permit;
    size_t copies = 0;
  };
  struct Queue {
    using Entries = std::map<std::pair<Vni, Buffer>, Entry>;
    Entries entries;
    std::map<uint64_t, Entries::iterator> order;  // by place
  };

  TokenBucket pace_;
  std::map<Customer*, Queue> queues_;
  // Self-clocked fair queueing: a turn is due when `share_`, which counts copies, has reached its key.
  std::multimap<uint64_t, Customer*> turns_;
  uint64_t share_ = 0;
  uint64_t next_place_ = 0;
  // A circuit whose frame has expired keeps that place for its next one. Each repeat begins with the same
  // circuits, so the last ones would otherwise miss them all.
  std::map<std::pair<Customer*, Vni>, uint64_t> kept_places_;
};

}  // namespace perch::io
