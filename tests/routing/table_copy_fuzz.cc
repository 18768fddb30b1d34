// Whatever a receiver accepts must be a table that can be used, and copied again.

#include "fixtures.h"

namespace perch::routing::testing {
namespace {

void use(Table& table) {
  for (const RouteReport& route : table.read({}, 1000).routes) {
    PERCH_CHECK(std::ranges::equal(table.lookup(route.prefix.address), route.next_hops) ||
                table.longest_match(route.prefix.address) != route.prefix);
  }
  const PeerId peer = table.add_peer({}, Protocol::ebgp, {Policy::accept_all()});
  table.set_export_view(peer, view_of(Policy::accept_all()));
  table.announce(peer, {}, through({1}), std::array{prefix("10.0.0.0/24")});
  for (uint16_t id = 0; id <= raw(peer); ++id) {
    AdjRibOut().catch_up(table, PeerId{id});
    table.flush(PeerId{id}, Family::ipv4);
    finish_work(table);
  }
  table.configure({});
  PERCH_CHECK(copy_at_once(table));
}

}  // namespace
}  // namespace perch::routing::testing

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  auto result = perch::routing::TableReceiver().add({data, size});
  if (result && *result) perch::routing::testing::use(**result);
  return 0;
}
