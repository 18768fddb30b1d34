// What a router can make its gate do by BFD. tests/sim has the sessions' behaviour.

#include "io/bfd/bfd_engine.h"

#include <gtest/gtest.h>

#include "../fib/gate.h"
#include "../node/fabric_fixture.h"
#include "io/datapath/table_forwarder.h"
#include "io/underlay/reachability.h"

namespace perch::io {
namespace {

class BfdFlood : public node::FabricTest {
 protected:
  static constexpr uint32_t kLimit = 200;
  static constexpr uint32_t kIntervalUs = 300'000;

  BfdFlood() {
    config::Router config = fib::config_of(1);
    config.customer.limits.control_pps = kLimit;
    customer.attachment = Attachment(config);
    customer.counters.configure(config, 0);
    configure_vrf(fib, customer, config);
    customer.bfd.runs_since = now;
    const fib::BfdEntry entry{.circuit = fib::kWest,
                              .peer = routers.source,
                              .port = wire::kBfdPort,
                              .source = routers.peer,
                              .said = up(7, 9),
                              .heard = up(9, 7),
                              .in_force = {kIntervalUs, kIntervalUs}};
    bfd.on_message(
        now, *watch, customer,
        {ownership::kFirstEpoch, fib::BfdChanges{.to = 1, .sessions = {entry}, .is_latest = true}});
  }

  static wire::BfdPacket up(uint32_t mine, uint32_t yours) {
    return {.state = wire::BfdState::up,
            .multiplier = 3,
            .my_discriminator = mine,
            .your_discriminator = yours,
            .desired_tx_us = kIntervalUs,
            .required_rx_us = kIntervalUs};
  }

  bool is_heard(const wire::BfdPacket& packet) {
    test::Capture frames;
    fib::add_bfd_frame(frames, routers, packet);
    const Circuit& circuit = *customer.attachment.find_circuit(fib::kWest);
    return bfd.take(now, customer, circuit, frames.take().front().frame()) != BfdEngine::Fate::refused;
  }

  // For a second. Returns how many were heard.
  uint32_t flood_with_polls() {
    wire::BfdPacket poll = up(9, 7);
    poll.poll = true;
    uint32_t heard = 0;
    for (const Time end = now + 1s; now < end; now += 100us) {
      heard += is_heard(poll) ? 1 : 0;
      bfd.poll(now);
    }
    return heard;
  }

  const fib::BfdEntry routers{.circuit = fib::kWest,
                              .peer = test::ip("192.0.2.1"),
                              .port = wire::kBfdPort,
                              .source = test::ip("192.0.2.2"),
                              .hop = wire::Hop{{fib::kWest, fib::kSwitch}, test::mac(0xa0), test::mac(1)}};
  Time& now = gate.network.time;
  Drops drops;
  fib::Fib fib;
  wire::SwitchMtus mtus;
  Egress egress{gate.network, 9000, mtus, drops};
  node::Agenda agenda;
  Reachability paths{gate.self.node, gate.network, 1, Duration{}};
  BfdEngine bfd{gate.fabric, gate.network, egress, paths, agenda, 1};
  Customer customer{gate.self.incarnation, CustomerId{1}, gate.fabric, nullptr};
};

TEST_F(BfdFlood, IsHeldToTheCustomersLimit) {
  const uint32_t heard = flood_with_polls();
  EXPECT_GT(heard, 10U);
  EXPECT_LT(heard, kLimit);
}

TEST_F(BfdFlood, HoldsUpNoPacketThatTheTimersCallForNorOneThatEndsTheSession) {
  const Circuit& circuit = *customer.attachment.find_circuit(fib::kWest);
  for (int packet = 0; packet < 10; ++packet) {
    now += kIntervalUs * 3 / 4 * 1us;
    while (customer.control_policer.admit_unproven(now, customer.attachment, circuit,
                                                   ControlPolicer::Unproven::bfd, 66))
      continue;
    EXPECT_TRUE(is_heard(up(9, 7)));
    EXPECT_FALSE(is_heard(up(9, 7)));
  }
  wire::BfdPacket down = up(9, 7);
  down.state = wire::BfdState::down;
  EXPECT_TRUE(is_heard(down));
  EXPECT_TRUE(customer.bfd.find(7)->has_ended());
}

TEST_F(BfdFlood, LeavesNoTimersBehind) {
  flood_with_polls();
  ASSERT_NE(bfd.poll(now), kNever);
  bfd.forget(customer);
  EXPECT_EQ(bfd.poll(now), kNever);
}

}  // namespace
}  // namespace perch::io
