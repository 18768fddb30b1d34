#pragma once

// An I/O node's part in one customer's ownership, as its gate or its standby. The node runs at most one term,
// and decides where inbound frames go and whose frames leave. docs/ownership.md has the rules and the
// diagrams. A GateFsm lasts as long as its process, as it must remember which terms it has left.

#include <absl/functional/function_ref.h>

#include "ownership/active_term.h"
#include "ownership/handover.h"
#include "ownership/lease.h"
#include "ownership/left_terms.h"
#include "ownership/notices.h"
#include "ownership/pending_term.h"
#include "ownership/timing.h"
#include "wire/fabric.h"

namespace perch::ownership {

struct Steering {
  enum class Kind : uint8_t {
    closed,
    open,   // to `owner` at `epoch`
    hold,   // until the steering changes
    relay,  // to the next gate, which is `owner`
  };
  Kind kind = Kind::closed;
  Epoch epoch{};
  const Process* owner = nullptr;
  bool is_owner_in_doubt = false;  // so data packets should not go there yet
};

// The leases that the leader had given when it assigned a term (rule 12).
struct LeadersLeases {
  wire::LeaseRenewal own;
  LeaseEnds of_earlier_gates;
};

class GateFsm {
 public:
  enum class State : uint8_t {
    idle,          // runs no term; a standby waits here
    active,        // runs a term
    handing_over,  // runs a term, and holds the frames while the marker goes round
    left,          // has left its term, and holds or relays the frames for the next
  };

  explicit GateFsm(SignalPort port) : port_(port) { port_.loopback = &loopback_; }
  GateFsm(const GateFsm&) = delete;

  // `outage` is nothing for a customer that has never been served.
  void assign(Time now, const Term& term, std::optional<Duration> outage, const LeadersLeases& leases = {});

  // Null while this node keeps no table of the customer's.
  void attach(TableControl* table);

  // While this node's table is still being loaded, it asks no working gate for a planned handover.
  void await_table(bool awaits) { awaits_table_ = awaits; }

  // The silence that the customer's fastest BFD session allows.
  void set_bfd_silence(Duration silence) { bfd_silence_ = hosts_bfd_silence_ = silence; }
  // The same, for a host's silence. It has no end while the gate runs the sessions (rule 13).
  void set_hosts_bfd_silence(Duration silence) { hosts_bfd_silence_ = silence; }
  // Of the config that this node runs.
  void set_revision(Revision revision) { own_revision_ = revision; }
  void set_admission(uint64_t digest) { admission_ = digest; }

  // The leader had assigned nothing later than `revision` when this node's clock read `time`. So whoever
  // spoke of a later one well before then was lying.
  void limit_revision(Revision revision, Time time);

  // No leader could be relied on to give the shadow the customer, so the owner's pledge is held in advance.
  void keep_pledge(bool keep) { keeps_pledge_ = keep; }

  void set_leaderless(bool is_leaderless) { is_leaderless_ = is_leaderless; }

  // The hosts that the leader does not reach, and those to which they may give a copy.
  void pass_on(std::vector<Incarnation> unreached, std::vector<Notice::Learner> learners) {
    notices_.set(std::move(unreached), std::move(learners));
  }

  void pass_on_deletion() { notices_.note_deletion(); }

  void set_paths(SwitchPaths paths) { paths_ = std::move(paths); }

  // Leaves every term below `started`. False, with nothing changed, if this gate has a later one.
  bool release(Time now, Epoch started);

  void on_signal(Time now, const Process& from, const Signal& signal);

  // The leader cannot reach the gate that lets `epoch` out, whose standby this is. Asks that gate for a
  // handover; to be repeated.
  void relieve_gate(Time now, Epoch epoch);

  // For a deleted customer, whose hosts may yet need this node as their standby in order to tell the peers.
  // Returns when to ask again, or nothing if they do not.
  std::optional<Time> await_farewells(Time now);

  // Some gate has relayed a frame for `term`. Returns whether that is news.
  bool note_relayed(Time now, Epoch term);

  // A switch still sends here, so a gate that has left goes on relaying.
  void keep_relaying(Time now) {
    if (state_ == State::left) left_at_ = now;
  }

  // Call after anything else, and when the liveness of a member has changed. Returns when to call again.
  // Without room to hold more frames, the gate begins no handover and calls off one that has begun.
  Time poll(Time now, bool can_hold = true);

  // Valid until the next call that is not const.
  [[nodiscard]] Steering steering() const;

  // Where an idle node sends the frames that were relayed for a term which it has left without starting it:
  // `relay` or `closed`. Its own copies of flooded frames never go there. Valid for as long as steering().
  [[nodiscard]] Steering onward_steering() const;

