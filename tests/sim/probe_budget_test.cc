// What the probes of a whole site cost each router, and what a node does about the paths that it probes
// slowly.

#include <ranges>

#include <gmock/gmock.h>

#include "io/underlay/path_probe.h"
#include "seats_fixture.h"
#include "wire/vxlan.h"

namespace perch::sim {
namespace {

using testing::HasSubstr;

class ProbeBudget : public SeatsTest {
 protected:
  explicit ProbeBudget(uint32_t customers = 1, int io_nodes = 27)
      : SeatsTest({.name = "c", .count = customers, .routes = {20, 20}, .sessions = {3, 3}, .bfd = 1},
                  {.io_nodes = io_nodes, .hosts = 2}, {.pps = 100, .size_bytes = 128}) {}

  // A router is known by its switch and its circuit. `drops` sees each probe for one.
  using Router = std::pair<Ipv4Address, Vni>;
  void filter_probes(std::function<bool(Router, size_t bytes)> drops) {
    underlay.set_filter([drops = std::move(drops)](Ipv4Address /*from*/, const Datagram& datagram) {
      bool is_dropped = false;
      const auto on_frame = [&](Vni vni, Bytes frame) {
        is_dropped = load_be<uint16_t>(frame.data() + 6) == io::kProbeMacPrefix &&
                     wire::target_of_request(wire::parse_ethernet(frame).value()) &&
                     drops({datagram.peer.address, vni}, frame.size());
      };
      return datagram.peer.port == kOutsidePort && wire::for_each_frame(datagram.bytes, on_frame) &&
             is_dropped;
    });
  }

  Random random{1};
};

// How many customers there are, and the percentage of all probes that is lost.
class ProbesAtARouter : public ProbeBudget, public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  ProbesAtARouter() : ProbeBudget(std::get<0>(GetParam())) {}
};

TEST_P(ProbesAtARouter, AreAtMostFiftyASecondAndMoveNobody) {
  start_customers();
  timeline.run_for(3s);
  std::map<Router, int> counts;
  filter_probes([&](Router router, size_t /*bytes*/) {
    ++counts[router];
    return random.chance(std::get<1>(GetParam()) / 100.0);
  });
  timeline.run_for(30s);
  underlay.set_filter({});
  const int most = std::ranges::max(counts | std::views::values) / 30;
  RecordProperty("per_s", most);
  EXPECT_LE(most, 50);
  EXPECT_THAT(get("events").dump(), Not(AnyOf(HasSubstr("failed_over"), HasSubstr("moved"))));
}

INSTANTIATE_TEST_SUITE_P(Losing, ProbesAtARouter,
                         testing::Combine(testing::Values(1, 27), testing::Values(0, 10, 40, 100)));

// A Junos MX's default policer: 150 kbit/s, with a burst of 15,000 bytes.
TEST_F(ProbeBudget, RoutersThatPoliceArpByTheByteCauseNoFalseMtu) {
  std::map<Router, double> bytes_left;
  std::map<Router, Time> filled_at;
  filter_probes([&](Router router, size_t bytes) {
    const Duration idle = timeline.now() - std::exchange(filled_at[router], timeline.now());
    double& left = bytes_left[router] = std::min(15'000.0, bytes_left[router] + 18.75 * to_millis(idle));
    if (left < static_cast<double>(bytes)) return true;
    left -= static_cast<double>(bytes);
    return false;
  });
  timeline.run_for(2s);
  admin.apply_all();
  timeline.run_for(60s);  // all nodes start together, and the policer passes two jumbo frames a second
  EXPECT_TRUE(settles());
  timeline.run_for(120s);
  underlay.set_filter({});
  EXPECT_THAT(get("events").dump(), Not(AnyOf(HasSubstr("failed_over"), HasSubstr("path_"))));
  EXPECT_EQ(get("status")["verdict"], "healthy");
}

// Such a node probes the customer's switch once in 5 s.
TEST_F(ProbeBudget, NoMoveGoesOntoAPathThatWasLostSinceItsLastProbe) {
  start_customers();
  timeline.run_for(3s);
  const Machine& target = spare(site.io_nodes());
  cut(target.address(), switch_address(lab::SwitchRole::customers));
  call("POST", customer + "/move", {{"to", target.name()}});
  timeline.run_for(8s);
  EXPECT_NE(&holder_of("gate"), &target);
  EXPECT_EQ(get(customer)["protected"], true);
  expect_that_nobody_noticed();
}

TEST_F(ProbeBudget, ASwitchThatDiesAndReturnsIsHeldAgainstNoNodeThatNoticesFirstOrLast) {
  start_customers();
  const Ipv4Address its_switch = switch_address(lab::SwitchRole::customers);
  for (const Machine* node : site.io_nodes()) cut(node->address(), its_switch);
  timeline.run_for(3s);
  EXPECT_THAT(get("status")["problems"].dump(), HasSubstr("switch_silent"));
  for (const Machine* node : site.io_nodes()) mend(node->address(), its_switch);
  timeline.run_for(20s);
  EXPECT_THAT(get("events").dump(), Not(HasSubstr("path_lost")));
  EXPECT_EQ(get("status")["verdict"], "healthy");
}

TEST_F(ProbeBudget, ASwitchThatIsDeadForAllMakesNoWorkForEachCustomer) {
  start_customers();
  int complaints = 0;
  underlay.set_filter([&](Ipv4Address from, const Datagram& datagram) {
    complaints += has_signal<ownership::StandbyCheck>(datagram) ? 1 : 0;
    return from == switch_address(lab::SwitchRole::reflector_0);
  });
  timeline.run_for(5s);
  underlay.set_filter({});
  EXPECT_EQ(complaints, 0);
}

}  // namespace
}  // namespace perch::sim
