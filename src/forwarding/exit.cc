#include "forwarding/exit.h"

namespace perch::forwarding {

Ipv4Address choose_gateway(const Interfaces& interfaces, const Neighbours& neighbours, uint32_t flow,
                           uint8_t detours) {
  const std::vector<Ipv4Address>& gateways = interfaces.config().outline().site.core.gateways;
  const size_t first = (pick(flow, gateways.size()) + detours) % gateways.size();
  for (size_t step = 0, at = first; step < gateways.size(); ++step, at = (first + step) % gateways.size()) {
    const Neighbour* gateway = neighbours.find(interfaces.core(), IpAddress::from(gateways[at]));
    if (gateway != nullptr && neighbours.is_working_gateway(*gateway)) return gateways[at];
  }
  return gateways[first];
}

}  // namespace perch::forwarding
