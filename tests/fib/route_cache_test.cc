#include <thread>

#include <gtest/gtest.h>

#include "base/random.h"
#include "gate.h"

namespace perch::fib {
namespace {

constexpr uint32_t kLanes = 4;
constexpr size_t kBlockBytes = 8 << 20;
constexpr Ipv4Address kPe{0x64400005};

class RouteCache : public testing::Test {
 protected:
  std::unique_ptr<Vrf> add_customer(uint8_t id) {
    std::unique_ptr<Vrf> vrf = Vrf::create(fib_, config_of(id));
    vrf->begin_overlay();
    EXPECT_TRUE(vrf->apply({}, table_of(id)));
    vrf->set_usable(true);
    vrf->allow_kernel(true);
    return vrf;
  }

  Packet packet_of(const Vrf& vrf, uint8_t id, uint32_t destination) const {
    const Ref record = memory_.at<CircuitRecord>(vrf.find_circuit(Vni{10U * id})).vrf;
    return {.lane = 1,
            .stage = Stage::kernel,
            .destination = ipv4_key(destination),
            .vrf = record,
            .own_mac = memory_.at<VrfRecord>(record).mac};
  }

  // Asks often enough to fill the entry, and holds each answer to the trie's.
  void check(const Vrf& vrf, uint32_t destination, uint8_t id = 1) {
    for (int i = 0; i < 8; ++i) {
      Packet packet = packet_of(vrf, id, destination);
      packet.now = ++now_;
      hits_ += is_cached(packet, route_key(destination));
      find_route(memory_, packet);
      const Match match = longest_match(memory_, routes_of(memory_, packet), packet.destination, kKeyBits);
      ASSERT_EQ(std::pair(packet.route.value, packet.route.length), std::pair(match.value, match.length))
          << fmt::format("{}", Ipv4Address{destination});
    }
  }

  [[nodiscard]] bool is_cached(const Packet& packet, uint32_t key) const {
    const CachePlace place = cache_place(memory_.at<Root>(0), packet.own_mac, key);
    const CacheEntry entry{once(memory_.at<u64>(place.slot))};
    return entry.id() == memory_.at<VrfRecord>(packet.vrf).cache_id && entry.mark() == place.mark &&
           entry.match().value != 0;
  }

  void warm(const Vrf& vrf, uint32_t destination) {
    for (int i = 0; i < 10; ++i) check(vrf, destination);
    ASSERT_TRUE(is_cached(packet_of(vrf, 1, destination), route_key(destination)));
  }

