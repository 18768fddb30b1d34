// What the writer's calls do to packets. tests/forwarding compares each packet's outcome with a sandbox's.

#include <atomic>
#include <map>
#include <thread>

#include <gtest/gtest.h>

#include "base/random.h"
#include "gate.h"
#include "wire/tagged_frame.h"

namespace perch::fib {
namespace {

using test::ip;
using test::prefix;

class Tables : public testing::Test {
 protected:
  struct alignas(64) Block {
    std::array<uint8_t, 4 << 20> bytes{};
  };

  explicit Tables(size_t overflow_blocks = 0)
      : fib(blocks->front().bytes, 2, {}, {(*blocks)[1].bytes.data(), overflow_blocks * sizeof(Block)}) {}

  std::unique_ptr<Vrf> add_customer(uint8_t id) {
    std::unique_ptr<Vrf> added = Vrf::create(fib, config_of(id));
    added->begin_overlay();
    EXPECT_TRUE(added->apply(now, table_of(id)));
    added->set_usable(true);
    added->allow_kernel(true);
    added->set_lease({{{{owner, owner}}}});
    fib.renew(owner, kNever);
    return added;
  }

  [[nodiscard]] Packet decide_at(Stage stage, const test::Sent& frame) const {
    Packet packet{now.time_since_epoch().count(),       raw(frame.port.vni), frame.port.via.value,
                  static_cast<u32>(frame.bytes.size()), raw(stage),          stage};
    decide(fib.memory(), UserFrame{frame.bytes}, packet);
    return packet;
  }

  // As a frame goes: through the kernel, and then through user space.
  [[nodiscard]] std::string fate(const test::Sent& frame) const {
    Packet packet = decide_at(Stage::kernel, frame);
    if (packet.verdict == Verdict::punt) packet = decide_at(Stage::user_space, frame);
    if (packet.verdict == Verdict::send) return fmt::format("vni {}", packet.out_vni);
    return std::string(packet.verdict == Verdict::punt ? "punt" : kDropNames[raw(packet.drop) - kFirstDrop]);
  }
  [[nodiscard]] std::string fate(std::string_view to) const { return fate(from_west({"10.1.0.1", to})); }

  [[nodiscard]] std::map<std::string, size_t> fates(const test::Sent& frame, size_t times) const {
    std::map<std::string, size_t> counts;
    while (times-- > 0) ++counts[fate(frame)];
    return counts;
  }

  // Host routes that share few branches.
  static Update sparse_routes(uint32_t first, uint32_t count, GroupId group = kToEast) {
    Update update;
    for (uint32_t i = first; i < first + count; ++i)
      update.routes.push_back({{IpAddress::from({0x14000000 + i * 129}), 32}, group});
    return update;
  }

  void settle() {
    while (fib.poll()) {
    }
  }

