#pragma once

#include "controller/site/fleet.h"

namespace perch::controller {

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
  Epoch mac_sequence_floor{};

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
  uint64_t admission = 0;  // of the config that it was last sent, if any; see config/admission_digest.h
  Time term_sent_at{};     // of `orders`, in listening time
  bool released = false;   // so its reports describe something that it is throwing away
  Epoch released_below{};
};

// Packets a second. The owner gets only those that the gate does not forward by its table.
struct Traffic {
  int64_t at_gate = 0;
  int64_t at_owner = 0;

  [[nodiscard]] int64_t at(Role role) const { return role == Role::io ? at_gate : at_owner; }
};

struct Failover {
  Process from;
  Process to;
  Epoch epoch{};
};

// The part of a customer that follows from what its nodes report.
struct ObservedState {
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
  Time served_at = Time::min();          // as `healthy_at`, but it may have been recovering
  std::vector<Incarnation> lost_spares;  // its shadow and its standby, if an incident has their loss

  Time active_since = Time::min();
  Traffic traffic;
  int64_t cpu_at_owner = 0;  // in microseconds a second, as of the same time
  int64_t cpu_at_shadow = 0;
  uint64_t routes = 0;   // by its owner, as of the same time; none for a border
  Traffic peak_traffic;  // when the site was last at its busiest; see planning/headroom.h

  Time lacks_reflector_since = kNever;  // by its owners' reports
  Time promoted_at = Time::min();
  Epoch promotion_told{};  // in an event
  std::optional<Failover> untold_failover;
  std::string down_cause;
  Time captured_until = Time::min();
  std::optional<std::string> last_read_counts;   // serialized proto::Counts; see counter_relay.h
  std::pair<Epoch, std::string> copy_of_counts;  // the same, with its last term
};

}  // namespace perch::controller
