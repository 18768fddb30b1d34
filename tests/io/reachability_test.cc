#include "io/underlay/reachability.h"

#include <set>

#include <gtest/gtest.h>

#include "base/random.h"
#include "wire/arp.h"
#include "wire/nd.h"
#include "wire/vxlan.h"

namespace perch::io {
namespace {

constexpr Ipv4Address kSwitch{0xc0000201};
constexpr Ipv4Address kSubnet{0x0a000000};
constexpr Ipv4Address kRouter{0x0a000002};
constexpr MacAddress kRouterMac{{2, 0, 0, 0, 0, 1}};

// One node, and one switch with a router on each of the VNIs 1, 2, ...
class Path final : public runtime::Network, wire::FrameSink {
 public:
  explicit Path(uint32_t routers = 1, Duration phase = {}, IpAddress router = IpAddress::from(kRouter))
      : now_(1000s + phase), router_(router) {
    proto::Switch& its_switch = *list.add_switches();
    its_switch.set_address(kSwitch.value);
    for (uint32_t vni = 1; vni <= routers; ++vni) {
      proto::Switch::Router& entry = *its_switch.add_routers();
      entry.set_vni(vni);
      entry.set_mtu(9000);
      entry.set_arp_sender(kSubnet.value);
      entry.set_switch_port(4789);
      entry.set_address(router.bytes().data(), router.bytes().size());
    }
    node.set_demand(now_, kSwitch, /*bfd_silence=*/200ms);
    node.set_switches(now_, list);
  }

  void run_for(Duration time) {
    for (const Time end = now_ + time; now_ < end; now_ += 1ms) {
      const bool is_late = now_.time_since_epoch() % 100ms < replies_wait || now_ < behind_until;
      for (const auto& [port, bytes] : is_late ? decltype(replies_){} : std::exchange(replies_, {}))
        EXPECT_TRUE(node.take_reply(now_, {port, bytes}, bundles_replies));
      if (has_traffic) std::ignore = node.take_reply(now_, {{Vni{1}, kSwitch}, Buffer(60)});
      node.poll(now_);
      std::ignore = node.take_change_of_mtus();
      std::ignore = node.take_turns();
    }
  }
  // The routers are the operator's until this gives each to a customer, with its circuit's MTU.
  void set_owners(const std::vector<std::pair<uint32_t, uint32_t>>& customers_and_mtus) {
    for (int i = 0; const auto& [customer, mtu] : customers_and_mtus) {
      proto::Switch::Router& router = *list.mutable_switches(0)->mutable_routers(i++);
      router.set_customer(customer);
      router.set_mtu(mtu);
    }
    node.set_switches(now_, list);
  }
  // The router replies to that one of the probes' addresses, whether or not it has been asked.
  void reply_unasked(Vni vni, uint8_t number) {
    Writer out(add_frame({vni, kSwitch}, wire::kArpFrameBytes));
    wire::write_arp_frame(out, numbered_probe_mac(probe_mac("io-0", kSwitch), number),
                          {wire::ArpOperation::reply, kRouterMac, kRouter});
  }
  [[nodiscard]] bool is_poor_for(uint32_t customer) const {
    return findings().is_lossy_for(CustomerId{customer});
  }
  [[nodiscard]] bool is_reached_for(uint32_t customer) const {
    return findings().is_reached_for(CustomerId{customer});
  }
  [[nodiscard]] bool is_clean_for(uint32_t customer) const {
    return is_reached_for(customer) && findings().verdict() == node::LinkVerdict::up;
  }
  [[nodiscard]] const SwitchPath::Findings& findings() const { return node.find(kSwitch)->findings(); }
  [[nodiscard]] bool is_reached() const { return state() == PathState::up; }
  [[nodiscard]] bool is_lost() const { return state() == PathState::down; }
  // Those to the probes of that time are overtaken, and come when the returned function is called.
  auto detain_replies_for(Duration time) {
    fall_behind_for(time);
    behind_since = kNever;
    run_for(time);
    return [this, detained = std::exchange(replies_, {})] {
      replies_.insert(replies_.end(), detained.begin(), detained.end());
    };
  }
  // Whether the node tells the leader of a host that speaks on a new circuit.
  bool reports_host(uint32_t customer, size_t mtu) {
    const Vni vni{100 + mtu};
    Buffer frame(wire::kArpFrameBytes);
    Writer out(frame);
    wire::write_arp_frame(out, MacAddress::broadcast(), {wire::ArpOperation::request, kRouterMac, kRouter});
    node.note_neighbour(now_, CustomerId{customer}, {{vni, kSwitch}, frame}, mtu);
    proto::Report report;
    report.set_complete(true);
    node.report(report);
    return std::ranges::count(report.switch_paths().paths(0).heard(), raw(vni),
                              &proto::Switch::Router::vni) != 0;
  }
  void stall(Duration time) { now_ += time; }
  [[nodiscard]] size_t mtu() const { return node.mtus().toward(kSwitch); }
  [[nodiscard]] PathState state() const { return findings().state; }

