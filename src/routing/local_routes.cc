#include "routing/local_routes.h"

#include "routing/route_writer.h"
#include "routing/upkeep.h"

namespace perch::routing {
namespace {

// Static routes are numbered apart from connected ones, so that neither kind displaces the other.
constexpr uint32_t kFirstStatic = 1u << 31;

constexpr Cost kSliceCost = 1 * kMillisecond;
constexpr Cost kLocalPathCost = 600;

// Connected routes are added first.
void add(LocalRoutes& routes, const Prefix& prefix, Source source) {
  std::vector<Source>& sources = routes[prefix.network()];
  const bool is_first = sources.empty() || sources.back().protocol != source.protocol;
  const uint64_t first = source.protocol == Protocol::connected ? 0 : kFirstStatic;
  source.via.rd = config::RouteDistinguisher{is_first ? first : raw(sources.back().via.rd) + 1};
  sources.push_back(source);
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

PrefixMap circuits_by_subnet(const config::Customer& customer) {
  PrefixMap circuits;
  for (const config::Circuit& circuit : customer.circuits) {
    for (const Prefix& subnet : circuit.addresses)
      circuits.insert(subnet) = uint64_t{1} << 32 | raw(circuit.vni);
  }
  return circuits;
}

void add_static(LocalRoutes& routes, const config::Customer& customer) {
  const PrefixMap circuits = circuits_by_subnet(customer);
  for (const config::StaticRoute& route : customer.static_routes) {
    if (route.via.empty()) add(routes, route.prefix, {.protocol = Protocol::static_route});
    for (const IpAddress& via : route.via) {
      const uint64_t circuit = circuits.longest_match(via);
      if (circuit == 0) continue;
      const NextHop hop{NextHop::Kind::neighbour, via, Vni{static_cast<uint32_t>(circuit)}};
      add(routes, route.prefix, {.protocol = Protocol::static_route, .via = {.next_hop = hop}});
    }
  }
}

// In one step, so a prefix that goes from connected to static is never withdrawn.
void write(TableState& table, RouteWriter& writer, const Prefix& prefix, std::span<const Source> sources) {
  const Attributes attributes;
  const Held<AttributesId> received = table.paths.intern(PackedAttributes(attributes));
  PathIds paths = table.paths.paths_of(Entry(table.entries.get(prefix)));
  while (!paths.empty() && table.paths.source_of(paths.back()).peer == kNoPeer) paths.pop_back();
  absl::InlinedVector<Held<PathId>, 4> held;
  for (const Source& source : sources) {
    held.push_back(table.paths.intern(Path{*table.paths.intern(source), *received}, attributes));
    paths.push_back(*held.back());
  }
  table.spent += kLocalPathCost * sources.size();
  writer.set(prefix, std::move(paths));
}

}  // namespace

void set_local_routes(TableState& table, const config::Customer& customer) {
  LocalRoutes wanted;
  add_connected(wanted, customer);
  add_static(wanted, customer);
  std::vector<Prefix> prefixes;
  prefixes.reserve(wanted.size());
  for (const auto& [prefix, sources] : wanted) prefixes.push_back(prefix);

  for (const Prefix& prefix : std::exchange(table.local_prefixes, std::move(prefixes)))
    wanted.try_emplace(prefix);
  for (const auto& [prefix, sources] : table.unwritten_routes) wanted.try_emplace(prefix);
  table.unwritten_routes = std::move(wanted);
  write_local_routes(table);
}

void write_local_routes(TableState& table) {
  const Cost until = table.spent + kSliceCost;
  LocalRoutes& routes = table.unwritten_routes;
  const uint64_t logged = table.log.end();
  for (RouteWriter writer(table); !routes.empty() && table.spent < until; routes.erase(routes.begin()))
    write(table, writer, routes.begin()->first, routes.begin()->second);
  if (table.log.end() != logged) mark_revised(table);
}

}  // namespace perch::routing
