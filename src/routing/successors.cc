// Whether one peer has sent all the routes that another has.

#include "routing/lost_border.h"
#include "routing/state.h"
#include "routing/table.h"

namespace perch::routing {
namespace {

constexpr Cost kSliceCost = 200 * kMicrosecond;
constexpr Cost kVisitCost = 30;

bool has_lone_path(TableState& table, const Prefix& prefix, Entry entry, const Table::Successor& successor) {
  absl::InlinedVector<config::RouteDistinguisher, 4> formers;  // in order, as an entry's paths are
  absl::InlinedVector<config::RouteDistinguisher, 4> nexts;
  table.paths.for_each_path(entry, [&](PathId path) {
    table.spent += kVisitCost;
    const PathName name = table.paths.source_of(path).name();
    if (name.peer == successor.former) formers.push_back(name.rd);
    if (name.peer == successor.next && is_current(table, path, prefix.family())) nexts.push_back(name.rd);
  });
  return !std::ranges::includes(nexts, formers);
}

}  // namespace

Table::Comparison Table::compare(std::span<const Successor> successors, Prefix& position) {
  TableState& table = *state_;
  const Cost until = table.spent + kSliceCost;
  bool is_lone = false;
  const auto next = table.entries.visit(position, [&](const Prefix& prefix, uint64_t entry) {
    if (table.spent >= until) return false;
    is_lone = std::ranges::any_of(
        successors, [&](const Successor& each) { return has_lone_path(table, prefix, Entry(entry), each); });
    return !is_lone;
  });
  position = next.value_or(Prefix{});
  if (is_lone) return Comparison::lacks_one;
  return next ? Comparison::unfinished : Comparison::has_all;
}

}  // namespace perch::routing
