#pragma once

// A term that its gate has not started: what its members have said, and the fencing of the terms before it.

#include "ownership/pledges.h"
#include "ownership/term_fencing.h"

namespace perch::ownership {

class PendingTerm {
 public:
  // `terms` holds `members`, or its parent if it is a standby term. `started` is as for TermFencing.
  PendingTerm(SignalPort port, const Term& terms, Members members, Epoch started, EarlierLeases& leases);

  void on_ready(Time now, const Process& from, const Ready& ready);
  // As in TermFencing.
  bool on_leave_ack(Time now, const Process& from, const LeaveAck& ack);

  void on_pledged(const Process& from, const Pledged& pledged) { pledges_.on_pledged(from, pledged); }

  // For a standby term: the parent's gate has the worse paths to the switches.
  void on_gate_wants_to_leave(Time now, const StandbyCheck& check);

  // The gate pursues a term only while a member keeps asking for it, or once there is no way back.
  [[nodiscard]] bool is_wanted(Time now) const { return now < wanted_until_ || fencing_.is_committed(); }

  // What the gate knows of the customer's config.
  struct Revisions {
    Revision noted{};  // no owner may have less (rule 7)
    Revision own{};
    bool is_in_use = false;  // it is the customer's gate already
    bool awaits_table = false;
    Duration bfd_silence = Duration::max();  // that `own` allows
    uint64_t admission = 0;                  // of `own`, as in Ready
  };

  // The epoch at which the term may start now, if it may. `has_worse_paths` than the gate of a standby term's
  // parent.
  std::optional<Epoch> poll(Time now, const Revisions& revisions, const SwitchPaths& paths,
                            bool has_worse_paths, const Pledge& pledge);

  [[nodiscard]] const Members& members() const { return members_; }
  [[nodiscard]] const Inheritance& inheritance() const { return fencing_.inheritance(); }
  [[nodiscard]] Time awaits_lease_until() const { return fencing_.awaits_lease_until(); }
  [[nodiscard]] const Pledges& pledges() const { return pledges_; }
  [[nodiscard]] Revision assigned_to(const Process& host) const;
  [[nodiscard]] std::vector<std::string> waiting_for() const;

 private:
  enum class Kind : uint8_t { committed, standby };

  [[nodiscard]] const Ready* ready_of(const Process& member) const;
  [[nodiscard]] bool is_ready_or_down(const std::optional<Process>& member) const;
  [[nodiscard]] TermFencing::Approach approach(Time now) const;
  void note_wanted(Time now);
  [[nodiscard]] bool lacks_config(const Revisions& revisions) const;
  [[nodiscard]] Duration wait_if_stale(const Revisions& revisions) const;
  void check_standby(Time now);
  [[nodiscard]] std::optional<Epoch> first_epoch(Time now, const Revisions& revisions) const;

  SignalPort port_;
  Members members_;
  Kind kind_;
  Process parents_gate_;            // of a standby term
  std::vector<Incarnation> hosts_;  // of this term and the earlier ones
  TermFencing fencing_;
  Pledges pledges_;
  std::map<Incarnation, Ready> ready_;
  std::map<Incarnation, Revision> assigned_;
  Revision noted_by_gate_{};  // of the parent
  Epoch served_{};            // the latest epoch at which a member says that a host was the owner
  Duration hosts_bfd_silence_ = Duration::max();
  std::pair<Revision, uint64_t> latest_admission_;  // of the latest config that a member has spoken of
  Time wanted_since_{};
  Time wanted_until_{};
  Time gate_wants_to_leave_until_{};
  Time relieves_gate_until_{};  // whatever its paths
  Time check_standby_at_{};
};

}  // namespace perch::ownership
