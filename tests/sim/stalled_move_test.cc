// A gate's move while one of its parties stalls, behind switches that learn and behind switches that flood.

#include "../known_bug.h"
#include "base/archive.h"
#include "bundles.h"
#include "ownership/signals.h"
#include "site_fixture.h"
#include "wire/ip_frame.h"
#include "wire/vxlan.h"

namespace perch::sim {
namespace {

using namespace ownership;

lab::Scenario one_customer(uint64_t pps, uint32_t packet_bytes) {
  lab::Scenario scenario{.name = "stalled-move", .seed = 1};
  scenario.groups.push_back({.name = "c"});
  scenario.load = {.pps = pps, .size_bytes = packet_bytes};
  return scenario;
}

class StalledMove : public SiteTest {
 protected:
  explicit StalledMove(uint64_t pps = 5000, uint32_t packet_bytes = 128, const char* forwarding = "")
      : SiteTest(forwarded_by(forwarding, one_customer(pps, packet_bytes)), {.io_nodes = 3}) {
    for (Machine* machine : site.all()) machine->set_tap(std::bind_front(&StalledMove::observe, this));
  }

  Machine& holder_of(const char* role) {
    return **std::ranges::find(site.all(), call("GET", customer)[role].get<std::string>(), &Machine::name);
  }

  // A node of that kind that has no part in the customer's term.
  Machine& spare(const Site::Machines& nodes) {
    const Json term = call("GET", customer);
    return **std::ranges::find_if(nodes, [&](const Machine* node) {
      return std::ranges::none_of(std::array{"gate", "standby", "owner", "shadow"},
                                  [&](const char* role) { return term[role] == node->name(); });
    });
  }

  void stall(Machine& machine, Duration span) {
    machine.pause();
    timeline.after(span, [&machine] { machine.resume(); });
  }

  // Runs `action` once, when any node next sends a signal of that kind.
  void at_next(const Signal& cue, std::function<void()> action) {
    cue_ = cue.index();
    action_ = std::move(action);
  }

  void move_gate_to(const Machine& gate) {
    call("POST", customer + "/move", {{"to", gate.name()}});
    ASSERT_TRUE(becomes(customer, "/gate", gate.name()));
    EXPECT_FALSE(action_) << "the cue never came";
  }

  std::function<void(const Machine&, bool sent, const Datagram&)> on_outside;

 private:
  void observe(const Machine& machine, runtime::Socket socket, bool sent, const Datagram& datagram) {
    if (socket == runtime::Socket::outside && on_outside) on_outside(machine, sent, datagram);
    if (socket != runtime::Socket::fabric || !sent) return;
    for_each_record(datagram.bytes, [&](const wire::FabricHeader& /*header*/, const wire::Record& record) {
      if (action_ && record.header.kind == wire::RecordKind::signal &&
          load<Signal>(record.payload).value().index() == cue_)
        std::exchange(action_, {})();
    });
  }

