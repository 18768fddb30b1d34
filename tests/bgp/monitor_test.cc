#include <set>

#include <gtest/gtest.h>

#include "base/random.h"
#include "sim.h"

namespace perch::bgp::testing {
namespace {

// By peer and prefix, the AS path.
using Routes = std::map<std::pair<IpAddress, Prefix>, std::string>;

// Holds what RFC 7854 says that a collector would, of IPv4 peers.
class Collector : tcp::SegmentSink {
 public:
  explicit Collector(Sim& sim) {
    sim.config.site.bmp = {kAddress.v4()};
    sim.after_step = [this, &sim](const std::vector<Packet>& sent) {
      for (const Packet& packet : sent) {
        if (packet.envelope.remote == kAddress && !silent) on_packet(sim.now, packet);
      }
      while (reads && read_message()) {
      }
      tcp_.poll(sim.now, *this);
      for (const Buffer& segment : std::exchange(outbox_, {}))
        sim.speaker().on_segment(sim.now, envelope_, segment);
    };
  }

  bool reads = true;
  bool silent = false;
  Routes routes;
  std::map<Prefix, IpAddress> next_hops;  // as last announced
  std::set<IpAddress> peers;
  std::vector<std::pair<Time, Buffer>> segments;
  bool terminated = false;

  [[nodiscard]] bool is_closed() const { return tcp_.closed(); }

 private:
  static inline const IpAddress kAddress = ip("100.64.0.9");

  MutableBytes add_segment(const tcp::Tuple& /*tuple*/, size_t size) override {
    return outbox_.emplace_back(size);
  }

  void on_packet(Time now, const Packet& packet) {
    envelope_ = packet.envelope;
    segments.emplace_back(now, packet.bytes);
    const tcp::Segment segment = tcp::decode(envelope_.local, envelope_.remote, packet.bytes).value();
    if (!tcp_.closed()) {
      tcp_.on_segment(now, segment);
    } else if (auto accepted = tcp::Connection::accept(segment, {99}, {})) {
      tcp_ = *std::move(accepted);
      routes.clear();
      peers.clear();
    }
  }

  bool read_message() {
    Reader in(tcp_.readable());
    const uint8_t version = in.u8();
    const uint32_t length = in.u32();
    const uint8_t type = in.u8();
    if (!in.ok() || tcp_.readable().size() < length) return false;
    EXPECT_EQ(version, 3);
    terminated |= type == 5;
    if (type < 4) on_peer_message(type, Reader(in.take(length - 6)));
    tcp_.consume(length);
    return true;
  }

  void on_peer_message(uint8_t type, Reader in) {
    in.skip(22);
    const IpAddress peer = IpAddress::from(Ipv4Address{in.u32()});
    in.skip(16);
    EXPECT_EQ(peers.contains(peer), type != 3) << "Peer Up comes first, and once";
    if (type == 3) peers.insert(peer);
    if (type == 2) peers.erase(peer);
    if (type == 2) std::erase_if(routes, [&](const auto& route) { return route.first.first == peer; });
    if (type == 0) on_update(peer, in.rest().subspan(kHeaderBytes));
  }

  void on_update(const IpAddress& peer, Bytes body) {
    Update update;
    ASSERT_FALSE(decode_update(
        body, {{AfiSafi::ipv4, AfiSafi::ipv6, AfiSafi::vpnv4, AfiSafi::vpnv6}, true, true}, update));
    const auto each = [](const NlriList& nlri, auto action) {
      nlri.for_each_run(
          [&](VpnTag, std::span<const Prefix> prefixes) { std::ranges::for_each(prefixes, action); });
    };
    for (const NlriList& nlri : update.withdrawn)
      each(nlri, [&](const Prefix& p) { routes.erase({peer, p}); });
    for (const Announcement& announced : update.announced) {
      each(announced.nlri, [&](const Prefix& p) {
        next_hops[p] = announced.next_hop;
        routes[{peer, p}] = routing::to_string(update.attributes.as_path);
      });
    }
  }

  tcp::Connection tcp_;
  Envelope envelope_;
  std::vector<Buffer> outbox_;
};

struct Scene {
  Sim sim;
  Collector collector{sim};
  Routes sent;  // in the sessions that are up

  void announce(FakeRouter& router, std::span<const Prefix> prefixes, config::Asn origin) {
    const routing::Attributes attributes = from_backbone({65001, origin});
    router.announce(prefixes, attributes);
    for (const Prefix& each : prefixes)
      sent[{router.envelope.remote, each}] = routing::to_string(attributes.as_path);
  }

