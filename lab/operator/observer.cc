#include "lab/operator/observer.h"

#include <absl/cleanup/cleanup.h>

#include "lab/model/addresses.h"

namespace perch::lab {
namespace {

constexpr Duration kCustomersInterval = 100ms;
constexpr Duration kHealthInterval = 200ms;
constexpr Duration kLongestInterval = 1s;
constexpr Duration kMovesInterval = 20ms;
constexpr Duration kMovesIntervalPerSite = 5ms;  // one core may have to watch them all
constexpr Duration kEagerInterval = 1ms;

// Sightings of a move that are closer than this are of the same one.
constexpr Duration kSameMove = 500ms;

std::optional<NodeName> node_at(const Json& object, const char* key, uint32_t site) {
  return parse_local_name(field<std::string>(object, key), site);
}

Placement placement_of(const Json& customer, uint32_t site) {
  Placement placement{node_at(customer, "gate", site), node_at(customer, "owner", site),
                      node_at(customer, "shadow", site)};
  for (const Json& holder : list(customer, "holders")) {
    if (const auto node = parse_local_name(holder.get<std::string>(), site))
      placement.holders.push_back(*node);
  }
  placement.epoch = field<uint64_t>(customer, "epoch");
  placement.serving = field<std::string>(customer, "state") == "serving";
  placement.is_protected = field<bool>(customer, "protected_as_site_allows");
  placement.shadow_in_step = field<bool>(customer, "shadow_in_step");
  placement.standby = node_at(customer, "standby", site);
  return placement;
}

bool is_called_healthy(Api& api) {
  const Answer status = api.ask({.path = "/v1/status", .timeout = 1s});
  return status.ok() && field<std::string>(status.body, "verdict") == "healthy";
}

}  // namespace

Observer::Observer(const Plan& plan, std::deque<Api>& apis, const Clock& clock)
    : plan_(plan),
      apis_(apis),
      clock_(clock),
      sites_(apis.size()),
      sightings_(plan.sandboxes(), {Sighting{}}),
      moving_(plan.sandboxes()) {
  for (const CustomerPlan& customer : plan.customers()) {
    by_name_[std::pair(customer.name.site, customer.local_name)] = customer.index;
  }
  for (uint32_t site = 0; site < sites_.size(); ++site) {
    for (uint32_t border = 0; border < plan.borders(); ++border)
      by_name_[std::pair(site, border_name(border))] = plan.border_index(site, border);
  }
  for (uint32_t site = 0; site < sites_.size(); ++site) {
    threads_.emplace_back([this, site](const std::stop_token& stop) { watch_customers(site, stop); });
    threads_.emplace_back([this, site](const std::stop_token& stop) { watch_moves(site, stop); });
    threads_.emplace_back([this, site](const std::stop_token& stop) { watch_health(site, stop); });
  }
}

void Observer::watch_customers(uint32_t site, const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const Time began = scheduler().now();
    if (!leader(site)) find_leader(site);
    // Watching a large site must not take more than a tenth of its leader's time.
    const Duration rest = refresh(site) ? (scheduler().now() - began) * 9 : Duration{};
    scheduler().sleep_for(std::clamp(rest, kCustomersInterval, kLongestInterval));
  }
}

void Observer::watch_health(uint32_t site, const std::stop_token& stop) {
  for (bool was_healthy = false; !stop.stop_requested();) {
    const Duration asked = clock_.now();
    const bool healthy = clock_.started() && is_called_healthy(apis_[site]);
    const Duration answered = clock_.now();
    if (healthy) {
      const std::lock_guard lock(mutex_);
      if (!was_healthy) sites_[site].healthy.push_back({answered});
      sites_[site].healthy.back().until = answered;
    }
    was_healthy = healthy;
    scheduler().sleep_for(std::clamp((answered - asked) * 19, kHealthInterval, kLongestInterval));
  }
}

