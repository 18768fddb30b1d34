#include "lab/model/routes.h"

namespace perch::lab {
namespace {

// A router may tell its peers of a change a moment before it forwards by it.
constexpr Duration kForwardingLag = 50ms;

}  // namespace

bool RouteChange::came_or_went(Time from, Time until) const {
  const auto within = [&](Time time) { return time != kNever && from <= time && time <= until; };
  return within(came) || within(went);
}

bool RouteChange::was_withdrawn(Time at) const {
  const auto later = [&](Time time) { return time != kNever && time > at; };
  return later(came) == later(went) ? withdrawn : !withdrawn;
}

Routes::Routes(const CustomerPlan& customer)
    : table_(customer),
      changed_(table_.size()),
      learned_(customer.vpn.size() > 1 ? table_.size() : 0),
      member_(customer.member()) {}

void Routes::change(Time now, RouteIndex route, RouteState state, bool timed) {
  changed_[route] = true;
  RouteChange& change = changes_[route];
  change.toggled = state.withdrawn != change.withdrawn;
  if (change.toggled) (state.withdrawn ? change.went : change.came) = now;
  static_cast<RouteState&>(change) = state;
  change.timed = timed;
  change.heard = false;
  change.suspended_by = change.unread_by = 0;
  change.read_at = kNever;
  change.sent = now;
  change.settled = now + kUnobserved;
}

bool Routes::may_change(Time now, RouteIndex route) const {
  const RouteChange* change = last_change(route);
  // One reflector's copy of the last change may come after the other's copy of the next, and rightly undo it.
  if (change != nullptr && (now < change->lagged_at + kUnobserved || change->is_suspended(now))) return false;
  return change == nullptr || (!change->under_way(now) && now > change->sent + kOvertaking + kForwardingLag);
}

void Routes::stop_awaiting(Time now, RouteIndex route, bool heard) {
  RouteChange& change = changes_[route];
  if (heard && !change.heard) change.heard_at = now;
  change.heard = change.heard || heard;
  if (--change.awaited == 0) change.settled = now + (change.heard ? kForwardingLag : kUnobserved);
}

void Routes::note_unread(Time now, RouteIndex route) {
  RouteChange& change = changes_[route];
  if (!change.heard && !change.under_way(now)) unread_spans_.insert({route, {change.settled, now}});
  if (!change.heard) change.settled = now + kUnobserved;
  if (now > change.sent + kForwardingLag) change.lagged_at = now;
}

void Routes::suspend(Time stuck_at, RouteIndex route, bool by_another_session) {
  RouteChange& change = changes_[route];
  change.suspended_by += by_another_session ? 1 : 0;
  change.suspended_until = std::max(change.suspended_until, stuck_at + kUnobserved);
}

void Routes::note_read(Time now, RouteIndex route, Time sent, bool had_suspended) {
  RouteChange& change = changes_[route];
  if (change.sent != sent) return;
  change.read_at = now;
  if (change.unread_by != 0) --change.unread_by;
  if (!had_suspended || change.suspended_by == 0) return;
  if (!change.heard && change.is_suspended(now))
    change.settled = std::max(change.settled, now + kForwardingLag);
  --change.suspended_by;
}

Lookup Routes::look_up(Time now, const ShortPrefix& address) const {
  Lookup lookup{.changing = arriving_};
  table_.covering(address, [&](RouteIndex route) {
    const RouteChange* change = last_change(route);
    if (change != nullptr && change->under_way(now)) lookup.changing = true;
    if (change != nullptr && change->withdrawn) return false;
    const AttributeSet set = table_.set_of(route);
    if (table_.import_policy().accepts(set.tag)) lookup.origin = set.origin;
    return lookup.origin.has_value();
  });
  return lookup;
}

bool Routes::was_unread(RouteIndex route, Time at) const {
  const auto [first, last] = unread_spans_.equal_range(route);
  return std::any_of(first, last,
                     [at](const auto& span) { return span.second.first <= at && at <= span.second.second; });
}

bool Routes::is_in_doubt_since(RouteIndex route, Time sent) const {
  const RouteChange* change = last_change(route);
  if (change == nullptr) return false;
  // The gate has a change once any peer has heard of it, however long the others take.
  const bool was_in_effect = change->heard && sent >= change->heard_at + kForwardingLag;
  // look_up() does not see a change that is under way if a longer route hid it, which may have gone since.
  const bool was_under_way = change->toggled && change->under_way(sent) && !was_in_effect;
  return was_under_way || change->came_or_went(sent, kNever) || was_unread(route, sent);
}

bool Routes::overtaken(Time sent, Time until, const ShortPrefix& address) const {
  bool overtaken = false;
  table_.covering(address, [&](RouteIndex route) {
    const RouteChange* change = last_change(route);
    overtaken = change != nullptr && (change->came_or_went(sent, until) || was_unread(route, sent));
    const bool decides = (change == nullptr || !change->was_withdrawn(sent)) &&
                         table_.import_policy().accepts(table_.set_of(route).tag);
    return overtaken || decides;
  });
  return overtaken;
}

}  // namespace perch::lab
