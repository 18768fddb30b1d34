#pragma once

// A gate's proof that all earlier terms are dead, so that it may start the next (rules 2 to 4, 6, 8 and 10).
//
// The terms are taken newest first. To leave a term that never started harms nobody, and a term that did
// start had outlived all before it. So the term that serves the customer is always the last to be asked, and
// an attempt that stalls leaves that term alone. A gate asks itself as it would ask any other gate.

#include <map>

#include "ownership/given_grants.h"

namespace perch::ownership {

// What the dead terms hand down to the next.
struct Inheritance {
  Position high_water_mark;  // the highest position that can have left the site
  Incarnation holder{};      // the host that is known to have the journal up to there, if any is
  Time expires_at{};         // until then an old gate could still let the holder's frames out
  Time fault_at = kNever;    // the first fault from which the customer has not recovered
  bool handed_over = false;  // the holder had the marker, for this very term
};

// When each gate's lease will have run out.
using LeaseEnds = std::vector<std::pair<Incarnation, Time>>;

// What an I/O node knows of other gates' leases without asking their members.
struct EarlierLeases {
  GivenGrants own_grants;  // as a standby
  LeaseEnds from_leader;   // as of the latest term's first Assign
};

class TermFencing {
 public:
  // `started` is the latest term that this gate has itself started.
  TermFencing(SignalPort port, const Term& terms, Epoch next, Epoch started, EarlierLeases& leases);

  // Returns whether it is a member's word on a term that has yet to be fenced.
  bool on_leave_ack(Time now, const Process& from, const LeaveAck& ack);

  // How to ask the members of the earlier terms.
  struct Approach {
    bool in_step = false;  // as in LeaveRequest
    Revision assigned{};
    SwitchPaths paths;
    Incarnation owner{};
    Incarnation likely_owner{};  // is asked after the other host
    bool gate_wants_to_leave = false;
    bool is_for_paths = false;            // as in LeaveRequest
    Epoch served{};                       // the latest at which a host says that it was the owner
    bool is_unpledged = false;            // this node, as a standby, to the gate that it is to replace
    std::vector<Incarnation> lost_gates;  // by the next owner's word
  };

  // Asks whoever has still to answer. Returns true once every earlier term is dead.
  bool poll(Time now, const Approach& approach);

  [[nodiscard]] const Inheritance& inheritance() const { return inheritance_; }

  // A term is dead but for its gate's lease, which lasts until then. Otherwise kNever.
  [[nodiscard]] Time awaits_lease_until() const { return awaits_lease_until_; }

  // The term that served the customer has lost its gate or its owner to this one, so there is no way back.
  [[nodiscard]] bool is_committed() const;

  // Some member has left a term for this one.
  [[nodiscard]] bool has_begun() const;

  [[nodiscard]] std::vector<std::string> waiting_for() const;

 private:
  struct Earlier {
    Members members;
    std::optional<Members> parent;  // of a standby term that may not have started
    Time dead_since = kNever;       // but for its gate's lease
  };

  struct Answer {
    LeaveAck ack;
    Time heard_at;
    Time expires_at;
    Time fault_at;
    bool is_credible = true;
  };

  [[nodiscard]] const Answer* answer(const Members& term, const Process& member) const;
  [[nodiscard]] const Answer* evidence(const Members& term, const Process& host) const;
  [[nodiscard]] bool is_credible(const Members& term, const Process& host, const LeaveAck& ack) const;
  [[nodiscard]] bool is_out(const Members& term, const Process& member) const;
  [[nodiscard]] bool has_consented(const Members& term, const Process& member) const;
  [[nodiscard]] bool has_vetoed(const Members& term, const Process& member) const;
  [[nodiscard]] bool has_promoted_shadow_left(const Members& term) const;
  [[nodiscard]] bool is_shadow_barred(const Members& term) const;
  [[nodiscard]] bool is_shadow_unused(const Members& term) const;
  [[nodiscard]] const Answer* shadows_evidence(const Members& term) const;
  [[nodiscard]] bool is_vetoed(const Members& parent) const;

  void note_proof(Time now, const Members& term);
  [[nodiscard]] bool may_be_running(Time now, const Members& term) const;
  bool settle(Time now, Earlier& term);
  [[nodiscard]] bool is_dead_by_hosts(Time now, const Members& term) const;
  bool has_lease_ended(Time now, const Members& term, Time ends_at);
  Time lease_end_by_grantors(Time now, const Members& term);
  Time lease_end_if_gone(Time now, const Process& member);
  void take_evidence(const Answer& answer);
  void take_hosts_evidence(Time dead_since, const Members& term);
  [[nodiscard]] Time expiry(Time dead_since, const Members& term) const;

  void ask(Time now, const Earlier& term, const Approach& approach);
  [[nodiscard]] const Process* stopped_owner(const Members& term) const;
  [[nodiscard]] bool is_standbys_turn(Time now, const Members& parent) const;
  void ask_for_consent(const Members& parent, const Approach& approach);
  void ask_members(const Members& term, const Approach& approach);
  void ask_hosts(const Members& term, const Approach& approach);
  [[nodiscard]] bool is_said_to_be_lost(const Process& gate, const Approach& approach) const;
  [[nodiscard]] bool may_ask_hosts(const Members& term, const Approach& approach) const;
  void send(const Members& term, const Process& member, const Approach& approach);

  SignalPort port_;
  Term terms_;
  Epoch next_;
  bool is_unpledged_ = false;
  Epoch parent_{};                  // if `next_` is a standby term
  Epoch oldest_{};                  // that is listed, if this gate knows nothing of what came before it
  std::vector<Earlier> remaining_;  // oldest first
  std::map<std::pair<Epoch, Incarnation>, Answer> answers_;
  std::map<Epoch, Time> proven_at_;  // when each term was first seen to be dead by rule 2 alone
  EarlierLeases* leases_;
  std::map<Incarnation, Time> gone_at_;  // when each process was first seen to be gone
  Time awaits_lease_until_ = kNever;
  Inheritance inheritance_;
  Time ask_at_{};
  bool asked_in_step_ = false;
};

}  // namespace perch::ownership
