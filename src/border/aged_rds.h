#pragma once

// Rule 9 of docs/restarts.md, for one session with another site's border.
//
// B's offer leaves it no time to wait for a lost client, as the peer's timers would add to that wait. Another
// border can be told when those routes must go, and then drops them in time even if B is lost. So B passes
// them on to it for as long as A does.

#include <map>
#include <set>

#include "bgp/membership.h"
#include "bgp/session.h"
#include "border/rib.h"

namespace perch::border {

class AgedRds {
 public:
  using Rd = config::RouteDistinguisher;

  // Says, once in a session, that we heed ages.
  void offer(Time now, bgp::Session& session);
  // False if it is no notice about ages.
  bool take(Time now, const bgp::Membership& membership);
  [[nodiscard]] bool is_heeded() const { return is_heeded_; }
  // True once, when the peer has said so and has yet to be told of any.
  bool take_first_question() { return std::exchange(has_asked_, false); }

  // Some routes of that RD can have died at this time. It holds until the peer has been sent all that
  // replaces or withdraws them.
  void tell(Time now, bgp::Session& session, Rd rd, Time died_at);

  void on_down();
  void poll(Time now, bgp::Session& session, Rib& rib, bool has_stale_routes);
  [[nodiscard]] Time next_deadline() const { return poll_at_; }

  // Its owner saves this apart: a release that knows no ages would never withdraw those routes.
  std::set<Rd>& told() { return told_; }

  template <class Archive>
  void fields(Archive& archive) {
    archive(named_, expiring_, poll_at_, has_offered_, is_heeded_);
  }

 private:
  std::set<Rd> told_;
  std::map<Rd, Time> named_;     // by the peer, in this session
  std::map<Rd, Time> expiring_;  // in those that have left stale routes
  Time poll_at_ = kNever;
  bool has_offered_ = false;
  bool is_heeded_ = false;
  bool has_asked_ = false;  // false between inputs
};

}  // namespace perch::border