  [[nodiscard]] bool lets_out(Incarnation sender, Epoch epoch) const {
    return active_ && epoch == active_->epoch() && sender == active_->owner().incarnation;
  }

  // As lets_out(), and raises the high-water mark (rule 5).
  bool lets_segment_out(Incarnation sender, Epoch epoch, const wire::Provenance& provenance, bool is_async);

  // Rule 9. A gate takes changes of the table only from the owner that it lets out. Any other node takes them
  // from a host at one of its own epochs, and forwards by none until it has started a term.
  [[nodiscard]] bool accepts_table_from(Incarnation sender, Epoch epoch) const;

  // Nothing but renewals is needed for the table's lease to hold.
  [[nodiscard]] bool expects_lease(Time now) const { return !lease_.pairs.empty() && now < lease_.deadline; }

  // A table that has not reached this may be behind what the peers have heard.
  [[nodiscard]] Position high_water_mark() const { return inheritance_.high_water_mark; }

  // When routes from before a fault must be out of use; kNever while a recovered owner is heard (rule 12).
  [[nodiscard]] Time routes_deadline() const { return routes_deadline_; }

  // The owner of that epoch has the peers' tables, and this node's table has no route from before them.
  void on_table_relearned(Epoch epoch);
  // The owner says that the table may have routes from before a fault, which no peer has sent again.
  void on_table_relearning(Time now);

  // A segment has given poll() something to do.
  [[nodiscard]] bool needs_poll() const { return poll_at_ == Time{}; }

  // Visits every process whose liveness matters now, some more than once.
  void for_each_peer(Time now, absl::FunctionRef<void(const Process&)> visit) const;

  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] Epoch epoch() const { return active_ ? active_->epoch() : Epoch{}; }
  [[nodiscard]] Epoch latest_term() const { return latest_ ? latest_->members.epoch : Epoch{}; }
  [[nodiscard]] Revision noted_revision() const { return revision_; }
  [[nodiscard]] bool is_member(const Process& process, Epoch term) const;
  [[nodiscard]] bool awaits_expiry() const { return awaits_expiry_; }
  [[nodiscard]] Epoch pledged_term() const { return pledge_.term(); }
  [[nodiscard]] bool lacks_pledge() const { return active_ && active_->lacks_pledge(); }
  [[nodiscard]] bool awaits_leader() const { return active_ && active_->awaits_leader(); }
  [[nodiscard]] std::optional<Process> other_gate_of(Epoch term) const;
  [[nodiscard]] bool has_live_host() const { return active_ && !active_->all_hosts_are(Liveness::refused); }
  [[nodiscard]] bool all_hosts_are(Liveness least) const { return active_ && active_->all_hosts_are(least); }
  [[nodiscard]] bool has_ready_shadow() const { return active_ && active_->has_ready_shadow(); }
  [[nodiscard]] bool is_awaiting_term() const { return pending_.has_value(); }
  [[nodiscard]] bool is_pursuing_term(Time now) const { return pending_ && pending_->is_wanted(now); }
  [[nodiscard]] bool is_new_gate() const { return active_ && active_->is_new_gate(); }
  [[nodiscard]] bool was_handed_over() const { return active_ && active_->was_handed_over(); }
  [[nodiscard]] bool awaits_owner() const { return active_ && !active_->has_owner_answered(); }
  [[nodiscard]] bool is_recovering() const { return active_ && active_->is_recovering(); }
  [[nodiscard]] Duration last_pause() const { return last_pause_; }
  [[nodiscard]] Duration last_failover() const { return last_failover_; }
  [[nodiscard]] std::vector<std::string> waiting_for() const;
  [[nodiscard]] std::vector<Incarnation> leaderless_hosts() const {
    return active_ ? notices_.leaderless() : std::vector<Incarnation>();
  }

 private:
  // A request to leave the active term. Its sender repeats it for as long as it holds.
  struct Request {
    Process from;
    LeaveRequest signal;
    Time holds_until{};
  };

  // The handovers of the active term that were called off, since the latest term came.
  struct Retries {
    int failures = 0;
    Time not_before{};
  };

  // What the gate whose standby this is has last said of its paths.
  struct GatesLoss {
    std::vector<Ipv4Address> switches;
    Time heard_at{};
  };

  void enter(State next);
  [[nodiscard]] Duration patience_with_owner(Time now) const;
  // Some gate has left in favour of `term`. Returns whether that is news.
  bool note_successor(Epoch term) { return term > std::exchange(successor_, std::max(successor_, term)); }
  void raise_revision(Time now, Revision revision);
  void on_serve_ack(Time now, const Process& from, const ServeAck& ack);
  void on_ready(Time now, const Process& from, const Ready& ready);
  void on_standby_check(Time now, const Process& from, const StandbyCheck& check);
  void on_leave_request(Time now, const Process& from, const LeaveRequest& request);
  void on_pledge_request(const Process& from, const PledgeRequest& request);
  void on_stopped(Time now, const Process& from, const Stopped& stopped);
  void on_leave_ack(Time now, const Process& from, const LeaveAck& ack);