  size_t cue_ = 0;
  std::function<void()> action_;
};

// Long enough for a node to be taken for down, and short of the time after which it discards what it has
// queued.
constexpr Duration kLongStall = 450ms;

TEST_F(StalledMove, LosesNothingIfTheOldGateStallsBeforeItHearsOfTheMove) {
  start_customers();
  Machine& next = spare(site.io_nodes());
  stall(holder_of("gate"), kLongStall);
  call("POST", customer + "/move", {{"to", next.name()}});
  timeline.run_for(2s);
  expect_that_nobody_noticed();
}

struct Cue {
  const char* name;
  Signal signal;
};

class StallAtEachStep : public StalledMove,
                        public testing::WithParamInterface<std::tuple<std::string, Cue>> {};

TEST_P(StallAtEachStep, LosesNothing) {
  const auto& [role, cue] = GetParam();
  start_customers();
  Machine& next = spare(site.io_nodes());
  Machine& victim = role == "next" ? next : holder_of(role.c_str());
  bool has_stalled = false;
  at_next(cue.signal, [&] {
    stall(victim, kLongStall);
    has_stalled = true;
  });
  call("POST", customer + "/move", {{"to", next.name()}});
  timeline.run_for(2s);
  EXPECT_TRUE(has_stalled);
  expect_that_nobody_noticed();
}

INSTANTIATE_TEST_SUITE_P(
    GateMove, StallAtEachStep,
    testing::Combine(testing::Values("gate", "next", "owner"),
                     testing::Values(Cue{"LeaveRequest", LeaveRequest{}}, Cue{"Marker", Marker{}},
                                     Cue{"LeaveAck", LeaveAck{}}, Cue{"Serve", Serve{}},
                                     Cue{"ServeAck", ServeAck{}})),
    [](const auto& test) { return std::get<0>(test.param) + "_at_" + std::get<1>(test.param).name; });

TEST_F(StalledMove, TheShadowTakesOverAtOnceIfTheOwnerFailsAsTheTermStarts) {
  start_customers();
  Machine& owner = holder_of("owner");
  at_next(Serve{}, [&] { timeline.after(1us, [&] { owner.power_off(); }); });
  move_gate_to(spare(site.io_nodes()));
  timeline.run_for(2s);
  expect_that_nobody_noticed();
}

// A router sends one packet over and over, and the old gate relays one of them after a later one has come
// directly.
TEST_F(StalledMove, LosesNoneOfIdenticalFramesBehindASwitchThatLearns) {
  constexpr size_t kPacketBytes = 128;
  start_customers();
  Machine& old_gate = holder_of("gate");
  Machine& next = holder_of("standby");
  Endpoint its_switch;
  Buffer repeated;
  int forwarded = 0;
  on_outside = [&](const Machine& /*gate*/, bool sent, const Datagram& datagram) {
    std::ignore = wire::for_each_frame(datagram.bytes, [&](Vni vni, Bytes frame) {
      if (frame.size() < kPacketBytes) return;
      if (sent && !repeated.empty() && std::ranges::equal(frame.last(64), Bytes(repeated).last(64)))
        ++forwarded;
      const auto packet = wire::parse_ip(wire::parse_ethernet(frame).value());
      if (sent || !repeated.empty() || !packet || packet->bytes.size() != kPacketBytes) return;
      its_switch = datagram.peer;
      repeated.resize(wire::kVxlanHeaderBytes + frame.size());
      Writer out(repeated);
      wire::write_vxlan(out, vni);
      out.bytes(frame);
      repeated.back() ^= 1;
    });
  };
  timeline.run_for(100ms);
  outside.shard().stop_load(timeline.now());
  at_next(Serve{}, [&] {
    stall(old_gate, 10ms);
    for (int i = 0; i < 4; ++i) underlay.send(its_switch, {{old_gate.address(), kOutsidePort}, repeated});
    for (const Duration delay : {5ms, 10ms, 11ms})
      timeline.after(delay, [&] { underlay.send(its_switch, {{next.address(), kOutsidePort}, repeated}); });
  });
  move_gate_to(next);
  EXPECT_EQ(forwarded, 7);
}

// The hosts consent to the standby, but the gate wakes and a planned term starts before the standby has
// heard the owner. By then the gate has relayed its frames to the standby.
class OvertakenStandby : public StalledMove, public testing::WithParamInterface<std::tuple<bool, bool>> {};

TEST_P(OvertakenStandby, PassesOnTheFramesThatWereRelayedForItsTerm) {
  const auto [floods, gate_moves] = GetParam();
  start_customers();
  if (floods) outside.stop_learning();
  timeline.run_for(200ms);
  Machine& gate = holder_of("gate");
  Machine& owner = holder_of("owner");
  const Machine& standby = holder_of("standby");
  const Machine& next = gate_moves ? spare(site.io_nodes()) : gate;
  bool has_consented = false;
  owner.set_tap([&](const Machine& /*owner*/, runtime::Socket socket, bool sent, const Datagram& datagram) {
    if (socket != runtime::Socket::fabric || !sent) return;
    for_each_record(datagram.bytes, [&](const wire::FabricHeader& /*header*/, const wire::Record& record) {
      if (record.header.kind == wire::RecordKind::signal &&
          std::holds_alternative<LeaveAck>(load<Signal>(record.payload).value()) &&
          !std::exchange(has_consented, true))
        timeline.after(1us, [&] { gate.resume(); });
    });
  });
  underlay.set_delay(owner.address(), standby.address(), 5ms);
  at_next(StandbyCheck{}, [&] { timeline.after(1us, [&] { gate.pause(); }); });
  if (gate_moves) {
    call("POST", customer + "/move", {{"to", next.name()}});
  } else {
    call("POST", "drain", {{"nodes", Json::array({standby.name()})}});
  }
  timeline.run_for(2s);
  EXPECT_TRUE(has_consented);
  EXPECT_EQ(call("GET", customer)["gate"], next.name());
  expect_that_nobody_noticed();
}

INSTANTIATE_TEST_SUITE_P(Switches, OvertakenStandby, testing::Combine(testing::Bool(), testing::Bool()),
                         [](const auto& test) {
                           return std::string(std::get<0>(test.param) ? "flooding" : "learning") +
                                  (std::get<1>(test.param) ? "_new_gate" : "_same_gate");
                         });

TEST_F(StalledMove, KeepsPacketsInOrderThoughTheOldGateIsFarBehindWithItsSocket) {
  start_customers();
  Machine& old_gate = holder_of("gate");
  at_next(Ready{}, [&] { old_gate.leave_outside_unread_for(100ms); });
  move_gate_to(holder_of("standby"));
  timeline.run_for(1s);
  EXPECT_EQ(expect_that_nobody_noticed().packets_reordered, 0u);
}

class OldGateOverASecondBehind : public StalledMove, public testing::WithParamInterface<int> {};

TEST_P(OldGateOverASecondBehind, RelaysAllInOrder) {
  const KnownBug bug("ME3", "packets were reordered|lost, 0 duplicated");
  start_customers();
  Machine& old_gate = holder_of("gate");
  at_next(Ready{}, [&] { old_gate.leave_outside_unread_for(GetParam() * 1ms); });
  move_gate_to(holder_of("standby"));
  timeline.run_for(2s);
  EXPECT_EQ(expect_that_nobody_noticed().packets_reordered, 0u) << "packets were reordered";
}

INSTANTIATE_TEST_SUITE_P(ByMilliseconds, OldGateOverASecondBehind, testing::Values(1005, 1200));

class FloodedMove : public StalledMove {
 protected:
  void SetUp() override {
    start_customers();
    outside.stop_learning();
    timeline.run_for(200ms);
  }

