// A large site's paths to the core, whose few routers can take little ARP from each I/O node.

#include <gmock/gmock.h>

#include "io/underlay/echo.h"
#include "seats_fixture.h"
#include "wire/arp.h"
#include "wire/vxlan.h"

namespace perch::sim {
namespace {

using testing::HasSubstr;

bool has_frame(const Datagram& datagram, absl::FunctionRef<bool(Bytes)> test) {
  bool found = false;
  return datagram.peer.port == kOutsidePort &&
         wire::for_each_frame(datagram.bytes, [&](Vni /*vni*/, Bytes frame) { found |= test(frame); }) &&
         found;
}

bool has_echo(const Datagram& datagram) {
  return has_frame(datagram, [](Bytes frame) { return io::parse_echo(frame).has_value(); });
}

class CorePath : public SeatsTest {
 protected:
  explicit CorePath(uint32_t customers = 1, int io_nodes = 27)
      : SeatsTest({.name = "c", .count = customers, .routes = {20, 20}, .sessions = {3, 3}},
                  {.io_nodes = io_nodes, .hosts = 2}, {.pps = 100, .size_bytes = 128}) {}

  // From the cut until another node serves the customer.
  Duration time_to_leave(bool outbound, bool inbound) {
    const Ipv4Address gate = holder_of("gate").address();
    const Time cut_at = timeline.now();
    Time left_at = kNever;
    underlay.set_filter([&](Ipv4Address from, const Datagram& datagram) {
      if (from != gate && has_signal<ownership::Serve>(datagram)) left_at = std::min(left_at, timeline.now());
      const Ipv4Address to = datagram.peer.address;
      return (outbound && from == gate && to == core) || (inbound && from == core && to == gate);
    });
    timeline.run_for(2s);
    underlay.set_filter({});
    return left_at - cut_at;
  }

  const Ipv4Address core = switch_address(lab::SwitchRole::reflector_0);
};

// BFD at 3 x 100 ms allows 200 ms.
TEST_F(CorePath, ThatOneGateLosesIsLeftInTheTimeOfFastBfdAgainAndAgain) {
  start_customers();
  for (int fault = 0; fault < 6; ++fault) {
    timeline.run_for(4s + fault * 17ms);
    ASSERT_TRUE(becomes(customer, "/protected", true));
    EXPECT_LT(time_to_leave(fault % 3 != 0, fault % 3 != 1) / 1ms, 200) << "fault " << fault;
  }
}

TEST_F(CorePath, WhoseGatewayStopsReturningEchoesIsKeptAndStillWatched) {
  start_customers();
  timeline.run_for(3s);
  int dropped = 0;
  underlay.set_filter(
      [&](Ipv4Address /*from*/, const Datagram& datagram) { return has_echo(datagram) && ++dropped > 0; });
  timeline.run_for(15s);
  EXPECT_GT(dropped, 0);
  EXPECT_THAT(get("events").dump(), Not(AnyOf(HasSubstr("failed_over"), HasSubstr("path_"))));
  const Machine& gate = holder_of("gate");
  cut(gate.address(), core);
  timeline.run_for(3s);
  EXPECT_NE(&holder_of("gate"), &gate);
  underlay.set_filter({});
}

class CorePathOfManySandboxes : public CorePath {
 protected:
  CorePathOfManySandboxes() : CorePath(100, 2) {}
};

TEST_F(CorePathOfManySandboxes, CarriesFewBroadcastsForADeadReflector) {
  start_customers();
  timeline.run_for(3s);
  int broadcasts = 0;
  underlay.set_filter([&](Ipv4Address from, const Datagram& datagram) {
    if (from == core || datagram.peer.address == core) return true;
    return has_frame(datagram, [&](Bytes bytes) {
      const wire::EthernetFrame frame = wire::parse_ethernet(bytes).value();
      broadcasts += lab::customer_with_mac(frame.source) && frame.destination.is_multicast() ? 1 : 0;
      return false;
    });
  });
  timeline.run_for(15s);
  underlay.set_filter({});
  EXPECT_LE(broadcasts, 50);
  EXPECT_EQ(sessions_down(), 100U);
  timeline.run_for(10s);
  EXPECT_EQ(sessions_down(), 0U);
}

}  // namespace
}  // namespace perch::sim
