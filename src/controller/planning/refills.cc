#include "controller/planning/refills.h"

namespace perch::controller {
namespace {

// The planner looks at every customer once a second.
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
std::vector<const Node*> hosts_short_of(Seat seat, const Process& holder, const Fleet& fleet) {
  const auto seats = [seat](const Node* host) {
    return seat == Seat::owner ? host->usage.customers : host->usage.shadows;
  };
  std::vector<const Node*> marked;
  int64_t total = 1;
  int64_t hosts = 0;
  for (const auto& [name, node] : fleet.nodes()) {
    if (node.record.role != Role::host || !node.in_service()) continue;
    total += seats(&node);
    ++hosts;
    if (node.record.refill) marked.push_back(&node);
  }
  const Node* source = marked.empty() ? nullptr : fleet.running(holder);
  if (!source || seats(source) < total / hosts) return {};
  std::erase_if(marked, [&](const Node* host) { return seats(host) >= total / hosts; });
  std::ranges::stable_sort(marked, {}, seats);
  return marked;
}

}  // namespace perch::controller
