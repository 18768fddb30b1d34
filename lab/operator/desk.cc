#include "lab/operator/desk.h"

namespace perch::lab {
namespace {

// Packets count where they were sent, and a fault also takes those that are under way. So its window
// begins early.
constexpr Duration kInFlight = 20ms;

std::deque<Api> apis_of(const Contexts& sites, const Transport& transport) {
  std::deque<Api> apis;
  for (const security::SiteContext& site : sites) apis.emplace_back(site, transport);
  return apis;
}

}  // namespace

Desk::Desk(const Plan& plan, const Layout& layout, const Contexts& sites, const Transport& transport,
           Stage& stage)
    : plan(plan),
      layout(layout),
      stage(stage),
      sites(sites),
      apis(apis_of(sites, transport)),
      observer(plan, apis, clock),
      probes_(plan.customers().size()) {}

void Desk::give(const Cue& cue) { stage.give(cue, scheduler().now()); }

uint32_t Desk::begin_step(uint32_t step, const std::vector<Nodes>& sides) {
  const std::lock_guard in_order(window_mutex_);
  const auto totals = observer.totals();
  std::unique_lock lock(mutex_);
  const Duration lead = fault_of(scenario().steps[step].action, sides) ? kInFlight : Duration{};
  const Duration from = std::max(clock.now() - lead, windows_.empty() ? Duration{} : windows_.back());
  windows_.push_back(from);
  totals_.push_back(totals);
  const uint32_t number = windows_.size();  // window 0 is the time before any step
  lock.unlock();
  stage.give(cue::StepBegan{step, sides}, clock.time_of(from));
  return number;
}

void Desk::probe(const Customers& customers, bool on) {
  const std::lock_guard lock(probe_mutex_);
  cue::Probed changed{.on = on};
  for (const CustomerIndex customer : customers) {
    if ((on ? probes_[customer]++ : --probes_[customer]) == 0) changed.customers.push_back(customer);
  }
  if (!changed.customers.empty() && !load_ended) give(changed);
}

size_t Desk::open_fault(Fault fault, std::optional<Duration> lasts) {
  const std::lock_guard lock(mutex_);
  fault.span = {clock.now()};
  if (lasts) last_fault_ends_ = std::max(last_fault_ends_, fault.span.from + *lasts);
  faults_.push_back(std::move(fault));
  return faults_.size() - 1;
}

void Desk::close_fault(size_t number) {
  const std::lock_guard lock(mutex_);
  faults_[number].span.until = clock.now();
}

bool Desk::any_fault_in(Span span) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(faults_, [&](const Fault& fault) { return fault.span.meets(span); });
}

std::optional<Duration> Desk::last_fault_began() const {
  const std::lock_guard lock(mutex_);
  return faults_.empty() ? std::nullopt : std::optional(faults_.back().span.from);
}

bool Desk::awaits_end_of_fault() const {
  const std::lock_guard lock(mutex_);
  return clock.now() < last_fault_ends_;
}

bool Desk::is_down(NodeName node) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(faults_, [&](const Fault& fault) {
    return fault.stops_nodes() && fault.span.holds(clock.now()) && fault.names(node);
  });
}

bool Desk::has_two(uint32_t site, Role role, uint32_t count) const {
  uint32_t usable = 0;
  for (NodeName node{site, role}; node.number < count; ++node.number)
    usable += !is_down(node) && !is_drained(node);
  return usable >= 2;
}

bool Desk::can_protect(uint32_t site) const { return has_two(site, Role::host, layout.fleet().hosts); }

Customers Desk::unwell() const {
  std::vector<bool> allows_shadows;
  std::vector<bool> allows_standbys;
  for (uint32_t site = 0; site < apis.size(); ++site) {
    allows_shadows.push_back(can_protect(site));
    allows_standbys.push_back(has_two(site, Role::io, layout.fleet().io_nodes));
  }
  const auto is_unwell = [&](uint32_t site, const Placement& placement) {
    const bool is_protected = allows_standbys[site] ? placement.is_protected : placement.shadow_in_step;
    return !placement.serving || (allows_shadows[site] && !is_protected);
  };
  Customers found = observer.find(is_unwell);
  for (uint32_t site = 0; site < apis.size(); ++site) {
    for (uint32_t border = 0; border < plan.borders(); ++border) {
      const CustomerIndex index = plan.border_index(site, border);
      if (is_unwell(site, observer.placement(index).value_or(Placement{}))) found.push_back(index);
    }
  }
  return found;
}

void Desk::set_drained(const Nodes& nodes, bool drained) {
  const std::lock_guard lock(mutex_);
  for (const NodeName node : nodes) {
    drained_.erase(node);
    if (drained) drained_.insert(node);
  }
}

bool Desk::is_drained(NodeName node) const {
  const std::lock_guard lock(mutex_);
  return drained_.contains(node);
}

void Desk::write_to(History& history) const {
  observer.write_to(history);
  const auto last = observer.totals();
  const std::lock_guard lock(mutex_);
  history.faults = faults_;
  history.windows.insert(history.windows.end(), windows_.begin(), windows_.end());
  history.totals.insert(history.totals.end(), totals_.begin(), totals_.end());
  history.totals.push_back(last);
}

void Probing::add(const Customers& customers) {
  Customers added;
  for (const CustomerIndex customer : customers) {
    if (customers_.insert(customer).second) added.push_back(customer);
  }
  desk_.probe(added, true);
}

void Probing::set(const Customers& customers) {
  add(customers);
  std::set<CustomerIndex> kept(customers.begin(), customers.end());
  Customers dropped;
  std::ranges::set_difference(customers_, kept, std::back_inserter(dropped));
  customers_ = std::move(kept);
  desk_.probe(dropped, false);
}

}  // namespace perch::lab
