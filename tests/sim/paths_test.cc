// The leader's part in testing the paths to the switches, with real I/O nodes.

#include <gmock/gmock.h>

#include "io/underlay/flood_probes.h"
#include "site_fixture.h"
#include "wire/vxlan.h"

namespace perch::sim {
namespace {

using testing::HasSubstr;

class Paths : public SiteTest {
 protected:
  Paths() : SiteTest(many_customers(), {.io_nodes = 3}) {}

  static lab::Scenario many_customers() {
    lab::Scenario many = scenario(1000);
    many.groups = {{.name = "c", .count = 30, .routes = {20, 20}, .sessions = {4, 4}, .ipv6 = 0.2}};
    return many;
  }

  Ipv4Address io(int number) const { return site.io_nodes()[number]->address(); }
  Ipv4Address edge() const { return outside.addresses()[0].shards[0].customers.address; }
  Ipv4Address core() const { return outside.addresses()[0].shards[0].reflectors[0].address; }

  int gates_on(const std::string& node) { return call("GET", "nodes/" + node)["gates"]; }
  Json problems() { return call("GET", "status")["problems"]; }
  Json moves() { return call("GET", "moves")["moves"]; }
  Json drain(const std::string& node, bool dry_run = false) {
    return call("POST", dry_run ? "drain?dry_run=true" : "drain", {{"nodes", {node}}});
  }
  std::string events() { return call("GET", "events").dump(); }

  // The routers behind the customers' switch ignore the probes for which `ignores` returns true.
  void ignore_probes(std::function<bool(Ipv4Address from, Vni)> ignores, bool flood_probes_too = true) {
    underlay.set_filter([its_switch = edge(), flood_probes_too, ignores = std::move(ignores)](
                            Ipv4Address from, const Datagram& datagram) {
      bool is_ignored = false;
      const auto on_frame = [&](Vni vni, Bytes frame) {
        is_ignored = load_be<uint16_t>(frame.data() + 6) == io::kProbeMacPrefix &&
                     (flood_probes_too || (frame[11] & 0xf) != io::kFloodProbeAddress) && ignores(from, vni);
      };
      return datagram.peer.address == its_switch && wire::for_each_frame(datagram.bytes, on_frame) &&
             is_ignored;
    });
  }

