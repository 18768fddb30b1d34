// One node's certificate can speak for any number of incarnations.

#include "fabric_fixture.h"

namespace perch::node {
namespace {

using ManyIncarnations = FabricTest;

TEST_F(ManyIncarnations, GetNoMoreKeysForNoticesThanANodeKeeps) {
  const Time now = gate.network.time;
  const Ipv4Address at = host.self.endpoint.address;
  Seals seals(gate.self.incarnation, gate.self.endpoint, gate.credentials);
  ASSERT_TRUE(seals.meet(now, at, host.credentials->certificate()));
  int keys = 0;
  for (uint64_t i = 1; i <= 2000; ++i) keys += seals.key_toward(now, at, Incarnation{1000 + i}) ? 1 : 0;
  EXPECT_EQ(keys, 64);
}

}  // namespace
}  // namespace perch::node
