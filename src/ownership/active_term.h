#pragma once

// A term while its gate runs it: which host is let out, and when the shadow is
// promoted (rule 1).

#include "ownership/pledges.h"

namespace perch::ownership {

class ActiveTerm {
 public:
  // What a promotion needs to know of the gate.
  struct PromotionInputs {
    Duration after;   // this much silence of the owner's
    Time not_before;  // rule 4
    Position high_water_mark;
    Attempt settled{};
    Duration after_loss;  // or this much heavy loss on its link
  };

  // `serve.epoch` is one of the two epochs of `members`.
  ActiveTerm(Time now, SignalPort port, Members members, const Serve& serve, Pledges pledges);

  void on_serve_ack(const Process& from, const ServeAck& ack);
  void on_pledged(const Process& from, const Pledged& pledged) { pledges_.on_pledged(from, pledged); }
  void on_losing(Time now, const Process& from, const Losing& losing);
  void on_shadow_left() { shadow_progress_ = Progress::left; }

  // Returns whether poll() now has something to do.
  bool on_segment(bool is_async);

  // The owner may act on that config, so no host with less may replace it (rule 7).
  void note_revision(Revision revision);

  // Tells the owner that the handovers up to `attempt` are off.
  void call_off(Time now, Attempt attempt);

  // Returns whether it promoted the shadow.
  bool try_to_promote(Time now, const PromotionInputs& inputs);

  // Seeks pledges, and repeats Serve to hosts that have not answered.
  Time poll(Time now, bool keeps_pledge);

  [[nodiscard]] const Members& members() const { return members_; }
  [[nodiscard]] bool is_new_gate() const { return serve_.new_gate; }
  [[nodiscard]] bool was_handed_over() const { return serve_.handed_over; }
  [[nodiscard]] bool has_owner_answered() const { return owner_progress_ == Progress::answered; }
  [[nodiscard]] Epoch epoch() const { return serve_.epoch; }

  [[nodiscard]] Revision noted() const { return serve_.noted; }

  // The host that is let out: the shadow, once it has been promoted.
  [[nodiscard]] const Process& owner() const { return *members_.host_at(serve_.epoch); }

  [[nodiscard]] bool may_use_shadow() const { return pledges_.allow_shadow(); }

  // The shadow would be promoted, but no pledge is to be had. Only a new term can give it the customer.
  [[nodiscard]] bool lacks_pledge() const { return lacks_pledge_; }

  // The same is to be expected: owner and standby are both silent, and the shadow could resume the sessions.
  [[nodiscard]] bool awaits_leader() const;

  [[nodiscard]] bool hears_owner() const { return port_.liveness(owner()) == Liveness::up; }

  // As far as the gate has been told, the shadow could be promoted at short notice and resume the sessions.
  [[nodiscard]] bool has_ready_shadow() const {
    return !has_promoted() && shadow_progress_ != Progress::left && can_shadow_resume() &&
           shadow_status_.assigned >= serve_.noted;
  }

  // No host that could serve in this term has fared better than `liveness`.
  [[nodiscard]] bool all_hosts_are(Liveness liveness) const;

  // Since the first fault from which the customer has not recovered.
  [[nodiscard]] Duration outage(Time now) const;
  [[nodiscard]] bool is_recovering() const { return fault_at_.has_value(); }

 private:
  // How far a host has come with the present Serve.
  enum class Progress : uint8_t { unanswered, answered, left };

  // Whether the owner's segments wait for the shadow (rule 5).
  enum class Replication : uint8_t { sync, async };

  // Within one silence of the owner's.
  struct CommonSilence {
    Time since = kNever;  // the shadow has been silent too
    Duration granted{};
    Time grace_until{};
  };

  // What a host has said of the datagrams that it gets from this gate.
  struct HostsLoss {
    Time since = kNever;
    Time holds_until{};
  };

  [[nodiscard]] bool has_promoted() const { return serve_.epoch != members_.epoch; }
  void sign_serve();
  [[nodiscard]] Liveness shadow_liveness() const;
  [[nodiscard]] bool shadow_has_config() const {
    return shadow_status_.in_step && shadow_status_.applied >= serve_.noted;
  }
  [[nodiscard]] bool can_shadow_resume() const {
    return shadow_status_.in_step && replication_ == Replication::sync;
  }
  void review_shadow_progress();
  void track_common_silence(Time now, Duration longest_grace);
  [[nodiscard]] Time lossy_since(Time now) const;
  [[nodiscard]] Time promotion_due_at(Time now, const PromotionInputs& inputs) const;
  Time seek_pledges(Time now, bool keeps_pledge);
  Time repeat_serve(Time now);

  SignalPort port_;
  Members members_;
  Serve serve_;
  Pledges pledges_;
  bool lacks_pledge_ = false;
  Progress owner_progress_ = Progress::unanswered;   // of owner()
  Progress shadow_progress_ = Progress::unanswered;  // of the term's other host
  Replication replication_ = Replication::sync;
  ReplicaStatus shadow_status_;  // the best that the shadow has reported
  CommonSilence common_silence_;
  HostsLoss owners_loss_;
  HostsLoss shadows_loss_;
  std::optional<Time> fault_at_;
  Time promote_at_ = kNever;
  Time serve_owner_at_{};
  Time serve_shadow_at_{};
};

}  // namespace perch::ownership
