#include "forwarding/gate_routes.h"

namespace perch::forwarding {
namespace {

constexpr size_t kMaxNewer = 1024;
constexpr Duration kLifetime = 4s;  // a packet may wait that long for its neighbour

}  // namespace

void GateRoutes::add(Time now, const fib::Lookup& lookup) {
  if (newer_.size() >= kMaxNewer) older_ = std::exchange(newer_, {});
  // No packet is routed to the unspecified address, so its entry stands for the sender itself.
  const std::pair of_sender(IpAddress{}, lookup.sender);
  older_.erase(of_sender);
  newer_.erase(of_sender);
  if (lookup.knows_sender) newer_[of_sender].told_at = now;
  if (lookup.address == IpAddress{}) return;
  Route& route = newer_[{lookup.address, lookup.sender}];
  route = {lookup.prefix, {}, lookup.is_last_route, now};
  for (const fib::NextHop& hop : lookup.next_hops) {
    route.next_hops.push_back({static_cast<routing::NextHop::Kind>(hop.kind), hop.address, hop.circuit,
                               hop.label, hop.is_internet, hop.is_backup});
  }
}

const GateRoutes::Route* GateRoutes::find(Time now, const IpAddress& address, Ipv4Address sender) const {
  for (const Routes* routes : {&newer_, &older_}) {
    const auto found = routes->find({address, sender});
    if (found != routes->end() && now < found->second.told_at + kLifetime) return &found->second;
  }
  return nullptr;
}

}  // namespace perch::forwarding
