#pragma once

// A VPN's routes as one member's site knows them now: its Table, and a record for each route that has been
// changed since.

#include <absl/container/btree_map.h>

#include "lab/model/table.h"

namespace perch::lab {

// A packet may overtake a route change or be overtaken by it, as they take different ways through a router.
inline constexpr Duration kOvertaking = 250ms;

// How long a change that no peer has heard of is given to take effect, from when it was last seen unread.
inline constexpr Duration kUnobserved = 2s;

struct RouteState {
  Variant variant = 0;
  bool withdrawn = false;

  [[nodiscard]] RouteState announced_anew() const { return {static_cast<Variant>(variant + 1), false}; }
  [[nodiscard]] RouteState gone() const { return {variant, true}; }
  bool operator==(const RouteState&) const = default;
};

struct RouteChange : RouteState {
  bool timed = false;        // counts toward the route delay
  bool toggled = false;      // it came or went; otherwise only its attributes changed
  bool heard = false;        // by some peer, so the sandbox has it
  uint16_t awaited = 0;      // peers that have yet to hear of it, or to get it across to the sandbox
  uint8_t suspended_by = 0;  // sessions that are far behind, and have yet to read it
  uint8_t unread_by = 0;     // sessions whose acknowledgements have yet to show it read
  Time suspended_until = Time::min();
  Time heard_at = kNever;  // by the first peer, if `heard`
  Time read_at = kNever;   // by the latest of the others
  Time sent{};
  Time settled{};                // from when packets must follow it, once nobody awaits it
  Time lagged_at = Time::min();  // when a session was last seen to be slow to read it
  Time went = kNever;            // when the route was last withdrawn, by this change or an earlier one
  Time came = kNever;            // when it last came back

  [[nodiscard]] bool under_way(Time now) const {
    return awaited != 0 || now < settled || (!heard && is_suspended(now));
  }
  [[nodiscard]] bool is_suspended(Time now) const { return suspended_by != 0 && now < suspended_until; }
  [[nodiscard]] bool came_or_went(Time from, Time until) const;
  [[nodiscard]] bool was_withdrawn(Time at) const;
};

// Where the longest match takes a packet.
struct Lookup {
  std::optional<Origin> origin;
  bool changing = false;  // the answer rests on a change that is under way
};

class Routes {
 public:
  explicit Routes(const CustomerPlan& customer);

  [[nodiscard]] const Table& table() const { return table_; }

  [[nodiscard]] const RouteChange* last_change(RouteIndex route) const {
    return changed_[route] ? &changes_.find(route)->second : nullptr;
  }
  [[nodiscard]] RouteState state_of(RouteIndex route) const {
    const RouteChange* change = last_change(route);
    return change != nullptr ? RouteState(*change) : RouteState{};
  }

  void change(Time now, RouteIndex route, RouteState state, bool timed);
  [[nodiscard]] bool may_change(Time now, RouteIndex route) const;
  void await(RouteIndex route) { ++changes_[route].awaited; }
  void stop_awaiting(Time now, RouteIndex route, bool heard = false);
  void note_unread(Time now, RouteIndex route);  // the sandbox has been seen not to have read its change yet
  void suspend(Time stuck_at, RouteIndex route, bool by_another_session);
  void await_reading(RouteIndex route) { ++changes_[route].unread_by; }
  void note_read(Time now, RouteIndex route, Time sent, bool had_suspended);  // by one session

  // One of this member's routers, or one of a namesake's in another site.
  [[nodiscard]] bool is_own(Origin origin) const { return !origin.is_backbone() && origin.member == member_; }
  [[nodiscard]] bool is_far(Origin origin) const { return !origin.is_backbone() && origin.member != member_; }

  // Whether the reflectors have ever heard of a far route.
  [[nodiscard]] bool learned(RouteIndex route) const { return learned_[route]; }
  void learn(RouteIndex route) { learned_[route] = true; }

  // From when the customer is added until it has converged. That explains any update and any lost packet.
  void set_arriving(bool arriving) { arriving_ = arriving; }
  [[nodiscard]] bool arriving() const { return arriving_; }

  [[nodiscard]] Lookup look_up(Time now, const ShortPrefix& address) const;

  // Whether a route that holds the address came or went from `sent` to `until`. Routes that a longer one hid
  // at `sent` do not count. The routes may have changed again since `until`. A change that the sandbox has
  // since been shown not to have read by `sent` counts too.
  [[nodiscard]] bool overtaken(Time sent, Time until, const ShortPrefix& address) const;
  // The same for one route, and until now.
  [[nodiscard]] bool is_in_doubt_since(RouteIndex route, Time sent) const;

 private:
  [[nodiscard]] bool was_unread(RouteIndex route, Time at) const;

  Table table_;
  std::vector<bool> changed_;
  std::vector<bool> learned_;
  uint32_t member_;
  bool arriving_ = false;
  absl::btree_map<RouteIndex, RouteChange> changes_;  // a hash table would stall its shard as it grew
  // Times for which a change passed for read, until the next acknowledgement showed that it was not.
  absl::btree_multimap<RouteIndex, std::pair<Time, Time>> unread_spans_;
};

}  // namespace perch::lab
