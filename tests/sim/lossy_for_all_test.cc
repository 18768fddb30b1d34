// A switch that loses packets for every I/O node. No node is then a worse standby or target than any other.

#include <gmock/gmock.h>

#include "io/underlay/path_probe.h"
#include "seats_fixture.h"
#include "wire/vxlan.h"

namespace perch::sim {
namespace {

using testing::HasSubstr;

// Which switch, and the percentage of probes that it loses.
class LossyForAll : public SeatsTest, public testing::WithParamInterface<std::tuple<lab::SwitchRole, int>> {
 protected:
  static constexpr uint32_t kCustomers = 4;

  LossyForAll()
      : SeatsTest({.name = "c", .count = kCustomers, .routes = {20, 20}, .sessions = {3, 3}},
                  {.io_nodes = 5, .hosts = 2}, {.pps = 30, .size_bytes = 128}) {}

  void lose_probes() {
    underlay.set_filter([this](Ipv4Address /*from*/, const Datagram& datagram) {
      const auto [role, percent] = GetParam();
      const size_t source_at = wire::kVxlanHeaderBytes + sizeof(MacAddress);
      return datagram.peer.address == switch_address(role) &&
             load_be<uint16_t>(&datagram.bytes[source_at]) == io::kProbeMacPrefix &&
             random.chance(percent / 100.0);
    });
  }

  Random random{1};
};

TEST_P(LossyForAll, LeavesCustomersProtectedAndBlocksNoDrain) {
  start_customers();
  lose_probes();
  timeline.run_for(5s);
  int unprotected = 0;
  for (int look = 0; look < 100; ++look) {
    timeline.run_for(300ms);
    unprotected += get("status")["customers"]["protected"] == kCustomers ? 0 : 1;
  }
  EXPECT_EQ(unprotected, 0);
  EXPECT_THAT(get("status")["problems"].dump(), HasSubstr("path_lossy"));
  std::map<std::string, int> kinds;
  const Json events = get("events");
  for (const Json& event : events["events"]) ++kinds[event["kind"]];
  EXPECT_EQ(kinds["failed_over"] + kinds["path_lost"] + kinds["path_lossy"] + kinds["not_in_flood_list"], 0)
      << testing::PrintToString(kinds);
  const std::string gate = holder_of("gate").name();
  call("POST", "drain", {{"nodes", {gate}}});
  EXPECT_TRUE(becomes("nodes/" + gate, "/drain/state", "done")) << get("nodes/" + gate)["drain"];
}

INSTANTIATE_TEST_SUITE_P(Switch, LossyForAll,
                         testing::Combine(testing::Values(lab::SwitchRole::customers,
                                                          lab::SwitchRole::reflector_0),
                                          testing::Values(20, 50, 75)));

}  // namespace
}  // namespace perch::sim
