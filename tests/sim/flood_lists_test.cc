// The test of the switches' flood lists, among more circuits than the nodes probe for their paths.

#include <gmock/gmock.h>

#include "io/underlay/flood_probes.h"
#include "seats_fixture.h"
#include "wire/vxlan.h"

namespace perch::sim {
namespace {

using testing::HasSubstr;

class FloodLists : public SeatsTest {
 protected:
  static constexpr uint32_t kCustomers = 30;

  FloodLists()
      : SeatsTest({.name = "c", .count = kCustomers, .routes = {20, 20}, .sessions = {5, 5}},
                  {.io_nodes = 3, .hosts = 4},
                  {.pps = 500, .size_bytes = 128, .framing = lab::LoadFraming::plain}) {}

  void take_off_lists(const Machine& node, std::function<bool(Vni)> lacks_it) {
    underlay.set_filter([&node, lacks_it = std::move(lacks_it)](Ipv4Address from, const Datagram& datagram) {
      bool is_withheld = false;
      const auto on_frame = [&](Vni vni, Bytes frame) {
        const bool is_flooded =
            (frame[0] & 1) != 0 || load_be<uint16_t>(frame.data()) == io::kFloodProbeMacPrefix;
        is_withheld = is_flooded && lacks_it(vni);
      };
      return from == switch_address(lab::SwitchRole::customers) && datagram.peer.address == node.address() &&
             wire::for_each_frame(datagram.bytes, on_frame) && is_withheld;
    });
  }

  int gates_on(const Machine& node) { return get("nodes/" + node.name())["gates"]; }
};

TEST_F(FloodLists, ANodeThatOneCircuitLacksLosesThatCustomerAlone) {
  start_customers();
  const lab::CustomerPlan& last = plan.customer(kCustomers - 1);
  const std::string path = "customers/" + last.local_name;
  const Machine& gate = **std::ranges::find(site.all(), get(path)["gate"].get<std::string>(), &Machine::name);
  const int before = gates_on(gate);
  const Vni lacking = lab::vni_of(last, last.peers() - 1);
  take_off_lists(gate, [lacking](Vni vni) { return vni == lacking; });
  timeline.run_for(10s);
  EXPECT_THAT(get("status")["problems"].dump(), HasSubstr(fmt::format("(VNI {})", raw(lacking))));
  EXPECT_NE(get(path)["gate"], gate.name());
  EXPECT_GE(gates_on(gate), before - 1);

  underlay.set_filter({});
  EXPECT_TRUE(becomes("status", "/verdict", "healthy"));
  expect_that_nobody_noticed();
}

TEST_F(FloodLists, ANodeThatEveryCircuitLacksIsLeftByAllAndChosenByNoDrain) {
  start_customers();
  const Machine& missing = *site.io_nodes()[0];
  ASSERT_GT(gates_on(missing), 0);
  take_off_lists(missing, [](Vni /*vni*/) { return true; });
  timeline.run_for(3s);
  EXPECT_EQ(get("status")["verdict"], "degraded");
  call("POST", "drain", {{"nodes", {"io-1"}}});
  EXPECT_TRUE(becomes("nodes/io-1", "/gates", 0));
  EXPECT_EQ(gates_on(missing), 0);
  expect_that_nobody_noticed();
}

TEST_F(FloodLists, NoSwitchIsAccusedForLossStallsCutsOrFloodingEverything) {
  outside.stop_learning();
  start_customers();
  Machine& node = *site.io_nodes()[1];
  const auto watch_for = [&](Duration time) {
    for (const Time end = timeline.now() + time; timeline.now() < end; timeline.run_for(500ms))
      ASSERT_THAT(get("status")["problems"].dump(), Not(HasSubstr("switch_not_following")));
  };
  for (const double loss : {0.01, 0.1, 0.5, 0.0}) {
    underlay.set_weather(node.address(), {.loss = loss});
    watch_for(8s);
  }
  node.pause();
  watch_for(4s);
  node.resume();
  watch_for(8s);
  cut_from_switches(node);
  watch_for(4s);
  EXPECT_THAT(get("events?limit=1000").dump(),
              AllOf(HasSubstr("path_lost"), Not(HasSubstr("not_in_flood_list"))));
}

}  // namespace
}  // namespace perch::sim