  proto::Switches list;
  Reachability node{"io-0", *this};
  double loss_out = 0;
  double loss_back = 0;
  std::map<Vni, double> router_losses;
  Duration replies_wait{};     // in every 100 ms
  Time behind_since = kNever;  // the replies lie in the node's own socket
  Time behind_until{};
  void fall_behind_for(Duration time) { behind_until = (behind_since = now_) + time; }
  bool is_overflowing = false;
  bool is_flooded = false;  // with data, which overflows and waits for 500 ms
  bool bundles_replies = false;
  bool has_traffic = false;
  std::set<Vni> dead_routers;
  size_t probes = 0;  // not counting padded ones
  size_t underlay_mtu = 9216;
  std::optional<uint8_t> narrow_port;  // if that MTU is of one link only
  std::map<Vni, size_t> router_mtus;   // of those that ignore longer frames

 private:
  void send(runtime::Socket /*socket*/, std::span<const Datagram> datagrams) override {
    probes += datagrams.size();
    for (const Datagram& datagram : datagrams) deliver(datagram);
  }

  void send_unfragmented(runtime::Socket /*socket*/, const Datagram& datagram) override {
    if (datagram.bytes.size() + 28 <= underlay_mtu ||
        narrow_port.value_or(datagram.flow_port) != datagram.flow_port)
      deliver(datagram);
  }

  void deliver(const Datagram& datagram) {
    if (random_.chance(loss_out) || random_.chance(loss_back)) return;
    EXPECT_TRUE(wire::for_each_frame(datagram.bytes, [&](Vni vni, Bytes bytes) {
      const wire::EthernetFrame frame = wire::parse_ethernet(bytes).value();
      if (parse_echo(bytes)) return Writer(add_frame({vni, kSwitch}, bytes.size())).bytes(bytes);
      const bool is_too_long = router_mtus.contains(vni) && frame.payload.size() > router_mtus[vni];
      if (router_losses.contains(vni) && random_.chance(router_losses[vni])) return;
      if (!dead_routers.contains(vni) && !is_too_long) answer({vni, kSwitch}, frame);
    }));
  }

  void answer(wire::Port port, const wire::EthernetFrame& probe) {
    if (const auto packet = wire::parse_ip(probe)) {
      ASSERT_EQ(wire::parse_nd(*packet).value().target, router_);
      return wire::add_nd_frame(*this, {port, kRouterMac, probe.source}, router_, packet->source,
                                {wire::NdType::advertisement, wire::kNdSolicited, router_, kRouterMac});
    }
    const wire::Arp arp = wire::parse_arp(probe.payload).value();
    ASSERT_EQ(arp.sender, kSubnet);
    Writer out(add_frame(port, wire::kArpFrameBytes));
    wire::write_arp_frame(out, probe.source, {wire::ArpOperation::reply, kRouterMac, arp.target});
  }

