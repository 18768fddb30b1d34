#pragma once

// All that the leader knows of one customer.

#include <memory>

#include "controller/site/observed_state.h"
#include "controller/site/planner_state.h"

namespace perch::controller {

inline constexpr int64_t kReflectors = 2;
inline constexpr size_t kStrikesUntilQuarantine = 2;

struct Customer : ObservedState, PlannerState {
  CustomerId id{};

  // As decided, which is a few milliseconds ahead of etcd.
  std::shared_ptr<const CustomerRecord> stored;
  Format format{};  // the oldest that holds `stored`
  TermRecord record;
  bool deleted = false;

  // As committed. Nodes hear of nothing else.
  struct Committed {
    Revision revision{};
    std::shared_ptr<const config::Site> site;
    std::shared_ptr<const CustomerRecord> stored;
    std::optional<Term> term;
    Epoch started{};
  } committed;
  Time revised_at{};  // when `committed.revision` last changed, or this leader began

  [[nodiscard]] const config::Customer& config() const { return stored->config; }
  [[nodiscard]] const std::string& name() const { return config().name; }
  // A border is placed, moved and repaired as a customer is, but is not listed or counted as one.
  [[nodiscard]] bool is_border() const { return config::is_border_name(name()); }
  [[nodiscard]] const Members* latest() const { return record.term ? &record.term->members : nullptr; }

  [[nodiscard]] Revision revision_in_effect() const { return std::min(revision_at_owner, revision_at_gate); }

  // Host crashes that count against it, and where they leave it free to sit; see quarantine.h.
  [[nodiscard]] size_t strikes() const { return record.crashes.size() - record.pardoned; }
  [[nodiscard]] bool belongs(const Node& host, Seat seat) const;

  // The term that holds `active`, and the host that speaks in it.
  [[nodiscard]] const Members* running() const;
  [[nodiscard]] const Process* serving() const;

  // The running term's shadow, unless it has been promoted.
  [[nodiscard]] const Process* standing_shadow() const;

  // Who has the seat in the running term, if anybody.
  [[nodiscard]] const Process* seated(Seat seat) const;

  // Unless the seat has changed hands since it was given.
  [[nodiscard]] const Errand* errand(Seat seat) const;

  // No host has been seen serving in the latest term.
  [[nodiscard]] bool pending() const;

  // It is in quarantine, and its last owner ended before it was seen to serve.
  [[nodiscard]] bool keeps_crashing() const;

  [[nodiscard]] bool in_any_term(const Process& process) const;
  [[nodiscard]] const Move* move(Seat seat) const;
  [[nodiscard]] const Link* link(const Process& process) const;
  [[nodiscard]] const proto::ReplicaReport* replica(const Process& host) const;
  [[nodiscard]] const proto::GateReport* gate_report(const Process& gate) const;
  [[nodiscard]] const proto::ReplicaReport* owner_report() const;
  [[nodiscard]] bool has_copy(const Process& host) const;
  [[nodiscard]] bool in_step(const Process& host) const;
  [[nodiscard]] bool recovering() const;

  // What one copy needs, or will once the expected routes have come.
  [[nodiscard]] int64_t footprint() const;
  [[nodiscard]] int64_t table_bytes() const;  // the same, at its gate and at its standby

  // What its hosts keep free beside that, if they can. A border grows with its site, and while it is copied
  // it holds the pages that change twice, and as much journal as its own size.
  [[nodiscard]] int64_t reserved_bytes() const { return is_border() ? 2 * footprint() : 0; }

  // What it costs the host with that seat. A border's shadow must be able to do its owner's work.
  [[nodiscard]] int64_t cpu_us_per_s(Seat seat) const {
    return seat == Seat::owner || is_border() ? cpu_at_owner : cpu_at_shadow;
  }

  // Packets a second, for a node of that role that serves it. Never zero.
  [[nodiscard]] int64_t load(Role role) const;

  // The largest and the busiest customers choose their nodes first, while there is most room.
  [[nodiscard]] int64_t weight() const;
  [[nodiscard]] int64_t sessions() const { return std::ssize(config().neighbours) + kReflectors; }
};

// Visits every member of every term, repeating those that are in several.
void for_each_member(const Term& term, auto visit) {
  term.for_each_term([&](const Members& members) {
    members.for_each_io_node(visit);
    members.for_each_host(visit);
  });
}

// We do not hear that host, and it has itself told the gate that it has its seat and no leader. So the fault
// is not in our hearing.
bool lacks_leader(const Customer& customer, const Process& host, const Fleet& fleet);

// As far as anyone has told us, frames pass through its gate and an owner answers.
bool is_served(const Customer& customer, const Fleet& fleet);

// We hear neither its gate nor its owner, and nothing says that one of them has stopped: others hear them, or
// we hear nobody. So whether it is served is not known.
bool is_out_of_sight(const Customer& customer, const Fleet& fleet, Time now);

// A host that has crashed is back in a moment to say whose fault it was, which decides where the customer may
// go next. This holds for a short while after `fault_at`, until all its hosts are heard.
bool awaits_blame(const Customer& customer, const Fleet& fleet, Time fault_at, Time now);

// It is served, and would keep its sessions if the owner died. Owner, shadow and gate must all say so, and be
// heard: each knows something that the others do not.
bool has_shadow_in_step(const Customer& customer, const Fleet& fleet);

// The same, by fresh reports.
bool has_fresh_shadow(const Customer& customer, const Fleet& fleet, Time now);

// A solo is a node of its own, but dies with its host.
bool share_a_host(const Process& a, const Process& b);

// In a site that has hosts on another. Either may be null. Placement avoids this but never forbids it, as
// such a shadow is better than none.
bool share_a_machine(const Process* a, const Process* b, const Fleet& fleet);

// Its standby holds the running term and the config, and reaches the gate, the hosts and the switches.
bool has_ready_standby(const Customer& customer, const Fleet& fleet);

// With the gate and both hosts. The term must have a standby.
bool is_standby_in_touch(const Members& members, const Fleet& fleet);

// A host has left the running term for the standby, which has not taken over.
bool has_begun_failover(const Customer& customer);

// It has both, by fresh reports, and its two copies do not share a machine.
bool is_protected(const Customer& customer, const Fleet& fleet, Time now);

// The same, but on any machines, and with no standby in a site that has too few undrained I/O nodes for one.
bool is_protected_as_site_allows(const Customer& customer, const Fleet& fleet, Time now);

}  // namespace perch::controller
