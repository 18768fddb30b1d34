#include "evpn/remote_routes.h"

namespace perch::evpn {
namespace {

constexpr size_t kMostForSubject = 4;

}  // namespace

void RemoteRoutes::add(config::RouteDistinguisher rd, const RemoteRoute& route) {
  const Subject subject = route.subject();
  vnis_[{rd, route.mac, route.ip}] = route.vni;
  paths_[{subject, rd, route.mac}] = {route.vtep, route.sequence};
  ++counts_[route.vni];

  auto lowest = paths_.lower_bound({subject, {}, {}});
  size_t count = 0;
  for (auto each = lowest; each != paths_.end() && std::get<Subject>(each->first) == subject;
       ++each, ++count) {
    if (each->second.sequence < lowest->second.sequence) lowest = each;
  }
  if (count > kMostForSubject)
    remove(
        {std::get<config::RouteDistinguisher>(lowest->first), std::get<MacAddress>(lowest->first), route.ip});
}

std::optional<RemoteRoute> RemoteRoutes::remove(const MacRoute& name) {
  const auto vni = vnis_.extract({name.rd, name.mac, name.ip});
  if (!vni) return std::nullopt;
  RemoteRoute route{vni.mapped(), name.mac, name.ip};
  const Path path = paths_.extract({route.subject(), name.rd, name.mac}).mapped();
  route.vtep = path.vtep;
  route.sequence = path.sequence;
  if (--counts_[route.vni] == 0) counts_.erase(route.vni);
  return route;
}

void RemoteRoutes::append_routes(const Subject& subject, std::vector<RemoteRoute>& routes) const {
  for (auto each = paths_.lower_bound({subject, {}, {}});
       each != paths_.end() && std::get<Subject>(each->first) == subject; ++each) {
    routes.push_back({subject.vni, std::get<MacAddress>(each->first), subject.ip, each->second.vtep,
                      each->second.sequence});
  }
}

size_t RemoteRoutes::count_in(uint32_t vni) const {
  const auto found = counts_.find(vni);
  return found == counts_.end() ? 0 : found->second;
}

}  // namespace perch::evpn
