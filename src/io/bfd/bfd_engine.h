#pragma once

// Runs the BFD sessions that are Up, for all customers whose gate this is. README.md has the rules.

#include <absl/container/btree_set.h>

#include "base/metrics.h"
#include "fib/stream.h"
#include "io/customer.h"
#include "io/datapath/egress.h"
#include "node/agenda.h"

namespace perch::io {

class Reachability;

class BfdEngine {
 public:
  // A customer is woken on `agenda` if follow() or its table should look at it again.
  BfdEngine(node::Fabric& fabric, runtime::Network& network, Egress& egress, Reachability& paths,
            node::Agenda& agenda, uint64_t seed)
      : fabric_(fabric), network_(network), egress_(egress), paths_(paths), agenda_(agenda), random_{seed} {}

  // These are from an owner that may write the customer's table in that epoch.
  void on_offer(Customer& customer, Epoch epoch, const fib::Offer& offer);
  void on_message(Time now, const node::Link& owner, Customer& customer, const fib::BfdMessage& message);
  void on_owners_packet(Customer& customer, Epoch epoch, const wire::Frame& frame);

  enum class Fate : uint8_t {
    passed,   // on to the policer, and then the sandbox
    taken,    // the sandbox has nothing to learn from it
    refused,  // it is over the customer's limit
  };

  // For each control frame.
  Fate take(Time now, Customer& customer, const Circuit& circuit, const wire::Frame& frame) {
    return !customer.bfd.empty() && customer.bfd.runs_since ? hear(now, customer, circuit, frame)
                                                            : Fate::passed;
  }

  // After any change of the customer's steering, lease or members. Returns whether its sessions would outlast
  // a silent owner.
  bool follow(Time now, Customer& customer);
  void forget(Customer& customer);

  Time poll(Time now);
  void measure(Metrics& metrics) const;

 private:
  struct Round;

  Fate hear(Time now, Customer& customer, const Circuit& circuit, const wire::Frame& frame);
  void read_kernel(Time now, Customer& customer, BfdSession& session);
  void leave_kernel(Time now, Customer& customer, BfdSession* session);
  void apply(Time now, Customer& customer, Epoch epoch, const fib::BfdChanges& changes);
  void store(Time now, Customer& customer, const fib::BfdEntry& entry);
  void begin(Time now, BfdSession& session);
  void end(Time now, Customer& customer, BfdSession& session, fib::BfdEntry::Ending how);
  void run(Time now, Customer& customer);
  Time detect(Round& round, BfdSession& session);
  Time transmit(Round& round, BfdSession& session);
  void send(Round& round, const BfdSession& session, wire::BfdPacket packet);
  void tell_owner(const Round& round);
  void wake(Customer& customer, Time at);
  Time clock(Time now);

  node::Fabric& fabric_;
  runtime::Network& network_;
  Egress& egress_;
  Reachability& paths_;
  node::Agenda& agenda_;
  Random random_;
  absl::btree_set<std::pair<Time, CustomerId>> due_;  // each customer's `poll_at`
  absl::flat_hash_map<CustomerId, Customer*> customers_;
  Time ran_at_{};
  Time promised_at_ = kNever;
  Duration stalled_{};  // in all
  uint64_t sent_ = 0;
  uint64_t taken_ = 0;
  uint64_t taken_in_kernel_ = 0;
};

}  // namespace perch::io
