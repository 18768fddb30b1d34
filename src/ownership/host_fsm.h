#pragma once

// A host's part in one customer's ownership. docs/ownership.md has the rules and the diagrams. A HostFsm
// lasts as long as its process, as it must remember which terms it has left and what it wrote.

#include <absl/functional/function_ref.h>

#include "ownership/given_grants.h"
#include "ownership/left_terms.h"
#include "ownership/pledges.h"
#include "wire/fabric.h"

namespace perch::ownership {

// The host's replica of the customer's sandbox, as the rules see it.
class ReplicaControl {
 public:
  virtual ~ReplicaControl() = default;

  [[nodiscard]] virtual ReplicaStatus status() const = 0;

  // It has everything that a gate with this high-water mark has let out (rule 5).
  [[nodiscard]] virtual bool has_reached(Position high_water_mark) const = 0;

  virtual void take_over(Time now, const Serve& serve) = 0;

  // Passes the marker to `next_owner` behind the last journal batch. Called again whenever the gate repeats
  // the marker.
  virtual void stop(Time now, const Marker& marker, Incarnation next_owner, bool first) = 0;
  [[nodiscard]] virtual bool has_sent_all() const = 0;
  virtual void step_down(Time now) = 0;

  // Makes the switches learn the present gate again.
  virtual void announce(Time now) = 0;
};

class HostFsm {
 public:
  enum class State : uint8_t {
    following,  // a shadow, the target of a move, or nothing
    serving,
    flushing,  // has had the marker, and waits for the shadow to acknowledge its last segments
    stopped,   // has sent its last frame; the handover may yet be called off
    deposed,   // was the owner, and has not seen a successor serve
  };

  explicit HostFsm(SignalPort port) : port_(port) {}

  // Null while the host holds nothing of the customer.
  void attach(ReplicaControl* replica) { replica_ = replica; }

  void assign(const Term& term);

  // The silence that the customer's fastest BFD session allows.
  void set_bfd_silence(Duration silence) { bfd_silence_ = silence; }
  void set_admission(uint64_t digest) { admission_ = digest; }

  // Anyone may tell this host that `owner` has been let out at `epoch`. That can depose it, but never start
  // it.
  void learn_of_owner(Time now, Epoch epoch, const Process& owner);

  // Leaves every term below `started`. False, with nothing changed, if this host is in a later one.
  bool release(Time now, Epoch started);

  // Leaves every term that it knows of, and tells the gate.
  void resign(Time now);

  void on_signal(Time now, const Process& from, const Signal& signal);

  // For a host that has no leader. Returns whether the notice is from its gate, and is then answered.
  bool on_notice(const Process& from, const Notice& notice);

  // The marker has come through the journal.
  void on_caught_up(const Marker& marker);

  // Tells a gate that sent a frame at `epoch` if this host has left that term.
  void tell_if_left(Time now, const Process& gate, Epoch epoch);

  void on_wrote(const wire::Provenance& batch);

  // Call after anything else, and when the replica's status or a gate's liveness has changed.
  Time poll(Time now);

  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] bool is_owner() const { return state_ != State::following && state_ != State::deposed; }

  // It is the owner at that epoch, through that gate.
  [[nodiscard]] bool owns(Incarnation gate, Epoch epoch) const {
    return is_owner() && epoch == epoch_ && gate == current_->gate.incarnation;
  }

  // The latest owner that this host knows of.
  [[nodiscard]] Epoch epoch() const { return epoch_; }
  [[nodiscard]] const Process& owner() const { return owner_; }

  // While it is the owner.
  [[nodiscard]] const Process& gate() const { return current_->gate; }
  [[nodiscard]] Incarnation shadow() const;
  [[nodiscard]] Bytes promotion_proof() const { return ownership_.promotion_proof; }
  [[nodiscard]] bool may_act_on(Revision revision) const { return revision <= noted_; }  // rule 7

