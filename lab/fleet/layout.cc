#include "lab/fleet/layout.h"

namespace perch::lab {
namespace {

// After the three roles of perchd, a site's eight octets go to the switches of its shards.
constexpr uint32_t kOctetsPerSite = 8;
constexpr uint32_t kFirstSwitchOctet = 4;
constexpr uint32_t kSwitchesPerShard = kReflectors + 2;

constexpr uint16_t kFirstSwitchPort = 14000;

Ipv4Address loopback(uint8_t block, uint32_t site, uint32_t octet, uint32_t number) {
  return {127u << 24 | uint32_t{block} << 16 | (site * kOctetsPerSite + octet) << 8 | (number + 1)};
}

ShardSwitches switches_at(const auto& nth) { return {nth(0), {nth(1), nth(2)}, nth(3)}; }

}  // namespace

Layout Layout::on_loopback(const FleetSpec& fleet, uint32_t shards, uint8_t block) {
  Layout layout(fleet);
  for (const NodeName node : daemons_of(fleet)) {
    layout.add_daemon(node, loopback(block, node.site, 1 + static_cast<uint32_t>(node.role), node.number));
  }
  for (uint32_t site = 0; site < fleet.sites; ++site) {
    for (uint32_t shard = 0; shard < shards; ++shard) {
      layout.underlay_[site].shards.push_back(switches_at([&](uint32_t n) {
        return Endpoint{loopback(block, site, kFirstSwitchOctet + n, shard), kVxlanPort};
      }));
    }
  }
  return layout;
}

Result<Layout> Layout::on_machines(const FleetSpec& fleet, const std::vector<Ipv4Address>& machines,
                                   uint32_t shards_per_machine) {
  const std::vector<NodeName> daemons = daemons_of(fleet);
  if (machines.size() <= daemons.size()) {
    return fail("the fleet needs {} machines and the peers at least one, but there are {}", daemons.size(),
                machines.size());
  }
  Layout layout(fleet);
  layout.machines_ = machines.size();
  for (size_t i = 0; i < daemons.size(); ++i) layout.add_daemon(daemons[i], machines[i]);
  for (size_t i = daemons.size(); i < machines.size(); ++i) {
    uint16_t port = kFirstSwitchPort;
    for (SiteUnderlay& site : layout.underlay_) {
      for (uint32_t shard = 0; shard < shards_per_machine; ++shard, port += kSwitchesPerShard) {
        site.shards.push_back(switches_at([&](uint32_t n) {
          return Endpoint{machines[i], static_cast<uint16_t>(port + n)};
        }));
      }
    }
  }
  return layout;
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
  const uint32_t first_machine = machines_ == 1 ? 0 : daemons_.size();
  const uint32_t each = shards() / (machines_ - first_machine);
  std::vector<uint32_t> shards;
  for (uint32_t n = 0; machine >= first_machine && n < each; ++n) {
    shards.push_back((machine - first_machine) * each + n);
  }
  return shards;
}

}  // namespace perch::lab
