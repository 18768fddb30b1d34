#pragma once

// A broadcast is copied for each switch of its circuit, so a few bundles can hold more work than a gate may
// do between two heartbeats. The copies for wide circuits therefore have one pace for the whole gate. What
// exceeds it waits here, and the customers get equal shares of the copies.
//
// The first broadcast on a circuit is the one that tells its switches of a new gate. So every customer's
// first broadcasts leave before anybody's later ones, and they are never dropped: when their permit has run
// out, they wait for the owner's next frame to renew it.

#include <deque>
#include <map>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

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
    size_t copies = 0;      // filled in here
    bool is_first = false;  // likewise
  };

  // Whether a broadcast may leave at once. If so, it is noted as having left.
  [[nodiscard]] bool try_to_pass(Time now, Customer* customer, Vni circuit);
  void charge(Time now, size_t copies) { pace_.charge(now, kPace, copies); }

  // The repeat of a frame that still waits only renews its permit.
  void add(Waiting broadcast, size_t copies);
  // Also hands out those that have expired, to be refused.
  std::optional<Waiting> take_due(Time now);
  [[nodiscard]] Time next_deadline() const;

  // Takes back a first broadcast that the gate has refused. All of that customer's then wait for renew().
  void suspend(Time now, Waiting broadcast);

  // The suspended customers, whose owners are to be made to speak. Each is named again until its owner has.
  std::vector<Customer*> take_due_prompts(Time now);

  // The gate has let a frame of the owner's out under this permit.
  [[nodiscard]] bool wants_permits() const { return !first_.empty(); }
  void renew(Customer* customer, const Permit& permit);

  // This node is not the customer's gate any more.
  void forget(Customer* customer);

 private:
  // A copy takes 2 to 3 µs, so the burst is a step of 3 ms.
  static constexpr Rate kPace{200'000, 5ms};

  // Self-clocked fair queueing: a customer's turn is due when `share_`, which counts copies, has reached its
  // key.
  class FairQueue {
   public:
    [[nodiscard]] bool empty() const { return queues_.empty(); }
    [[nodiscard]] bool has_turns() const { return !turns_.empty(); }
    [[nodiscard]] bool contains(const Waiting& broadcast) const;

    void push(Waiting broadcast);

    // After either, the customer has no turn until schedule() gives it one, that many copies from now.
    Waiting pop();
    void suspend(Customer* customer);
    void schedule(Customer* customer, size_t copies);

    void erase(Customer* customer);

   private:
    using Turns = std::multimap<uint64_t, Customer*>;
    struct Entry {
      Permit permit;
      size_t copies = 0;
    };
    struct Queue {
      using Entries = std::map<std::pair<Vni, Buffer>, Entry>;
      Entries entries;
      std::deque<Entries::iterator> order;
      std::optional<Turns::iterator> turn;
    };

    std::map<Customer*, Queue> queues_;
    Turns turns_;
    uint64_t share_ = 0;
  };

  struct Announced {
    absl::flat_hash_set<Vni> circuits;  // whose first broadcasts have left or wait
    Permit permit;                      // the latest, which all of those share
  };

  [[nodiscard]] Time due_at() const;

  TokenBucket pace_;
  FairQueue first_;
  FairQueue later_;
  absl::flat_hash_map<Customer*, Announced> announced_;
  std::vector<Customer*> suspended_;
  Time prompt_at_{};
};

}  // namespace perch::io
