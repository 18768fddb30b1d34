// What packets from the backbone need of a list. They must not each pay for a look at all its paths.

#include "routing/paths.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "routing/best_path.h"

namespace perch::routing {
namespace {

class PathsTest : public ::testing::Test {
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

TEST_F(PathsTest, MostChangesOfALongListKeepItsChoiceAndNoneIsWronglySaidTo) {
  Random random{1};
  const auto draw = [&](uint64_t limit) { return static_cast<uint32_t>(random.below(limit)); };
  const auto office = [&](uint32_t number) {
    Source source;
    source.peer = PeerId{1};
    source.protocol = Protocol::ibgp;
    source.via.next_hop = {NextHop::Kind::backbone, IpAddress::from(Ipv4Address{1 + draw(3)})};
    source.via.router_id = Ipv4Address{draw(50)};
    source.via.rd = config::RouteDistinguisher{number};
    Path added;
    added.source = paths.intern(source).leak();
    added.received = paths.intern(PackedAttributes(Attributes())).leak();
    return paths.intern(added, Merit{.local_pref = 100 + draw(2), .med = draw(3), .neighbour = draw(4)})
        .leak();
  };
  for (const uint8_t max_paths : {1, 2}) {
    PathIds all;
    while (all.size() < 20) all.push_back(office(all.size()));
    int kept = 0;
    for (uint32_t number = 20; number < 5000; ++number) {
      const ListId before = paths.intern(PathList{all, max_paths}).leak();
      const PathId added = office(number);
      const PathId removed = std::exchange(all[draw(all.size())], added);
      if (!paths.keeps_choice(before, removed, added, max_paths)) continue;
      ++kept;
      const Choice choice = choose(paths, all, max_paths);
      ASSERT_EQ(choice.best, paths[before].best);
      ASSERT_TRUE(std::ranges::equal(choice.hops, paths.hops(paths[before].hops)));
    }
    EXPECT_GT(kept, max_paths == 1 ? 2500 : 1000);
  }
}

}  // namespace
}  // namespace perch::routing
