#include "lab/speakers/far_routes.h"

#include "lab/speakers/customer.h"

namespace perch::lab {
namespace {

// Border B's offer to its peers outside (docs/bgp.md).
constexpr Duration kKeptThroughACut = 85s;

// A whole table that comes or goes is not churn.
constexpr size_t kMostTimedChanges = 256;

bool is_same(RouteState a, RouteState b) {
  return a.withdrawn == b.withdrawn && (a.withdrawn || a.variant == b.variant);
}

// A trunk skips the states that a route has left again, and a route that comes back has a new variant.
bool explains(RouteState told, RouteState state) {
  return told.withdrawn || told.variant > state.variant || told == state;
}

}  // namespace

FarRoutes::FarRoutes(ShardContext& context, Customer& customer)
    : context_(context),
      customer_(customer),
      hold_time_(std::max(context.plan.scenario().hold_s * 1s, 3s)),
      routes_(customer.plan().routes),
      ways_(customer.plan().vpn.size()) {
  const Table& table = customer.routes().table();
  for (RouteIndex route = 0; route < table.size(); ++route) {
    const AttributeSet set = table.set_of(route);
    if (!customer.routes().is_far(set.origin) || !table.import_policy().accepts(set.tag)) continue;
    exported_.push_back(route);
    differing_[route] = kNever;
  }
}

uint32_t FarRoutes::member_of(RouteIndex route) const {
  return customer_.routes().table().set_of(route).origin.member;
}

const CustomerPlan& FarRoutes::plan_of(uint32_t member) const {
  return context_.plan.customer(customer_.plan().vpn[member]);
}

// --- From the borders.

void FarRoutes::on_segment(Time now, PeerIndex border, const tcp::Segment& segment) {
  Tap& tap = taps_.at(border);
  if (tap.stream.is_begun_anew_by(segment)) {
    tap.has_ended_rib = {};
    for (const RouteIndex route : exported_) routes_[route].copies.at(border).is_stale = true;
    review_all(now);
  }
  tap.stream.add(segment);
  for (;;) {
    const Result<std::optional<Message>> message = tap.stream.take();
    if (!message) return unexplained(now, border, false, message.error().message);
    if (!*message) return;
    if ((*message)->type != MessageType::update) continue;
    if (const Result<> decoded = decode_update((*message)->body, Safi::vpn, context_.update)) {
      on_update(now, border, context_.update);
    } else {
      unexplained(now, border, false, decoded.error().message);
    }
  }
}

void FarRoutes::on_session(Time now, PeerIndex border, bool is_up) {
  if (std::exchange(taps_.at(border).is_up, is_up) != is_up) review_all(now);
}

// Nothing for the backbone's routes, and for the other members' markers.
std::optional<RouteIndex> FarRoutes::route_of(const Destination& destination) const {
  const std::optional<RouteIndex> route = customer_.routes().table().find(destination.prefix);
  return route && customer_.routes().is_far(customer_.routes().table().set_of(*route).origin) ? route
                                                                                              : std::nullopt;
}

void FarRoutes::on_update(Time now, PeerIndex border, Update& update) {
  if (update.end_of_rib) on_end_of_rib(now, border, *update.end_of_rib);
  for (const Destination& destination : update.withdrawn) {
    if (const auto route = route_of(destination)) on_withdrawn(now, border, *route);
  }
  update.path.next_hop = update.extended_next_hop;
  for (const Destination& destination : update.announced_extended) {
    const auto route = route_of(destination);
    if (!route) continue;
    if (is_genuine(border, *route, update.path, destination)) {
      on_announced(now, border, *route, Table::variant_in(update.path.attributes));
    } else {
      unexplained(now, border, false,
                  fmt::format("{} via {}, {}", destination.prefix.widen(), update.path.next_hop,
                              to_string(update.path.attributes)));
      on_withdrawn(now, border, *route);
    }
  }
}

bool FarRoutes::is_genuine(PeerIndex border, RouteIndex route, const Path& path,
                           const Destination& destination) const {
  const Table& table = customer_.routes().table();
  const AttributeSet set = table.set_of(route);
  const CustomerPlan& near = customer_.plan();
  const CustomerPlan& far = plan_of(set.origin.member);
  const Reflection reflection{sandbox_address(far), border_address(near.name.site, near.border(border)),
                              border_address(far.name.site, far.border(border))};
  return table.import_policy().accepts(set.tag) && !path.foreign && path.large_communities.empty() &&
         path.reflection == reflection && path.next_hop == IpAddress::from(sandbox_address(far)) &&
         destination.label == sandbox_label(far) &&
         destination.distinguisher == distinguisher(distinguisher_number(far)) && path.targets.size() == 1 &&
         path.targets.front() == route_target(target_number(far)) &&
         path.attributes ==
             table.imported(set, Table::variant_in(path.attributes), destination.prefix.length);
}

void FarRoutes::on_announced(Time now, PeerIndex border, RouteIndex route, Variant variant) {
  Route& entry = routes_[route];
  entry.copies.at(border) = {variant, true};
  entry.has_come = true;
  if (variant > customer_.routes().state_of(route).variant) change(now, route, {variant});
  review(now, route, border);
}

void FarRoutes::on_withdrawn(Time now, PeerIndex border, RouteIndex route) {
  Copy& copy = routes_[route].copies.at(border);
  copy.is_held = false;
  // The other border has skipped this withdrawal, and the sandbox may still be following this one.
  const RouteChange* last = customer_.routes().last_change(route);
  if (last != nullptr && !last->withdrawn && !last->heard && !last->toggled && last->variant > copy.variant) {
    const RouteState present = *last;
    customer_.change(now, route, present.gone(), false);
    customer_.change(now, route, present, false);
    dispute(route);
  }
  review(now, route, border);
}

void FarRoutes::on_end_of_rib(Time now, PeerIndex border, Family family) {
  taps_.at(border).has_ended_rib.at(raw(family)) = true;
  for (const RouteIndex route : exported_) {
    Copy& copy = routes_[route].copies.at(border);
    if (copy.is_stale && customer_.routes().table().family_of(route) == family) copy.is_held = false;
  }
  review_all(now);
}

// --- The model.

// A lost border's copies go once the other is in step.
bool FarRoutes::counts(RouteIndex route, PeerIndex border) const {
  const Copy& copy = routes_[route].copies.at(border);
  return copy.is_held && ((!copy.is_stale && taps_.at(border).is_up) || !taps_.at(border ^ 1).is_in_step());
}

void FarRoutes::review_all(Time now) {
  for (const RouteIndex route : exported_) review(now, route);
}

// A withdrawal by one border alone may only mean that it has lost its way. A copy that it has of a withdrawn
// route may only be late.
std::optional<RouteState> FarRoutes::next_state(RouteIndex route) const {
  const Route& entry = routes_[route];
  const RouteState present = customer_.routes().state_of(route);
  const auto has_it = [&](PeerIndex border) {
    return counts(route, border) && entry.copies.at(border).variant == present.variant;
  };
  const auto has_withdrawn_it = [&](const Copy& copy) {
    return !copy.is_held && copy.variant == present.variant;
  };
  const bool has_left = entry.told.withdrawn || entry.told.variant > present.variant;
  if (present.withdrawn) {
    const bool is_back = has_left ? has_it(0) && has_it(1) : has_it(0) || has_it(1);
    return is_back ? std::optional(RouteState{present.variant}) : std::nullopt;
  }
  const bool is_gone = (entry.has_come && !counts(route, 0) && !counts(route, 1)) ||
                       (has_left && std::ranges::any_of(entry.copies, has_withdrawn_it));
  return is_gone ? std::optional(present.gone()) : std::nullopt;
}

void FarRoutes::dispute(RouteIndex route) {
  if (!std::exchange(routes_[route].is_disputed, true)) customer_.routes().await(route);
}

void FarRoutes::review(Time now, RouteIndex route, std::optional<PeerIndex> sender) {
  Route& entry = routes_[route];
  Routes& model = customer_.routes();
  if (const std::optional<RouteState> next = next_state(route)) change(now, route, *next);
  if (sender && entry.is_disputed) customer_.peer(*sender).on_relayed(now, route);

  const auto borders_say = [&](RouteState state) {
    const auto says = [&](PeerIndex border) {
      const Copy& copy = entry.copies.at(border);
      return !taps_.at(border).is_in_step() || is_same({copy.variant, !copy.is_held}, state);
    };
    return says(0) && says(1);
  };
  const RouteState present = model.state_of(route);
  if (entry.is_disputed && borders_say(present)) {
    entry.is_disputed = false;
    model.stop_awaiting(now, route);
  }
  if (is_same(present, entry.told) && borders_say(present) && (entry.has_come || present.withdrawn)) {
    differing_.erase(route);
  } else {
    differing_.try_emplace(route, kNever);
  }
}

void FarRoutes::change(Time now, RouteIndex route, RouteState state) {
  const CustomerIndex index = customer_.plan().index;
  const RouteState told = routes_[route].told;
  const uint32_t member = member_of(route);
  const bool is_timed = differing_.size() < kMostTimedChanges;
  const auto differing = differing_.find(route);
  const bool was_told = differing != differing_.end() && differing->second != kNever;
  if (is_same(told, state) || (was_told && explains(told, state))) {
    const Time told_at = was_told && is_same(told, state) ? std::exchange(differing->second, kNever) : kNever;
    if (told_at != kNever && is_timed)
      context_.recorder.note(index, told_at,
                             [&](Figures& figures) { figures.route_delay.add(now - told_at); });
  } else if (state.withdrawn && is_given_up(now, member)) {
    context_.recorder.note_even_if_flooding(index, now, [](Figures& figures) { ++figures.mesh_withdrawals; });
    const Way& way = ways_[member];
    note_staleness(
        now, now - way.heard_at > hold_time_ ? now - way.heard_at : way.last_cut + (now - way.steady_since));
  } else if (context_.recorder.started() && customer_.present() && !customer_.routes().arriving()) {
    untold_.insert({route, {now, state}});
  }
  customer_.change(now, route, state, is_timed);
  if (customer_.routes().last_change(route)->toggled) dispute(route);
}

// --- From the trunks.

void FarRoutes::on_told(Time now, RouteIndex route, RouteState state) {
  if (!std::ranges::binary_search(exported_, route)) return;
  const bool is_news = !is_same(std::exchange(routes_[route].told, state), state);
  for (auto it = untold_.lower_bound(route); it != untold_.end() && it->first == route;)
    it = explains(state, it->second.state) ? untold_.erase(it) : std::next(it);
  if (is_news && !is_same(customer_.routes().state_of(route), state)) differing_[route] = now;
  review(now, route);
}

// Whether the way has been cut for so long that both borders may have dropped what came by it.
bool FarRoutes::is_given_up(Time now, uint32_t member) const {
  const Way& way = ways_[member];
  const Duration enough = kKeptThroughACut - hold_time_;
  return way.heard_at != kNever &&
         (now - way.heard_at >= enough || (way.last_cut >= enough && now < way.steady_since + hold_time_));
}

void FarRoutes::on_acknowledged(Time now, uint32_t member) {
  Way& way = ways_[member];
  const Time before = std::exchange(way.heard_at, now);
  if (before != kNever && now - before > hold_time_ / 2) {
    way.last_cut = now - before;
    way.steady_since = now;
    const auto is_kept = [&](RouteIndex route) {
      return member_of(route) == member && !customer_.routes().state_of(route).withdrawn;
    };
    if (way.last_cut > hold_time_ && std::ranges::any_of(exported_, is_kept))
      note_staleness(now, way.last_cut);
  }
  if (now > way.steady_since + hold_time_) judge_untold(member, now - hold_time_);
}

// --- Verdicts.

void FarRoutes::note_staleness(Time now, Duration time) {
  context_.recorder.note(customer_.plan().index, now, [&](Figures& figures) {
    figures.longest_stale = std::max(figures.longest_stale, time);
  });
}

void FarRoutes::judge_untold(uint32_t member, Time before) {
  absl::erase_if(untold_, [&](const auto& entry) {
    const auto& [route, untold] = entry;
    if (untold.at > before || member_of(route) != member) return false;
    unexplained(untold.at, 0, untold.state.withdrawn,
                describe(route, untold.state) + ", which its own site has not said");
    return true;
  });
}

void FarRoutes::unexplained(Time at, PeerIndex border, bool is_withdrawal, std::string_view evidence) {
  const CustomerIndex index = customer_.plan().index;
  context_.recorder.unexplained_updates(index, border, at, 1, is_withdrawal);
  context_.recorder.incident(Incident::Kind::unexplained_update, index, at,
                             [&] { return fmt::format("its borders sent {}", evidence); });
}

std::string FarRoutes::describe(RouteIndex route, RouteState state) const {
  const std::string prefix = fmt::format("site-{}'s {}", plan_of(member_of(route)).name.site,
                                         customer_.routes().table().prefix_of(route).widen());
  return state.withdrawn ? "no route for " + prefix : fmt::format("variant {} of {}", state.variant, prefix);
}

void FarRoutes::finish(Time now) {
  const auto is_reached = [&](uint32_t member) {
    return ways_[member].heard_at != kNever && now - ways_[member].heard_at <= hold_time_;
  };
  for (uint32_t member = 0; member < ways_.size(); ++member) {
    if (is_reached(member)) judge_untold(member, now);
    if (!is_reached(member) && ways_[member].heard_at != kNever &&
        std::ranges::any_of(exported_, [&](RouteIndex route) {
          return member_of(route) == member && !customer_.routes().state_of(route).withdrawn;
        }))
      note_staleness(now, now - ways_[member].heard_at);
  }
  if (!customer_.present()) return;
  for (const auto& entry : differing_) {
    const RouteIndex route = entry.first;
    if (!is_reached(member_of(route))) continue;
    context_.recorder.incident(Incident::Kind::wrong_route, customer_.plan().index, now, [&] {
      return fmt::format("both borders should have sent it {}", describe(route, routes_[route].told));
    });
  }
}

}  // namespace perch::lab
