#include "bgp/internet_gateways.h"

#include <set>

namespace perch::bgp {

bool InternetGateways::review(routing::Table& table) {
  const InternetGateways before = std::exchange(*this, {});
  std::set<Ipv4Address> present;
  routing::ByFamily<std::vector<Ipv4Address>> serving;
  for (const Family family : kFamilies) {
    serving[family] = table.gateways_in_service(family);
    present.insert(serving[family].begin(), serving[family].end());
    is_default_unused_ |= !serving[family].empty() &&
                          std::ranges::none_of(table.default_route(family), &routing::NextHop::is_internet);
  }
  const auto mark = [&](Ipv4Address gateway) {
    table.set_leaving(gateway, {!std::ranges::binary_search(serving.ipv4, gateway),
                                !std::ranges::binary_search(serving.ipv6, gateway)});
  };
  std::ranges::for_each(before.in_service_, mark);
  std::ranges::for_each(present, mark);
  in_service_.assign(present.begin(), present.end());
  return !std::ranges::equal(preferred(), before.preferred());
}

}  // namespace perch::bgp
