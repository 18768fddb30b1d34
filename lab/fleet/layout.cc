#include "lab/fleet/layout.h"

#include <numeric>

namespace perch::lab {
namespace {

// After the three roles of perchd, a site's eight octets go to the switches of its shards.
constexpr uint32_t kOctetsPerSite = 8;
constexpr uint32_t kFirstSwitchOctet = 4;

constexpr uint16_t kFirstSwitchPort = 14000;

Ipv4Address loopback(uint8_t block, uint32_t site, uint32_t octet, uint32_t number) {
  return {127u << 24 | uint32_t{block} << 16 | (site * kOctetsPerSite + octet) << 8 | (number + 1)};
}

}  // namespace

Layout Layout::on_loopback(const FleetSpec& fleet, uint32_t shards, uint8_t block) {
  Layout layout(fleet);
  for (const NodeName node : daemons_of(fleet)) {
    layout.add_daemon(node, loopback(block, node.site, 1 + static_cast<uint32_t>(node.role), node.number));
  }
  for (uint32_t site = 0; site < fleet.sites; ++site) {
    for (uint32_t shard = 0; shard < shards; ++shard) {
      const auto nth = [&](uint32_t n) {
        return Endpoint{loopback(block, site, kFirstSwitchOctet + n, shard), kVxlanPort};
      };
      layout.underlay_[site].shards.push_back({nth(0), {nth(1), nth(2)}, nth(3)});
    }
  }
  return layout;
}

Result<Layout> Layout::on_machines(const FleetSpec& fleet, const std::vector<Ipv4Address>& machines) {
  const std::vector<NodeName> daemons = daemons_of(fleet);
  if (machines.size() < daemons.size() + 2) {
    return fail("the fleet needs {} machines, the peers at least one and the operator one, but there are {}",
                daemons.size(), machines.size());
  }
  Layout layout(fleet);
  layout.machines_ = machines.size();
  for (size_t i = 0; i < daemons.size(); ++i) layout.add_daemon(daemons[i], machines[i]);
  for (size_t i = daemons.size(); i + 1 < machines.size(); ++i) {
    uint16_t port = kFirstSwitchPort;
    for (SiteUnderlay& site : layout.underlay_) {
      const Endpoint core{machines[i], port++};
      site.shards.push_back({{machines[i], port++}, {core, core}, {machines[i], port++}});
    }
  }
  return layout;
}

void Layout::join_switches() {
  for (SiteUnderlay& site : underlay_) {
    for (ShardSwitches& shard : site.shards) shard.reflectors.fill(shard.customers);
  }
}

void Layout::add_daemon(NodeName node, Ipv4Address address) {
  daemons_[node] = address;
  if (node.role == Role::io) underlay_[node.site].io_nodes.push_back({address, kVxlanPort});
}

std::vector<Ipv4Address> Layout::controllers(uint32_t site) const {
  std::vector<Ipv4Address> addresses;
  for (uint32_t n = 0; n < fleet_.controllers; ++n)
    addresses.push_back(address_of({site, Role::controller, n}));
  return addresses;
}

std::vector<Endpoint> Layout::endpoints_of(NodeName node) const {
  if (is_perchd(node.role)) return {{address_of(node), 0}};
  std::vector<Endpoint> endpoints;
  for (const ShardSwitches& shard : underlay_[node.site].shards) {
    if (node.role == Role::reflector) {
      endpoints.push_back(shard.reflectors[node.number]);
    } else {
      endpoints.insert(endpoints.end(), {shard.customers, shard.rogue});
    }
  }
  return endpoints;
}

std::vector<NodeName> Layout::daemons_on(uint32_t machine) const {
  std::vector<NodeName> all = daemons_of(fleet_);
  if (machines_ == 1) return all;
  if (machine >= all.size()) return {};
  return {all[machine]};
}

std::vector<uint32_t> Layout::shards_on(uint32_t machine) const {
  if (machines_ > 1) {
    const bool plays_peers = machine >= daemons_.size() && machine + 1 < machines_;
    return plays_peers ? std::vector<uint32_t>(1, machine - daemons_.size()) : std::vector<uint32_t>{};
  }
  std::vector<uint32_t> all(shards());
  std::iota(all.begin(), all.end(), 0);
  return all;
}

}  // namespace perch::lab
