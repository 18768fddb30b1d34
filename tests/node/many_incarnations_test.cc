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

TEST_F(ManyIncarnations, GetFewLinksUnlessTheLeaderHasNamedThem) {
  const auto is_heard = [&](uint64_t incarnation) {
    End invented(incarnation, host.self.endpoint.address.value, host.credentials);
    invented.network.time = gate.network.time += 10ms;
    std::optional<Bundle> heard;
    for (int round = 0; round < 2; ++round) {  // the first is for the certificates
      invented.fabric.send(gate.self, CustomerId{1}, ownership::Stopped{});
      invented.fabric.flush();
      heard = gate.hear(invented);
      invented.hear(gate);
    }
    return heard.has_value();
  };
  int heard = 0;
  for (uint64_t i = 1; i <= 200; ++i) heard += is_heard(1000 + i) ? 1 : 0;
  EXPECT_EQ(heard, 63);

  gate.fabric.vouch(Incarnation{7}, host.self.endpoint);
  EXPECT_TRUE(is_heard(7));
}

}  // namespace
}  // namespace perch::node