  struct alignas(64) Block {
    std::array<uint8_t, kBlockBytes> bytes;
  };
  std::unique_ptr<Block> block_ = std::make_unique<Block>();
  Fib fib_{block_->bytes, kLanes};
  Memory memory_ = fib_.memory();
  Nanos now_ = 0;
  size_t hits_ = 0;
};

TEST_F(RouteCache, AnswersAsTheTrieWhileRoutesOfEveryLengthComeAndGo) {
  std::array customers{add_customer(1), add_customer(2)};
  Random random{7};
  const auto draw_address = [&] { return static_cast<uint32_t>(0x0a000000 | (random.next() & 0x40110381)); };
  for (int round = 0; round < 5000 && !HasFailure(); ++round) {
    const auto length = static_cast<uint8_t>(random.below(33));
    const Prefix prefix = Prefix{IpAddress::from({draw_address()}), length}.network();
    const bool goes = random.chance(length > kCachedLength ? 0.95 : 0.5);
    const GroupId group = goes ? kNoGroup : random.chance(0.5) ? kToWest : kToEast;
    ASSERT_TRUE(customers[random.below(2)]->apply({}, {.routes = {{prefix, group}}}));
    for (int i = 0; i < 20; ++i) check(*customers[i % 2], draw_address(), 1 + i % 2);
  }
  EXPECT_GT(hits_, 200'000U);
}

TEST_F(RouteCache, ForgetsWhatChangedWhileTheKernelDidNotForward) {
  const auto vrf = add_customer(1);
  warm(*vrf, 0x0a010001);
  vrf->allow_kernel(false);
  ASSERT_TRUE(vrf->apply({}, {.routes = {{test::prefix("10.1.0.0/24"), kToEast}}}));
  vrf->allow_kernel(true);
  warm(*vrf, 0x0a010001);
}

TEST_F(RouteCache, ForgetsATableThatIsReplacedOrSwept) {
  const auto vrf = add_customer(1);
  warm(*vrf, 0x0a010001);
  vrf->begin_table();
  ASSERT_TRUE(vrf->apply({}, table_of(1)));
  vrf->commit_table();
  warm(*vrf, 0x0a010001);
  vrf->begin_overlay();
  vrf->sweep();
  while (fib_.poll()) continue;
  check(*vrf, 0x0a010001);
}

TEST_F(RouteCache, LeavesATableAloneWhileItIsLargerThanTheCache) {
  const auto vrf = add_customer(1);
  const auto set_many = [&](GroupId group) {
    for (uint32_t i = 0; i < kLeastCacheSlots; ++i)
      ASSERT_TRUE(vrf->apply({}, {.routes = {{{IpAddress::from({0x14000000 + (i << 8)}), 24}, group}}}));
  };
  warm(*vrf, 0x0a010001);
  set_many(kToEast);
  EXPECT_EQ(memory_.at<VrfRecord>(packet_of(*vrf, 1, 0).vrf).cache_id, 0U);
  const test::Sent frame = from_west({.from = "10.1.0.1", .to = "10.2.0.1"});
  Packet from_core{.vni = 1};
  classify(memory_, UserFrame{frame.bytes}, from_core);
  EXPECT_EQ(from_core.in, vrf->find_circuit(Vni{1}));
  ASSERT_TRUE(vrf->apply({}, {.routes = {{test::prefix("10.1.0.0/24"), kToEast}}}));
  set_many(kNoGroup);
  warm(*vrf, 0x0a010001);
}

TEST_F(RouteCache, GivesNothingOfACustomerToOneThatTakesItsPlace) {
  auto vrf = add_customer(1);
  warm(*vrf, 0x0a010001);
  vrf.reset();
  while (fib_.poll()) continue;
  vrf = add_customer(1);
  EXPECT_FALSE(is_cached(packet_of(*vrf, 1, 0x0a010001), route_key(0x0a010001)));
}

TEST_F(RouteCache, ForgetsAPeThatGoes) {
  const auto vrf = add_customer(1);
  Packet packet = packet_of(*vrf, 1, 0);
  packet.tunnel_source = kPe.value;
  const VrfRecord& record = memory_.at<VrfRecord>(packet.vrf);
  ASSERT_TRUE(vrf->apply({}, {.pes = {{kPe, 1h}}}));
  for (; packet.now < 100; ++packet.now) ASSERT_TRUE(is_known_pe(memory_, record, packet));
  ASSERT_TRUE(is_cached(packet, kPe.value));
  ASSERT_TRUE(vrf->apply({}, {.pes = {{kPe, 0s}}}));
  EXPECT_FALSE(is_known_pe(memory_, record, packet));
}

// A sandbox that is recovering asks so for each packet from the backbone.
TEST_F(RouteCache, KeepsNothingOfALookUpOnceThePeHasGone) {
  const auto vrf = add_customer(1);
  const auto knows_pe = [&] {
    return vrf->look_up(Time{++now_ * 1ns}, test::ip("10.1.0.1"), kPe).knows_sender;
  };
  ASSERT_TRUE(vrf->apply({}, {.pes = {{kPe, 1h}}}));
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(knows_pe());
  ASSERT_TRUE(vrf->apply({}, {.pes = {{kPe, 0s}}}));
  const Root& root = memory_.at<Root>(0);
  EXPECT_EQ(std::ranges::count(std::span(&memory_.at<u64>(root.route_cache), root.route_cache_mask + 1), 0U),
            root.route_cache_mask + 1);
  EXPECT_FALSE(knows_pe());
}

TEST(WrongOffsets, CauseNoFaultInUserSpace) {
  Fib fib;
  const std::unique_ptr<Vrf> vrf = Vrf::create(fib, config_of(1));
  vrf->begin_overlay();
  ASSERT_TRUE(vrf->apply({}, table_of(1)));
  const Grantor owner = fib.add_grantor();
  fib.renew(owner, kNever);
  vrf->set_lease({{{{owner, owner}}}});
  vrf->set_usable(true);
  const test::Sent sent = from_west({.from = "10.1.0.1", .to = "10.2.0.1"});
  const auto decided = [&] {
    const UserFrame frame{sent.bytes};
    Packet packet{
        .vni = raw(kWest), .via = kSwitch.value, .frame_bytes = static_cast<u32>(sent.bytes.size())};
    decide_batch(fib.memory(), {&frame, 1}, {&packet, 1});
    return packet;
  };
  ASSERT_EQ(decided().verdict, Verdict::send);
  u64& best = fib.memory().at<GroupRecord>(decided().route.value).best;
  const u64 right = best;
  for (u64 ref = UINT32_MAX - 63; ref > 1 << 24; ref -= 1 << 24) {
    best = Hop::of(Hop::neighbour, ref, 0).word;
    EXPECT_NE(decided().verdict, Verdict::send);
    count(fib.memory().at<Traffic>(ref).sent_bytes, 1);
  }
  best = right;
}

TEST_F(RouteCache, TakesNoRouteForThePeWhoseAddressIsItsKey) {
  const auto vrf = add_customer(1);
  warm(*vrf, 0x0a010001);
  Packet packet = packet_of(*vrf, 1, 0);
  packet.tunnel_source = route_key(0x0a010001);
  EXPECT_FALSE(is_known_pe(memory_, memory_.at<VrfRecord>(packet.vrf), packet));
}

TEST_F(RouteCache, RevivesNoEntryWhenItsIdsComeRound) {
  const auto vrf = add_customer(1);
  const auto other = add_customer(2);
  warm(*vrf, 0x0a010001);
  const Packet packet = packet_of(*vrf, 1, 0x0a010001);
  for (uint32_t i = 0; i < 2U << CacheEntry::kIdBits; ++i) {
    ASSERT_TRUE(vrf->apply({}, {.routes = {{test::prefix("0.0.0.0/0"), i % 2 == 0 ? kToWest : kToEast}}}));
    ASSERT_FALSE(is_cached(packet, route_key(0x0a010001)));
    ASSERT_NE(memory_.at<VrfRecord>(packet.vrf).cache_id,
              memory_.at<VrfRecord>(packet_of(*other, 2, 0).vrf).cache_id);
  }
}

TEST_F(RouteCache, KeepsNoAnswerThatALaneFoundBeforeAChange) {
  constexpr uint32_t kDestination = 0x0a010001;
  const auto vrf = add_customer(1);
  std::vector<std::jthread> lanes;
  for (uint32_t lane = 2; lane < kLanes; ++lane) {
    lanes.emplace_back([this, lane, packet = packet_of(*vrf, 1, kDestination)](std::stop_token stop) mutable {
      for (packet.lane = lane; !stop.stop_requested(); ++packet.now) {
        const u64 entered = enter_lane(memory_, lane);
        find_route(memory_, packet);
        leave_lane(memory_, lane, entered);
      }
    });
  }
  for (int round = 0; round < 200'000 && !HasFailure(); ++round) {
    ASSERT_TRUE(
        vrf->apply({}, {.routes = {{test::prefix("10.1.0.0/16"), round % 2 == 0 ? kToEast : kToWest}}}));
    check(*vrf, kDestination);
  }
}

}  // namespace
}  // namespace perch::fib
