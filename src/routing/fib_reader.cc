#include "routing/fib_reader.h"

#include "routing/state.h"

namespace perch::routing {
namespace {

// A pool reuses its ids, but not with the same serial number.
uint64_t id_of(const Paths& paths, HopsRef hops) {
  uint32_t serial = 0;
  if (hops.one() != SourceId{}) serial = paths.serial(hops.one());
  if (hops.several() != HopsId{}) serial = paths.serial(hops.several());
  return uint64_t{hops.bits()} << 32 | serial;
}

}  // namespace

bool FibReader::is_settled(const Table& table) {
  return table.state_->unwritten_routes.empty() && !table.state_->rechecks.has_work();
}

namespace {

std::pair<uint8_t, PathId> path_at_pe(const TableState& table, const IpAddress& destination, Ipv4Address pe) {
  const Paths& paths = table.paths;
  std::pair<uint8_t, PathId> found{0, kNoPath};
  table.entries.visit_matches(destination, [&](uint8_t length, uint64_t value) {
    paths.for_each_path(Entry(value), [&](PathId path) {
      const Entry alone = paths.entry_of(path);
      if (paths.leads_to_backbone(alone) && paths.hops(alone.hops()).front().address == IpAddress::from(pe))
        found = {length, path};
    });
    return found.second == kNoPath;
  });
  return found;
}

}  // namespace

Match FibReader::lookup_at_pe(const IpAddress& destination, Ipv4Address pe) const {
  const auto [length, path] = path_at_pe(table_, destination, pe);
  if (path == kNoPath) return {};
  return {Prefix{destination, length}.network(), table_.paths.hops(table_.paths.entry_of(path).hops())};
}

std::string FibReader::tenant_at_pe(const IpAddress& destination, Ipv4Address pe) const {
  const PathId path = path_at_pe(table_, destination, pe).second;
  return path == kNoPath ? "" : table_.paths.source_of(path).via.tenant_mark->tenant;
}

// Not by Paths::carries_all(), which forgets its answer for every list when it is asked for other targets.
bool FibReader::carries_all(const IpAddress& destination, std::span<const ExtendedCommunity> targets) const {
  bool carries = !targets.empty();
  table_.entries.visit_matches(destination, [&](uint8_t /*length*/, uint64_t value) {
    const auto hops = table_.paths.hops(Entry(value).hops());
    table_.paths.for_each_path(Entry(value), [&](PathId id) {
      const Path& path = table_.paths[id];
      if (!path.verdict.accepted() || std::ranges::count(hops, table_.paths.source_of(id).via.next_hop) == 0)
        return;
      for (const ExtendedCommunity target : targets) carries &= table_.paths[path.received].has(target);
    });
    return hops.empty();
  });
  return carries;
}

void FibReader::prefetch(const Prefix& prefix) const { table_.entries.prefetch(prefix); }

FibEntry FibReader::find(const Prefix& prefix) const { return entry_of(table_.entries.get(prefix)); }

bool FibReader::has_route_with_bfd(const Prefix& prefix) const {
  return std::ranges::any_of(table_.paths.paths_of(Entry(table_.entries.get(prefix))),
                             [this](PathId path) { return table_.paths.source_of(path).needs_bfd; });
}

std::optional<Prefix> FibReader::visit(const Prefix& from, Visitor visitor) const {
  return table_.entries.visit(
      from, [&](const Prefix& prefix, uint64_t value) { return visitor(prefix, entry_of(value)); });
}

FibEntry FibReader::entry_of(uint64_t value) const {
  Paths& paths = table_.paths;
  const Entry entry(value);
  const bool is_remote = paths.leads_to_backbone(entry);
  const HopsRef own = is_remote ? paths.own_hops(entry) : HopsRef();
  const bool allows_transit = is_remote && !paths.offers_own(entry) && paths.carries_all(entry, targets_);
  const Source* best = is_remote || entry.hops().empty()
                           ? nullptr
                           : &paths.source_of(entry.is_list() ? paths[entry.list()].best : entry.path());
  const bool is_local = best != nullptr && best->peer == kNoPeer;
  const bool is_floating = is_local && best->is_floating();
  return {paths.hops(entry.hops()),
          paths.hops(own),
          allows_transit,
          {id_of(paths, entry.hops()), id_of(paths, own), allows_transit, is_local, is_floating},
          is_local,
          is_floating};
}

}  // namespace perch::routing
