// Hosts of two builds whose BGP differs, among the lab's routers and traffic. With three hosts, one of them
// drained, there comes a time when no two have the same build.

#include "operations_fixture.h"
#include "wire/fabric.h"

namespace perch::sim {
namespace {

class Upgrade : public OperationsTest, public testing::WithParamInterface<lab::Backbone> {
 protected:
  Upgrade() : OperationsTest(with_backbone(scenario(300))) {}

  static lab::Scenario with_backbone(lab::Scenario scenario) {
    scenario.fleet.backbone = GetParam();
    scenario.groups.front().routes = {50, 500, 0.6};
    return scenario;
  }

  void install(const std::string& host, bool is_other_release) {
    site.install(host, is_other_release);
    machine(host).kill();
    machine(host).start();
  }

  void patch(const std::string& host, bool is_other_release) {
    drain({host});
    ASSERT_TRUE(becomes("nodes/" + host, "/drain/state", "done")) << drain_of(host);
    install(host, is_other_release);
    call("POST", "undrain", {{"nodes", {host}}});
    ASSERT_TRUE(settles()) << admin.complaint();
  }

  // A segment that has not waited for the shadow leaves the customer unprotected.
  void count_unreplicated_segments() {
    for (Machine* host : site.hosts()) {
      host->set_tap([this](const Machine&, runtime::Socket, bool sent, const Datagram& datagram) {
        Reader in(datagram.bytes);
        const auto header = wire::read_fabric_header(in);
        if (!sent || !header || !header->has_records()) return;
        while (const auto record = wire::read_record(in))
          unreplicated_segments += record->header.kind == wire::RecordKind::lone_segment ? 1 : 0;
      });
    }
  }

  int divergences() { return call("GET", "moves")["copies_diverged"]; }

  int unreplicated_segments = 0;
};

TEST_P(Upgrade, GoesThereAndBackUnnoticedAndEverySegmentWaitsForAShadow) {
  start_customers();
  count_unreplicated_segments();
  for (const bool is_other_release : {true, false}) {
    for (const Machine* host : site.hosts()) ASSERT_NO_FATAL_FAILURE(patch(host->name(), is_other_release));
  }
  EXPECT_EQ(unreplicated_segments, 0);
  EXPECT_EQ(divergences(), 0);
  expect_that_nobody_noticed();
}

TEST_P(Upgrade, AShadowOfEitherBuildKeepsTheSessionsOfAnOwnerOfTheOther) {
  install("host-0", /*is_other_release=*/true);
  start_customers();
  drain({"host-2"});
  ASSERT_TRUE(becomes("nodes/host-2", "/drain/state", "done"));
  for (const char* victim : {"host-0", "host-1", "host-0"}) {
    machine(victim).power_off();
    timeline.run_for(1s);
    machine(victim).start();
    ASSERT_TRUE(becomes("nodes/" + std::string(victim), "/state", "up"));
    ASSERT_TRUE(becomes("status", "/verdict", "healthy")) << status();
    EXPECT_NE(seat("owner"), victim);
  }
  EXPECT_EQ(divergences(), 0);
  expect_that_nobody_noticed();
}

TEST_P(Upgrade, TheTwoBuildsCannotReplayEachOther) {
  install("host-0", /*is_other_release=*/true);
  site.set_build("host-0", "");  // so it passes for the same
  machine("host-0").kill();
  machine("host-0").start();
  timeline.run_for(2s);
  admin.apply_all();
  EXPECT_TRUE(within(10s, [&] { return divergences() > 0; }));
}

INSTANTIATE_TEST_SUITE_P(Backbones, Upgrade, testing::Values(lab::Backbone::direct, lab::Backbone::borders));

}  // namespace
}  // namespace perch::sim