void Observer::find_leader(uint32_t site) {
  const Answer status = apis_[site].ask({.path = "/v1/status", .timeout = 1s});
  const bool led = status.ok() && field<std::string>(status.body, "verdict") != "no_leader";
  const std::optional<NodeName> leader = led ? node_at(status.body, "leader", site) : std::nullopt;
  if (leader) apis_[site].prefer(leader->number);
  const std::lock_guard lock(mutex_);
  sites_[site].leader = leader;
}

bool Observer::refresh(uint32_t number) {
  Site& site = sites_[number];
  while (site.is_refreshing.exchange(true)) scheduler().sleep_for(kEagerInterval);
  const absl::Cleanup end_turn = [&] { site.is_refreshing = false; };
  const Answer answer = apis_[number].get("/v1/placements?since=" + site.cursor);
  const bool whole = field<bool>(answer.body, "whole");
  if (whole || !answer.ok()) find_leader(number);  // it may be another now
  if (answer.ok()) site.cursor = field<std::string>(answer.body, "cursor");

  std::map<CustomerIndex, std::optional<Placement>> news;
  for (const CustomerPlan& customer :
       plan_.customers_in(number).first(whole ? plan_.customers_per_site() : 0))
    news[customer.index] = std::nullopt;
  for (const char* kind : {"customers", "borders"}) {
    for (const Json& customer : list(answer.body, kind)) {
      if (const auto index = index_of(number, field<std::string>(customer, "name")))
        news[*index] = placement_of(customer, number);
    }
  }

  const std::lock_guard lock(mutex_);
  for (const auto& [customer, placement] : news) note_placement(customer, placement);
  site.note_answer(clock_.now(), answer.ok());
  return answer.ok();
}

void Observer::Site::note_answer(Duration now, bool came) {
  const bool was_silent = !unanswered.empty() && unanswered.back().until == Span{}.until;
  if (!came && !was_silent) unanswered.push_back({answered});
  if (came && was_silent) unanswered.back().until = now;
  if (came) answered = now;
}

void Observer::note_placement(CustomerIndex customer, const std::optional<Placement>& placement) {
  std::vector<Sighting>& sightings = sightings_[customer];
  if (sightings.back().placement == placement) return;
  if (!clock_.started()) sightings.clear();
  sightings.push_back({clock_.now(), placement});
}

void Observer::watch_moves(uint32_t site, const std::stop_token& stop) {
  const Duration interval = std::max<Duration>(kMovesInterval, kMovesIntervalPerSite * sites_.size());
  uint64_t moves = 0;
  uint64_t last_event = 0;
  while (!stop.stop_requested()) {
    const Duration asked = clock_.now();
    const Answer answer = apis_[site].ask({.path = "/v1/moves", .timeout = 1s});
    if (answer.ok()) note_moves(site, answer.body, {asked, clock_.now()});
    const auto made = field<uint64_t>(answer.body, "moves");
    if (answer.ok() && std::exchange(moves, made) != made && eager_ > 0) catch_up_on_phases(site, last_event);
    scheduler().sleep_for(eager_ > 0 && answer.ok() ? kEagerInterval : interval);
  }
}

// A small customer's move can begin and end between two polls.
void Observer::catch_up_on_phases(uint32_t site, uint64_t& last_event) {
  const Answer answer =
      apis_[site].ask({.path = fmt::format("/v1/events?after={}", last_event), .timeout = 1s});
  const Duration now = clock_.now();
  const std::lock_guard lock(mutex_);
  for (const Json& event : list(answer.body, "events")) {
    last_event = field<uint64_t>(event, "sequence");
    const auto kind = field<std::string>(event, "kind");
    const auto note = [&](When phase) {
      Duration& seen = sites_[site].phase_seen.try_emplace(phase, Duration::min()).first->second;
      seen = std::max(seen, now - from_seconds(field<double>(event, "age_s")));
    };
    if (kind == "handover") note(When::handover);
    // A gate has nothing to copy, and no event for it.
    if (kind == (field<std::string>(event, "what") == "gate" ? "handover" : "copying")) note(When::copying);
  }
}

