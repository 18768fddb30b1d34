#include "routing/local_routes.h"

#include "routing/route_writer.h"

namespace perch::routing {
namespace {

// Static routes are numbered apart from connected ones, so that neither kind displaces the other.
constexpr uint32_t kFirstStatic = 1u << 31;

using LocalRoutes = std::map<LocalRouteName, Source>;

void add(LocalRoutes& routes, const Prefix& prefix, Source source) {
  uint32_t number = source.protocol == Protocol::connected ? 0 : kFirstStatic;
  while (routes.contains({prefix.network(), number})) ++number;
  source.via.rd = config::RouteDistinguisher{number};
  routes.emplace(LocalRouteName{prefix.network(), number}, source);
}

void add_connected(LocalRoutes& routes, const config::Customer& customer) {
  for (const config::Circuit& circuit : customer.circuits) {
    for (const Prefix& address : circuit.addresses) {
      // Every circuit has the same IPv6 link-local subnet, and no packet is forwarded to it.
      if (address.family() == Family::ipv6 && address.address.is_link_local()) continue;
      add(routes, address,
          {.protocol = Protocol::connected,
           .forwarding_only = !customer.advertise_connected,
           .via = {.next_hop = {.kind = NextHop::Kind::connected, .circuit = circuit.vni}}});
    }
  }
}

std::optional<NextHop> neighbour(const config::Customer& customer, const IpAddress& via) {
  for (const config::Circuit& circuit : customer.circuits) {
    if (std::ranges::any_of(circuit.addresses, [&](const Prefix& subnet) { return subnet.contains(via); })) {
      return NextHop{NextHop::Kind::neighbour, via, circuit.vni};
    }
  }
  return std::nullopt;
}

void add_static(LocalRoutes& routes, const config::Customer& customer) {
  for (const config::StaticRoute& route : customer.static_routes) {
    if (route.via.empty()) add(routes, route.prefix, {.protocol = Protocol::static_route});
    for (const IpAddress& via : route.via) {
      if (const auto hop = neighbour(customer, via)) {
        add(routes, route.prefix, {.protocol = Protocol::static_route, .via = {.next_hop = *hop}});
      }
    }
  }
}

}  // namespace

void set_local_routes(TableState& table, const config::Customer& customer) {
  LocalRoutes wanted;
  add_connected(wanted, customer);
  add_static(wanted, customer);

  const Attributes attributes;
  const Held<AttributesId> received = table.paths.intern(PackedAttributes(attributes));
  RouteWriter writer(table);
  std::vector<LocalRouteName> names;
  names.reserve(wanted.size());
  // Make before break: a prefix that goes from connected to static is never withdrawn.
  for (const auto& [name, source] : wanted) {
    const Held<PathId> path = table.paths.intern(Path{*table.paths.intern(source), *received}, attributes);
    writer.put(name.prefix, source.name(), *path);
    names.push_back(name);
  }
  for (const LocalRouteName& name : std::exchange(table.local_routes, std::move(names))) {
    if (!wanted.contains(name))
      writer.put(name.prefix, {kNoPeer, config::RouteDistinguisher{name.number}}, kNoPath);
  }
}

}  // namespace perch::routing
