#include <gtest/gtest.h>

#include "base/random.h"
#include "sim.h"

namespace perch::bgp::testing {
namespace {

TEST(Session, ComesUpAtOnceWithEveryPeer) {
  Sim sim;
  sim.speaker().restart(sim.now, std::nullopt);
  sim.run_for(10ms);
  EXPECT_EQ(sim.speaker().summary().established, 5);
  EXPECT_FALSE(sim.speaker().summary().recovering);
  EXPECT_TRUE(sim.ce(0).has_end_of_rib(AfiSafi::ipv6));
  EXPECT_TRUE(sim.reflector(1).has_end_of_rib(AfiSafi::vpnv4));
  EXPECT_EQ(sim.peer(sim.ce(0))["state"], "Established");
}

TEST(Session, SaysNothingUntilItIsStarted) {
  Sim sim;
  sim.after_step = [](const std::vector<Packet>& sent) { EXPECT_TRUE(sent.empty()); };
  sim.ce(0).connect();
  sim.reconfigure();
  sim.run_for(10s);
}

TEST(Session, SendsKeepalivesAtAQuarterOfTheShorterHoldTimeOnOneBeat) {
  Sim sim;
  for (FakeRouter& router : sim.routers) router.open.hold_s = 4;
  sim.start();
  sim.run_for(60s);
  EXPECT_NEAR(sim.ce(0).keepalives.size(), 61, 1);
  EXPECT_EQ(sim.ce(0).keepalives.back(), sim.reflector(0).keepalives.back());
  EXPECT_EQ(sim.ce(0).sessions, 1);
}

TEST(Session, EndsWhenThePeerIsSilentForTheHoldTime) {
  Sim sim;
  sim.start();
  sim.ce(0).announce("198.51.100.0/24");
  sim.settle();
  sim.ce(0).silent = true;
  sim.run_for(8900ms);
  EXPECT_TRUE(sim.ce(1).has("198.51.100.0/24"));
  sim.run_for(200ms);
  EXPECT_FALSE(sim.ce(1).has("198.51.100.0/24"));
  EXPECT_EQ(sim.peer(sim.ce(0))["last_error"], "sent: hold timer expired");

  sim.ce(0).silent = false;
  sim.run_for(2s);
  EXPECT_EQ(sim.ce(0).sessions, 2);
}

TEST(Session, SaysNoMoreOnAnOldConnectionOnceTheNextIsEstablished) {
  Sim sim;
  sim.start();
  FakeRouter& router = sim.ce(0);
  const auto old_port = sim.peer(router)["session"]["local_port"].get<uint16_t>();
  router.resets_strangers = false;
  router.silent = true;
  sim.run_for(9500ms);
  router.silent = false;
  router.connect();
  sim.settle();
  ASSERT_EQ(router.sessions, 2);
  ASSERT_TRUE(router.notifications.empty()) << "the old session's last words never arrived";

  int late_segments = 0;
  sim.after_step = [&](const std::vector<Packet>& sent) {
    for (const auto& [envelope, bytes] : sent) {
      late_segments += tcp::decode(envelope.local, envelope.remote, bytes)->tuple.remote_port == old_port;
    }
  };
  sim.run_for(15s);
  EXPECT_EQ(late_segments, 0);
  EXPECT_EQ(sim.peer(router)["resets"], 1);
}

TEST(Session, RefusesACustomersRouterThatOffersAHoldTimeOfZero) {
  Sim sim;
  sim.ce(0).open.hold_s = 0;
  sim.start();
  EXPECT_EQ(sim.ce(0).last_notification(), "unacceptable hold time");
  EXPECT_EQ(sim.ce(0).sessions, 0);
}

TEST(Session, GivesThePeerAWholeHoldTimeAfterAFailover) {
  Sim sim;
  sim.start();
  sim.ce(0).silent = true;
  sim.run_for(7s);
  sim.speaker().resume(sim.now, 7s);
  sim.run_for(8s);
  EXPECT_EQ(sim.peer(sim.ce(0))["resets"], 0);
}

TEST(Session, ExcusesAPeerForAnOutageThatOnlyItsOwnTimersShow) {
  Sim sim;
  sim.start();
  sim.ce(0).silent = true;
  sim.now += 7s;
  sim.speaker().resume(sim.now, 0s);
  sim.run_for(8s);
  EXPECT_EQ(sim.peer(sim.ce(0))["resets"], 0);
}

TEST(Session, EndsWithASilentPeerThoughBriefFaultsRecur) {
  Sim sim;
  sim.start();
  sim.ce(0).announce("198.51.100.0/24");
  sim.settle();
  sim.ce(0).silent = true;
  for (int fault = 0; fault < 5; ++fault) {
    sim.run_for(2s);
    sim.now += 100ms;
    sim.speaker().resume(sim.now, 100ms);
  }
  sim.run_for(100ms);
  EXPECT_FALSE(sim.ce(1).has("198.51.100.0/24"));
  EXPECT_EQ(sim.peer(sim.ce(1))["resets"], 0);
}

TEST(Session, LooksForKeepalivesAfterAPauseBeforeItBlamesThePeer) {
  Sim sim;
  sim.start();
  sim.ce(0).silent = true;
  sim.now += 10s;
  sim.run_for(2s);
  EXPECT_EQ(sim.peer(sim.ce(0))["resets"], 1);
  EXPECT_EQ(sim.peer(sim.ce(1))["resets"], 0);
}

TEST(Session, RefusesAnOpenThatDoesNotFit) {
  Sim sim;
  sim.ce(0).open.asn = 65099;
  sim.ce(1).open.families = {AfiSafi::vpnv4};
  sim.reflector(0).open.router_id = *sim.config.customer.identity.address;
  sim.reflector(1).open.hold_s = 0;
  sim.start();
  EXPECT_EQ(sim.reflector(1).last_notification(), "unacceptable hold time");
  EXPECT_EQ(sim.ce(0).last_notification(), "bad peer AS");
  EXPECT_EQ(sim.ce(1).last_notification(), "unsupported capability");
  EXPECT_EQ(sim.reflector(0).last_notification(), "bad BGP identifier");
  EXPECT_EQ(sim.speaker().summary().established, 1);

  sim.run_for(60s);
  EXPECT_LT(sim.ce(0).notifications.size(), 25) << "it backs off";
}

TEST(Session, AnswersAMessageOutOfTurnOrOutOfStep) {
  Sim sim;
  sim.ce(0).sends_open = false;
  sim.start();
  sim.ce(0).send(message(MessageType::keepalive, {}));
  sim.ce(1).send(message(MessageType::open, hex("04 fdea 00b4 0a000102 00")));
  sim.ce(2).send(Buffer(19, 0));
  sim.settle();
  EXPECT_EQ(sim.ce(0).last_notification(), "unexpected message in OpenSent");
  EXPECT_EQ(sim.ce(1).last_notification(), "unexpected message in Established");
  EXPECT_EQ(sim.ce(2).last_notification(), "connection not synchronised");
}

TEST(Session, WaitsForThePeerWhenPassive) {
  Sim sim;
  sim.neighbour(0).passive = true;
  sim.start();
  EXPECT_EQ(sim.peer(sim.ce(0))["state"], "Active");
  sim.ce(0).connect();
  sim.settle();
  EXPECT_TRUE(sim.ce(0).established);
}

TEST(Session, IsNotDisturbedByASecondConnection) {
  Sim sim;
  sim.ce(1).open.graceful_restart.reset();
  sim.start();
  sim.routers.push_back(FakeRouter(sim.ce(0).envelope, sim.ce(0).open));
  sim.routers.back().sends_open = false;  // a port scan
  sim.routers.push_back(FakeRouter(sim.ce(1).envelope, sim.ce(1).open));
  for (FakeRouter& router : sim.routers) router.resets_strangers = false;
  sim.routers[5].connect();
  sim.routers[6].connect();
  sim.run_for(30s);
  EXPECT_EQ(sim.routers[6].last_notification(), "connection collision");
  EXPECT_EQ(sim.peer(sim.ce(0))["resets"], 0);
  EXPECT_EQ(sim.peer(sim.ce(1))["resets"], 0);
}

TEST(Session, NeedsTheRightMd5Password) {
  Sim sim;
  sim.neighbour(0).md5_password = sim.neighbour(1).md5_password = sim.ce(0).md5_password = "secret";
  sim.ce(1).md5_password = "guess";
  sim.start();
  sim.ce(1).connect();
  sim.settle();
  EXPECT_TRUE(sim.ce(0).established);
  EXPECT_FALSE(sim.ce(1).established);
  EXPECT_EQ(sim.peer(sim.ce(1))["counters"]["bad_signatures"], 1);
}

TEST(Session, ShowsALastErrorWithItsAgeAndOnlyWhileItIsTheCause) {
  Sim sim;
  FakeRouter& router = sim.ce(0);
  sim.start();
  router.notify({ErrorCode::administrative_reset});
  router.open.asn = 65099;
  sim.run_for(20s);
  EXPECT_EQ(sim.peer(router)["last_error"], "sent: bad peer AS");

  sim.neighbour(0).asn = 65099;
  sim.neighbour(0).md5_password = "secret";
  router.md5_password = "guess";
  sim.reconfigure();
  EXPECT_NE(sim.peer(router)["last_error"], "sent: bad peer AS");
  router.connect();
  sim.run_for(40s);
  EXPECT_EQ(sim.peer(router)["last_error"], "the peer's MD5 password differs");

  router.md5_password = "secret";
  router.connect();
  sim.settle();
  sim.move();
  ASSERT_TRUE(router.established);
  EXPECT_EQ(sim.peer(router)["last_error"], "received: administrative reset");
  EXPECT_NEAR(sim.peer(router).value("last_error_age_s", 0.0), 60, 1);
}

TEST(Session, WithTtlSecurityHearsOnlyADirectNeighbour) {
  Sim sim;
  sim.neighbour(0).ttl_security = sim.neighbour(1).ttl_security = true;
  sim.ce(1).envelope.ttl = sim.ce(2).envelope.ttl = 254;
  sim.start();
  EXPECT_TRUE(sim.ce(0).established);
  EXPECT_FALSE(sim.ce(1).established);
  EXPECT_TRUE(sim.ce(2).established);
  EXPECT_GT(sim.peer(sim.ce(1))["counters"]["bad_ttls"], 0);
  EXPECT_EQ(sim.peer(sim.ce(1))["last_error"], "the peer's TTL fails ttl_security");
}

TEST(Session, EndsWhenThePeerStopsReading) {
  Sim sim;
  sim.neighbour(1).send_hold_s = 20;
  sim.start();
  sim.ce(1).reads = false;
  sim.ce(0).announce(many_prefixes(100'000), via_ases({65001}));
  sim.run_for(19s);
  EXPECT_EQ(sim.ce(2).routes.size(), 100'000) << "the others do not wait for it";
  EXPECT_LT(sim.speaker().summary().memory_bytes, 100'000);
  EXPECT_EQ(sim.peer(sim.ce(1))["resets"], 0);
  sim.run_for(3s);
  EXPECT_EQ(sim.peer(sim.ce(1))["last_error"], "sent: send hold timer expired");
}

PeerKey key_of(Sim& sim, size_t ce) { return {sim.ce(ce).envelope.circuit, sim.neighbour(ce).address}; }

TEST(Session, FallsWithBfdAndKeepsNoRoutes) {
  Sim sim;
  sim.ce(0).open.graceful_restart->notification = true;
  sim.start();
  sim.ce(0).announce("198.51.100.0/24");
  sim.settle();
  sim.speaker().on_bfd(sim.now, key_of(sim, 0), false);
  sim.settle();
  EXPECT_EQ(sim.ce(0).last_notification(), "BFD down (hard reset)");
  EXPECT_FALSE(sim.routes("198.51.100.1"));
}

TEST(Session, ComesBackWithBfdOrAfterAWhileWithoutIt) {
  Sim sim;
  sim.start();
  for (const size_t n : {0, 1}) sim.speaker().on_bfd(sim.now, key_of(sim, n), false);
  sim.run_for(2s);
  EXPECT_EQ(sim.speaker().summary().established, 3);
  sim.speaker().on_bfd(sim.now, key_of(sim, 0), true);
  sim.settle();
  EXPECT_TRUE(sim.ce(0).established);
  EXPECT_FALSE(sim.ce(1).established);
  sim.run_for(3s);
  EXPECT_TRUE(sim.ce(1).established);
}

TEST(Session, TakesLeaveWhenTheCustomerIsDeleted) {
  Sim sim;
  sim.start();
  sim.speaker().shut_down(sim.now);
  sim.run_for(30s);
  for (const FakeRouter& router : sim.routers) {
    EXPECT_EQ(router.last_notification(), "peer de-configured");
    EXPECT_FALSE(router.established);
  }
  EXPECT_EQ(sim.speaker().next_deadline(), kNever);
}

// Two speakers with one circuit between them, which delays and loses segments at random.
class Pair {
 public:
  explicit Pair(uint64_t seed) : random_{seed}, edges_{Edge(side(0), seed), Edge(side(1), ~seed)} {}

  Edge& edge(size_t index) { return edges_[index]; }
  [[nodiscard]] Time now() const { return now_; }

  void run_for(Duration duration, double loss) {
    for (const Time end = now_ + duration; now_ < end; now_ += 1ms) {
      for (const size_t side : {0, 1}) {
        std::vector<Packet> arrived;
        for (auto& wire = wires_[side]; !wire.empty() && wire.begin()->first <= now_;
             wire.erase(wire.begin())) {
          arrived.push_back(wire.begin()->second);
        }
        for (Packet& packet : edges_[side].step(now_, arrived)) {
          std::swap(packet.envelope.local, packet.envelope.remote);
          if (!random_.chance(loss)) wires_[1 - side].emplace(now_ + random_.below(4) * 1ms, packet);
        }
      }
    }
  }

 private:
  static config::Router side(uint32_t n) {
    config::Router router = default_config();
    router.site.asn = 65001 + n;
    router.site.reflectors.clear();
    config::Customer& customer = router.customer;
    customer.identity.address->value += n;
    customer.circuits = {{.addresses = {prefix(fmt::format("10.0.0.{}/24", 1 + n))}}};
    customer.neighbours = {{ip(fmt::format("10.0.0.{}", 2 - n)), 65002 - n, {}, 9, "all", "all"}};
    customer.static_routes = {{prefix(fmt::format("172.16.{}.0/24", n))}};
    return router;
  }

  Random random_;
  Time now_{};
  std::array<Edge, 2> edges_;
  std::array<std::multimap<Time, Packet>, 2> wires_;
};

TEST(Collision, LeavesOneSessionAndNeverResetsIt) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    Pair pair(seed);
    const double loss = seed % 2 == 0 ? 0 : 0.1;
    pair.edge(seed % 3 % 2).speaker().restart(pair.now(), std::nullopt);
    pair.run_for(seed % 11 * 1ms, loss);
    pair.edge(1 - seed % 3 % 2).speaker().restart(pair.now(), std::nullopt);
    pair.run_for(5s, loss);
    for (const size_t side : {0, 1}) {
      const nlohmann::json peer = pair.edge(side).speaker().describe_peers(pair.now())["peers"][0];
      ASSERT_TRUE(peer["state"] == "Established" && peer["resets"] == 0 && peer["accepted"] == 1)
          << "seed " << seed << ": " << peer;
    }
  }
}

}  // namespace
}  // namespace perch::bgp::testing
