#include "routing/local_routes.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "config/subnets.h"
#include "routing/best_path.h"
#include "routing/route_writer.h"
#include "routing/upkeep.h"

namespace perch::routing {
namespace {

// Static routes are numbered apart from connected ones, so that neither kind displaces the other.
constexpr uint32_t kFirstStatic = 1u << 31;

constexpr Cost kSliceCost = 1 * kMillisecond;
constexpr Cost kLocalPathCost = 600;

// The config's paths, connected ones first.
using Listed = std::vector<std::pair<Prefix, Source>>;

void add(Listed& routes, const Prefix& prefix, const Source& source) {
  routes.emplace_back(prefix.network(), source);
}

// The order of prefixes, in integers: their own would call memcmp.
struct Rank {
  explicit Rank(const Prefix& prefix)
      : family(prefix.family()),
        high(load_be<uint64_t>(&prefix.address.octets[0])),
        low(load_be<uint64_t>(&prefix.address.octets[8])),
        length(prefix.length) {}

  auto operator<=>(const Rank&) const = default;

  Family family;
  uint64_t high;
  uint64_t low;
  uint8_t length;
};

// Each of `others`, which are in order, gets an entry too.
LocalRoutes by_prefix(const Listed& listed, std::span<const Prefix> others) {
  std::vector<std::pair<Rank, uint32_t>> order;
  order.reserve(listed.size());
  for (const auto& [prefix, source] : listed) order.emplace_back(prefix, order.size());
  boost::sort::pdqsort(order.begin(), order.end());

  LocalRoutes routes;
  routes.reserve(listed.size() + others.size());
  const auto sources_of = [&](const Prefix& prefix) -> auto& {
    if (routes.empty() || routes.back().first != prefix) routes.emplace_back().first = prefix;
    return routes.back().second;
  };
  auto other = others.begin();
  for (const auto& [rank, index] : order) {
    for (; other != others.end() && Rank(*other) <= rank; ++other) sources_of(*other);
    auto [prefix, source] = listed[index];
    auto& sources = sources_of(prefix);
    const bool is_first = sources.empty() || sources.back().protocol != source.protocol;
    const uint64_t first = source.protocol == Protocol::connected ? 0 : kFirstStatic;
    source.via.rd = config::RouteDistinguisher{is_first ? first : raw(sources.back().via.rd) + 1};
    sources.push_back(source);
  }
  std::for_each(other, others.end(), sources_of);
  return routes;
}

// In order: those that have, or were about to lose, routes of an earlier config.
std::vector<Prefix> earlier_prefixes(const TableState& table) {
  std::vector<Prefix> unwritten(table.unwritten_routes.size());
  std::ranges::transform(table.unwritten_routes, unwritten.begin(), &LocalRoutes::value_type::first);
  std::vector<Prefix> prefixes;
  prefixes.reserve(table.local_prefixes.size() + unwritten.size());
  std::ranges::set_union(table.local_prefixes, unwritten, std::back_inserter(prefixes),
                         [](const Prefix& a, const Prefix& b) { return Rank(a) < Rank(b); });
  return prefixes;
}

void add_connected(Listed& routes, const config::Customer& customer) {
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

void add_static(Listed& routes, const config::Customer& customer) {
  if (customer.static_routes.empty()) return;
  const config::Subnets subnets(customer.circuits);
  for (const config::StaticRoute& route : customer.static_routes) {
    Source source{.protocol = Protocol::static_route,
                  .distance = route.distance.value_or(config::kStaticDistance),
                  .needs_bfd = route.bfd.has_value(),
                  .communities = Shared(route.communities)};
    if (route.via.empty()) add(routes, route.prefix, source);
    for (const IpAddress& via : route.via) {
      const auto subnet = subnets.find(via, route.circuit);
      if (!subnet) continue;
      source.via.next_hop = {NextHop::Kind::neighbour, via, subnet->circuit->vni};
      add(routes, route.prefix, source);
    }
  }
}

Attributes attributes_of(const Source& source) {
  Attributes attributes;
  if (source.distance > config::kIbgpDistance) attributes.local_pref = kLastResortDistance - source.distance;
  attributes.atomic_aggregate = source.is_aggregate;  // RFC 4271, 9.2.2.2
  if (!source.communities->empty()) attributes.apply({.add_communities = *source.communities});
  return attributes;
}

// In one step, so a prefix that goes from connected to static is never withdrawn.
void write(TableState& table, RouteWriter& writer, const Prefix& prefix, std::span<const Source> sources) {
  PathIds paths = table.paths.paths_of(Entry(table.entries.get(prefix)));
  while (!paths.empty() && table.paths.source_of(paths.back()).peer == kNoPeer) paths.pop_back();
  absl::InlinedVector<Held<PathId>, 4> held;
  for (const Source& source : sources) {
    const Attributes attributes = attributes_of(source);
    const Held<AttributesId> received = table.paths.intern(PackedAttributes(attributes));
    const Verdict verdict = source.is_aggregate
                                ? table.aggregates.verdict_for(prefix)
                                : Verdict{table.next_hops.verdict_for(source, /*peer_bfd_down=*/false)};
    held.push_back(
        table.paths.intern(Path{*table.paths.intern(source), *received, EditId{}, verdict}, attributes));
    paths.push_back(*held.back());
  }
  table.spent += kLocalPathCost * sources.size();
  writer.set(prefix, std::move(paths));
}

}  // namespace

void set_local_routes(TableState& table, const config::Customer& customer) {
  Listed listed;
  listed.reserve(customer.circuits.size() + customer.static_routes.size());
  add_connected(listed, customer);
  add_static(listed, customer);
  for (const Prefix& prefix : customer.aggregates)
    add(listed, prefix,
        {.protocol = Protocol::static_route, .distance = config::kAggregateDistance, .is_aggregate = true});
  table.aggregates.configure(customer.aggregates);
  table.unwritten_routes = by_prefix(listed, earlier_prefixes(table));
  table.local_prefixes.clear();
  for (const auto& [prefix, sources] : table.unwritten_routes) {
    if (!sources.empty()) table.local_prefixes.push_back(prefix);
  }
  table.local_prefixes.shrink_to_fit();
  write_local_routes(table);
  settle_aggregates(table);
}

void settle_aggregates(TableState& table) {
  if (!table.aggregates.has_work()) return;
  table.aggregates.search(table);
  table.aggregates.write(table);
}

// It asks the tracker and not the paths' verdicts, which a walk of the table may have yet to bring up to
// date.
std::optional<NextHop> resolve(const TableState& table, const IpAddress& address) {
  const Source* best = nullptr;
  table.entries.visit_matches(address, [&](uint8_t /*length*/, uint64_t value) {
    table.paths.for_each_path(Entry(value), [&](PathId path) {
      const Source& source = table.paths.source_of(path);
      if (source.peer == kNoPeer && !source.is_aggregate &&
          (best == nullptr || source.distance < best->distance) &&
          table.next_hops.verdict_for(source, /*peer_bfd_down=*/false) == Verdict::Kind::accepted)
        best = &source;
    });
    return best == nullptr;
  });
  if (best == nullptr) return std::nullopt;
  const NextHop& hop = best->via.next_hop;
  return hop.kind == NextHop::Kind::connected ? NextHop{NextHop::Kind::neighbour, address, hop.circuit} : hop;
}

bool resolve_indirect(const TableState& table, Via& via) {
  if (!via.indirect) return false;
  const std::optional<NextHop> hop = resolve(table, *via.indirect);
  const std::pair before(via.next_hop, via.unusable);
  via.next_hop = hop.value_or(NextHop{});
  via.unusable = hop ? Unusable::no : Unusable::unresolved;
  return before != std::pair(via.next_hop, via.unusable);
}

void write_local_routes(TableState& table) {
  const Cost until = table.spent + kSliceCost;
  LocalRoutes& routes = table.unwritten_routes;
  const uint64_t logged = table.log.end();
  {
    // Packets are forwarded between slices, and must take a way that the old or the new config gives them. So
    // routes come before those that cover them, and go after those, once all have come.
    RouteWriter writer(table);
    const auto come = [&](const auto& route) {
      if (route.second.empty() || table.spent >= until) return false;
      write(table, writer, route.first, route.second);
      return true;
    };
    routes.erase(routes.begin(), std::remove_if(routes.rbegin(), routes.rend(), come).base());
    auto next = routes.begin();
    for (; next != routes.end() && table.spent < until; ++next)
      write(table, writer, next->first, next->second);
    routes.erase(routes.begin(), next);
  }
  if (routes.empty()) routes.shrink_to_fit();
  if (table.log.end() != logged) mark_revised(table);
}

}  // namespace perch::routing