  [[nodiscard]] Epoch latest_term() const { return latest_ ? latest_->members.epoch : Epoch{}; }
  [[nodiscard]] bool shares_term_with(Incarnation host) const { return latest_ && latest_->has_host(host); }
  [[nodiscard]] bool has_left_latest_term() const { return latest_ && left_.contains(latest_term()); }

  [[nodiscard]] Epoch pledged_term() const { return pledge_.term(); }

  // Visits every I/O node whose liveness matters now, some more than once.
  void for_each_gate(absl::FunctionRef<void(const Process&)> visit) const;

  // Changes whenever for_each_gate() may have.
  [[nodiscard]] uint64_t gates_version() const { return gates_version_; }

 private:
  // What a host tells the next gate of its latest time as the owner.
  struct Ownership {
    std::optional<Time> expires_at;  // once it has stepped down or left: rule 4
    Time fault_at = kNever;    // from which the customer had not recovered when this host took over or left
    Incarnation next_owner{};  // to which it has handed over, by the word of its own gate
    std::optional<Position> gate_mark;  // likewise
    Buffer promotion_proof;
  };

  void enter(State next);
  void on_serve(Time now, const Process& from, const Serve& serve);
  void take_over(Time now, const Serve& serve);
  void on_marker(Time now, const Process& from, const Marker& marker);
  void on_pledge_request(const Process& from, const PledgeRequest& request);
  void step_down(Time now);

  // host_fsm_leave.cc
  void on_standby_check(Time now, const Process& from, const StandbyCheck& check);
  void on_leave_request(Time now, const Process& from, const LeaveRequest& request);
  [[nodiscard]] bool may_leave(Time now, const Process& asker, const LeaveRequest& request) const;
  void leave(Time now, const Process& asker, const LeaveRequest& request);
  void note_end_of_ownership(Time now);
  [[nodiscard]] LeaveAck leave_ack(Time now, Epoch term) const;
  void send_leave_ack(Time now, const Process& to, Epoch term);
  [[nodiscard]] std::optional<Members> consented_standby_term() const;
  [[nodiscard]] std::optional<Members> wanted_standby_term() const;
  Time ask_for_failover(Time now, Ready ready);
  void check_old_gate(Time now);

  Time report_stop(Time now);
  Time report_loss(Time now);
  Time report_status(Time now, ReplicaStatus status);
  Time ask_for_latest(Time now, Ready ready);

  [[nodiscard]] std::optional<Members> resolve(Epoch epoch) const;
  [[nodiscard]] bool is_in(const Members& term) const {
    return term.has_host(port_.self) && !left_.contains(term.epoch);
  }

  SignalPort port_;
  State state_ = State::following;
  Epoch epoch_{};
  std::optional<Members> current_;  // the term of the latest Serve
  Time current_since_{};
  Process owner_;
  ReplicaControl* replica_ = nullptr;
  std::optional<Term> latest_;
  Duration bfd_silence_ = Duration::max();
  uint64_t admission_ = 0;

  std::pair<Epoch, Incarnation> noticed_;  // the latest term and its owner, by the gate's word

  Marker marker_;             // the latest that stopped it
  Incarnation marker_for_{};  // the next owner, for that marker
  Attempt settled_{};         // by the gate of the current term
  Position high_water_mark_;  // in its last Serve
  Revision noted_{};          // likewise
  Time gate_wants_to_leave_until_{};
  std::optional<std::pair<ReplicaStatus, bool>> reported_;  // to it since, and whether that mark was reached

  LeftTerms left_;
  Pledge pledge_;
  GivenGrants grants_;
  wire::Provenance wrote_;
  Buffer proof_of_wrote_;  // the promotion_proof of its epoch, if that is a shadow's
  Ownership ownership_;
  std::optional<Process> old_gate_;  // which it left while that gate was silent, and has not heard since
  uint64_t gates_version_ = 0;

  // When each signal is to be repeated.
  Time repeat_stopped_at_{};
  Time repeat_status_at_{};
  std::optional<Time> repeat_losing_at_;
  Time repeat_ready_at_{};
  Time repeat_failover_at_{};
  Time failover_wanted_since_ = kNever;
};

}  // namespace perch::ownership
