// A switch has a static entry that names the gate, and sends nothing while that gate is drained.

#include "../known_bug.h"
#include "lab/model/addresses.h"
#include "seats_fixture.h"
#include "wire/ip_frame.h"
#include "wire/vxlan.h"

namespace perch::sim {
namespace {

class QuietSwitch : public SeatsTest {
 protected:
  QuietSwitch() : SeatsTest({.name = "c", .hold_s = 180}) {}

  void pin_to(const Machine& gate) {
    underlay.set_filter([this, &gate](Ipv4Address from, const Datagram& datagram) {
      if (from != switch_address(lab::SwitchRole::customers)) return false;
      bool is_for_the_sandbox = false;
      bool is_an_answer = false;
      std::ignore = wire::for_each_frame(datagram.bytes, [&](Vni /*vni*/, Bytes frame) {
        is_for_the_sandbox =
            wire::parse_ethernet(frame).value().destination == lab::sandbox_mac(plan.customer(0));
        is_an_answer = wire::parse_ethernet(frame).value().type == wire::EtherType::arp;
      });
      if (!is_for_the_sandbox || (is_quiet && !(answers_arp && is_an_answer))) return is_for_the_sandbox;
      if (datagram.peer.address == gate.address()) return false;
      timeline.after(1us, [this, &gate, from, bytes = copy_of(datagram.bytes)] {
        underlay.send({from, kOutsidePort}, {{gate.address(), kOutsidePort}, bytes});
      });
      return true;
    });
  }

  bool is_quiet = true;
  bool answers_arp = false;
};

TEST_F(QuietSwitch, WhoseRouterAnswersWhenAskedBlocksTheOldGatesDrainUntilItFollows) {
  start_customers();
  const Machine& gate = holder_of("gate");
  answers_arp = true;
  pin_to(gate);
  call("POST", "drain", {{"nodes", {gate.name()}}});
  const auto state = [&] { return get("nodes/" + gate.name())["drain"]["state"]; };
  EXPECT_FALSE(timeline.run_until(
      20s, [&] { return state() == "done"; }, 100ms));
  EXPECT_EQ(state(), "blocked");
  underlay.set_filter({});
  EXPECT_TRUE(becomes("nodes/" + gate.name(), "/drain/state", "done"));
}

TEST_F(QuietSwitch, ThatFollowsLeavesNothingUntested) {
  start_customers();
  const std::string gate = holder_of("gate").name();
  call("POST", "drain", {{"nodes", {gate}}});
  ASSERT_TRUE(becomes("nodes/" + gate, "/drain/state", "done"));
  EXPECT_FALSE(get("nodes/" + gate)["drain"].contains("untested"));
  EXPECT_FALSE(get("status").contains("untested"));
}

TEST_F(QuietSwitch, ThatMayNotHaveFollowedIsNamedByTheOldGatesDrainAndTheStatus) {
  start_customers();
  const Machine& gate = holder_of("gate");
  pin_to(gate);
  call("POST", "drain", {{"nodes", {gate.name()}}});
  const auto drain = [&] { return get("nodes/" + gate.name())["drain"]; };
  const auto is_called_safe = [&] {
    const Json answer = drain();
    return answer["state"] == "done" && !answer.contains("untested");
  };
  EXPECT_FALSE(timeline.run_until(15s, is_called_safe, 100ms));
  EXPECT_EQ(drain()["state"], "done");
  for (const Json& answer : {drain(), get("status")})
    EXPECT_EQ(answer.at("untested").at(0)["customers"], Json::array({plan.customer(0).local_name}));
  is_quiet = false;
  EXPECT_TRUE(becomes("nodes/" + gate.name(), "/drain/state", "blocked"));
}

TEST_F(QuietSwitch, ThatMayNotHaveFollowedHoldsUpTheOldGatesDrain) {
  const KnownBug bug("KN16b", "the drain has ended");
  start_customers();
  const Machine& gate = holder_of("gate");
  pin_to(gate);
  call("POST", "drain", {{"nodes", {gate.name()}}});
  const auto is_done = [&] { return get("nodes/" + gate.name())["drain"]["state"] == "done"; };
  EXPECT_FALSE(timeline.run_until(15s, is_done, 100ms)) << "the drain has ended";
}

}  // namespace
}  // namespace perch::sim