  // gate_fsm_start.cc
  [[nodiscard]] bool may_start(const Members& term) const;
  void prepare_latest();
  PendingTerm* prepare_failover(Epoch term);
  Time ask_replaced_gate(Time now);
  [[nodiscard]] bool has_worse_paths(Time now) const;
  void try_to_start(Time now, std::optional<PendingTerm>& pending);
  void start(Time now, Members members, Epoch epoch, Inheritance inherited, Pledges pledges);

  // gate_fsm_leave.cc
  Time report_lost_paths(Time now);
  void try_to_leave(Time now, bool can_hold);
  [[nodiscard]] Incarnation next_owner() const;
  [[nodiscard]] bool may_begin_handover(Time now) const;
  void begin_handover(Time now);
  void call_off(Time now);
  void leave(Time now, Epoch successor, bool stays_gate = false);
  [[nodiscard]] const Process& next_gate() const;
  [[nodiscard]] const Process* gate_of(Epoch term) const;
  [[nodiscard]] const Process* onward_gate() const;
  void tell_owner_of_leaving(Time now, const Process& owner);
  [[nodiscard]] LeaveAck leave_ack(Time now, Epoch term) const;

  // gate_fsm_table.cc
  Time seek_lease(Time now);
  void update_lease();
  void end_lease(Time now, bool stays_gate);
  void set_lease(Lease lease);
  [[nodiscard]] Duration lease_left(Time now) const;

  State state_ = State::idle;
  std::optional<ActiveTerm> active_;  // in the states `active` and `handing_over`
  std::optional<Handover> handover_;  // in `handing_over`
  Inheritance inheritance_;           // that the latest term which this gate started will hand down
  Revision revision_{};               // the latest config by which an owner may have acted (rule 7)
  Time poll_at_ = kNever;

  SignalPort port_;
  SignalPort::Loopback loopback_;

  std::optional<Term> latest_;
  std::optional<Time> assigned_fault_at_;  // by the leader; nothing if the customer has never been served
  std::optional<PendingTerm> pending_;     // the latest term, if this is to be its gate
  std::optional<PendingTerm> failover_;    // a standby term that a member has asked for
  std::optional<Request> request_;
  std::optional<Request> granted_;        // the latest for which it has left
  std::optional<Process> replaced_gate_;  // by a failover to this node, while its late frames are waited out
  Time ask_replaced_gate_at_{};
  Retries retries_;

  LeftTerms left_;
  Pledge pledge_;        // as a standby
  Epoch started_{};      // the latest term that this gate has started
  Epoch successor_{};    // the term whose gate is to have the frames that still come here
  Epoch last_epoch_{};   // that it let out before it left
  Epoch relayed_for_{};  // the latest term for which frames were relayed here, until `relay_ends_at_`
  Time relay_ends_at_ = kNever;
  Time held_since_{};
  Time left_at_{};
  Attempt attempt_{};

  TableControl* table_ = nullptr;
  bool awaits_table_ = false;
  Lease lease_;  // that the table has
  HeldGrants held_grants_;
  EarlierLeases earlier_leases_;
  Time routes_deadline_ = kNever;
  Time last_routes_deadline_{};  // also once the owner is heard again
  Time relearning_deadline_ =
      kNever;  // the same, if the owner has yet to relearn the routes from before that fault
  Epoch relearned_in_{};
  Time routes_live_at_ = Time::min();  // when a recovering owner that had relearned them was last heard

  Time revision_raised_at_{};
  Revision own_revision_{};
  uint64_t admission_ = 0;
  bool awaits_expiry_ = false;  // it runs a term, and may not yet promote (rule 4)

  Duration bfd_silence_ = Duration::max();
  Duration hosts_bfd_silence_ = Duration::max();
  Time last_hold_from_{};  // of the latest handover, ended or not
  Time last_hold_until_{};
  bool keeps_pledge_ = false;
  bool is_leaderless_ = false;
  Notices notices_;
  std::map<Incarnation, Epoch> farewells_;
  Time ask_farewells_at_{};
  Time awaits_farewells_since_ = kNever;
  SwitchPaths paths_;
  GatesLoss gates_loss_;
  Time report_paths_at_{};
  Duration last_pause_{};
  Duration last_failover_{};
};

}  // namespace perch::ownership
