// Other faults that meet a hold of a customer with BFD.

#include "seats_fixture.h"

namespace perch::sim {
namespace {

// BFD that no handover fits. It falls with the uplink anyway, and then must not keep the customer on a dead
// gate.
class UnmovableBfd : public SeatsTest, public testing::WithParamInterface<int> {
 protected:
  UnmovableBfd() : SeatsTest({.name = "c", .bfd = 1, .bfd_ms = 50}) {}
};

TEST_P(UnmovableBfd, KeepsNoCustomerOnAGateThatHasLostItsUplink) {
  start_customers();
  Json config = lab_config();
  for (Json& neighbour : config["neighbours"]) neighbour["bfd"]["multiplier"] = GetParam();
  apply(config);
  for (const Machine* io : site.io_nodes()) {
    for (const Machine* other : site.all()) {
      underlay.set_delay(io->address(), other->address(), 1ms);
      underlay.set_delay(other->address(), io->address(), 1ms);
    }
  }
  timeline.run_for(5s);
  const Machine& gate = holder_of("gate");
  cut_from_switches(gate);
  timeline.run_for(60s);
  EXPECT_NE(holder_of("gate").name(), gate.name()) << get("status")["problems"];
  EXPECT_EQ(sessions_down(), 0u);
}

INSTANTIATE_TEST_SUITE_P(Multiplier, UnmovableBfd, testing::Values(1, 3));

class LostCallOff : public SeatsTest, public testing::WithParamInterface<int> {
 protected:
  LostCallOff() : SeatsTest({.name = "c", .sessions = {10, 10}, .bfd = 1, .bfd_ms = uint32_t(GetParam())}) {}
};

// The first Serve that ends each hold is lost.
TEST_P(LostCallOff, ResetsNoSession) {
  start_customers();
  ownership::Attempt seen{};
  const Ipv4Address owner = holder_of("owner").address();
  underlay.set_filter([&](Ipv4Address /*from*/, const Datagram& datagram) {
    const auto is_new = [&](const ownership::Serve& s) {
      return std::exchange(seen, s.settled) != s.settled;
    };
    return has_signal<ownership::CaughtUp>(datagram) ||
           (datagram.peer.address == owner && has_signal<ownership::Serve>(datagram, is_new));
  });
  call("POST", "drain", {{"nodes", {holder_of("owner").name()}}});
  timeline.run_for(30s);
  EXPECT_EQ(resets(), 0u);
  underlay.set_filter({});
}

INSTANTIATE_TEST_SUITE_P(Ms, LostCallOff, testing::Values(20, 40, 100, 300));

// The gate or the owner dies at some moment of a long hold.
class DeathInHold : public SeatsTest, public testing::WithParamInterface<std::tuple<int, int, const char*>> {
 protected:
  DeathInHold()
      : SeatsTest(
            {.name = "c", .sessions = {10, 10}, .bfd = 1, .bfd_ms = uint32_t(std::get<0>(GetParam()))}) {}
};

TEST_P(DeathInHold, ResetsNoSession) {
  start_customers();
  Machine& victim = holder_of(std::get<2>(GetParam()));
  ownership::Attempt seen{};
  int attempts = 0;
  const Ipv4Address gate = holder_of("gate").address();
  underlay.set_filter([&](Ipv4Address /*from*/, const Datagram& datagram) {
    const auto is_new = [&](const ownership::Marker& m) {
      return std::exchange(seen, m.attempt) != m.attempt;
    };
    if (attempts < 4 && has_signal<ownership::Marker>(datagram, is_new) && ++attempts == 4)
      timeline.after(std::get<1>(GetParam()) * 1ms, [&] { victim.power_off(); });
    return attempts <= 4 && has_signal<ownership::CaughtUp>(datagram) && datagram.peer.address == gate;
  });
  call("POST", "drain", {{"nodes", {holder_of("owner").name()}}});
  timeline.run_for(10s);
  EXPECT_EQ(attempts, 4);
  EXPECT_EQ(resets(), 0u);
  underlay.set_filter({});
}

INSTANTIATE_TEST_SUITE_P(IntervalDelayAndSeat, DeathInHold,
                         testing::Combine(testing::Values(100, 300), testing::Values(5, 60, 125),
                                          testing::Values("gate", "owner")));

}  // namespace
}  // namespace perch::sim
