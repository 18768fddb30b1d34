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

const routing::NextHop& choose_pe(const Interfaces& interfaces, const Neighbours& neighbours,
                                  std::span<const routing::NextHop> next_hops, uint64_t hash) {
  const size_t first = index_of_flow(next_hops, hash);
  for (size_t step = 0; step < next_hops.size(); ++step) {
    const routing::NextHop& pe = next_hops[(first + step) % next_hops.size()];
    if (!interfaces.is_asbr(pe.address.v4())) return pe;
    const Neighbour* asbr = neighbours.find(interfaces.core(), pe.address);
    if (asbr != nullptr && neighbours.is_working_gateway(*asbr) && !neighbours.is_lost_asbr(*asbr)) return pe;
  }
  return next_hops[first];
}

}  // namespace perch::forwarding
