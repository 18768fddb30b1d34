#include "lab/traffic/churn.h"

namespace perch::lab {
namespace {

constexpr Duration kTimeAway = 1s;
constexpr uint32_t kMaxBurst = 64;
constexpr int kAttempts = 16;
constexpr int kFlapRoutesPerTick = 256;

// Another site's routes are churned there. The Internet's table stays as it is, since other shards check it
// too.
bool origin_may_speak(Time now, Customer& customer, RouteIndex route) {
  const Origin origin = customer.routes().table().set_of(route).origin;
  if (origin.is_backbone() && customer.plan().internet_of) return false;
  return !customer.routes().is_far(origin) && customer.may_speak(now, origin);
}

bool may_change(Time now, Customer& customer, RouteIndex route) {
  return customer.routes().may_change(now, route) && origin_may_speak(now, customer, route);
}

}  // namespace

void Churn::set_rate(Time now, double per_s, Lottery customers) {
  lottery_ = std::move(customers);
  pacer_.set_rate(now, lottery_.empty() ? 0 : per_s);
}

void Churn::flap(Customer& customer, double share, Time back_at) {
  const Table& table = customer.routes().table();
  const uint32_t member = customer.plan().member();
  flaps_.push_back(
      {&customer,
       share,
       back_at,
       {table.routes_of_member(Family::ipv4, member), table.routes_of_member(Family::ipv6, member)}});
}

void Churn::poll(Time now) {
  uint64_t skipped = 0;  // shows in Figures::routes_churned
  for (uint32_t due = pacer_.take(now, kMaxBurst, skipped); due > 0; --due) {
    bool done = bring_one_back(now);
    for (int attempt = 0; !done && attempt < kAttempts; ++attempt) done = change_one(now);
  }
  if (flaps_.empty() || now < flap_at_) return;
  flap_at_ = now + kTick;
  for (auto flap = flaps_.begin(); flap != flaps_.end();)
    flap = advance(now, *flap) ? flap + 1 : flaps_.erase(flap);
}

bool Churn::bring_one_back(Time now) {
  if (withdrawn_.empty() || now < withdrawn_.front().since + kTimeAway) return false;
  const auto [customer, route, since] = withdrawn_.front();
  withdrawn_.pop_front();
  if (!customer->present()) return false;
  if (!may_change(now, *customer, route)) {
    withdrawn_.push_back({customer, route, now});
    return false;
  }
  change(now, *customer, route, false);
  return true;
}

bool Churn::change_one(Time now) {
  Customer& customer = lottery_.draw(random_);
  const Routes& routes = customer.routes();
  if (routes.table().size() == 0) return false;
  const auto route = static_cast<RouteIndex>(random_.below(routes.table().size()));
  if (routes.state_of(route).withdrawn || !may_change(now, customer, route)) return false;
  const bool withdraw = random_.chance(0.5);
  change(now, customer, route, withdraw);
  if (withdraw) withdrawn_.push_back({&customer, route, now});
  return true;
}

void Churn::change(Time now, Customer& customer, RouteIndex route, bool withdraw) {
  const RouteState state = customer.routes().state_of(route);
  customer.change(now, route, withdraw ? state.gone() : state.announced_anew(), true);
  recorder_.note(customer.plan().index, now, [](Figures& figures) { ++figures.routes_churned; });
}

// False when the flap is over. A route comes back only once its withdrawal has been seen, or the sandbox
// could let the two cancel out and the flap would test nothing.
bool Churn::advance(Time now, Flap& flap) {
  if (!flap.customer->present()) return false;
  Customer& customer = *flap.customer;
  const Routes& routes = customer.routes();
  for (int i = 0; i < kFlapRoutesPerTick; ++i) {
    RouteRange& range = flap.unvisited[flap.unvisited[0].empty() ? 1 : 0];
    if (!range.empty()) {
      if (!origin_may_speak(now, customer, range.begin)) break;
      const RouteIndex route = range.begin++;
      if (!random_.chance(flap.share) || routes.state_of(route).withdrawn ||
          !may_change(now, customer, route))
        continue;
      customer.change(now, route, routes.state_of(route).gone(), false);
      flap.withdrawn.push_back(route);
      continue;
    }
    if (flap.withdrawn.empty()) return false;
    if (now < flap.back_at || !may_change(now, customer, flap.withdrawn.front())) break;
    customer.change(now, flap.withdrawn.front(), routes.state_of(flap.withdrawn.front()).announced_anew(),
                    false);
    flap.withdrawn.pop_front();
  }
  return true;
}

}  // namespace perch::lab
