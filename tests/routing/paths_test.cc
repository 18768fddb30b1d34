// What packets from the backbone need of a list. They must not each pay for a look at all its paths.

#include "routing/paths.h"

#include <gtest/gtest.h>

namespace perch::routing {
namespace {

class PathsTest : public testing::Test {
 protected:
  PathId path(NextHop::Kind kind, uint32_t local_pref,
              std::initializer_list<ExtendedCommunity> targets = {}) {
    Source source;
    source.peer = PeerId{++peers_};
    source.protocol = Protocol::ebgp;
    source.via.next_hop = {kind, IpAddress::from(Ipv4Address{peers_})};
    Attributes attributes;
    attributes.local_pref = local_pref;
    for (const ExtendedCommunity target : targets) attributes.add(target);
    Path added;
    added.source = paths.intern(source).leak();
    added.received = paths.intern(PackedAttributes(attributes)).leak();
    return paths.intern(added, attributes).leak();
  }

  Paths paths;

 private:
  uint16_t peers_ = 0;
};

TEST_F(PathsTest, AListThatLeadsToAnotherPeKnowsItsBestOwnPath) {
  const PathId worse = path(NextHop::Kind::neighbour, 100);
  const PathId better = path(NextHop::Kind::neighbour, 150);
  const PathId remote = path(NextHop::Kind::backbone, 200);
  const ListId list = paths.intern(PathList{{worse, better, remote}}).leak();
  EXPECT_EQ(paths[list].best, remote);
  EXPECT_EQ(paths[list].best_own, better);
  EXPECT_FALSE(paths[list].offers_own);
}

TEST_F(PathsTest, AListKnowsTheOwnPathThatIsOfferedUntilThatIsWithheldToo) {
  const PathId old = path(NextHop::Kind::neighbour, 150);
  const PathId remote = path(NextHop::Kind::backbone, 200);
  paths.withhold_received();
  const PathId fresh = path(NextHop::Kind::neighbour, 100);
  const ListId list = paths.intern(PathList{{old, remote, fresh}}).leak();
  EXPECT_TRUE(paths[list].offers_own);
  EXPECT_EQ(paths[list].best_own, fresh);

  paths.withhold_received();
  EXPECT_FALSE(paths[list].offers_own);
  EXPECT_EQ(paths[list].best_own, old);  // as a new copy would find
}

TEST_F(PathsTest, AListKeepsWhetherItCarriesTheTargetsUntilTheyChange) {
  const std::array both{ExtendedCommunity{1}, ExtendedCommunity{2}};
  const PathId first = path(NextHop::Kind::backbone, 100, {both[0], both[1]});
  const PathId second = path(NextHop::Kind::backbone, 100, {both[0]});
  const ListId two_hops = paths.intern(PathList{{first, second}, 2}).leak();
  const ListId one_hop = paths.intern(PathList{{first, second}, 1}).leak();
  EXPECT_TRUE(paths.carries_all(paths.entry_of(two_hops), std::span(both).first(1)));
  EXPECT_EQ(paths[two_hops].carries_targets, true);
  EXPECT_TRUE(paths.carries_all(paths.entry_of(one_hop), both));
  EXPECT_FALSE(paths.carries_all(paths.entry_of(two_hops), both));
}

}  // namespace
}  // namespace perch::routing