  Time now{1h};
  std::unique_ptr<std::array<Block, 4>> blocks = std::make_unique<std::array<Block, 4>>();
  Fib fib;
  Grantor owner = fib.add_grantor();
  std::unique_ptr<Vrf> vrf = add_customer(1);
  config::Router config = config_of(1);
};

TEST_F(Tables, ForwardOnlyWhileUsableAndUnderALease) {
  const Grantor standby = fib.add_grantor();
  const Grantor shadow = fib.add_grantor();
  vrf->set_lease({{{{owner, owner}, {standby, shadow}}}, now + 10s});
  fib.renew(owner, now + 1s);
  EXPECT_EQ(fate("10.2.0.1"), "vni 11");
  now += 1s;
  fib.renew(standby, kNever);
  EXPECT_EQ(fate("10.2.0.1"), "punt");
  fib.renew(shadow, kNever);
  EXPECT_EQ(fate("10.2.0.1"), "vni 11");
  vrf->set_usable(false);
  EXPECT_EQ(fate("10.2.0.1"), "punt");
  vrf->set_usable(true);
  EXPECT_TRUE(vrf->forwards(now + 8s));
  EXPECT_FALSE(vrf->forwards(now + 9s));
  vrf->fence();
  EXPECT_EQ(fate("10.2.0.1"), "punt");
}

TEST_F(Tables, GoByTheOldTableUntilTheNewOneIsCommitted) {
  vrf->begin_table();
  Update update = table_of(1);
  update.routes = {{prefix("10.3.0.0/16"), kToEast}};
  ASSERT_TRUE(vrf->apply(now, update));
  EXPECT_EQ(fate("10.2.0.1") + ", " + fate("10.3.0.1"), "vni 11, punt");
  vrf->commit_table();
  EXPECT_EQ(fate("10.2.0.1") + ", " + fate("10.3.0.1"), "punt, vni 11");
}

TEST_F(Tables, KeepWhatAnOverlayHasNotSetUntilTheSweep) {
  ASSERT_TRUE(vrf->apply(now, sparse_routes(0, 3000)));
  vrf->begin_overlay();
  EXPECT_FALSE(vrf->apply(now, sparse_routes(0, 1))) << "the old sandbox's group ids mean nothing";
  Update update = table_of(1);
  update.neighbours.pop_back();
  ASSERT_TRUE(vrf->apply(now, update));
  ASSERT_TRUE(vrf->apply(now, sparse_routes(1, 1500, kToWest)));
  EXPECT_EQ(fate("20.0.0.0") + ", " + fate("20.0.0.129") + ", " + fate("10.2.0.1"), "vni 11, vni 10, vni 11");
  vrf->sweep();
  EXPECT_TRUE(fib.poll()) << "a sweep yields";
  settle();
  EXPECT_EQ(vrf->routes(), 1502U);
  EXPECT_EQ(fate("20.0.0.0") + ", " + fate("20.0.0.129") + ", " + fate("10.2.0.1"), "punt, vni 10, punt");
}

TEST_F(Tables, AreFreedOnlyInSpareTimeWhileThereIsRoom) {
  ASSERT_TRUE(vrf->apply(now, sparse_routes(0, 3000)));
  const size_t used = fib.used_bytes();
  vrf->clear();
  for (int round = 0; round < 100; ++round) ASSERT_FALSE(fib.poll(/*has_time_to_spare=*/false));
  EXPECT_GE(fib.used_bytes(), used);
  settle();
  EXPECT_LT(fib.used_bytes(), used / 2);
}

TEST_F(Tables, AreFreedEvenByABusyGateOnceTheirRoomIsNeeded) {
  for (uint32_t first = 0; fib.used_bytes() < fib.capacity_bytes() / 5 * 2; first += 100)
    ASSERT_TRUE(vrf->apply(now, sparse_routes(first, 100)));
  vrf->clear();
  while (fib.poll(/*has_time_to_spare=*/false)) continue;
  EXPECT_LE(fib.used_bytes(), fib.capacity_bytes() / 3);
}

class TablesWithAnOverflow : public Tables {
 protected:
  TablesWithAnOverflow() : Tables(3) {}

  [[nodiscard]] bool does_kernel_forward() const {
    return decide_at(Stage::kernel, from_west({"10.1.0.1", "10.2.0.1"})).verdict == Verdict::send;
  }

  // Returns how many routes that has taken.
  uint32_t outgrow_the_block() {
    uint32_t routes = 0;
    for (; !vrf->has_overflowed() && !HasFailure(); routes += 1000)
      EXPECT_TRUE(vrf->apply(now, sparse_routes(routes, 1000)));
    return routes;
  }

