#include "bgp/internet_gateways.h"

#include <set>

#include "routing/report.h"

namespace perch::bgp {

bool InternetGateways::review(routing::Table& table) {
  const InternetGateways before = std::exchange(*this, {});
  std::set<Ipv4Address> present;
  for (const Family family : kFamilies) {
    const Prefix everything{{family}};
    const auto part = table.read_part(everything, {});
    if (!part || part->route.prefix != everything) continue;
    for (const routing::PathReport& path : part->route.paths) {
      if (!path.via.next_hop.is_internet) continue;
      present.insert(path.via.next_hop.address.v4());
      is_default_unused_ |= std::ranges::none_of(part->route.next_hops, &routing::NextHop::is_internet);
    }
  }
  for (const Ipv4Address gateway : before.in_service_) table.set_leaving(gateway, !present.contains(gateway));
  for (const Ipv4Address gateway : present) table.set_leaving(gateway, false);
  in_service_.assign(present.begin(), present.end());
  return !std::ranges::equal(preferred(), before.preferred());
}

}  // namespace perch::bgp
