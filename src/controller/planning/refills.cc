#include "controller/planning/refills.h"

#include "controller/planning/placement.h"

namespace perch::controller {
namespace {

// The planner looks at every customer within a second of each change.
constexpr Duration kNoMoreWillCome = 1500ms;

}  // namespace

void Refills::begin(Node& host) {
  busy_at_[host.name()] = cell_.now();
  if (std::exchange(host.record.refill, true)) return;
  cell_.save(host);
  cell_.log({.kind = "refill", .message = host.name()});
}

bool Refills::is_receiving(const Node& host) const {
  return std::ranges::any_of(cell_.moving, [&](CustomerId id) {
    return std::ranges::any_of(cell_.customers.at(id).moves,
                               [&](auto& entry) { return entry.second.to == host.process(); });
  });
}

void Refills::tick() {
  for (auto& [name, node] : cell_.fleet.nodes()) {
    if (!node.record.refill) continue;
    if (!busy_at_.contains(name) || is_receiving(node) || cell_.fleet.gathering(cell_.now()))
      busy_at_[name] = cell_.now();
    if (!node.draining() && cell_.now() - busy_at_[name] < kNoMoreWillCome) continue;
    busy_at_.erase(name);
    node.record.refill = false;
    cell_.save(node);
    cell_.log({.kind = "refilled", .message = name});
  }
}

// No move leaves its source below the share or takes its target above it, so none is ever undone by another.
std::vector<const Node*> hosts_short_of(Seat seat, const Process& holder, uint32_t group,
                                        const Fleet& fleet) {
  const auto seats = [seat](const Node* host) {
    return seat == Seat::owner ? host->usage.customers : host->usage.shadows;
  };
  const Node* source = fleet.running(holder);
  const auto share_in = [&](std::optional<uint32_t> only_group) {
    int64_t total = 1;
    int64_t hosts = 0;
    for (const auto& [name, node] : fleet.nodes()) {
      if (node.record.role != Role::host || !node.in_service() ||
          node.group != only_group.value_or(node.group))
        continue;
      total += seats(&node);
      ++hosts;
    }
    return static_cast<double>(total) / static_cast<double>(hosts);
  };
  std::vector<const Node*> marked;
  for (const auto& [name, host] : fleet.nodes()) {
    if (!source || !host.record.refill || !host.in_service()) continue;
    const double of_group = share_in(host.group);
    const double of_site = share_in(std::nullopt);
    // A group that a drain has left far short takes from the others.
    const bool is_group_short = of_group * kGroupShare < of_site;
    const bool is_within_group = host.group == source->group && !is_group_short;
    const auto share = static_cast<int64_t>(is_within_group ? of_group : of_site);
    if ((is_within_group || is_group_short || host.group == group) && seats(source) >= share &&
        seats(&host) < share)
      marked.push_back(&host);
  }
  std::ranges::stable_sort(marked, {}, seats);
  return marked;
}

}  // namespace perch::controller