  MutableBytes add_frame(wire::Port port, size_t size) override {
    return replies_.emplace_back(port, Buffer(size)).second;
  }

  [[nodiscard]] Time now() const override { return now_; }
  [[nodiscard]] uint64_t overflows(runtime::Socket /*socket*/) const override {
    return is_flooded ? now_.time_since_epoch().count() : control_overflows();
  }
  [[nodiscard]] uint64_t control_overflows() const override {
    return is_overflowing ? now_.time_since_epoch().count() : 0;
  }
  [[nodiscard]] Time drained_at(runtime::Socket /*socket*/) const override {
    return is_flooded ? now_ - 500ms : control_drained_at();
  }
  [[nodiscard]] Time control_drained_at() const override { return now_ < behind_until ? behind_since : now_; }
  runtime::StreamId connect(Endpoint /*to*/) override { return {}; }
  void send(runtime::StreamId /*stream*/, Bytes /*message*/) override {}
  void close(runtime::StreamId /*stream*/) override {}
  [[nodiscard]] size_t backlog(runtime::StreamId /*stream*/) const override { return 0; }

  Time now_;
  IpAddress router_;
  Random random_{1};
  std::vector<std::pair<wire::Port, Buffer>> replies_;
};

TEST(Reachability, ASwitchIsReachedOnceARouterOfEitherFamilyAnswers) {
  for (const IpAddress& router : {IpAddress::from(kRouter), *IpAddress::parse("fd00::2")}) {
    Path path(1, {}, router);
    EXPECT_EQ(path.state(), PathState::unknown);
    path.run_for(2ms);
    EXPECT_TRUE(path.is_reached());
    EXPECT_EQ(path.node.find({kSwitch.value + 1}), nullptr);
  }
}

TEST(Reachability, RepliesThatLieInTheNodesOwnSocketLoseNoPath) {
  Path path(2);
  path.run_for(3s);
  path.fall_behind_for(400ms);
  path.run_for(390ms);
  EXPECT_FALSE(path.is_lost());
  path.loss_out = 1;
  path.fall_behind_for(1min);
  path.run_for(1s);
  EXPECT_TRUE(path.is_lost());
}

TEST(Reachability, AFloodOfDataHidesNoLostPathUnlessTheRepliesWaitBehindIt) {
  for (const bool bundles_replies : {false, true}) {
    Path path(2);
    path.bundles_replies = bundles_replies;
    path.is_flooded = true;
    path.run_for(3s);
    path.loss_out = 1;
    path.run_for(115ms);
    EXPECT_EQ(path.is_clean_for(1), bundles_replies);
    path.run_for(110ms);
    EXPECT_EQ(path.is_lost(), !bundles_replies);
  }
}

TEST(Reachability, ANodeThatIsFarBehindWithASwitchsTrafficHasNotLostThatSwitch) {
  Path path(2);
  path.has_traffic = true;
  path.run_for(3s);
  const uint64_t version = path.node.version();
  path.fall_behind_for(750ms);
  path.run_for(1s);
  path.is_overflowing = true;
  path.loss_back = 1;
  path.run_for(3s);
  EXPECT_EQ(path.node.version(), version);
  path.has_traffic = false;
  path.run_for(1200ms);
  EXPECT_TRUE(path.is_lost());
}

TEST(Reachability, NorHasOneThatIsSoFarBehindThatItDropsItAllUnread) {
  Path path(2);
  path.has_traffic = true;
  path.run_for(3s);
  const uint64_t version = path.node.version();
  path.fall_behind_for(5s);
  path.run_for(700ms);
  path.has_traffic = false;
  path.run_for(4s);
  EXPECT_EQ(path.node.version(), version);
}

TEST(Reachability, TrafficFromASwitchHidesNoFaultOfTheWayThere) {
  Path path(2);
  path.has_traffic = true;
  path.run_for(3s);
  path.loss_out = 1;
  path.run_for(225ms);
  EXPECT_TRUE(path.is_lost());
}

TEST(Reachability, AStallAndThenABacklogLoseNoPath) {
  Path path(2);
  path.run_for(3s);
  path.stall(200ms);
  path.fall_behind_for(400ms);
  path.run_for(390ms);
  EXPECT_FALSE(path.is_lost());
}

TEST(Reachability, ALostPathIsKnownWithin225Milliseconds) {
  for (Duration phase{}; phase < 50ms; phase += 1ms) {
    Path path;
    path.run_for(1s + phase);
    const uint64_t version = path.node.version();
    path.loss_out = 1;
    path.run_for(225ms);
    EXPECT_TRUE(path.is_lost());
    EXPECT_GT(path.node.version(), version);
  }
}

TEST(Reachability, FivePercentLossEachWayIsFoundAndThenChangesNothingInAnHour) {
  Path path;
  path.run_for(1s);
  path.loss_out = path.loss_back = 0.05;
  for (int ms = 0; ms < 10'000; ++ms) {
    path.run_for(1ms);
    ASSERT_EQ(path.state(), PathState::up);
  }
  EXPECT_TRUE(path.is_poor_for(1));
  const uint64_t version = path.node.version();
  path.run_for(1h);
  EXPECT_EQ(path.node.version(), version);
  path.loss_out = path.loss_back = 0;
  path.run_for(11s);
  EXPECT_TRUE(path.is_clean_for(1));
}

TEST(Reachability, ALossOfOneInTwoHundredChangesNothingInAnHour) {
  Path path(2);
  path.run_for(1s);
  const uint64_t version = path.node.version();
  path.loss_out = 0.005;
  path.run_for(1h);
  EXPECT_EQ(path.node.version(), version);
}

TEST(Reachability, RepliesThatAreLateOrThatThisNodeDropsMakeNoPathLossy) {
  Path path(2);
  path.run_for(1s);
  const uint64_t version = path.node.version();
  path.replies_wait = 45ms;
  path.run_for(1min);
  EXPECT_EQ(path.node.version(), version);
  path.replies_wait = {};
  path.is_overflowing = true;
  path.loss_back = 0.5;
  for (int ms = 0; ms < 60'000; ++ms) {
    path.run_for(1ms);
    ASSERT_FALSE(path.is_poor_for(1));
  }
}

TEST(Reachability, RepliesThatThisNodeDroppedMakeNoPathLossyWhenTheirRoutersAreNextAsked) {
  Path path(32);
  path.run_for(10s);
  for (int overload = 0; overload < 5; ++overload) {
    path.is_overflowing = true;
    path.loss_back = 0.5;
    path.run_for(3s);
    path.is_overflowing = false;
    path.loss_back = 0;
    for (int ms = 0; ms < 10'000; ++ms) {
      path.run_for(1ms);
      ASSERT_FALSE(path.is_poor_for(1));
    }
  }
}

TEST(Reachability, RoutersThatDropProbesMakeThePathPoorForNoOtherCustomer) {
  Path path(3);
  path.set_owners({{1, 1500}, {2, 1500}, {3, 1500}});
  path.run_for(1s);
  path.router_losses = {{Vni{1}, 0.3}, {Vni{2}, 0.3}};
  path.run_for(10s);
  EXPECT_FALSE(path.is_poor_for(4));
  path.dead_routers = {Vni{2}, Vni{3}};
  path.run_for(10s);
  EXPECT_TRUE(path.is_poor_for(1));
  EXPECT_FALSE(path.is_poor_for(4));
}

TEST(Reachability, RoutersThatGuessAtTheProbesHideNoLostPath) {
  for (const Duration gap : {1ms, 10ms, 50ms, 150ms}) {
    for (const uint8_t at_once : {1, 2, 8}) {
      Path path(2);
      path.run_for(1s);
      path.loss_out = 1;
      Random random{2};
      for (Duration time{}; time < 20s; time += gap) {
        const uint64_t first = random.below(kProbeAddresses);
        for (uint8_t n = 0; n < at_once; ++n) {
          for (const Vni vni : {Vni{1}, Vni{2}}) path.reply_unasked(vni, (first + n) % kProbeAddresses);
        }
        path.run_for(gap);
        ASSERT_TRUE(time < 1s || !path.is_reached()) << gap / 1ms << " ms, " << int{at_once};
      }
    }
  }
}

TEST(Reachability, RepliesThatWereOvertakenLoseNoPath) {
  Path path;
  for (int round = 0; round < 20; ++round) {
    path.run_for(5s);
    const auto release = path.detain_replies_for(80ms);
    path.run_for(200ms);
    release();
    for (int ms = 0; ms < 1000; ++ms) {
      path.run_for(1ms);
      ASSERT_EQ(path.state(), PathState::up) << "round " << round;
    }
  }
}

TEST(Reachability, AllRoutersAreAskedBeforeThePathIsGivenUp) {
  Path path(32);
  std::vector<std::pair<uint32_t, uint32_t>> owners;
  for (uint32_t customer = 1; customer <= 32; ++customer) owners.emplace_back(customer, 1500);
  path.set_owners(owners);
  path.run_for(1s);
  path.probes = 0;
  path.run_for(1s);
  EXPECT_EQ(path.probes, 20);
  for (uint32_t vni = 1; vni <= 30; ++vni) path.dead_routers.insert(Vni{vni});
  for (int ms = 0; ms < 1000; ++ms) {
    path.run_for(1ms);
    ASSERT_EQ(path.state(), PathState::up);
  }
  EXPECT_TRUE(path.is_clean_for(40));
}

TEST(Reachability, RoutersThatDieChangeNothingWhileOneAnswers) {
  Path path(4);
  path.run_for(1s);
  const uint64_t version = path.node.version();
  path.dead_routers = {Vni{1}, Vni{2}, Vni{4}};
  path.run_for(1s);
  path.probes = 0;
  path.run_for(10s);
  EXPECT_EQ(path.probes, 200);
  path.dead_routers = {Vni{1}, Vni{2}, Vni{3}};
  path.run_for(1s);
  EXPECT_EQ(path.node.version(), version);
}

TEST(Reachability, OneCustomersAnswersCountForItAloneBeforeANodeThatItIgnoresSaysDown) {
  for (Duration phase{}; phase < 200ms; phase += 1ms) {
    Path path(4);
    path.set_owners({{1, 1500}, {2, 1500}, {3, 1500}, {4, 1500}});
    path.run_for(3s + phase);
    EXPECT_TRUE(path.is_reached_for(5));
    path.dead_routers = {Vni{2}, Vni{3}, Vni{4}};
    path.run_for(170ms);
    EXPECT_TRUE(path.is_reached_for(1));
    EXPECT_FALSE(path.is_reached_for(5));
    path.dead_routers.erase(Vni{3});
    path.run_for(100ms);
    EXPECT_TRUE(path.is_reached_for(5));
  }
}

TEST(Reachability, TheNodesOwnStallsAreNotCounted) {
  Path path;
  path.run_for(1s);
  const uint64_t version = path.node.version();
  path.loss_back = 1;
  for (int i = 0; i < 3; ++i) {
    path.run_for(1ms);
    path.stall(2s);
  }
  path.loss_back = 0;
  path.run_for(1s);
  EXPECT_EQ(path.node.version(), version);
}

TEST(Reachability, NoNodeReachesASwitchThatDiesOrReturnsWhileAnotherHasLostIt) {
  for (Duration phase{}; phase < 100ms; phase += 7ms) {
    Path one;
    Path other(1, phase);
    for (const double loss : {0, 1, 0}) {
      one.loss_out = other.loss_out = loss;
      for (int ms = 0; ms < 2003; ++ms) {
        one.run_for(1ms);
        other.run_for(1ms);
        ASSERT_FALSE(one.is_poor_for(1) && other.is_clean_for(1));
        ASSERT_FALSE(other.is_poor_for(1) && one.is_clean_for(1));
        ASSERT_NE((std::set{one.state(), other.state()}), (std::set{PathState::up, PathState::down}));
      }
      EXPECT_EQ(one.state(), loss == 1 ? PathState::down : PathState::up);
    }
  }
}

TEST(Reachability, ANewListKeepsTheStateOfItsSwitchesAndForgetsTheRest) {
  Path path;
  path.loss_out = 1;
  path.run_for(1s);
  path.list.mutable_switches(0)->mutable_routers(0)->set_vni(9);
  path.node.set_switches({}, path.list);
  EXPECT_TRUE(path.is_lost());
  path.node.set_switches({}, {});
  path.probes = 0;
  path.run_for(1s);
  EXPECT_EQ(path.node.find(kSwitch), nullptr);
  EXPECT_EQ(path.probes, 0);
}

TEST(PathMtu, IsFoundToTheByteAndFollowedBothWaysDespiteLoss) {
  for (const IpAddress& router : {IpAddress::from(kRouter), *IpAddress::parse("fd00::2")}) {
    Path path(4, {}, router);
    path.loss_out = path.loss_back = 0.05;
    for (const size_t underlay : {1500, 9049, 4470, 1400, 9050}) {
      path.underlay_mtu = underlay;
      path.run_for(15s);
      EXPECT_EQ(path.mtu(), underlay < 9050 ? underlay - 50 : wire::kMaxFrameBytes);
      EXPECT_TRUE(path.is_reached());
    }
  }
}

TEST(PathMtu, IsThatOfTheNarrowLinkWhicheverSourcePortTakesIt) {
  for (uint8_t port = 0; port < kSourcePorts; ++port) {
    Path path(2);
    path.underlay_mtu = 1500;
    path.narrow_port = port;
    path.run_for(40s);
    for (int look = 0; look < 40; ++look, path.run_for(1s)) ASSERT_EQ(path.mtu(), 1450) << +port;
    path.underlay_mtu = 9216;
    path.run_for(5s);
    EXPECT_EQ(path.mtu(), wire::kMaxFrameBytes);
  }
}

TEST(PathMtu, HeavyLossIsNotTakenForALimit) {
  for (const double loss : {0.3, 0.5, 0.7}) {
    Path path(2);
    path.run_for(1s);
    path.loss_out = path.loss_back = loss;
    for (int step = 0; step < 3000; ++step) {
      path.run_for(100ms);
      ASSERT_EQ(path.mtu(), wire::kMaxFrameBytes) << loss;
    }
  }
}

TEST(PathMtu, OneRouterThatIgnoresLongFramesLowersNobodysMtu) {
  Path path(2);
  path.router_mtus[Vni{1}] = 1400;
  path.run_for(1s);
  const uint64_t version = path.node.version();
  path.run_for(10s);
  EXPECT_EQ(path.mtu(), wire::kMaxFrameBytes);
  EXPECT_EQ(path.node.version(), version);
}

TEST(PathMtu, NothingIsConcludedFromRoutersThatAnswerNoPaddedProbeOrFromAnOutage) {
  Path path;
  path.router_mtus[Vni{1}] = 100;
  path.run_for(10s);
  EXPECT_EQ(path.mtu(), wire::kMaxFrameBytes);
  path.router_mtus.clear();
  for (const double loss : {0, 1, 0}) {
    path.loss_out = loss;
    path.run_for(5s);
    EXPECT_EQ(path.mtu(), wire::kMaxFrameBytes);
  }
}

TEST(PathMtu, ADeadRoutersOldResultHidesNoNewLimit) {
  Path path(2);
  path.run_for(1s);
  path.dead_routers = {Vni{1}};
  path.underlay_mtu = 1500;
  path.run_for(10s);
  EXPECT_EQ(path.mtu(), 1450);
}

TEST(PathMtu, OneCustomerCannotLowerTheMtuOfOthersWhoseProbedRoutersAreDead) {
  Path path(4);
  path.set_owners({{1, 9000}, {2, 9000}, {3, 9000}, {1, 9000}});
  path.router_mtus = {{Vni{1}, 1300}, {Vni{4}, 1300}};
  path.dead_routers = {Vni{2}, Vni{3}};
  path.run_for(10s);
  EXPECT_EQ(path.mtu(), wire::kMaxFrameBytes);
}

TEST(PathMtu, ARouterThatWasDeadIsAskedAgainWhenAnotherFallsShort) {
  Path path(2);
  path.set_owners({{1, 9000}, {2, 9000}});
  path.dead_routers = {Vni{2}};
  path.run_for(5s);
  path.dead_routers.clear();
  path.underlay_mtu = 1500;
  path.run_for(10s);
  EXPECT_EQ(path.mtu(), 1450);
}

TEST(PathMtu, ALimitThatAffectsOnlyOneCustomerNeedsNoOtherToConfirmIt) {
  Path path(2);
  path.set_owners({{1, 9000}, {2, 1400}});
  path.underlay_mtu = 1500;
  path.run_for(10s);
  EXPECT_EQ(path.mtu(), 1450);
}

// Bug G530.
TEST(Reachability, AnswersAGateByArpInTheRoundInWhichItsLastCustomerLeft) {
  Path path;
  path.node.gateways().configure(Revision{1}, {.gateways = {kRouter}});
  path.node.set_echo_address(CustomerId{1}, Ipv4Address{0x0a000064});
  path.run_for(1s);
  ASSERT_TRUE(path.node.find(kSwitch)->routers().front().is_echoed);
  path.node.set_echo_address(CustomerId{1}, std::nullopt);
  const Time asked_at = static_cast<runtime::Network&>(path).now();
  path.node.update(kSwitch, [&](SwitchPath& asked) { asked.probe_for_gate(asked_at, 0, /*credit=*/1); });
  path.run_for(2ms);
  EXPECT_GT(path.node.find(kSwitch)->answered_at(), asked_at);
}

TEST(PathMtu, OneCustomersLimitHoldsForNoOtherUntilASecondShowsIt) {
  Path path(2);
  path.set_owners({{1, 9000}, {2, 1400}});
  path.underlay_mtu = 1550;
  const auto at_host = [&](uint32_t customer) {
    Buffer bytes(path.node.mtus().encoded_bytes());
    Writer out(bytes);
    path.node.mtus().write(out);
    Reader in(bytes);
    return wire::SwitchMtus::read(in).toward(kSwitch, CustomerId{customer});
  };
  path.run_for(10s);
  EXPECT_EQ(at_host(1), 1500);
  EXPECT_EQ(at_host(3), wire::kMaxFrameBytes);
  path.set_owners({{1, 9000}, {2, 9000}});
  path.run_for(10s);
  EXPECT_EQ(at_host(3), 1500);
}

TEST(PathMtu, AHostIsReportedIfItsCircuitIsWiderThanThoseThatAreProbed) {
  for (const uint32_t first : {0, 1}) {
    Path path(2);
    path.set_owners({{first, 1500}, {2, 1500}});
    path.run_for(3s);
    EXPECT_FALSE(path.reports_host(3, 1500));
    EXPECT_TRUE(path.reports_host(3, 4000));
    EXPECT_TRUE(path.reports_host(3, 9000));
  }
}

}  // namespace
}  // namespace perch::io
