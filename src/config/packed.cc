#include "config/packed.h"

#include "base/archive.h"
#include "base/cost.h"
#include "config/internet.h"
#include "config/route_targets.h"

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
  neighbours_at_.reserve(customer.neighbours.size());
  for (const Neighbour& neighbour : std::exchange(customer.neighbours, {})) {
    neighbours_at_.push_back(static_cast<uint32_t>(bytes_.size()));
    out(neighbour);
  }
  static_routes_at_ = bytes_.size();
  out(std::exchange(customer.static_routes, {}), std::exchange(customer.prefix_lists, {}),
      std::exchange(customer.policies, {}));
  bytes_.shrink_to_fit();
  lay_out(circuits, ends);

  memory_bytes_ = sizeof(Packed) + allocated_size_of(bytes_) + allocated_size_of(neighbours_at_) +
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
  return Loader(Bytes(bytes_).subspan(neighbours_at_[index])).get<Neighbour>();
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
