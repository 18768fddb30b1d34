#include "routing/paths.h"

#include <gtest/gtest.h>

namespace perch::routing {
namespace {

// Packets from the backbone follow it, and must not each pay for a choice among all the paths.
TEST(Paths, AListThatLeadsToAnotherPeKnowsItsBestOwnPath) {
  Paths paths;
  const auto path = [&](NextHop::Kind kind, uint32_t local_pref) {
    Source source;
    source.protocol = Protocol::ebgp;
    source.via.next_hop.kind = kind;
    Attributes attributes;
    attributes.local_pref = local_pref;
    Path added;
    added.source = paths.intern(source).leak();
    added.received = paths.intern(PackedAttributes(attributes)).leak();
    return paths.intern(added, attributes).leak();
  };
  const PathId worse = path(NextHop::Kind::neighbour, 100);
  const PathId better = path(NextHop::Kind::neighbour, 150);
  const PathId remote = path(NextHop::Kind::backbone, 200);
  const ListId list = paths.intern(PathList{{worse, better, remote}}).leak();
  EXPECT_EQ(paths[list].best, remote);
  EXPECT_EQ(paths[list].best_own, better);
}

}  // namespace
}  // namespace perch::routing
