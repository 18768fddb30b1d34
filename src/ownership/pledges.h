#pragma once

// Rule 8. Where a term has a standby, its gate lets the shadow out only on a pledge of the standby's or of
// the owner's. A member that has left gives none. So if those two have left, and neither is pledged, the term
// is dead whatever has become of its gate and its shadow.

#include <array>

#include "ownership/signal_port.h"

namespace perch::ownership {

// What an owner or a standby has pledged. Only the latest term counts, as a gate asks only once all earlier
// terms are dead.
class Pledge {
 public:
  // Returns whether the request is granted.
  bool take(const PledgeRequest& request, bool has_left);

  [[nodiscard]] Epoch term() const { return latest_.binds() ? latest_.term : Epoch{}; }
  [[nodiscard]] bool is_free_in(Epoch term) const {
    return latest_.term < term || (latest_.term == term && !latest_.binds());
  }

 private:
  PledgeRequest latest_;
};

// The gate's side, for one term. It gives a pledge back once it has had no use for it for a while.
//
// A pledge that is given but never arrives stops both sides of a partition. So the gate asks only a member
// that it has just heard, and withdraws the request if that member falls silent without an answer.
class Pledges {
 public:
  Pledges(SignalPort port, const Members& term);

  void on_pledged(const Process& from, const Pledged& pledged);

  struct Needs {
    bool owner = false;
    bool standby = false;
  };

  // Asks for what is needed, and gives back the rest. Returns when to call again.
  Time poll(Time now, Needs needs);

  [[nodiscard]] bool allow_shadow() const { return !has_standby_ || owner_.holds() || standby_.holds(); }
  [[nodiscard]] bool has_owners() const { return owner_.holds(); }

  // From then on the standby, whose pledge is needed, is not expected to answer.
  [[nodiscard]] Time overdue_at() const;

 private:
  struct Giver {
    Process process;
    PledgeRequest request;
    bool is_answered = true;
    Time needed_since = kNever;
    Time asked_at{};
    Time repeat_at{};
    Time give_back_at = kNever;

    [[nodiscard]] bool holds() const { return request.binds() && is_answered; }
  };

  Time poll(Time now, Giver& giver, bool is_needed);

  SignalPort port_;
  bool has_standby_;
  Giver owner_;
  Giver standby_;
};

}  // namespace perch::ownership
