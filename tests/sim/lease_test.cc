// Data never waits for a host, and a gate that may have been replaced forwards nothing (rules 10 to 12).

#include "fence_check.h"
#include "fib/stream.h"
#include "seats_fixture.h"

namespace perch::sim {
namespace {

class LeasedGate : public SeatsTest {
 protected:
  LeasedGate()
      : SeatsTest({.name = "c"}, {.io_nodes = 3, .hosts = 4},
                  {.pps = 1000, .size_bytes = 128, .framing = lab::LoadFraming::plain}, "gate") {}

  void SetUp() override {
    for (Machine* gate : site.io_nodes()) gate->set_tap(std::bind_front(&FenceCheck::observe, &fence_));
    start_customers();
    timeline.run_for(500ms);
  }

  void stall(const std::vector<const char*>& seats, Duration span) {
    Site::Machines machines;
    for (const char* seat : seats) machines.push_back(&holder_of(seat));
    for (Machine* machine : machines) machine->pause();
    timeline.run_for(span);
    for (Machine* machine : machines) machine->resume();
    timeline.run_for(1s);
  }

  void expect_that_no_packet_waited() { EXPECT_LT(expect_that_nobody_noticed().delay.quantile(1), 5ms); }

 private:
  FenceCheck fence_{[](const std::string& what) { ADD_FAILURE() << what; }};
};

TEST_F(LeasedGate, DelaysNoPacketForAPromotionWithoutControllers) {
  Machine& owner = holder_of("owner");
  switch_off_controllers();
  timeline.run_for(1s);
  owner.power_off();
  timeline.run_for(1s);
  expect_that_no_packet_waited();
}

TEST_F(LeasedGate, DelaysNoPacketWhileAnyTwoOfItsMembersStall) {
  stall({"owner", "shadow"}, 1s);
  stall({"shadow", "standby"}, 140ms);
  stall({"owner", "standby"}, 1s);
  expect_that_no_packet_waited();
}

TEST_F(LeasedGate, DelaysNoPacketForAHandoverThatCannotEnd) {
  const Machine& owner = holder_of("owner");
  const Machine& next = spare(site.hosts());
  at_next<ownership::Marker>([&] { cut(owner.address(), next.address()); });
  call("POST", customer + "/move", {{"to", next.name()}});
  timeline.run_for(1s);
  mend(owner.address(), next.address());
  ASSERT_TRUE(becomes(customer, "/owner", next.name()));
  expect_that_no_packet_waited();
}

// The old gate has the grants of its standby and of the leader, and nobody else can tell it anything.
TEST_F(LeasedGate, HasStoppedWhenTheLeadersNextGateStartsBeyondAPartition) {
  const Machine& gate = holder_of("gate");
  const Machine& standby = holder_of("standby");
  Machine& next = spare(site.io_nodes());
  for (const Machine* cut_off : {&gate, &standby}) {
    cut(*cut_off, site.hosts());
    underlay.cut(cut_off->address(), next.address(), Underlay::Cut::rejects);
    underlay.cut(next.address(), cut_off->address(), Underlay::Cut::rejects);
  }
  EXPECT_TRUE(becomes(customer, "/gate", next.name()));
  timeline.run_for(1s);
  EXPECT_EQ(resets(), 0U);
}

// Peers drop the routes that a replacement has not sent again at its End-of-RIB, and acknowledge that later.
TEST_F(LeasedGate, SweepsTheLastRoutesBeforeThePeersDo) {
  const Machine& gate = holder_of("gate");
  for (uint8_t role = 0; role < lab::kSwitchesPerSite; ++role)
    underlay.set_delay(switch_address(lab::SwitchRole{role}), gate.address(), 10ms);
  for (Machine* host : {&holder_of("owner"), &holder_of("shadow")}) host->kill();
  bool is_told_to_sweep = false;
  underlay.set_filter([&](Ipv4Address /*from*/, const Datagram& datagram) {
    if (datagram.peer != Endpoint{gate.address(), kFabricPort}) return false;
    for_each_record(datagram.bytes, [&](const wire::FabricHeader& /*header*/, const wire::Record& record) {
      if (record.header.kind != wire::RecordKind::table) return;
      const auto message = load<fib::Message>(record.payload).value();
      const auto* chunk = std::get_if<fib::Chunk>(&message.body);
      is_told_to_sweep |= chunk != nullptr && !chunk->state.is_recovering;
    });
    return false;
  });
  EXPECT_TRUE(timeline.run_until(
      10s, [&] { return resets() == 4 && outside.shard().progress().converged(); }, 1ms));
  EXPECT_TRUE(is_told_to_sweep);
  underlay.set_filter({});
}

}  // namespace
}  // namespace perch::sim
