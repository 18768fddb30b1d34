#include "border/route_listing.h"

#include "bgp/attribute.h"
#include "bgp/tenant_mark.h"
#include "bgp/update.h"
#include "bgp/update_writer.h"
#include "border/border.h"

namespace perch::border {
namespace {

constexpr Cost kSliceCost = 200 * kMicrosecond;
constexpr Cost kSkippedRouteCost = 50;
constexpr Cost kReadRouteCost = 500;
constexpr Cost kReportedByteCost = 40;

routing::PathReport report_on(TableKey key, const Source::Kind& kind, const Path& path, bool is_best) {
  Buffer message;
  bgp::UpdateWriter(message, bgp::AfiSafi::vpnv4, {}).announce_at_any_length(path.attributes, Buffer{0});
  bgp::Update update;
  std::ignore =
      decode_update(Bytes(message).subspan(bgp::kHeaderBytes), {{bgp::AfiSafi::vpnv4}, true, true}, update);
  using Status = routing::PathReport::Status;
  return {.status = is_best ? Status::best : Status::candidate,
          .reason = is_best ? "the best path with its RD" : "another peer's path is as good or better",
          .protocol = routing::Protocol::ibgp,
          .peer = IpAddress::from(kind.peer),
          .via = {key.rd, {routing::NextHop::Kind::backbone, IpAddress::from(path.next_hop), {}, path.label}},
          .stale = kind.stale,
          .received = update.attributes,
          .attributes = update.attributes};
}

std::optional<config::ExtendedCommunity> holder_of_claim(const Path& path) {
  for (Reader list(bgp::find_attribute(path.attributes, bgp::AttributeType::extended_communities));
       !list.empty();) {
    const config::ExtendedCommunity community{list.u64()};
    if (bgp::is_holder_mark(community)) return community;
  }
  return std::nullopt;
}

}  // namespace

RouteListing list_routes(const Rib& rib, RoutePosition from, size_t most_routes,
                         std::optional<IpAddress> peer, bool as_advertised,
                         absl::FunctionRef<bool(const Prefix&)> is_wanted) {
  RouteListing listing;
  Cost cost = 0;
  const auto add = [&](TableKey key, const RdTable& table, const Prefix& prefix) {
    routing::RouteReport route{prefix};
    for (const Record& record : table.records_of(prefix)) {
      cost += kReadRouteCost;
      const Source::Kind& kind = table.source(record.source).kind;
      if (as_advertised) {
        const Filter* filter = rib.filter_of(peer->v4(), key);
        if (record.rank == Record::Rank::alternate || filter == nullptr || !filter->passes(kind)) continue;
      } else if (peer && peer != IpAddress::from(kind.peer)) {
        continue;
      }
      const Path path = table.path_of(record);
      if (holder_of_claim(path)) continue;
      route.paths.push_back(report_on(key, kind, path, record.rank != Record::Rank::alternate));
      cost += kReportedByteCost * path.attributes.size();
    }
    if (!route.paths.empty()) listing.routes.push_back(std::move(route));
  };
  const TableKey first{from.rd, from.prefix.family()};
  rib.visit_tables(first, [&](TableKey key, const RdTable& table) {
    return table.visit_prefixes(key == first ? from.prefix : Prefix{{key.family}}, [&](const Prefix& prefix) {
      if (listing.routes.size() >= most_routes || cost >= kSliceCost) {
        listing.next = {key.rd, prefix};
        return false;
      }
      cost += kSkippedRouteCost;
      if (is_wanted(prefix)) add(key, table, prefix);
      return true;
    });
  });
  return listing;
}

ClaimListing list_claims(const Rib& rib, RoutePosition from, size_t most_claims, const Prefix& space) {
  ClaimListing listing;
  Cost cost = 0;
  const auto add = [&](const RdTable& table, const Prefix& prefix) {
    const Record best = table.records_of(prefix).front();
    cost += kReadRouteCost;
    if (table.source(best.source).kind.from_client) return;
    const Path path = table.path_of(best);
    cost += path.attributes.size();
    if (const auto holder = holder_of_claim(path)) listing.claims.push_back({prefix, path.next_hop, *holder});
  };
  const TableKey first{from.rd, from.prefix.family()};
  rib.visit_watched(first, [&](TableKey key, const RdTable& table) {
    const auto has_room_at = [&](const Prefix& prefix) {
      if (listing.claims.size() >= most_claims || cost >= kSliceCost) listing.next = {key.rd, prefix};
      return !listing.next;
    };
    const Prefix start = key == first ? from.prefix : Prefix{{key.family}};
    cost += kReadRouteCost;
    if (!has_room_at(start)) return false;
    return key.family != space.family() || table.visit_prefixes(start, [&](const Prefix& prefix) {
      if (!has_room_at(prefix)) return false;
      cost += kSkippedRouteCost;
      if (space.contains(prefix) || prefix.contains(space)) add(table, prefix);
      return true;
    });
  });
  return listing;
}

std::vector<routing::RouteReport> list_unusable_routes(const Border& border, size_t skipped,
                                                       size_t most_routes, std::optional<IpAddress> peer,
                                                       absl::FunctionRef<bool(const Prefix&)> is_wanted) {
  std::vector<routing::RouteReport> routes;
  size_t matches = 0;
  border.visit_peers_outside([&](const Peer& sender) {
    const IpAddress address = IpAddress::from(sender.address());
    if (peer && peer != address) return;
    sender.unusable_routes().visit([&](const Prefix& prefix, const routing::Via& via) {
      if (routes.size() == most_routes || !is_wanted(prefix) || ++matches <= skipped) return;
      routes.push_back({prefix,
                        {{.status = routing::PathReport::Status::filtered,
                          .reason = why_unusable(via),
                          .protocol = routing::Protocol::ibgp,
                          .peer = address,
                          .via = via}}});
    });
  });
  return routes;
}

}  // namespace perch::border
