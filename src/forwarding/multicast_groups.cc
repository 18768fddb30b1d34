#include "forwarding/multicast_groups.h"

#include <set>

#include "wire/dhcp.h"
#include "wire/nd.h"

namespace perch::forwarding {

std::vector<IpAddress> multicast_groups_on(const Interface& interface, const MacAddress& mac) {
  constexpr IpAddress kAllRouters{Family::ipv6, {0xff, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2}};
  std::set<IpAddress> groups;
  for (const Prefix& own : interface.circuit->addresses) {
    if (own.family() == Family::ipv6) groups.insert(wire::solicited_node(own.address));
  }
  if (groups.empty()) return {};
  groups.insert(wire::solicited_node(wire::link_local_of(mac)));
  if (interface.advertises_router) groups.insert(kAllRouters);
  if (interface.relays_dhcp) groups.insert(wire::kAllDhcpAgents);
  return {groups.begin(), groups.end()};
}

}  // namespace perch::forwarding
