// A switch hears nothing of the site while a gate moves, and so goes on sending to the old one.

#include <gmock/gmock.h>

#include "io/underlay/path_probe.h"
#include "seats_fixture.h"
#include "wire/vxlan.h"

namespace perch::sim {
namespace {

class DeafSwitch : public SeatsTest {
 protected:
  // The hold time outlasts the fault.
  DeafSwitch() : SeatsTest({.name = "c", .hold_s = 180}) {}

  // Probes still pass, so no path is lost.
  void deafen() {
    underlay.set_filter([this](Ipv4Address /*from*/, const Datagram& datagram) {
      bool is_probe = false;
      const auto on_frame = [&](Vni /*vni*/, Bytes frame) {
        is_probe = load_be<uint16_t>(frame.data() + 6) == io::kProbeMacPrefix;
      };
      return datagram.peer.address == switch_address(lab::SwitchRole::customers) &&
             wire::for_each_frame(datagram.bytes, on_frame) && !is_probe;
    });
  }
};

TEST_F(DeafSwitch, KeepsTheOldGateRelayingAndItsDrainUnfinished) {
  start_customers();
  const std::string gate = holder_of("gate").name();
  deafen();
  call("POST", "drain", {{"nodes", {gate}}});
  timeline.run_for(15s);
  const Json drain = get("nodes/" + gate)["drain"];
  EXPECT_EQ(drain["state"], "blocked");
  EXPECT_THAT(drain.dump(), testing::HasSubstr("still sends its packets to this node"));

  underlay.set_filter({});
  EXPECT_TRUE(becomes("nodes/" + gate, "/drain/state", "done"));
  EXPECT_EQ(resets(), 0u);
}

}  // namespace
}  // namespace perch::sim
