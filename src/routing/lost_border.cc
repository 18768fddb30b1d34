#include "routing/lost_border.h"

#include "routing/route_writer.h"

namespace perch::routing {
namespace {

constexpr size_t kMostSparedRds = 4096;  // as they are saved in one step

constexpr Cost kSliceCost = 200 * kMicrosecond;
constexpr Cost kVisitCost = 30;

}  // namespace

bool is_current(TableState& table, PathId path, Family family) {
  const Source& source = table.paths.source_of(path);
  return source.generation == table.peer(source.peer).in[family].generation;
}

void LostBorder::work(TableState& table) {
  const Cost until = table.spent + kSliceCost;
  constexpr size_t kRemovedInASlice = 256;
  std::vector<std::pair<Prefix, config::RouteDistinguisher>> outvoted;
  const auto next = table.entries.visit(position_, [&](const Prefix& prefix, uint64_t entry) {
    if (table.spent >= until || outvoted.size() >= kRemovedInASlice) return false;
    look_at(table, prefix, entry, outvoted);
    return true;
  });
  RouteWriter writer(table);
  for (const auto& [prefix, rd] : outvoted) writer.put(prefix, {peer_, rd}, kNoPath);
  position_ = next.value_or(Prefix{});
  if (!next) walk_ = spared_.empty() && !has_news_ ? Walk::done : Walk(raw(walk_) + 1);
}

void LostBorder::end_news() {
  spares_news_ = has_news_ = false;
  if (walk_ == Walk::find_lone_routes) return;
  walk_ = Walk::find_others_routes;
  position_ = {};
}

void LostBorder::look_at(TableState& table, const Prefix& prefix, uint64_t entry,
                         std::vector<std::pair<Prefix, config::RouteDistinguisher>>& outvoted) {
  absl::InlinedVector<PathId, 4> stale;
  absl::InlinedVector<config::RouteDistinguisher, 4> others;  // in order, as an entry's paths are
  table.paths.for_each_path(Entry(entry), [&](PathId path) {
    table.spent += kVisitCost;
    const PathName name = table.paths.source_of(path).name();
    if (name.peer == kNoPeer) return;
    if (name.peer == peer_ && !is_current(table, path, prefix.family())) stale.push_back(path);
    if (name.peer == other_ && is_current(table, path, prefix.family())) others.push_back(name.rd);
  });
  for (const PathId path : stale) {
    const Source& source = table.paths.source_of(path);
    const config::RouteDistinguisher rd = source.name().rd;
    const bool is_lone = !std::ranges::binary_search(others, rd) && !behind_in_.contains(rd);
    const bool is_spared_news =
        spares_news_ && is_lone && table.paths[path].verdict.accepted() && source.distance != kOvertakenMark;
    has_news_ |= is_spared_news;
    if (walk_ == Walk::remove && !spared_.contains(rd) && !is_spared_news) outvoted.emplace_back(prefix, rd);
    if (walk_ == Walk::find_lone_routes && is_lone && spared_.size() < kMostSparedRds) spared_.insert(rd);
  }
  if (walk_ != Walk::find_others_routes) return;
  for (const config::RouteDistinguisher rd : others) spared_.erase(rd);
}

}  // namespace perch::routing
