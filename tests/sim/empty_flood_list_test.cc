// A switch floods its circuits' broadcasts to no I/O node at all.

#include "io/underlay/flood_probes.h"
#include "seats_fixture.h"
#include "wire/vxlan.h"

namespace perch::sim {
namespace {

class EmptyFloodList : public SeatsTest {
 protected:
  EmptyFloodList()
      : SeatsTest({.name = "c"}, {.io_nodes = 3, .hosts = 4},
                  {.pps = 500, .size_bytes = 128, .framing = lab::LoadFraming::plain}) {}

  void empty_the_list() {
    underlay.set_filter([](Ipv4Address from, const Datagram& datagram) {
      bool is_flooded = false;
      const auto on_frame = [&](Vni /*vni*/, Bytes frame) {
        is_flooded = (frame[0] & 1) != 0 || load_be<uint16_t>(frame.data()) == io::kFloodProbeMacPrefix;
      };
      return from == switch_address(lab::SwitchRole::customers) &&
             wire::for_each_frame(datagram.bytes, on_frame) && is_flooded;
    });
  }
};

TEST_F(EmptyFloodList, IsAProblemInTheStatus) {
  start_customers();
  empty_the_list();
  timeline.run_for(30s);
  EXPECT_NE(get("status").at("verdict"), "healthy") << "no broadcast arrives";
  underlay.set_filter({});
  timeline.run_for(2s);
  EXPECT_EQ(get("status").at("verdict"), "healthy");
  EXPECT_FALSE(get("status").contains("untested"));
}

// A switch that floods no unknown unicast may look the same.
TEST_F(EmptyFloodList, IsUntestedIfItHasAlwaysBeenSo) {
  empty_the_list();
  start_customers();
  timeline.run_for(30s);
  const Json status = get("status");
  EXPECT_EQ(status.at("verdict"), "healthy") << status;
  EXPECT_EQ(status.value(Json::json_pointer("/untested/0/kind"), ""), "flood_list") << status;
}

}  // namespace
}  // namespace perch::sim
