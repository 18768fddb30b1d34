#include "forwarding/exit.h"

namespace perch::forwarding {

Ipv4Address choose_gateway(const Interfaces& interfaces, const Neighbours& neighbours, uint32_t flow) {
  const std::vector<Ipv4Address>& gateways = interfaces.config().outline().site.core.gateways;
  const size_t first = pick(flow, gateways.size());
  for (size_t step = 0, at = first; step < gateways.size(); ++step, at = (first + step) % gateways.size()) {
    const Neighbour* gateway = neighbours.find(interfaces.core(), IpAddress::from(gateways[at]));
    if (gateway != nullptr && gateway->resolved && !gateway->is_silent()) return gateways[at];
  }
  return gateways[first];
}

std::optional<Drop> choose_offered_exit(const Interfaces& interfaces, const Neighbours& neighbours,
                                        const routing::Table& table, const IpAddress& destination,
                                        uint64_t hash, Exit& exit) {
  const auto offered = table.lookup_substitute(destination);
  if (offered.empty() || offered.front().kind == routing::NextHop::Kind::backbone) return std::nullopt;
  exit = {};
  return choose_exit(interfaces, neighbours, offered, destination, hash, exit);
}

}  // namespace perch::forwarding
