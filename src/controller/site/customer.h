#pragma once

// All that the leader knows of one customer.

#include <memory>

#include "controller/site/divergences.h"
#include "controller/site/failed_targets.h"
#include "controller/site/fleet.h"
#include "controller/site/shadow_lag.h"

namespace perch::controller {

// The places in a term that a move can change. For the standby, see planning/standby.h.
enum class Seat : uint8_t { owner, shadow, gate };
inline constexpr std::array kSeats{Seat::owner, Seat::shadow, Seat::gate};

enum class Phase : uint8_t { queued, copying, handover };

constexpr Role role_for(Seat seat) { return seat == Seat::gate ? Role::io : Role::host; }

std::string_view to_string(Seat seat);
std::string_view to_string(Phase phase);

// Null for a shadow that is absent.
const Process* holder(const Members& members, Seat seat);

// A planned change of one seat. A gate has nothing to copy, and passes through that phase at once.
struct Move {
  std::string from;
  Process to;
  Phase phase = Phase::queued;
  std::optional<Process> source;  // of the copy
  Time since{};                   // in this phase
  Time began_at{};
  std::string_view cause;
  bool is_overdue = false;  // its copy goes on, but has taken too long
};

// Where a seat is to go, because a drain has little room; see planning/errands.h.
struct Errand {
  Process from;
  Process to;
  bool is_due = false;  // until then the seat stays where it is
};

// What an Assign tells a node, so that it is sent only when that changes.
struct Orders {
  Revision revision{};
  Epoch term{};
  size_t earlier = 0;
  Epoch serving{};
  Incarnation copy_from{};
  std::vector<Incarnation> learners;
  Epoch relieve_epoch{};
  bool keeps_pledge = false;
  uint32_t short_hold_s = 0;
  std::vector<Incarnation> unreached;

  bool operator==(const Orders&) const = default;
};

// What has passed between us and one node's present process about this customer.
struct Link {
  Process process;
  std::optional<proto::ReplicaReport> replica;
  std::optional<proto::GateReport> gate;
  Time progress_at{};          // of the replica
  uint64_t bytes_counted = 0;  // of its copy, in the totals
  std::optional<Orders> orders;
  Time term_sent_at{};    // of `orders`, in listening time
  bool released = false;  // so its reports describe something that it is throwing away
  Epoch released_below{};
};

// One customer's part of one node's Usage.
struct Charge {
  Node* node = nullptr;
  int64_t memory = 0;
  bool arriving = false;
  bool leaving = false;
  bool shadow = false;
  int64_t load = 0;
  int64_t sessions = 0;
  std::vector<std::string> partners;
};

// What the hosts have been told; see reserves.h.
struct Reserve {
  std::optional<Process> holder;
  Epoch epoch{};
  Time rests_until{};
};

inline constexpr int64_t kReflectors = 2;
inline constexpr size_t kStrikesUntilQuarantine = 2;

struct Customer {
  CustomerId id{};

  // As decided, which is a few milliseconds ahead of etcd.
  std::shared_ptr<const CustomerRecord> stored;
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

  // As reported.
  std::map<std::string, Link> links;
  uint32_t short_hold_s = 0;        // as in proto::Assign, by its owner's latest report
  Epoch active{};                   // the highest that a gate has let out
  Revision revision_at_owner{};     // that serves at `active`
  Revision revision_at_gate{};      // likewise
  std::optional<Time> stuck_since;  // its latest term has not been running; each new term starts afresh
  std::optional<Time> down_since;   // the first fault from which it has not fully recovered
  Time healthy_at = Time::min();    // no later than that fault; see outages.h
  Time told_at = Time::min();       // the same for all its peers but `untold`, if it is later
  std::vector<uint32_t> untold;

  Time lacks_reflector_since = kNever;  // by its owners' reports
  Time promoted_at = Time::min();
  Epoch promotion_told{};  // in an event
  std::string down_cause;
  Time captured_until = Time::min();

  std::optional<Time> failover_since;  // its shadow has consented to its standby
  bool needs_pledge = false;           // of its owner, while its gate moves to the standby

  // See planning/relief.h.
  std::optional<Time> relief_since;    // its standby is to take over from the gate
  std::vector<Incarnation> unreached;  // hosts that its gate is to ask whether they have a leader
  std::optional<Seat> relieved;        // must change hands before any other can

  std::map<std::string, Incarnation> given_to;  // each host's latest process that we have sent it to
  std::map<Seat, Move> moves;
  std::map<Seat, Errand> errands;
  std::map<std::string, Time> shunned;           // hosts to which a copy failed, and until when
  std::map<std::string, Time> cut_from_standby;  // hosts that it had to leave for that, and until when
  std::string relieves;              // a node that is too busy, and which it has been asked to leave
  std::string held_back;             // why it may have no term of this era yet; see catalog/vacated.h
  std::string obstacle;              // to whatever should happen next
  std::vector<Process> waiting_for;  // one of them must speak, or be proven gone
  Reserve reserve;
  FailedTargets failed_targets;
  bool had_slow_copy = false;  // which was given up for another, since its last move
  Divergences divergences;
  ShadowLag shadow_lag;
  std::vector<Charge> charges;

  [[nodiscard]] const config::Customer& config() const { return stored->config; }
  [[nodiscard]] const std::string& name() const { return config().name; }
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
  [[nodiscard]] int64_t load() const;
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
