#include "bgp/internet_gateways.h"

#include "routing/report.h"

namespace perch::bgp {

void InternetGateways::review(routing::Table& table) {
  std::vector<Ipv4Address> present;
  for (const Family family : kFamilies) {
    const Prefix everything{{family}};
    const auto part = table.read_part(everything, {});
    if (!part || part->route.prefix != everything) continue;
    for (const routing::PathReport& path : part->route.paths) {
      if (path.via.next_hop.is_internet) present.push_back(path.via.next_hop.address.v4());
    }
  }
  for (const Ipv4Address gateway : with_default_)
    table.set_leaving(gateway, std::ranges::count(present, gateway) == 0);
  for (const Ipv4Address gateway : present) table.set_leaving(gateway, false);
  with_default_ = std::move(present);
}

}  // namespace perch::bgp