  std::set<Vni> probed_vnis() {
    std::set<Vni> vnis;
    ignore_probes(
        [&](Ipv4Address /*from*/, Vni vni) {
          vnis.insert(vni);
          return false;
        },
        /*flood_probes_too=*/false);
    timeline.run_for(1s);
    underlay.set_filter({});
    return vnis;
  }
};

TEST_F(Paths, CustomersLeaveANodeThatLosesASwitchInEitherDirectionAndReturnWhenItIsMended) {
  start_customers();
  for (const auto& [from, to] : {std::pair{io(0), edge()}, {core(), io(0)}}) {
    const std::string name = "switch " + to_string(from == io(0) ? to : from);
    ASSERT_GT(gates_on("io-0"), 0);
    underlay.cut(from, to);
    timeline.run_for(1200ms);
    EXPECT_EQ(gates_on("io-0"), 0);
    EXPECT_EQ(call("GET", "status")["verdict"], "degraded");
    ASSERT_EQ(problems().size(), 1);
    EXPECT_EQ(problems()[0]["kind"], "path_lost");
    EXPECT_THAT(problems()[0]["message"].get<std::string>(), AllOf(HasSubstr("io-0"), HasSubstr(name)));
    EXPECT_THAT(events(), HasSubstr(name));

    timeline.run_for(10s);
    EXPECT_EQ(gates_on("io-0"), 0) << "it was refilled";
    underlay.mend(from, to);
    timeline.run_for(5s);
    EXPECT_EQ(problems(), Json::array());
    EXPECT_THAT(events(), HasSubstr(name + " again"));
  }
}

TEST_F(Paths, NoDrainOrRequestGoesToANodeWithoutItsUplink) {
  for (const Ipv4Address its_switch : {edge(), core()}) underlay.cut(its_switch, io(0));
  timeline.run_for(2s);
  admin.apply_all();
  ASSERT_TRUE(timeline.run_until(
      20s, [&] { return outside.shard().progress().converged(); }, 100ms));
  timeline.run_for(2s);
  outside.shard().start_load(timeline.now());
  drain("io-1");
  ASSERT_TRUE(becomes("nodes/io-1", "/drain/state", "blocked")) << "it is the last standby";
  call("POST", "drain", {{"nodes", {"io-1"}}, {"unprotected", true}});
  ASSERT_TRUE(becomes("nodes/io-1", "/drain/state", "done"));
  EXPECT_EQ(gates_on("io-2"), 30);

  EXPECT_THAT(drain("io-2", /*dry_run=*/true).dump(), HasSubstr("io-0 cannot reach switch"));
  EXPECT_THAT(call("POST", customer + "/move", {{"to", "io-0"}}).dump(),
              HasSubstr("io-0 cannot reach switch"));
  drain("io-2");
  timeline.run_for(3s);
  EXPECT_EQ(gates_on("io-2"), 30);
  expect_that_nobody_noticed();
}

TEST_F(Paths, ANodeThatHasJustStartedGetsNoCustomerBeforeItHasPassedTheTest) {
  start_customers();
  for (const char* node : {"io-0", "io-1"}) {
    drain(node);
    ASSERT_TRUE(becomes(std::string("nodes/") + node, "/drain/state", "done"));
  }
  site.io_nodes()[0]->kill();
  underlay.cut(io(0), edge());
  call("POST", "undrain", {{"nodes", {"io-0"}}});
  drain("io-2");
  site.io_nodes()[0]->start();
  timeline.run_for(5s);
  EXPECT_EQ(gates_on("io-2"), 30);
  expect_that_nobody_noticed();
}

TEST_F(Paths, AMoveWaitsOutABriefLapseOfItsTargetsPath) {
  start_customers();
  const int number = call("GET", customer)["gate"] == "io-0" ? 1 : 0;
  const std::string target = site.io_nodes()[number]->name();
  underlay.cut(core(), io(number));
  timeline.run_for(300ms);
  underlay.mend(core(), io(number));
  call("POST", customer + "/move", {{"to", target}});
  EXPECT_TRUE(becomes(customer, "/gate", target));
  EXPECT_THAT(events(), Not(HasSubstr("path_lost")));
}

TEST_F(Paths, ADeadSwitchIsReportedButMovesNobodyAndBlocksNoDrain) {
  start_customers();
  const Json moves_before = moves();
  for (int outage = 0; outage < 10; ++outage) {
    for (int i = 0; i < 3; ++i) underlay.cut(core(), io(i));
    timeline.run_for(1013ms);
    for (int i = 0; i < 3; ++i) underlay.mend(core(), io(i));
    timeline.run_for(1500ms);
  }
  EXPECT_EQ(problems(), Json::array());
  for (int i = 0; i < 3; ++i) underlay.cut(core(), io(i));
  timeline.run_for(2s);
  EXPECT_EQ(moves(), moves_before);
  EXPECT_THAT(events(), Not(HasSubstr("path_lost")));
  ASSERT_EQ(problems().size(), 1);
  EXPECT_EQ(problems()[0]["kind"], "switch_silent");
  EXPECT_THAT(problems()[0]["message"].get<std::string>(), HasSubstr("core switch " + to_string(core())));
  drain("io-0");
  EXPECT_TRUE(becomes("nodes/io-0", "/drain/state", "done"));
}

TEST_F(Paths, TheOnlyCustomerThatAnswersProbesMovesNoOtherAndKeepsNoneFromANode) {
  start_customers();
  const Vni hostile = *probed_vnis().begin();
  const int before = gates_on("io-0");
  ASSERT_GT(before, 2);
  ignore_probes(
      [hostile, victim = io(0)](Ipv4Address from, Vni vni) { return vni != hostile || from == victim; });
  timeline.run_for(10s);
  EXPECT_GE(gates_on("io-0"), before - 1);

  drain("io-1");
  ASSERT_TRUE(becomes("nodes/io-1", "/drain/state", "done"));
  EXPECT_GT(gates_on("io-0"), before);
  expect_that_nobody_noticed();
}

TEST_F(Paths, SilentRoutersAreReplacedSoThatALostUplinkIsStillMendedWithin500Milliseconds) {
  start_customers();
  std::set<Vni> silent = probed_vnis();
  ASSERT_GT(silent.size(), 1);
  silent.erase(silent.begin());
  ignore_probes([silent](Ipv4Address /*from*/, Vni vni) { return silent.contains(vni); });
  timeline.run_for(5s);
  ASSERT_GT(gates_on("io-0"), 2);
  underlay.cut(io(0), edge());
  timeline.run_for(500ms);
  EXPECT_EQ(gates_on("io-0"), 0);
  EXPECT_THAT(events(), Not(HasSubstr("path_lost"))) << "the leader was needed";
}

TEST_F(Paths, ACustomerWhoseGateDiesTakesANodeThatLacksASwitchIfAllDo) {
  start_customers();
  underlay.cut(edge(), io(0));
  underlay.cut(core(), io(1));
  timeline.run_for(2s);
  ASSERT_EQ(gates_on("io-2"), 30);
  site.io_nodes()[2]->kill();
  timeline.run_for(3s);
  EXPECT_EQ(gates_on("io-0") + gates_on("io-1"), 30);
}

}  // namespace
}  // namespace perch::sim