  void load_again(uint32_t routes) {
    vrf->begin_table();
    ASSERT_TRUE(vrf->apply(now, table_of(1)));
    for (uint32_t first = 0; first < routes; first += 1000)
      ASSERT_TRUE(vrf->apply(now, sparse_routes(first, 1000)));
    EXPECT_TRUE(vrf->has_table() && !does_kernel_forward());
    vrf->commit_table();
    settle();
  }
};

TEST_F(TablesWithAnOverflow, KeepTheLastRoutesThoughTheOverlayOutgrowsTheKernel) {
  ASSERT_TRUE(vrf->apply(now, {.routes = {{prefix("10.3.0.0/16"), kToEast}}}));
  vrf->begin_overlay();
  ASSERT_TRUE(vrf->apply(now, table_of(1)));
  EXPECT_TRUE(does_kernel_forward());
  outgrow_the_block();
  EXPECT_FALSE(does_kernel_forward());
  EXPECT_EQ(fate("10.3.0.1") + ", " + fate("20.0.0.129"), "vni 11, vni 11");
}

TEST_F(TablesWithAnOverflow, LeaveTheBlockWhollyAndReturnOnceTheyAreSmall) {
  const size_t empty = fib.used_bytes();
  const uint32_t routes = outgrow_the_block();
  ASSERT_TRUE(vrf->is_misplaced());
  load_again(routes);
  EXPECT_FALSE(vrf->is_misplaced());
  EXPECT_LE(fib.used_bytes(), empty);
  EXPECT_EQ(fate("20.0.0.129"), "vni 11");

  vrf->begin_overlay();
  ASSERT_TRUE(vrf->apply(now, table_of(1)));
  vrf->sweep();
  settle();
  ASSERT_TRUE(vrf->is_misplaced());
  load_again(0);
  EXPECT_TRUE(does_kernel_forward());
  EXPECT_EQ(fib.overflow().used(), 0U);
}

TEST_F(Tables, NeverLeadToAnotherCustomersCircuitOrBareToTheCore) {
  const auto other = add_customer(2);
  ASSERT_TRUE(vrf->apply(now, table_of(2)));
  EXPECT_EQ(fate("10.2.0.1"), "punt");
  const NextHop on_core{NextHop::Kind::neighbour, ip("100.64.0.1"), Vni{1}};
  ASSERT_TRUE(vrf->apply(
      now, {.neighbours = {{Vni{1}, on_core.address, Neighbour::State::reachable, test::mac(9), kSwitch}},
            .groups = {{kToEast, {on_core}}}}));
  EXPECT_EQ(fate("10.2.0.1"), "punt");
  EXPECT_EQ(fate(from_west({"10.1.0.1", "10.2.0.1"}, 2)), "vni 21");
}

TEST_F(Tables, FollowTheConfigWithoutAnUpdate) {
  config.customer.circuits.pop_back();
  ASSERT_TRUE(vrf->configure(config));
  EXPECT_EQ(fate("10.2.0.1"), "punt");
  ASSERT_TRUE(vrf->configure(config_of(1)));
  EXPECT_EQ(fate("10.2.0.1"), "vni 11");

  const test::Sent large = from_west({.from = "10.1.0.1", .to = "10.2.0.1", .size = 1401});
  EXPECT_EQ(fate(large), "vni 11");
  wire::SwitchMtus mtus;
  mtus.set(kSwitch, 1400);
  fib.set_switch_mtus(mtus);
  EXPECT_EQ(fate(large), "punt");
}

TEST_F(Tables, RefuseUnsoundUpdates) {
  const NextHop pe{NextHop::Kind::backbone, ip("100.64.0.9"), {}, config::Label{16}};
  const auto error = [&](const Update& update) { return vrf->apply(now, update).error().message; };
  EXPECT_EQ(error({.routes = {{{ip("10.0.0.0"), 33}, kToEast}}}), "a prefix of length 33 is malformed");
  EXPECT_EQ(error({.routes = {{prefix("10.0.0.0/8"), GroupId{7}}}}),
            "10.0.0.0/8 has next-hop group 7, which is not defined");
  EXPECT_EQ(error(sparse_routes(0, 5000)), "an update has 5000 entries, of 4096 allowed");
  for (const Group& group :
       std::vector<Group>{{kToEast},
                          {kToEast, {pe, {}}},
                          {kToEast, {pe}, {pe}},
                          {kToEast, std::vector(65, pe)},
                          {kToEast, {{pe.kind, pe.address, {}, config::Label{1 << 20}}}}})
    EXPECT_EQ(error({.groups = {group}}), "next-hop group 2 is malformed");
  EXPECT_EQ(fate("10.2.0.1"), "vni 11");
}

TEST_F(Tables, LeaveRoomForOthersWhenOneGrowsWithoutEndAndGiveAllMemoryBack) {
  const size_t before = fib.used_bytes();
  auto greedy = add_customer(2);
  for (uint32_t routes = 0; greedy->apply(now, sparse_routes(routes, 1000));) routes += 1000;
  EXPECT_NEAR(greedy->bytes(), fib.capacity_bytes() / 2.0, 100'000);
  auto modest = add_customer(3);
  EXPECT_TRUE(modest->apply(now, sparse_routes(0, 4000)));
  greedy.reset();
  modest.reset();
  settle();
  EXPECT_EQ(fib.used_bytes(), before);
}

TEST_F(Tables, PuntOnlyASampleOfAFloodThatCannotBeForwarded) {
  config.customer.acls = {{"in", {{config::AclAction::deny, {}, prefix("10.2.9.0/24")}, {}}}};
  config.customer.circuits[0].acl_in = "in";
  ASSERT_TRUE(vrf->configure(config));
  ASSERT_TRUE(vrf->apply(now, {.groups = {{GroupId{3}, {{NextHop::Kind::connected, {}, kEast}}}},
                               .routes = {{prefix("198.51.100.0/24"), GroupId{3}}}}));
  const std::map<std::string, test::Udp> floods{
      {"acl_in", {"10.1.0.1", "10.2.9.1"}},
      {"no_route", {"10.1.0.1", "10.7.0.1"}},
      {"ttl_expired", {.from = "10.1.0.1", .to = "10.2.0.1", .ttl = 1}},
      {"too_big", {.from = "10.1.0.1", .to = "10.2.0.1", .size = 1501}},
      {"unresolved", {"10.1.0.1", "198.51.100.77"}}};
  for (const auto& [reason, udp] : floods) {
    now += 2s;
    auto counts = fates(from_west(udp), 20'000);
    EXPECT_GE(counts["punt"], 200U) << reason;
    EXPECT_LE(counts["punt"], reason == "unresolved" ? 4000U : 400U) << reason;
    EXPECT_EQ(counts["punt"] + counts[reason], 20'000U) << reason;
  }
  EXPECT_EQ(fate("198.51.100.78"), "punt")
      << "a stream to a dead host does not keep others from being asked for";
}

TEST_F(Tables, PuntThePacketsOfADarkCircuitBothWays) {
  const std::string lit = fate("10.2.0.1");
  ASSERT_TRUE(lit.starts_with("vni"));
  for (const config::Circuit& circuit : config.customer.circuits) {
    vrf->set_dark({circuit.vni});
    EXPECT_EQ(fate("10.2.0.1"), "punt");
  }
  vrf->set_dark({});
  EXPECT_EQ(fate("10.2.0.1"), lit);
}

TEST_F(Tables, PuntOnePesLongPacketDuringAnothersFlood) {
  config.customer.vpn.tunnel_sources = {prefix("203.0.113.0/24")};
  ASSERT_TRUE(vrf->configure(config));
  const auto from = [](const char* pe) {
    return test::frame_of({{Vni{1}, kSwitch}, test::mac(0xc0), test::mac(1)},
                          test::labelled(pe, "100.64.1.1", 100,
                                         test::udp({.from = "10.9.0.1", .to = "10.2.0.1", .size = 1501})));
  };
  EXPECT_GT(fates(from("203.0.113.9"), 20'000)["too_big"], 19'000U);
  EXPECT_EQ(fate(from("203.0.113.8")), "punt");
  EXPECT_EQ(fate(from("203.0.113.25")), "punt");
}

TEST_F(Tables, ChargeAPacketThatTheSandboxMustFragmentToTheSameRateOnce) {
  config.customer.circuits[0].rate_kbps = 3'200;  // a burst of 100 frames of 2,000 bytes, and one on credit
  ASSERT_TRUE(vrf->configure(config));
  auto counts =
      fates(from_west({.from = "10.1.0.1", .to = "10.2.0.1", .size = 1986, .fragmentation = 0}), 300);
  EXPECT_EQ(counts["punt"], 101U);
  EXPECT_EQ(fate("10.2.0.1"), "policer");
}

TEST_F(Tables, ChargeSuchAPacketToTheRateOfItsExitAndCountItsDropThere) {
  config.customer.circuits[1].rate_out_kbps = 3'200;
  ASSERT_TRUE(vrf->configure(config));
  auto counts =
      fates(from_west({.from = "10.1.0.1", .to = "10.2.0.1", .size = 1986, .fragmentation = 0}), 300);
  EXPECT_EQ(counts["punt"], 101U);
  EXPECT_EQ(fate("10.2.0.1"), "policer_out");
  std::map<Vni, Counts> taken;
  vrf->take_counts([&](const Counts& each) { taken[each.circuit] = each; });
  EXPECT_EQ(taken[kEast].drops[raw(Drop::policer_out) - kFirstDrop], 200U);
}

TEST_F(Tables, TakeAFrameOnlyWithItsCircuitsWholeStackOfTags) {
  const uint32_t vni = vni_of(kWest);
  config.customer.circuits[0].vni = circuit_key(vni, 7, 20);
  ASSERT_TRUE(vrf->configure(config));
  const auto fate_with = [&](CircuitKey tags) {
    const test::Sent frame = from_west({"10.1.0.1", "10.2.0.1"});
    return fate(test::Sent{frame.port, wire::with_tags(frame.bytes, tags)});
  };
  EXPECT_EQ(fate_with(circuit_key(vni, 7, 20)), "vni 11");
  for (const CircuitKey other : {kWest, circuit_key(vni, 7), circuit_key(vni, 20, 7), circuit_key(vni, 7, 21),
                                 circuit_key(vni, 7, 20, VlanProtocol::dot1ad)})
    EXPECT_EQ(fate_with(other), "punt");
}

TEST_F(Tables, CountEachPacketOnceOverAllLanesAndRemovedCircuits) {
  for (const Stage stage : {Stage::kernel, Stage::user_space}) {
    for (const char* source : {"10.1.0.1", "127.0.0.1"})
      std::ignore = decide_at(stage, from_west({source, "10.2.0.1"}));
  }
  config.customer.circuits.pop_back();
  ASSERT_TRUE(vrf->configure(config));
  std::map<Vni, Counts> taken;
  vrf->take_counts([&](const Counts& counts) { taken[counts.circuit] = counts; });
  EXPECT_EQ(taken[kWest].traffic.received_packets, 4U);
  EXPECT_EQ(taken[kWest].drops[raw(Drop::martian) - kFirstDrop], 2U);
  EXPECT_EQ(taken[kEast].traffic.sent_bytes, 2 * 114U);
  vrf->take_counts([](const Counts& /*counts*/) { ADD_FAILURE() << "counted twice"; });
}

// The route to 10.2.0.1 never changes, while all the memory around it is freed and reused.
TEST_F(Tables, StayRightForAnotherLaneWhileTheyAreRewritten) {
  std::atomic<uint64_t> decided = 0;
  uint64_t wrong = 0;
  std::jthread lane([&, frame = from_west({"10.1.0.1", "10.2.0.1"})](const std::stop_token& stop) {
    for (; !stop.stop_requested(); decided.fetch_add(1, std::memory_order_relaxed)) {
      const u64 entered = enter_lane(fib.memory(), 1);
      const Packet packet = decide_at(Stage::kernel, frame);
      leave_lane(fib.memory(), 1, entered);
      wrong += packet.verdict != Verdict::send || packet.out_vni != raw(kEast);
      if (entered % 64 == 0) std::this_thread::yield();  // so that it is seldom preempted within a packet
    }
  });
  Random random{1};
  for (int round = 0; round < 3000 || decided < 3000; ++round) {
    const Prefix beside{IpAddress::from({0x0a020100 + static_cast<uint32_t>(random.below(64) << 6)}), 26};
    EXPECT_TRUE(vrf->apply(now, {.routes = {{beside, random.chance(0.5) ? kToWest : kNoGroup}}}));
    if (round % 50 != 0) continue;
    vrf->begin_table();
    EXPECT_TRUE(vrf->apply(now, table_of(1)) && vrf->configure(config));
    vrf->commit_table();
    add_customer(2);
    settle();
  }
  lane = {};
  EXPECT_EQ(wrong, 0U) << "of " << decided;
}

}  // namespace
}  // namespace perch::fib