  void delay_switches_to(const Machine& gate, Duration delay) {
    for (uint8_t role = 0; role < lab::kSwitchesPerSite; ++role)
      underlay.set_delay(switch_address(lab::SwitchRole{role}), gate.address(), delay);
  }
};

// The new gate has the old gate's answer in one socket, and in the other the copies of frames that the old
// gate had forwarded by then.
TEST_F(FloodedMove, MakesNoDuplicateIfTheNewGateIsBehindWithItsOutsideSocket) {
  Machine& next = holder_of("standby");
  at_next(Ready{}, [&] { next.leave_outside_unread_for(45ms); });
  move_gate_to(next);
  expect_that_nobody_noticed();
}

TEST_F(FloodedMove, MakesNoDuplicateIfTheDirectCopiesAreTheSlower) {
  Machine& next = spare(site.io_nodes());
  delay_switches_to(next, 10ms);
  timeline.run_for(100ms);
  move_gate_to(next);
  timeline.run_for(12s);
  expect_that_nobody_noticed();
}

// The first gate has never seen the switches flood, as it has always had the customer.
TEST_F(FloodedMove, MakesNoDuplicateOnAQuickTourOfThreeGatesAndBack) {
  Machine& first = holder_of("gate");
  Machine& second = holder_of("standby");
  Machine& third = spare(site.io_nodes());
  for (const Machine* gate : {&second, &first, &third, &second, &first}) move_gate_to(*gate);
  timeline.run_for(12s);
  expect_that_nobody_noticed();
}

TEST_F(FloodedMove, MakesNoDuplicateIfAGateReturnsWhileItsForerunnerStillRelaysToIt) {
  Machine& first = holder_of("gate");
  Machine& second = holder_of("standby");
  Machine& third = spare(site.io_nodes());
  underlay.set_delay(first.address(), second.address(), 5ms);
  for (const Machine* gate : {&second, &third, &second}) move_gate_to(*gate);
  timeline.run_for(1s);
  expect_that_nobody_noticed();
}

// 140 MB a second, so a gate's queue is full after 240 ms.
class HeavyMove : public StalledMove {
 protected:
  HeavyMove() : StalledMove(100'000, 1400, "host") {}
};

TEST_F(HeavyMove, IsCalledOffBeforeTheHeldFramesOverflowAndIsTriedAgain) {
  start_customers();
  const Machine& owner = holder_of("owner");
  const Machine& next = spare(site.hosts());
  // The marker cannot get through, so each attempt holds the frames for twice as long as the last.
  at_next(Ready{}, [&] { underlay.cut(owner.address(), next.address()); });
  call("POST", customer + "/move", {{"to", next.name()}});
  timeline.run_for(2400ms);
  EXPECT_EQ(call("GET", customer)["owner"], owner.name());
  underlay.mend(owner.address(), next.address());
  EXPECT_TRUE(becomes(customer, "/owner", next.name()));
  expect_that_nobody_noticed();
}

}  // namespace
}  // namespace perch::sim
