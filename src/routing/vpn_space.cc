#include "routing/vpn_space.h"

#include "config/internet.h"

namespace perch::routing {
namespace {

constexpr Cost kMatchCost = 80;  // in a part of the trie that the caller is about to change anyway

}  // namespace

bool has_floating_route(const Paths& paths, Entry entry) {
  bool has_one = false;
  paths.for_each_path(entry, [&](PathId path) {
    has_one |= paths.source_of(path).is_floating() && paths[path].verdict.accepted();
  });
  return has_one;
}

bool is_inside_vpn(TableState& table, const Prefix& prefix) {
  table.spent += kMatchCost;
  // No host has that address. Its route only makes a gateway known, whatever routes lie around it.
  if (prefix == config::presence_prefix()) return false;
  bool is_inside = std::ranges::any_of(config::private_space(), [&](const Prefix& each) {
    return each.contains(prefix) || (prefix.length != 0 && prefix.contains(each));
  });
  table.entries.visit_matches(prefix.address, [&](uint8_t length, uint64_t value) {
    is_inside |= length != 0 && length < prefix.length && is_vpn_route(table.paths, Entry(value));
    is_inside |= length != 0 && length == prefix.length && has_floating_route(table.paths, Entry(value));
    return !is_inside;
  });
  return is_inside;
}

void request_recheck(TableState& table, const Prefix& prefix) {
  const auto next =
      table.entries.visit(prefix, [&](const Prefix& each, uint64_t /*value*/) { return each == prefix; });
  bool matters = next && prefix.contains(*next);
  table.paths.for_each_path(Entry(table.entries.get(prefix)), [&](PathId path) {
    matters |= table.paths.source_of(path).via.next_hop.is_internet;
  });
  if (prefix.length != 0 && matters) table.rechecks.due.insert(prefix);
}

}  // namespace perch::routing
