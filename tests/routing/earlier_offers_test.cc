#include "routing/earlier_offers.h"

#include <gtest/gtest.h>

#include "fixtures.h"
#include "routing/local_routes.h"
#include "routing/route_writer.h"
#include "routing/stretches.h"

namespace perch::routing::testing {
namespace {

TEST(EarlierOffers, AFloatingRouteThatTheLastReleaseAdvertisedIsReplacedOnce) {
  const Prefix everything = prefix("0.0.0.0/0");
  TableState table;
  table.peers.push_back({.configured = true, .protocol = Protocol::ibgp});
  config::Customer customer;
  customer.static_routes = {{.prefix = everything, .distance = 250}};
  set_local_routes(table, customer);
  for (const bool is_internet : {false, true}) {
    Source source{.peer = PeerId{0}, .protocol = Protocol::ibgp};
    source.via.rd = config::RouteDistinguisher{is_internet};
    source.via.next_hop = {
        .kind = NextHop::Kind::backbone, .address = address("100.64.0.1"), .is_internet = is_internet};
    const Held<SourceId> from = table.paths.intern(source);
    const Held<AttributesId> received = table.paths.intern(PackedAttributes(Attributes()));
    const Held<PathId> path =
        table.paths.intern(Path{*from, *received}, Merit{.local_pref = is_internet ? 100u : 6u});
    RouteWriter(table).put(everything, source.name(), *path);
  }
  start_sweep(table.peers[0].out, table.share(view_of(Policy::accept_all())), {});

  table.has_present_offers = false;
  correct_earlier_offers(table);
  correct_earlier_offers(table);
  ASSERT_EQ(table.log.size(), 1);
  const Change& change = table.log[table.log.begin()];
  EXPECT_TRUE(table.paths.source_of(change.before).is_floating());
  EXPECT_TRUE(table.paths.source_of(change.after).via.next_hop.is_internet);
}

}  // namespace
}  // namespace perch::routing::testing
