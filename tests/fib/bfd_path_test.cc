// The part of BFD that is in the gate's tables.

#include "restarted_gate.h"
#include "wire/bfd.h"

namespace perch::fib {
namespace {

using test::ip;

constexpr uint32_t kDiscriminator = 0x12345678;

class BfdInKernel : public testing::TestWithParam<std::pair<const char*, const char*>> {
 protected:
  struct alignas(64) Block {
    std::array<uint8_t, 4 << 20> bytes{};
  };

  BfdInKernel() {
    config::Router config = config_of(1);
    config.customer.circuits[0].addresses.push_back(test::prefix("2001:db8::1/64"));
    vrf = Vrf::create(fib, config);
    vrf->begin_overlay();
    vrf->set_usable(true);
    vrf->allow_kernel(true);
    vrf->set_lease({{{{owner, owner}}}});
    fib.renew(owner, kNever);
  }

  static test::Sent usual(uint32_t discriminator = kDiscriminator) {
    test::Capture out;
    wire::add_bfd_frame(out, {{kWest, kSwitch}, test::mac(0xa0), test::mac(1)}, ip(GetParam().first),
                        ip(GetParam().second),
                        {.state = wire::BfdState::up,
                         .multiplier = 3,
                         .my_discriminator = 7,
                         .your_discriminator = discriminator,
                         .desired_tx_us = 50'000,
                         .required_rx_us = 50'000});
    return out.take().front();
  }

  [[nodiscard]] bool is_taken(const test::Sent& frame) const {
    Packet packet{now.time_since_epoch().count(),
                  raw(frame.port.vni),
                  frame.port.via.value,
                  static_cast<u32>(frame.bytes.size()),
                  1,
                  Stage::kernel};
    return decide(fib.memory(), UserFrame{frame.bytes}, packet) != Verdict::punt;
  }

  Time now{1h};
  std::unique_ptr<Block> block = std::make_unique<Block>();
  Fib fib{block->bytes, 2};
  Grantor owner = fib.add_grantor();
  std::unique_ptr<Vrf> vrf;
};

TEST_P(BfdInKernel, NotesTheTimeOfAPacketThatIsExpected) {
  EXPECT_FALSE(is_taken(usual()));
  vrf->bfd().expect(usual().frame());
  EXPECT_TRUE(is_taken(usual()));
  now += 50ms;
  EXPECT_TRUE(is_taken(usual()));
  const BfdRecords::Heard heard = vrf->bfd().take(kDiscriminator);
  EXPECT_EQ(std::pair(heard.at, heard.packets), std::pair(now, uint64_t{2}));
  EXPECT_EQ(vrf->bfd().take(kDiscriminator).packets, 0u);
  vrf->bfd().remove(kDiscriminator);
  EXPECT_FALSE(is_taken(usual()));
}

TEST_P(BfdInKernel, PassesUpAnyOther) {
  constexpr size_t kControlBytes = 24;
  vrf->bfd().expect(usual().frame());
  for (size_t bit = 0; bit < 8 * kControlBytes; ++bit) {
    test::Sent other = usual();
    other.bytes[other.bytes.size() - 1 - bit / 8] ^= 1 << bit % 8;
    EXPECT_FALSE(is_taken(other)) << bit;
  }
  EXPECT_FALSE(is_taken({{kWest, kOtherSwitch}, usual().bytes}));
  EXPECT_FALSE(is_taken({{kEast, kSwitch}, usual().bytes}));
  wire::IpHeader routed = usual().packet();
  --routed.ttl;
  EXPECT_FALSE(is_taken(test::frame_of({{kWest, kSwitch}, test::mac(0xa0), test::mac(1)},
                                       test::packet_of(routed, usual().packet().payload))));
  vrf->fence();
  EXPECT_FALSE(is_taken(usual()));
  EXPECT_EQ(vrf->bfd().take(kDiscriminator).packets, 0u);
}

TEST_P(BfdInKernel, GivesItsMemoryBack) {
  const size_t before = fib.used_bytes();
  for (uint32_t i = 1; i <= 1000; ++i) vrf->bfd().expect(usual(i * 0x9e3779b9).frame());
  EXPECT_GT(fib.used_bytes(), before);
  vrf->bfd().clear();
  while (fib.poll()) {
  }
  EXPECT_EQ(fib.used_bytes(), before);
}

INSTANTIATE_TEST_SUITE_P(Families, BfdInKernel,
                         testing::Values(std::pair("192.0.2.2", "192.0.2.1"),
                                         std::pair("2001:db8::2", "2001:db8::1")));

TEST(DisabledNextHop, LeavesEachLastRouteItsOthers) {
  const NextHop dead = by_router("192.0.2.2", kWest);
  RestartedGate gate;
  gate.publish("10.1.0.0/16", {dead, by_router("192.0.2.3", kWest), by_router("198.51.100.2", kEast)});
  gate.publish("10.2.0.0/16", {dead});
  gate.publish("10.3.0.0/16", {by_router("198.51.100.2", kEast)});
  gate.apply({.groups = {{.id = GroupId{9}, .next_hops = {by_pe("100.64.0.9")}, .own_next_hops = {dead}}},
              .routes = {{test::prefix("10.4.0.0/16"), GroupId{9}}}});
  gate.vrf().begin_overlay();
  gate.vrf().disable_next_hop(dead.circuit, dead.address);
  gate.settle();
  EXPECT_EQ(gate.next_hops("10.1.0.1"), "192.0.2.3 198.51.100.2");
  EXPECT_EQ(gate.next_hops("10.2.0.1"), "none");
  EXPECT_EQ(gate.next_hops("10.3.0.1"), "198.51.100.2");
  EXPECT_EQ(gate.next_hops("10.4.0.1"), "100.64.0.9");

  gate.publish("10.2.0.0/16", {dead});
  EXPECT_EQ(gate.next_hops("10.2.0.1"), "192.0.2.2") << "an owner brings it back";
}

}  // namespace
}  // namespace perch::fib
