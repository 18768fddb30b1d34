#include "base/archive.h"
#include "bundles.h"
#include "ownership/signals.h"
#include "site_fixture.h"

namespace perch::sim {
namespace {

class SilentOwner : public SiteTest {
 protected:
  explicit SilentOwner(lab::Scenario scenario = quiet_sessions()) : SiteTest(std::move(scenario)) {}

  static lab::Scenario quiet_sessions() {
    lab::Scenario scenario{.name = "silent-owner", .seed = 1};
    scenario.groups.push_back({.name = "c", .hold_s = 90});
    scenario.load = {.pps = 1000, .size_bytes = 128};
    return scenario;
  }

  Machine& host(const char* seat) {
    const std::string name = call("GET", customer)[seat];
    return **std::ranges::find(site.hosts(), name, &Machine::name);
  }
};

TEST_F(SilentOwner, DelaysNoPacketAfterItsShadowHasBeenBehind) {
  start_customers();
  Machine& owner = host("owner");
  Machine& shadow = host("shadow");
  shadow.pause();
  outside.shard().flap(0, 0.5, timeline.now() + 5s);
  timeline.run_for(1200ms);
  shadow.resume();
  timeline.run_for(500ms);
  ASSERT_EQ(call("GET", customer)["protected"], true);

  owner.pause();
  timeline.run_for(300ms);
  owner.resume();
  timeline.run_for(1s);
  // Of 3 s of packets, only those of the 30 ms before the doubt wait for the owner.
  EXPECT_LE(expect_that_nobody_noticed().delay.quantile(0.98), 10ms);
}

TEST_F(SilentOwner, ThatHasCrashedLosesNoPacket) {
  start_customers();
  timeline.run_for(1s);
  host("owner").kill();
  timeline.run_for(2s);
  EXPECT_EQ(expect_that_nobody_noticed().packets_reordered, 0u);
}

TEST_F(SilentOwner, LosesAndReordersNothingHoweverLongTheOwnerStalls) {
  start_customers();
  for (const Duration stall : {50ms, 200ms, 600ms, 1500ms}) {
    timeline.run_for(1s);
    ASSERT_TRUE(becomes(customer, "/protected", true));
    Machine& owner = host("owner");
    owner.pause();
    timeline.run_for(stall);
    owner.resume();
  }
  timeline.run_for(1s);
  EXPECT_EQ(expect_that_nobody_noticed().packets_reordered, 0u);
}

TEST_F(SilentOwner, StallsNoPacketThoughItFailsJustAsANewTermStarts) {
  start_customers();
  Machine& owner = host("owner");
  // The new gate's Serve reaches the shadow, but the owner never answers it or the shadow.
  for (Machine* gate : site.io_nodes()) {
    gate->set_tap([&](const Machine&, runtime::Socket socket, bool sent, const Datagram& datagram) {
      if (!sent || socket != runtime::Socket::fabric) return;
      for_each_record(datagram.bytes, [&](const wire::FabricHeader&, const wire::Record& record) {
        if (record.header.kind != wire::RecordKind::signal) return;
        if (std::holds_alternative<ownership::Serve>(*load<ownership::Signal>(record.payload))) owner.pause();
      });
    });
  }
  call("POST", customer + "/move", {{"to", call("GET", customer)["gate"] == "io-0" ? "io-1" : "io-0"}});
  timeline.run_for(3s);
  ASSERT_TRUE(owner.is_paused());
  EXPECT_LE(expect_that_nobody_noticed().worst_stall, 100ms);
}

// At 1,000 packets a second.
class SilentOwnerThatForwards : public SilentOwner {
 protected:
  SilentOwnerThatForwards() : SilentOwner(forwarded_by("host", quiet_sessions())) {}

  lab::Record finish() {
    outside.shard().stop_load(timeline.now());
    timeline.run_for(3s);
    return outside.shard().finish(timeline.now());
  }
};

TEST_F(SilentOwnerThatForwards, LosesOnlyWhatWasSentToItBeforeTheDoubt) {
  start_customers();
  timeline.run_for(1s);
  host("owner").power_off();
  timeline.run_for(2s);
  const lab::Figures figures = finish().total();
  EXPECT_LE(figures.packets_lost, 45u);
  EXPECT_EQ(figures.session_resets, 0u);
}

TEST_F(SilentOwnerThatForwards, LosesNothingIfItWakesBeforeThePromotion) {
  start_customers();
  Machine& owner = host("owner");
  owner.pause();
  timeline.run_for(200ms);
  owner.resume();
  timeline.run_for(1s);
  const lab::Figures figures = finish().total();
  EXPECT_EQ(figures.packets_lost + figures.packets_duplicated, 0u);
}

TEST_F(SilentOwner, NeedsNoResetForANewCustomerWhoseHostDiesAsItsSessionsOpen) {
  for (Machine* one : site.hosts()) {
    for (Machine* other : site.hosts()) underlay.set_delay(one->address(), other->address(), 40ms);
  }
  timeline.run_for(2s);
  admin.apply_all();
  ASSERT_TRUE(timeline.run_until(
      5s, [&] { return outside.shard().progress().established > 0; }, 1ms));
  outside.shard().start_load(timeline.now());
  host("owner").kill();
  timeline.run_for(3s);
  EXPECT_EQ(outside.shard().progress().established, 4);
  EXPECT_EQ(outside.shard().progress().session_resets, 0);
}

}  // namespace
}  // namespace perch::sim
