#include "forwarding/exit.h"

namespace perch::forwarding {

Ipv4Address choose_gateway(const Interfaces& interfaces, const Neighbours& neighbours, uint32_t flow,
                           Detour detour) {
  const std::vector<Ipv4Address>& gateways = interfaces.config().outline().site.core.gateways;
  const size_t first = (pick(flow, gateways.size()) + detour.count) % gateways.size();
  for (size_t step = 0, at = first; step < gateways.size(); ++step, at = (first + step) % gateways.size()) {
    const Neighbour* gateway = neighbours.find(interfaces.core(), IpAddress::from(gateways[at]));
    if (gateway == nullptr || !gateway->resolved || gateway->is_silent()) continue;
    if (detour.may_be_blocked || !neighbours.is_blocked_gateway(*gateway)) return gateways[at];
  }
  return gateways[first];
}

}  // namespace perch::forwarding
