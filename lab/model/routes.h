#pragma once

// A VPN's routes as they are now: its Table, and a record for each route that has been changed since.

#include <absl/container/btree_map.h>

#include "lab/model/table.h"

namespace perch::lab {

// A packet may overtake a route change or be overtaken by it, as they take different ways through a router.
inline constexpr Duration kOvertaking = 250ms;

struct RouteState {
  Variant variant = 0;
  bool withdrawn = false;
};

struct RouteChange : RouteState {
  bool timed = false;    // counts toward the route delay
  bool toggled = false;  // it came or went; otherwise only its attributes changed
  bool heard = false;    // by some peer, so the sandbox has it
  uint16_t awaited = 0;  // peers that have yet to hear of it, or to get it across to the sandbox
  Time sent{};
  Time settled{};  // from when packets must follow it, once nobody awaits it

  [[nodiscard]] bool under_way(Time now) const { return awaited != 0 || now < settled; }
};

// Where the longest match takes a packet.
struct Lookup {
  std::optional<Origin> origin;
  bool changing = false;  // the answer rests on a change that is under way
};

class Routes {
 public:
  explicit Routes(const CustomerPlan& customer) : table_(customer), changed_(table_.size()) {}

  [[nodiscard]] const Table& table() const { return table_; }

  [[nodiscard]] const RouteChange* last_change(RouteIndex route) const {
    return changed_[route] ? &changes_.find(route)->second : nullptr;
  }
  [[nodiscard]] RouteState state_of(RouteIndex route) const {
    const RouteChange* change = last_change(route);
    return change != nullptr ? RouteState(*change) : RouteState{};
  }

  // Announces the route with new attributes, or withdraws it.
  void change(Time now, RouteIndex route, bool withdraw, bool timed);
  [[nodiscard]] bool may_change(Time now, RouteIndex route) const;
  void await(RouteIndex route) { ++changes_[route].awaited; }
  void stop_awaiting(Time now, RouteIndex route, bool heard = false);

  // The routes of a member that is not there lead nowhere.
  void set_present(uint32_t member, bool present);
  [[nodiscard]] bool present(Origin origin) const {
    return origin.is_backbone() || origin.member >= absent_.size() || !absent_[origin.member];
  }

  // From when a member comes or goes until all have converged. That explains any update and any lost packet.
  void set_changing_members(bool changing) { changing_members_ = changing; }
  [[nodiscard]] bool changing_members() const { return changing_members_; }

  [[nodiscard]] Lookup look_up(Time now, const ShortPrefix& address) const;

  // Whether a route that holds the address came or went just after `sent`.
  [[nodiscard]] bool overtaken(Time sent, Time until, const ShortPrefix& address) const;

 private:
  Table table_;
  std::vector<bool> changed_;
  std::vector<bool> absent_;
  bool changing_members_ = false;
  absl::btree_map<RouteIndex, RouteChange> changes_;  // a hash table would stall its shard as it grew
};

}  // namespace perch::lab
