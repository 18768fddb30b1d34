#include "controller/site/groups.h"

#include "ownership/solo.h"

namespace perch::controller {
namespace {

constexpr size_t kGroupSize = 16;

// With one drained and another lost, two are left to protect each other.
constexpr size_t kFewestOfARole = 4;

// In the order of their numbers, so that a node with the next number changes no other's group.
void deal(std::vector<Node*> nodes, uint32_t groups) {
  std::ranges::stable_sort(nodes, {}, [](const Node* node) { return node->name().size(); });
  std::vector<size_t> sizes(groups);
  std::map<std::string_view, std::vector<size_t>> by_rack;
  for (Node* node : nodes) {
    std::vector<size_t>& in_rack = by_rack.try_emplace(node->rack(), groups).first->second;
    uint32_t best = 0;
    for (uint32_t group = 1; group < groups; ++group) {
      if (std::pair(in_rack[group], sizes[group]) < std::pair(in_rack[best], sizes[best])) best = group;
    }
    node->group = best;
    ++sizes[best];
    ++in_rack[best];
  }
}

}  // namespace

void assign_groups(Fleet& fleet) {
  std::vector<Node*> hosts;
  std::vector<Node*> io_nodes;
  for (auto& [name, node] : fleet.nodes()) {
    if (!node.is_solo()) (node.record.role == Role::io ? io_nodes : hosts).push_back(&node);
  }
  const size_t by_size = (hosts.size() + io_nodes.size() + kGroupSize / 4) / kGroupSize;
  const size_t groups = std::max<size_t>(
      1, std::min({by_size, hosts.size() / kFewestOfARole, io_nodes.size() / kFewestOfARole}));
  deal(std::move(hosts), static_cast<uint32_t>(groups));
  deal(std::move(io_nodes), static_cast<uint32_t>(groups));
  for (auto& [name, node] : fleet.nodes()) {
    const Node* host = node.is_solo() ? fleet.find(std::string(ownership::host_of(name))) : nullptr;
    if (host != nullptr) node.group = host->group;
  }
}

}  // namespace perch::controller
