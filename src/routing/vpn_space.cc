#include "routing/vpn_space.h"

#include "config/internet.h"

namespace perch::routing {
namespace {

constexpr Cost kMatchCost = 80;  // in a part of the trie that the caller is about to change anyway

}  // namespace

bool is_inside_vpn(TableState& table, const Prefix& prefix) {
  table.spent += kMatchCost;
  bool is_inside = std::ranges::any_of(config::private_space(), [&](const Prefix& each) {
    return each.contains(prefix) || (prefix.length != 0 && prefix.contains(each));
  });
  table.entries.visit_matches(prefix.address, [&](uint8_t length, uint64_t value) {
    is_inside |= length != 0 && length < prefix.length && is_vpn_route(table.paths, Entry(value));
    return !is_inside;
  });
  return is_inside;
}

void request_recheck(TableState& table, const Prefix& prefix) {
  const auto next =
      table.entries.visit(prefix, [&](const Prefix& each, uint64_t /*value*/) { return each == prefix; });
  if (prefix.length != 0 && next && prefix.contains(*next)) table.rechecks.due.insert(prefix);
}

}  // namespace perch::routing
