// A switch floods its circuits' broadcasts to no I/O node at all.

#include "../known_bug.h"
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
};

TEST_F(EmptyFloodList, IsAProblemInTheStatus) {
  const KnownBug bug("KN26", "no broadcast arrives");
  start_customers();
  underlay.set_filter([](Ipv4Address from, const Datagram& datagram) {
    bool is_flooded = false;
    const auto on_frame = [&](Vni /*vni*/, Bytes frame) {
      is_flooded = (frame[0] & 1) != 0 || load_be<uint16_t>(frame.data()) == io::kFloodProbeMacPrefix;
    };
    return from == switch_address(lab::SwitchRole::customers) &&
           wire::for_each_frame(datagram.bytes, on_frame) && is_flooded;
  });
  timeline.run_for(30s);
  EXPECT_NE(get("status").at("verdict"), "healthy") << "no broadcast arrives";
}

}  // namespace
}  // namespace perch::sim
