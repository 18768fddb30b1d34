#include "controller/site/narrow_paths.h"

namespace perch::controller {
namespace {

constexpr size_t kUdpOverhead = 28;    // IPv4 and UDP
constexpr size_t kVxlanOverhead = 50;  // those, VXLAN and Ethernet

std::string names_of(const NarrowPaths& paths) { return list_some({paths.nodes.begin(), paths.nodes.end()}); }

void add_paths_to_switches(const Cell& cell, std::vector<NarrowPaths>& found) {
  std::map<size_t, NarrowPaths> by_mtu;
  std::set<size_t> confirmed;  // by more than one customer
  for (const auto& [name, node] : cell.fleet.nodes()) {
    for (const auto& [address, path] : node.paths.reported) {
      if (!node.up || path.mtu() == 0) continue;
      by_mtu[path.mtu()].nodes.insert(name);
      if (path.mtu_witness() == 0) confirmed.insert(path.mtu());
      ++by_mtu[path.mtu()].switches[address];
    }
  }
  for (auto& [mtu, paths] : by_mtu) {
    paths.mtu = mtu + kVxlanOverhead;
    std::set<Ipv4Address> switches;
    for (const auto& [address, nodes] : paths.switches) switches.insert(address);
    paths.message = fmt::format(
        "the underlay from {} to {} has an MTU of {}; raise it, or set `mtu` there to {}, less 4 for each "
        "VLAN tag",
        names_of(paths), cell.switches.names_of(switches), paths.mtu, mtu);
    if (!confirmed.contains(mtu))
      paths.message += "; only one customer's routers show this, so check their own MTU too";
    found.push_back(std::move(paths));
  }
}

void add_paths_between_nodes(const Cell& cell, std::vector<NarrowPaths>& found) {
  std::map<Incarnation, std::string> names;
  for (const auto& [name, node] : cell.fleet.nodes()) {
    if (node.up) names[node.process().incarnation] = name;
  }
  NarrowPaths paths{.mtu = SIZE_MAX};
  for (const auto& [name, node] : cell.fleet.nodes()) {
    for (const auto& [peer, bytes] : node.paths.narrow_peers) {
      if (!node.up || !names.contains(peer)) continue;
      paths.nodes.insert({name, names.at(peer)});
      paths.mtu = std::min(paths.mtu, bytes + kUdpOverhead);
    }
  }
  if (paths.nodes.empty()) return;
  paths.message = fmt::format("the underlay among {} has an MTU of {}; raise it, or set `bundle_bytes` to {}",
                              names_of(paths), paths.mtu, paths.mtu - kUdpOverhead);
  found.push_back(std::move(paths));
}

}  // namespace

std::vector<NarrowPaths> find_narrow_paths(const Cell& cell) {
  std::vector<NarrowPaths> found;
  add_paths_to_switches(cell, found);
  add_paths_between_nodes(cell, found);
  return found;
}

}  // namespace perch::controller
