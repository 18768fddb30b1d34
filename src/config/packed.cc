#include "config/packed.h"

#include "base/archive.h"
#include "base/cost.h"
#include "config/bfd_timers.h"
#include "config/edge_checks.h"
#include "config/internet.h"
#include "config/route_targets.h"
#include "config/subnets.h"

namespace perch::config {
namespace {

Circuit core_circuit(const Router& router) {
  const Core& core = router.site.core;
  const Ipv4Address own = router.customer.identity.address.value_or(Ipv4Address{});
  return {.name = "core",
          .vni = core.vni,
          .switches = core.switches,
          .framing = core.framing,
          .addresses = {{IpAddress::from(own), core.subnet.length}},
          .mtu = core.mtu};
}

std::vector<Packed::StaticNextHop> next_hops_of(const std::vector<StaticRoute>& routes,
                                                const Subnets& subnets) {
  std::map<std::pair<Vni, IpAddress>, std::optional<Bfd>> found;
  for (const StaticRoute& route : routes) {
    for (const IpAddress& via : route.via) {
      const Result<Subnet> subnet = subnets.find(via, route.circuit);
      if (!subnet) continue;
      std::optional<Bfd>& bfd = found[{subnet->circuit->vni, via}];
      bfd = faster_of(bfd, route.bfd);
    }
  }
  std::vector<Packed::StaticNextHop> next_hops;
  next_hops.reserve(found.size());
  for (const auto& [adjacency, bfd] : found) next_hops.push_back({adjacency.first, adjacency.second, bfd});
  return next_hops;
}

// `next` moves past them.
template <class T>
std::span<const T> take(const T*& next, size_t count) {
  return {std::exchange(next, next + count), count};
}

}  // namespace

Circuit Packed::Circuit::unpack() const { return Loader(archived).get<config::Circuit>(); }

Packed::Packed(Router router) : outline_(std::move(router)) {
  Customer& customer = outline_.customer;
  for (const SharedTarget& used : targets_used_by(customer)) route_targets_.push_back(used.target);
  // A gateway's VPN is the Internet, within which it passes packets from one customer to another.
  if (const auto target = internet_import_target(outline_); target && customer.internet == Internet::gateway)
    route_targets_ = {*target};
  Saver out(bytes_);
  auto circuits = std::exchange(customer.circuits, {});
  circuits.push_back(core_circuit(outline_));
  std::vector<size_t> ends;
  for (const config::Circuit& circuit : circuits) {
    out(circuit);
    ends.push_back(bytes_.size());
  }
  const Subnets subnets{std::span(circuits).first(circuits.size() - 1)};
  neighbours_.reserve(customer.neighbours.size());
  const auto local_asn = [&](const Neighbour& each) { return each.local_as.value_or(outline_.site.asn); };
  has_several_local_asns_ = std::ranges::adjacent_find(customer.neighbours, std::not_equal_to(), local_asn) !=
                            customer.neighbours.end();
  for (const Neighbour& neighbour : std::exchange(customer.neighbours, {})) {
    const Result<Subnet> subnet = subnets.of_session(neighbour);
    if (!subnet) continue;
    const std::vector<Prefix>& addresses = subnet->circuit->addresses;
    neighbours_.push_back(
        {static_cast<uint32_t>(bytes_.size()), static_cast<uint16_t>(subnet->circuit - circuits.data()),
         static_cast<uint8_t>(std::ranges::find(addresses, subnet->ours) - addresses.begin())});
    out(neighbour);
    validates_origins_ |= origin_validation_of(outline_, neighbour) != OriginValidation::off;
  }
  next_hops_at_ = bytes_.size();
  out(next_hops_of(customer.static_routes, subnets));
  static_routes_at_ = bytes_.size();
  out(std::exchange(customer.static_routes, {}), std::exchange(customer.prefix_lists, {}),
      std::exchange(customer.policies, {}));
  bytes_.shrink_to_fit();
  lay_out(circuits, ends);

  memory_bytes_ = sizeof(Packed) + allocated_size_of(bytes_) + allocated_size_of(neighbours_) +
                  allocated_size_of(circuits_) + allocated_size_of(addresses_) +
                  allocated_size_of(switches_) + allocated_size_of(route_targets_) +
                  allocated_size_of(customer.acls);
  for (const Acl& acl : customer.acls) memory_bytes_ += allocated_size_of(acl.rules);
}

void Packed::lay_out(const std::vector<config::Circuit>& circuits, std::span<const size_t> ends) {
  for (const config::Circuit& circuit : circuits) {
    addresses_.insert(addresses_.end(), circuit.addresses.begin(), circuit.addresses.end());
    switches_.insert(switches_.end(), circuit.switches.begin(), circuit.switches.end());
  }
  addresses_.shrink_to_fit();
  switches_.shrink_to_fit();
  const Prefix* address = addresses_.data();
  const Endpoint* endpoint = switches_.data();
  circuits_.reserve(circuits.size());
  for (size_t i = 0; i < circuits.size(); ++i) {
    circuits_.push_back({circuits[i].vni, circuits[i].mtu, take(address, circuits[i].addresses.size()),
                         take(endpoint, circuits[i].switches.size()),
                         Bytes(bytes_).first(ends[i]).subspan(i == 0 ? 0 : ends[i - 1])});
  }
}

Neighbour Packed::neighbour(size_t index) const {
  return Loader(Bytes(bytes_).subspan(neighbours_[index].offset)).get<Neighbour>();
}

std::vector<Neighbour> Packed::neighbours() const {
  std::vector<Neighbour> all;
  all.reserve(neighbour_count());
  for (size_t index = 0; index < neighbour_count(); ++index) all.push_back(neighbour(index));
  return all;
}

std::vector<StaticRoute> Packed::static_routes() const {
  return Loader(Bytes(bytes_).subspan(static_routes_at_)).get<std::vector<StaticRoute>>();
}

std::vector<Packed::StaticNextHop> Packed::static_next_hops() const {
  return Loader(Bytes(bytes_).subspan(next_hops_at_)).get<std::vector<StaticNextHop>>();
}

Router Packed::unpack() const {
  Router router = outline_;
  Customer& customer = router.customer;
  customer.circuits.reserve(circuits().size());
  for (const Circuit& circuit : circuits()) customer.circuits.push_back(circuit.unpack());
  customer.neighbours = neighbours();
  Loader rest(Bytes(bytes_).subspan(static_routes_at_));
  rest(customer.static_routes, customer.prefix_lists, customer.policies);
  return router;
}

}  // namespace perch::config
