#include "routing/route_writer.h"

#include "routing/backlog.h"
#include "routing/revision.h"
#include "routing/vpn_space.h"

namespace perch::routing {
namespace {

constexpr Cost kListedPathCost = 60;  // to copy, hash and compare it with the others
constexpr Cost kCopiedPathCost = 15;  // only to copy and hash it
constexpr size_t kShortList = 4;

// As a rule they do when a second reflector sends the same route. Whether a packet from the backbone may go
// back to it depends on the route's targets.
bool forward_alike(const Paths& paths, Entry a, Entry b) {
  if (!std::ranges::equal(paths.hops(a.hops()), paths.hops(b.hops()))) return false;
  if (!paths.leads_to_backbone(a)) return true;
  std::optional<AttributesId> first;
  bool have_same_attributes = true;
  for (const Entry entry : {a, b}) {
    paths.for_each_path(entry, [&](PathId path) {
      if (!first) first = paths[path].received;
      have_same_attributes &= paths[path].received == first;
    });
  }
  return have_same_attributes && paths.offers_own(a) == paths.offers_own(b) &&
         std::ranges::equal(paths.hops(paths.own_hops(a)), paths.hops(paths.own_hops(b)));
}

}  // namespace

RouteWriter::RouteWriter(TableState& table) : table_(table) {}

void RouteWriter::put(const Prefix& prefix, PathName name, PathId path) {
  table_.spent += trie_cost(prefix);
  uint64_t* cell = path != kNoPath ? &table_.entries.insert(prefix) : table_.entries.find(prefix);
  if (cell == nullptr) return;
  const Entry from(*cell);
  if (*step_.from != from || step_puts_ != std::pair(name, path)) {
    plan(from, with_path(from, name, path));
    step_puts_ = {name, path};
  }
  take_step(prefix, *cell);
}

void RouteWriter::set(const Prefix& prefix, PathIds paths) {
  table_.spent += trie_cost(prefix) + kListedPathCost * paths.size();
  if (paths.empty() && table_.entries.find(prefix) == nullptr) return;
  uint64_t& cell = table_.entries.insert(prefix);
  plan(Entry(cell), table_.paths.entry_of(std::move(paths), table_.max_paths));
  step_puts_.reset();
  take_step(prefix, cell);
}

void RouteWriter::plan(Entry from, Held<Entry> to) {
  Paths& paths = table_.paths;
  step_.before = paths.offer_of(from);
  step_.after = paths.offer_of(*to);
  step_.is_news = !paths.same_offer(step_.before, step_.after);
  step_.changes_fib =
      table_.fib_log != nullptr && table_.fib_log->is_enabled() && !forward_alike(paths, from, *to);
  step_.changes_vpn_space =
      table_.rechecks.is_enabled && (is_vpn_route(paths, from) != is_vpn_route(paths, *to) ||
                                     has_floating_route(paths, from) != has_floating_route(paths, *to));
  step_.from = paths.hold(from);
  step_.to = std::move(to);
}

Held<Entry> RouteWriter::with_path(Entry entry, PathName name, PathId path) {
  const auto name_of = [&](PathId id) { return table_.paths.source_of(id).name(); };
  PathIds paths = table_.paths.paths_of(entry);
  const size_t listed = paths.size();
  auto place = std::ranges::lower_bound(paths, name, {}, name_of);
  const PathId removed = place != paths.end() && name_of(*place) == name ? *place : kNoPath;
  if (removed != kNoPath) place = paths.erase(place);
  if (path != kNoPath) paths.insert(place, path);
  if (paths.size() > kShortList && table_.paths.keeps_choice(entry.list(), removed, path, table_.max_paths)) {
    table_.spent += kCopiedPathCost * paths.size();
    return table_.paths.entry_like(entry.list(), std::move(paths));
  }
  table_.spent += kListedPathCost * listed;
  return table_.paths.entry_of(std::move(paths), table_.max_paths);
}

void RouteWriter::take_step(const Prefix& prefix, uint64_t& cell) {
  const Entry from = *step_.from;
  const Entry to = *step_.to;
  if (from == to) return;
  cell = to.bits();
  if (to.empty()) table_.entries.erase(prefix);
  table_.paths.retain(to);
  table_.paths.release(from);
  count(prefix, from, to);
  table_.note_change(kRoutes, prefix, !from.empty(), !to.empty());
  table_.feeds.order.on_change(table_.paths, prefix, step_.before, step_.after);
  if (step_.is_news) log(prefix);
  if (!table_.aggregates.empty()) table_.aggregates.on_change(table_, prefix, step_.after);
  if (step_.changes_fib) table_.fib_log->add_route(prefix);
  if (step_.changes_vpn_space) request_recheck(table_, prefix);
}

// Two lists differ in a few neighbouring paths as a rule, and only those are counted. The new ones go first,
// so that a PE whose only route is replaced is never without one.
void RouteWriter::count(const Prefix& prefix, Entry from, Entry to) {
  const Paths& paths = table_.paths;
  if (!from.is_list() || !to.is_list()) {
    paths.for_each_path(to, [&](PathId id) { count(prefix, id, 1); });
    paths.for_each_path(from, [&](PathId id) { count(prefix, id, -1); });
    return;
  }
  std::span<const PathId> gone = paths[from.list()].paths;
  std::span<const PathId> added = paths[to.list()].paths;
  const auto [first_gone, first_added] = std::ranges::mismatch(gone, added);
  gone = {first_gone, gone.end()};
  added = {first_added, added.end()};
  const auto [last_gone, last_added] =
      std::mismatch(gone.rbegin(), gone.rend(), added.rbegin(), added.rend());
  gone = {gone.begin(), last_gone.base()};
  added = {added.begin(), last_added.base()};
  table_.spent += kListedPathCost / 6 * (gone.size() + added.size());
  for (const PathId id : added) count(prefix, id, 1);
  for (const PathId id : gone) count(prefix, id, -1);
}

void RouteWriter::count(const Prefix& prefix, PathId id, int sign) {
  const Path& path = table_.paths[id];
  const Source& source = table_.paths[path.source];
  if (source.peer == kNoPeer) return;
  table_.next_hops.count_paths(source, sign);
  Tally& tally = table_.peer(source.peer).in[prefix.family()].tally_of(source.generation);
  tally.received += sign;
  const int accepted = path.verdict.accepted() ? sign : 0;
  tally.accepted += accepted;
  table_.routes += sign;
  if (table_.count_next_hop(source.via, sign, accepted))
    table_.known_pes.withdraw(source.via.next_hop.address.v4(), admission_of(table_, prefix, id));
}

void RouteWriter::log(const Prefix& prefix) {
  if (change_.count == Change::kMostPrefixes || change_.before != step_.before ||
      change_.after != step_.after || change_.family != prefix.family()) {
    publish_change();
  }
  if (change_.count++ == 0) {
    change_.before = *(change_before_ = table_.paths.hold(step_.before));
    change_.after = *(change_after_ = table_.paths.hold(step_.after));
    change_.family = prefix.family();
  }
  change_.shortest = std::min(change_.shortest, prefix.length);
  pack(prefixes_, prefix);
}

void RouteWriter::publish_change() {
  if (change_.count == 0) return;
  const Bytes written = std::exchange(prefixes_, Writer(room_)).written();
  change_.prefixes.assign(written.begin(), written.end());
  publish(table_, std::exchange(change_, {}));
}

}  // namespace perch::routing
