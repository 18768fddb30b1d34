// A VPN in several sites: what crosses the backbone, and what is still asked of a site that is cut off.

#include <gmock/gmock.h>

#include "rig.h"

namespace perch::lab {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::HasSubstr;
using testing::Le;

class Backbone : public testing::Test {
 protected:
  Backbone() { rig.begin(); }

  void cut_off(uint32_t site) {
    rig.backbone_drops = [site](SwitchId from, SwitchId to) { return from.site == site || to.site == site; };
  }

  Record expect_faultless() {
    Record record = rig.finish();
    EXPECT_EQ(faults_in(record), "") << evidence_in(record);
    return record;
  }

  void run_window(Duration time) {
    rig.shard().begin_window(rig.now());
    rig.run_for(time);
  }

  // Each of the three members has 200 routes of its own, and the mesh's hold time is 9 s.
  Rig rig{"[{group: a, routes: 750, span_sites: 3, ipv6: 0.2, policy_terms: 1}]",
          "{pps: 400, churn_per_s: 20}", 3};
};

TEST_F(Backbone, TakesAPacketThroughBothSandboxes) {
  rig.run_for(3s);
  const Figures total = expect_faultless().total();
  EXPECT_GT(total.crossing_sent, 700);
  EXPECT_EQ(total.crossing_arrived, total.crossing_sent);
  EXPECT_EQ(total.packets_sent + total.packets_apart, total.load_offered + total.crossing_sent);
  EXPECT_EQ(total.mesh_expiries, 0);
}

TEST_F(Backbone, LosesPacketsButNoRoutesInAShortCut) {
  cut_off(2);
  rig.run_for(5s);
  rig.backbone_drops = {};
  rig.run_for(2s);
  const Figures total = expect_faultless().total();
  EXPECT_GT(total.crossing_sent - total.crossing_arrived, 700);
  EXPECT_EQ(total.mesh_expiries, 0);
}

TEST_F(Backbone, WithdrawsTheFarRoutesWhenTheMeshExpiresAndBringsThemBack) {
  cut_off(2);
  run_window(5s);
  run_window(5s);
  uint64_t to_the_far_side = 0;
  rig.doctor = [&](const Rig::Frame& frame) {
    const auto outer = wire::parse_ip(*wire::parse_ethernet(frame.bytes));
    to_the_far_side += frame.site == 2 && frame.port.vni == kCoreVni && frame.is_data() &&
                       outer->destination.octets[1] != 64 + frame.site;
    rig.deliver(frame);
  };
  rig.run_for(2s);
  EXPECT_EQ(to_the_far_side, 0);
  rig.backbone_drops = {};
  rig.run_for(2s);
  EXPECT_GT(to_the_far_side, 100);

  const Record record = expect_faultless();
  EXPECT_EQ(record.windows[1].mesh_expiries, 0);
  EXPECT_EQ(record.customers.at(0).mesh_expiries, 1);
  EXPECT_EQ(record.customers.at(2).mesh_expiries, 2);
  EXPECT_THAT(record.customers.at(2).mesh_withdrawals, AllOf(Ge(380), Le(400)));
}

TEST_F(Backbone, ExpiresAtBothEndsOfAOneWayCut) {
  rig.backbone_drops = [](SwitchId from, SwitchId) { return from.site == 0; };
  rig.run_for(10s);
  rig.backbone_drops = {};
  EXPECT_EQ(expect_faultless().total().mesh_expiries, 4);
}

TEST_F(Backbone, KeepsTheMeshWithOneReflector) {
  rig.backbone_drops = [](SwitchId from, SwitchId) { return from.role == SwitchRole::reflector_0; };
  rig.run_for(10s);
  EXPECT_EQ(expect_faultless().total().mesh_expiries, 0);
}

TEST_F(Backbone, ExcusesNothingInsideASiteThatIsCutOff) {
  cut_off(2);
  rig.doctor = [&](const Rig::Frame& frame) {
    if (frame.site != 2 || !frame.is_data()) rig.deliver(frame);
  };
  rig.run_for(1s);
  rig.backbone_drops = {};
  rig.doctor = {};
  const Record record = rig.finish();
  EXPECT_GT(record.customers.at(2).packets_lost, 300);
  EXPECT_EQ(record.customers.at(0).packets_lost + record.customers.at(1).packets_lost, 0);
}

TEST_F(Backbone, CatchesASandboxThatKeepsTheFarRoutes) {
  cut_off(2);
  rig.doctor = [&](const Rig::Frame& frame) {
    const auto segment = frame.segment();
    const bool update_to_router = frame.site == 2 && frame.port.vni != kCoreVni && segment;
    if (!update_to_router || rig.shard().progress().routes_awaited < 300) rig.deliver(frame);
  };
  rig.run_for(10s);
  EXPECT_THAT(faults_in(rig.shard().finish(rig.now())), HasSubstr("wrong_routes"));
}

TEST_F(Backbone, TellsTheOtherSitesOfAMemberThatLeaves) {
  rig.shard().set_present(rig.now(), 1, false);
  rig.remove(1);
  rig.run_for(2s);
  run_window(1s);
  const Record record = expect_faultless();
  EXPECT_GT(record.windows[1].crossing_sent, 50);
  EXPECT_EQ(record.windows[1].packets_sent + record.windows[1].packets_apart,
            record.windows[1].load_offered + record.windows[1].crossing_sent)
      << "none is sent to where nobody takes it";
}

}  // namespace
}  // namespace perch::lab
