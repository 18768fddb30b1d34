#include "io/datapath/station_hints.h"

#include "evpn/vtep.h"
#include "wire/station_hint.h"

namespace perch::io {
namespace {

constexpr Rate kCoreRouterRate{5, 2s};  // each is copied for every customer
constexpr Rate kTrunkRate{5000, 2s};    // in circuits

Buffer hint_of(const evpn::Sighting& sighting) {
  return wire::make_hint({sighting.route.mac, sighting.route.ip, sighting.is_certain});
}

bool concerns(const Circuit& circuit, const evpn::RemoteRoute& route) {
  return circuit.find_switch(route.vtep) != nullptr && (route.ip || circuit.switches.size() > 1);
}

}  // namespace

void StationHints::pass_on(Time now, EvpnRoutes& routes) {
  for (const evpn::Sighting& sighting : routes.take_sightings()) {
    const auto [customer, circuit] = classifier_.classify({{circuit_key(sighting.route.vni)}, {}});
    if (customer == nullptr) {
      tell_core(now, sighting);
      tell_trunk(now, sighting);
    } else if (concerns(*circuit, sighting.route)) {
      tell(now, *customer, *circuit, sighting.route.vtep, hint_of(sighting));
    }
  }
}

void StationHints::tell_core(Time now, const evpn::Sighting& sighting) {
  const evpn::RemoteRoute& route = sighting.route;
  const auto is_concerned = [&](const Attachment& attachment) {
    return attachment.core().vni == circuit_key(route.vni) && concerns(attachment.core(), route);
  };
  // The site's config is the same for all, so one is asked before all are.
  if (classifier_.by_address().empty()) return;
  const Attachment& any = classifier_.by_address().begin()->second->attachment;
  if (!is_concerned(any) || (route.ip && route.ip->family != Family::ipv4)) return;
  const std::optional<Ipv4Address> router =
      route.ip ? route.ip->v4() : reachability_.core_router_with(route.mac);
  if (!router || (route.ip && !any.is_core_neighbour(*router) && !reachability_.is_core_router(*router)))
    return;
  if (!of_core_routers_[*router].take(now, kCoreRouterRate)) return;
  const Buffer hint = hint_of(sighting);
  for (const auto& [address, customer] : classifier_.by_address()) {
    if (is_concerned(customer->attachment))
      tell(now, *customer, customer->attachment.core(), route.vtep, hint);
  }
}

// A route names no VLAN, and those of one VNI may use the same addresses. So each circuit asks for itself.
void StationHints::tell_trunk(Time now, const evpn::Sighting& sighting) {
  const evpn::RemoteRoute& route = sighting.route;
  const auto* const customers = classifier_.customers_within(circuit_key(route.vni));
  if (customers == nullptr || !of_trunks_[route.vni].is_ready(now, kTrunkRate)) return;
  const Buffer hint = hint_of({route, /*is_certain=*/false});
  for (const auto& [id, customer] : *customers) {
    for (const Circuit& circuit : customer->attachment.circuits()) {
      if (vni_of(circuit.vni) != route.vni) continue;
      of_trunks_[route.vni].charge(now, kTrunkRate, 1);
      // The route may be another customer's doing, so this one's own rates are not charged.
      if (customer->steering == ownership::Steering::Kind::open && concerns(circuit, route))
        dispatcher_.send_prompt(now, *customer, {{circuit.vni, route.vtep}, hint});
    }
  }
}

void StationHints::tell(Time now, Customer& customer, const Circuit& circuit, Ipv4Address leaf, Bytes hint) {
  if (customer.steering == ownership::Steering::Kind::closed ||
      !customer.control_policer.admit(now, customer.attachment, circuit, true, hint.size()))
    return;
  dispatcher_.send_prompt(now, customer, {{circuit.vni, leaf}, hint});
  dispatcher_.finish_group(now);
}

}  // namespace perch::io