void Observer::note_moves(uint32_t site, const Json& answer, Span asked) {
  const std::lock_guard lock(mutex_);
  MoveTotals& totals = sites_[site].totals;
  sites_[site].copies.clear();
  for (const auto& [name, counter] : kMoveCounters)
    totals.*counter = std::max(totals.*counter, field<uint64_t>(answer, name));
  if (!clock_.started()) return;
  for (const Json& move : list(answer, "in_progress")) {
    const auto phase = field<std::string>(move, "phase");
    sites_[site].copies.push_back({field<std::string>(move, "customer"), field<std::string>(move, "from"),
                                   field<uint64_t>(move, "bytes_copied")});
    if (phase == "copying") sites_[site].phase_seen[When::copying] = asked.from;
    if (phase == "handover") sites_[site].phase_seen[When::handover] = asked.from;
    if (const auto index = index_of(site, field<std::string>(move, "customer"))) note_moving(*index, asked);
  }
}

void Observer::note_moving(CustomerIndex customer, Span span) {
  std::vector<Span>& spans = moving_[customer];
  if (spans.empty() || spans.back().until + kSameMove < span.from) spans.push_back(span);
  spans.back().until = span.until;
}

std::optional<CustomerIndex> Observer::index_of(uint32_t site, const std::string& name) const {
  const auto found = by_name_.find(std::pair(site, name));
  return found == by_name_.end() ? std::nullopt : std::optional(found->second);
}

std::optional<NodeName> Observer::leader(uint32_t site) const {
  const std::lock_guard lock(mutex_);
  return sites_[site].leader;
}

std::optional<Placement> Observer::placement(CustomerIndex customer) const {
  const std::lock_guard lock(mutex_);
  return sightings_[customer].back().placement;
}

Customers Observer::find(const std::function<bool(uint32_t, const Placement&)>& wanted,
                         const std::function<bool(uint32_t)>& in_site) const {
  Customers found;
  for (uint32_t site = 0; site < sites_.size(); ++site) {
    if (in_site && !in_site(site)) continue;
    const std::lock_guard lock(mutex_);
    for (const CustomerPlan& customer : plan_.customers_in(site)) {
      const std::optional<Placement>& placement = sightings_[customer.index].back().placement;
      if (placement && wanted(site, *placement)) found.push_back(customer.index);
    }
  }
  return found;
}

Customers Observer::moving_since(Duration moment) const {
  const std::lock_guard lock(mutex_);
  Customers found;
  for (CustomerIndex customer = 0; customer < plan_.customers().size(); ++customer) {
    if (!moving_[customer].empty() && moving_[customer].back().until >= moment) found.push_back(customer);
  }
  return found;
}

std::vector<MoveTotals> Observer::totals() const {
  const std::lock_guard lock(mutex_);
  std::vector<MoveTotals> totals;
  for (const Site& site : sites_) totals.push_back(site.totals);
  return totals;
}

std::vector<Observer::Copy> Observer::copies(uint32_t site) const {
  const std::lock_guard lock(mutex_);
  return sites_[site].copies;
}

std::optional<Duration> Observer::last_seen(When phase, std::optional<uint32_t> site) const {
  const std::lock_guard lock(mutex_);
  std::optional<Duration> last;
  for (uint32_t number = 0; number < sites_.size(); ++number) {
    const auto found = sites_[number].phase_seen.find(phase);
    if (found == sites_[number].phase_seen.end() || site.value_or(number) != number) continue;
    last = std::max(last, std::optional(found->second));
  }
  return last;
}

void Observer::write_to(History& history) const {
  const std::lock_guard lock(mutex_);
  history.sightings = sightings_;
  history.moving = moving_;
  for (const Site& site : sites_) {
    history.unanswered.push_back(site.unanswered);
    history.healthy.push_back(site.healthy);
  }
}

}  // namespace perch::lab
