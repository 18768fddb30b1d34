#pragma once

// A term that its gate has not started: what its members have said, and the fencing of the terms before it.

#include "ownership/term_fencing.h"

namespace perch::ownership {

class PendingTerm {
 public:
  // `terms` holds `members`, or its parent if it is a standby term. `started` is as for TermFencing.
  PendingTerm(SignalPort port, const Term& terms, Members members, Epoch started);

  void on_ready(Time now, const Process& from, const Ready& ready);
  void on_leave_ack(Time now, const Process& from, const LeaveAck& ack);

  // For a standby term: the parent's gate has the worse paths to the switches.
  void on_gate_wants_to_leave(Time now);

  // The gate pursues a term only while a member keeps asking for it, or once there is no way back.
  [[nodiscard]] bool is_wanted(Time now) const { return now < wanted_until_ || fencing_.is_committed(); }

  // The epoch at which the term may start now, if it may. No owner may have less config than `revision`.
  std::optional<Epoch> poll(Time now, Revision revision, const SwitchPaths& paths);

  [[nodiscard]] const Members& members() const { return members_; }
  [[nodiscard]] const Inheritance& inheritance() const { return fencing_.inheritance(); }
  [[nodiscard]] std::vector<std::string> waiting_for() const;

 private:
  enum class Kind : uint8_t { committed, standby };

  [[nodiscard]] const Ready* ready_of(const Process& member) const;
  [[nodiscard]] bool is_ready_or_down(const std::optional<Process>& member) const;
  [[nodiscard]] Revision assigned_to(const Process& host) const;
  [[nodiscard]] TermFencing::Approach approach(Time now) const;
  void check_standby(Time now);
  [[nodiscard]] std::optional<Epoch> first_epoch(Time now, Revision revision) const;

  SignalPort port_;
  Members members_;
  Kind kind_;
  std::vector<Incarnation> hosts_;  // of this term and the earlier ones
  TermFencing fencing_;
  std::map<Incarnation, Ready> ready_;
  std::map<Incarnation, Revision> assigned_;
  Time wanted_until_{};
  Time gate_wants_to_leave_until_{};
  Time check_standby_at_{};
};

}  // namespace perch::ownership