  // One route to an UPDATE, which makes much to queue.
  void churn(Random& random) {
    FakeRouter& router = sim.routers[random.below(sim.routers.size())];
    if (!router.established) return;
    if (random.below(25) == 0) {
      router.close();
      std::erase_if(sent, [&](const auto& route) { return route.first.first == router.envelope.remote; });
      return;
    }
    for (const Prefix& each : many_prefixes(random.below(600), random.below(1000))) {
      if (random.below(4) != 0) {
        announce(router, {&each, 1}, 1 + random.below(1000));
      } else {
        router.withdraw(to_string(each));
        sent.erase({router.envelope.remote, each});
      }
    }
  }

  nlohmann::json status() { return sim.speaker().describe_monitor(); }
};

std::vector<std::pair<Time, Buffer>> play_stalls_and_flaps(uint64_t seed, bool moving) {
  Scene scene;
  scene.sim.start();
  Random random{seed};
  for (int step = 0; step < 200; ++step) {
    scene.collector.reads = step % 70 > 55;
    scene.churn(random);
    scene.sim.run_for(static_cast<int>(1 + random.below(20)) * 1ms);
    if (moving && step % 3 == 0) scene.sim.move();
    EXPECT_LT(scene.status()["queued_bytes"], 530'000);
  }
  scene.collector.reads = true;
  scene.sim.run_for(10s);
  EXPECT_TRUE(scene.collector.routes == scene.sent) << "seed " << seed;
  EXPECT_GT(scene.status()["overruns"], 0);
  EXPECT_EQ(scene.status()["connections"], 1);
  EXPECT_EQ(scene.status()["state"], "in_step");
  return scene.collector.segments;
}

TEST(Monitor, ACollectorThatStallsEndsUpRightAndCannotTellThatTheSandboxMoves) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    EXPECT_TRUE(play_stalls_and_flaps(seed, false) == play_stalls_and_flaps(seed, true)) << "seed " << seed;
  }
}

TEST(Monitor, ACollectorThatComesLateIsSentWhatIsThere) {
  Scene scene;
  scene.collector.silent = true;
  scene.sim.start();
  scene.announce(scene.sim.ce(0), many_prefixes(500), 7);
  scene.announce(scene.sim.reflector(0), many_prefixes(500), 8);
  scene.sim.run_for(100s);
  EXPECT_EQ(scene.sim.ce(1).routes.size(), 500);
  EXPECT_EQ(scene.status()["state"], "connecting");

  scene.collector.silent = false;
  scene.sim.run_for(60s);
  EXPECT_TRUE(scene.collector.routes == scene.sent);
}

TEST(Monitor, ARestartEndsTheConnectionThatTheCollectorStillHas) {
  Scene scene;
  scene.sim.start();
  scene.announce(scene.sim.ce(0), many_prefixes(5), 7);
  scene.sim.settle();
  scene.sim.crash(1s, /*with_copy=*/false);
  scene.sim.run_for(5s);
  EXPECT_TRUE(scene.collector.routes.empty());
  EXPECT_EQ(scene.collector.peers.size(), 5);
}

TEST(Monitor, TakingTheCollectorOutOfTheConfigSaysSoAndLeavesNothing) {
  Scene scene;
  Sim without;
  scene.sim.start();
  without.start();
  scene.sim.config.site.bmp.reset();
  scene.sim.reconfigure();
  scene.sim.run_for(15s);
  without.run_for(15s);
  EXPECT_TRUE(scene.collector.terminated);
  EXPECT_EQ(scene.sim.speaker().summary().memory_bytes, without.speaker().summary().memory_bytes);
  EXPECT_EQ(scene.sim.ce(0).sessions, 1);
}

TEST(Monitor, ARouteThatOutgrowsAnUpdateIsReportedAllTheSame) {
  Scene scene;
  scene.sim.ce(0).open.four_byte_as = false;
  scene.sim.start();
  scene.sim.ce(0).announce(many_prefixes(3), via_ases(std::vector<config::Asn>(1500, 65001)));
  scene.sim.run_for(1s);
  ASSERT_EQ(scene.sim.table().routes(), 3);
  EXPECT_EQ(scene.collector.routes.size(), 3);
}

TEST(Monitor, GivesUpACollectorThatIsSilentButNotOneThatIsSlow) {
  Scene scene;
  scene.sim.start();
  scene.collector.reads = false;
  for (const Prefix& each : many_prefixes(3000)) scene.announce(scene.sim.ce(0), {&each, 1}, 7);
  scene.sim.run_for(100s);
  EXPECT_EQ(scene.status()["state"], "catching_up");
  scene.collector.silent = true;
  scene.sim.run_for(32s);
  EXPECT_EQ(scene.status()["state"], "connecting");
}

TEST(Monitor, ASandboxThatShutsDownResetsACollectorThatDoesNotRead) {
  Scene scene;
  scene.sim.start();
  scene.collector.reads = false;
  for (const Prefix& each : many_prefixes(3000)) scene.announce(scene.sim.ce(0), {&each, 1}, 7);
  scene.sim.run_for(5s);
  scene.sim.speaker().shut_down(scene.sim.now);
  scene.sim.run_for(4s);
  EXPECT_FALSE(scene.sim.speaker().has_taken_leave());
  scene.sim.run_for(2s);
  EXPECT_TRUE(scene.sim.speaker().has_taken_leave());
  EXPECT_TRUE(scene.collector.is_closed());
}

TEST(Monitor, ReportsVpnRoutesWithTheirIpv6NextHop) {
  const IpAddress next_hop = ip("2001:db8:ffff::9");
  // By hand, as the fake router shares the monitor's writer.
  const auto announcement = [](const std::string& afi) {
    const std::string attributes =
        "400101 00  400200  400504 00000064  c01008 0002fbf400000007  800e2b" + afi +
        "80 18 0000000000000000 20010db8ffff00000000000000000009 00  68 000641 0000fbf400000009 2001";
    return message(MessageType::update, update_body("", attributes, ""));
  };
  for (const bool comes_late : {false, true}) {
    Scene scene;
    scene.collector.silent = comes_late;
    scene.sim.start();
    scene.sim.run_for(5s);
    for (const char* afi : {"0001", "0002"}) scene.sim.reflector(0).send(announcement(afi));
    scene.sim.run_for(5s);
    scene.collector.silent = false;
    scene.sim.run_for(60s);
    EXPECT_EQ(scene.collector.next_hops[prefix("32.1.0.0/16")], next_hop);
    EXPECT_EQ(scene.collector.next_hops[prefix("2001::/16")], next_hop);
  }
}

TEST(Monitor, IsNotToldOfAnotherVpnsRoutes) {
  Scene scene;
  scene.sim.start();
  scene.announce(scene.sim.reflector(0), many_prefixes(5), 7);
  scene.sim.run_for(5s);
  ASSERT_EQ(scene.collector.routes.size(), 5);
  routing::Attributes foreign = from_backbone();
  foreign.extended_communities = {extended("target:64500:8")};
  scene.sim.reflector(0).announce(many_prefixes(10), foreign);
  scene.sim.run_for(1s);
  EXPECT_EQ(scene.collector.routes, Routes());
}

TEST(Monitor, ForgetsTheRoutesOfASubnetThatHasLeftTheCircuit) {
  Scene scene;
  std::vector<Prefix>& addresses = scene.sim.config.customer.circuits[0].addresses;
  addresses.push_back(prefix("192.0.2.1/24"));
  FakeRouter& router = scene.sim.ce(0);
  router.open.route_refresh = false;
  scene.sim.start();
  scene.announce(router, many_prefixes(5), 7);
  router.next_hops.ipv4 = ip("192.0.2.7");
  router.announce(many_prefixes(20'000, 100), via_ases({65001}));
  scene.sim.run_for(10s);
  ASSERT_EQ(scene.collector.routes.size(), 20'005);
  addresses.pop_back();
  scene.sim.reconfigure();
  scene.sim.run_for(10s);
  ASSERT_EQ(scene.collector.routes.size(), 5);
  EXPECT_EQ(scene.collector.routes, scene.sent);
  EXPECT_EQ(router.sessions, 1);
}

TEST(Monitor, ForgetsTheRoutesOfATargetThatIsNoLongerImported) {
  Scene scene;
  auto& targets = scene.sim.config.customer.vpn.import_targets;
  targets.push_back(extended("target:64500:8"));
  scene.sim.start();
  routing::Attributes other = from_backbone();
  other.extended_communities = {targets.back()};
  scene.sim.reflector(0).announce(many_prefixes(20'000, 100), other);
  scene.announce(scene.sim.reflector(0), many_prefixes(5), 7);
  scene.sim.run_for(10s);
  ASSERT_EQ(scene.collector.routes.size(), 20'005);
  targets.pop_back();
  scene.sim.reconfigure();
  scene.sim.run_for(10s);
  ASSERT_EQ(scene.collector.routes.size(), 5);
  EXPECT_EQ(scene.collector.routes, scene.sent);
}

}  // namespace
}  // namespace perch::bgp::testing
