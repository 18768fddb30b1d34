#include "controller/planning/node_watch.h"

#include "controller/planning/placement.h"

namespace perch::controller {

std::string_view state_of(const Node& node, const Fleet& fleet) {
  if (fleet.fenced().contains(node.process().incarnation)) return "fenced";
  if (fleet.gone(node.process())) return "gone";
  return node.up ? "up" : "silent";
}

bool NodeWatch::poll() {
  const Fleet& fleet = cell_.fleet;
  const Time now = cell_.now();
  const SiteCondition site{fleet.site_format().format, fleet.gathering(now),
                           cell_.moving.empty() && cell_.recovering.empty()};
  bool has_news = std::exchange(site_, site) != site;
  std::erase_if(seen_, [&](const auto& entry) { return fleet.find(entry.first) == nullptr; });
  bool wants_refill = false;
  for (const auto& [name, node] : fleet.nodes()) {
    auto& [condition, appeal] = seen_[name];
    has_news |= review(node, condition);
    has_news |= review(node, appeal, now);
    wants_refill |= node.record.refill;
  }
  // A node that is to be filled may take any customer.
  if (has_news && (wants_refill || has_idle_gate(fleet))) cell_.unsettle_all();
  return has_news;
}

bool NodeWatch::review(const Node& node, Condition& seen) {
  const Condition condition{.incarnation = node.process().incarnation,
                            .state = state_of(node, cell_.fleet),
                            .mark = node.mark(),
                            .wave = node.wave,
                            .is_full = node.full,
                            .is_overfilled = node.usage.memory - node.usage.leaving > capacity(node)};
  if (condition == seen) return false;
  if (condition.state != seen.state) {
    const std::string text = fmt::format("{} is {}", node.name(), condition.state);
    cell_.log({.kind = "node", .message = text});
    // One that was emptied to be switched off, or was off before we led, is no cause of what happens now.
    const bool was_in_service = seen.state == "up" && !node.draining() && !node.is_solo();
    if (condition.state != "up" && (was_in_service || !node.customers.empty()))
      cell_.incidents.note_node_fault(cell_.now(), node.name(), text);
  }
  seen = condition;
  for (const CustomerId id : node.customers) cell_.unsettle(cell_.customers.at(id));
  return true;
}

bool NodeWatch::review(const Node& node, Appeal& seen, Time now) {
  const NodePaths& paths = node.paths;
  const Appeal appeal{
      .is_settled = now - node.up_since >= kSettled,
      .is_busy = node.overloaded || node.short_of_cpu,
      .wants_refill = node.record.refill,
      .is_favoured = node.favoured,
      .customers = node.usage.customers,
      .shadows = node.usage.shadows,
      .faults = {node.silences.size(), paths.count_lossy_peers(), paths.unproven.addresses().size(),
                 paths.lost.addresses().size(), paths.poor.addresses().size(),
                 paths.unlisted.addresses().size(), paths.narrow.size()}};
  return std::exchange(seen, appeal) != appeal;
}

}  // namespace perch::controller
