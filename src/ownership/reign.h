#pragma once

// A term while its gate runs it: who is let out, who stands in, and when the shadow is promoted (rule 1).

#include "ownership/signals.h"

namespace perch::ownership {

class Reign {
 public:
  // `serve.epoch` is one of the two epochs of `members`.
  Reign(Time now, Seat seat, Members members, const Serve& serve, Revision revision);

  void on_heard(const Process& from, const Heard& heard);
  void on_left(const Process& from, const Left& left);
  // Returns whether poll() now has something to do.
  bool on_segment(Revision revision, bool lone);

  // Tells the hosts that the handovers up to `attempt` are off.
  void call_off(Time now, Attempt attempt);

  // Promotes the shadow if that is due, and returns whether it did.
  bool fail_over(Time now, Position mark, Attempt settled);

  // Repeats Serve to those who have not answered.
  Time poll(Time now);

  [[nodiscard]] const Members& members() const { return members_; }
  [[nodiscard]] Epoch epoch() const { return serve_.epoch; }
  [[nodiscard]] const Process& owner() const { return *members_.host_at(serve_.epoch); }
  [[nodiscard]] bool standing_in() const { return standing_in_; }

  // Nothing that was sent to a stand-in is still on its way, to be refused after a change of term.
  [[nodiscard]] bool is_calm() const;

  // No host of this term is left to serve.
  [[nodiscard]] bool is_deserted() const;

  // Its owner has said that it is done, or no host will ever speak again.
  [[nodiscard]] bool is_over() const;

  // Since the first fault from which the customer has not recovered.
  [[nodiscard]] Duration outage(Time now) const;
  [[nodiscard]] bool is_recovering() const { return fault_at_.has_value(); }

 private:
  struct Host {
    bool heard = false;
    bool left = false;
  };

  // Within one silence of the owner's.
  struct CommonSilence {
    Time since = kNever;  // the shadow has been silent too
    Duration granted{};
    Time grace_until{};
  };

  [[nodiscard]] bool is_promoted() const { return serve_.epoch != members_.epoch; }
  [[nodiscard]] Liveness liveness(const Process& process, Host host) const {
    return host.left ? Liveness::gone : seat_.liveness(process);
  }
  [[nodiscard]] Liveness owner_liveness() const {
    return liveness(owner(), is_promoted() ? shadow_ : owner_);
  }
  [[nodiscard]] Liveness shadow_liveness() const;
  [[nodiscard]] bool is_shadow_fit() const {
    return shadow_fitness_.in_step && shadow_fitness_.applied >= revision_;
  }
  [[nodiscard]] bool is_shadow_current() const { return is_shadow_fit() && !owner_alone_; }
  Host* find(const Process& process);
  void mind_common_silence(Time now);

  Seat seat_;
  Members members_;
  Serve serve_;
  Host owner_;
  Host shadow_;
  Revision revision_{};     // the latest by which the owner has acted
  Fitness shadow_fitness_;  // the best that it has told of
  bool owner_alone_ = false;
  bool standing_in_ = false;
  std::optional<Time> fault_at_;
  CommonSilence common_silence_;
  std::optional<Time> stood_in_until_;
  Time repeat_at_;
};

}  // namespace perch::ownership
