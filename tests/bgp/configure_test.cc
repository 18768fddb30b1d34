#include <gmock/gmock.h>

#include "sim.h"

namespace perch::bgp::testing {
namespace {

using ::testing::ElementsAre;

config::Policy all_but(std::string_view range) {
  const config::Term reject{.match = {.prefixes = {*config::parse_prefix_range(range)}},
                            .action = config::Action::reject};
  return {"some", {reject, {}}};
}

Buffer membership(bool wanted, std::string_view target) {
  const std::string nlri = fmt::format("60 0000fbf4 0002fbf4{}", target);
  return update_body("",
                     wanted ? "900e0016 000184 04 64408001 00" + nlri + "400101 00 400200 400504 00000064"
                            : "900f0010 000184" + nlri,
                     "");
}

TEST(Configure, SendsOnlyWhatAPolicyChangesAndSaysWhenItIsInEffect) {
  Sim sim;
  sim.start();
  sim.ce(0).announce(many_prefixes(50'000), via_ases({65001}));
  sim.run_for(2s);

  for (std::string* policy : {&sim.neighbour(1).export_policy, &sim.neighbour(0).import_policy}) {
    const size_t before = sim.ce(1).withdrawn;
    sim.config.customer.policies = {{"all", {{}}},
                                    all_but(before == 0 ? "20.150.0.0/16 le 24" : "20.160.0.0/16 le 24")};
    *policy = "some";
    sim.configure(sim.now);
    EXPECT_NE(sim.speaker().summary().revision, sim.config.revision);
    for (int ms = 0; ms < 5000 && sim.speaker().summary().revision != sim.config.revision; ++ms)
      sim.run_for(1ms);
    EXPECT_EQ(sim.speaker().summary().revision, sim.config.revision);
    sim.run_for(5ms);
    EXPECT_EQ(sim.ce(1).withdrawn, before + 256);
  }
  EXPECT_EQ(sim.reflector(0).withdrawn, 256);
  for (const FakeRouter& router : sim.routers) {
    EXPECT_EQ(router.sessions, 1);
    EXPECT_EQ(router.redundant, 0);
  }
}

TEST(Configure, IsInEffectInTheEndThoughAPeerDoesNotRead) {
  Sim sim;
  sim.start();
  sim.ce(0).announce(many_prefixes(100'000), via_ases({65001}));
  sim.run_for(3s);
  sim.ce(1).reads = false;
  sim.neighbour(1).remove_private_as = true;
  sim.configure(sim.now);
  sim.run_for(9s);
  EXPECT_NE(sim.speaker().summary().revision, sim.config.revision);
  sim.run_for(2s);
  EXPECT_EQ(sim.speaker().summary().revision, sim.config.revision);

  sim.ce(1).reads = true;
  sim.run_for(5s);
  EXPECT_EQ(sim.ce(1).announced, 200'000);
}

TEST(Configure, ResetsOnlyForWhatASessionCannotChange) {
  Sim sim;
  sim.start();
  sim.neighbour(0).hold_s = 30;
  sim.neighbour(0).ttl_security = sim.neighbour(0).passive = true;
  sim.neighbour(1).asn = sim.ce(1).open.asn = 65050;
  sim.neighbour(2).families = {Family::ipv4};
  sim.reconfigure();
  sim.run_for(1s);
  EXPECT_EQ(sim.ce(0).sessions, 1);
  EXPECT_EQ(sim.ce(1).last_notification(), "other configuration change");
  EXPECT_EQ(sim.ce(2).sessions, 2);
  EXPECT_EQ(sim.speaker().summary().established, 5);
}

TEST(Configure, ChangesAnMd5PasswordUnderALiveSession) {
  Sim sim;
  sim.neighbour(0).md5_password = sim.ce(0).md5_password = "old";
  sim.start();
  sim.neighbour(0).md5_password = "new";
  sim.reconfigure();
  sim.run_for(3s);
  sim.ce(0).change_password("new");
  sim.run_for(30s);
  EXPECT_TRUE(sim.ce(0).established);
  EXPECT_EQ(sim.ce(0).sessions, 1);
  EXPECT_GT(sim.peer(sim.ce(0))["counters"]["bad_signatures"], 0);
}

TEST(Configure, SignsACeaseWithThePasswordOfItsSession) {
  Sim sim;
  sim.neighbour(0).md5_password = sim.ce(0).md5_password = "old";
  sim.start();
  sim.neighbour(0).md5_password = "new";
  sim.neighbour(0).asn = 65050;
  sim.reconfigure();
  sim.run_for(1s);
  EXPECT_EQ(sim.ce(0).last_notification(), "other configuration change");
}

TEST(Configure, MarksTheCountersOfANeighbourThatComesBack) {
  Sim sim;
  sim.start();
  const auto id_of = [&](size_t n) { return sim.peer(sim.ce(n)).at("discontinuity_id").get<uint32_t>(); };
  const uint32_t staying = id_of(0);
  const uint32_t leaving = id_of(2);
  const auto neighbours = sim.config.customer.neighbours;
  sim.config.customer.neighbours.pop_back();
  sim.reconfigure();
  sim.run_for(1s);
  sim.config.customer.neighbours = neighbours;
  sim.reconfigure();
  sim.move();
  EXPECT_EQ(id_of(0), staying);
  EXPECT_NE(id_of(2), leaving);
}

TEST(Configure, RemovesShutsDownAndBringsBackNeighbours) {
  Sim sim;
  sim.start();
  sim.ce(0).announce("20.0.0.0/24");
  sim.ce(2).announce("20.0.2.0/24");
  sim.settle();
  const config::Router original = sim.config;
  sim.neighbour(0).shutdown = true;
  sim.config.customer.neighbours.pop_back();
  sim.reconfigure();
  EXPECT_EQ(sim.ce(0).last_notification(), "administrative shutdown");
  EXPECT_EQ(sim.ce(2).last_notification(), "peer de-configured");
  EXPECT_TRUE(sim.reflector(0).routes.empty());

  sim.move();
  sim.ce(0).connect();
  sim.ce(2).connect();
  sim.run_for(1s);
  EXPECT_EQ(sim.speaker().summary().established, 3);
  sim.config.customer = original.customer;
  sim.reconfigure();
  sim.run_for(200ms);
  EXPECT_EQ(sim.speaker().summary().established, 5);
}

TEST(Configure, SendsRoutesAgainWhenOurNextHopChanges) {
  Sim sim;
  sim.start();
  sim.ce(0).announce("2001:db8:aa::/48");
  sim.settle();
  sim.config.customer.circuits[1].addresses[1] = prefix("2001:db8:1::9/64");
  sim.reconfigure();
  EXPECT_EQ(sim.ce(1).route("2001:db8:aa::/48").next_hop, ip("2001:db8:1::9"));
  EXPECT_EQ(sim.ce(1).sessions, 1);
}

TEST(Configure, AsksEachReflectorForNewTargetsInTheWayThatItKnows) {
  Sim sim;
  sim.reflector(0).open.families.add(AfiSafi::rt_constraint);
  sim.start();
  EXPECT_EQ(sim.reflector(0).updates.at(0), membership(true, "00000007"));
  EXPECT_EQ(sim.reflector(0).end_of_ribs.at(0), AfiSafi::rt_constraint);
  sim.reflector(1).announce("20.0.0.0/24", from_backbone());
  sim.settle();

  sim.reflector(0).updates.clear();
  sim.config.customer.vpn.import_targets = {extended("target:64500:8")};
  sim.reconfigure();
  EXPECT_THAT(sim.reflector(0).updates,
              ElementsAre(membership(true, "00000008"), membership(false, "00000007")));
  EXPECT_THAT(sim.reflector(0).refreshes, ElementsAre(AfiSafi::vpnv4, AfiSafi::vpnv6));
  EXPECT_THAT(sim.reflector(1).refreshes, ElementsAre(AfiSafi::vpnv4, AfiSafi::vpnv6));
  EXPECT_FALSE(sim.routes("20.0.0.1"));
}

// Tables cross in both directions while a policy changes, a peer restarts and the sandbox recovers.
std::vector<Packet> eventful_run(bool moving) {
  Sim sim;
  sim.neighbour(0).md5_password = sim.ce(0).md5_password = "secret";
  std::vector<Packet> trace;
  sim.after_step = [&](const std::vector<Packet>& sent) {
    trace.insert(trace.end(), sent.begin(), sent.end());
    if (moving) sim.move();
  };
  const auto feed = [&] {
    for (uint32_t n = 0; n < 300; ++n) {
      sim.ce(0).announce(many_prefixes(7, 7 * n), via_ases({65001, 1 + n}));
      sim.reflector(n % 2).announce(many_prefixes(5, 1500 + 5 * n), from_backbone({1 + n}));
    }
  };
  sim.start();
  feed();
  sim.run_for(3ms);
  sim.config.customer.policies.push_back(all_but("20.1.0.0/16 le 24"));
  sim.neighbour(1).export_policy = sim.neighbour(0).import_policy = "some";
  sim.reconfigure();
  sim.ce(0).close();
  sim.run_for(1s);
  sim.crash(1s, true);
  feed();
  for (FakeRouter& router : sim.routers) router.send_end_of_rib();
  sim.run_for(10s);
  EXPECT_EQ(sim.ce(2).routes.size(), 3000 - 256);
  return trace;
}

TEST(Copy, MadeAtEveryStepSendsTheVerySameSegments) {
  EXPECT_TRUE(eventful_run(true) == eventful_run(false));
}

TEST(Copy, IsRefusedIfItIsCutShortOrOfAnotherConfig) {
  Sim sim;
  sim.start();
  const Buffer saved = save(sim.speaker());
  const auto loads = [&](Bytes bytes) {
    Speaker copy(sim.table(), std::make_shared<const config::Packed>(sim.config), 0);
    Loader loader(bytes);
    loader(copy);
    return loader.ok();
  };
  EXPECT_TRUE(loads(saved));
  for (size_t size = 0; size < saved.size(); ++size) EXPECT_FALSE(loads(Bytes(saved).first(size)));
  sim.config.customer.neighbours.pop_back();
  EXPECT_FALSE(loads(saved));
}

TEST(Configure, ALowerMtuLimitsTheSegmentsOfASessionThatIsUp) {
  Sim sim;
  sim.start();
  sim.config.customer.circuits[0].mtu = 1280;
  sim.reconfigure();
  size_t largest = 0;
  sim.after_step = [&](const std::vector<Packet>& sent) {
    for (const Packet& packet : sent) {
      if (packet.envelope.remote == sim.ce(0).envelope.remote)
        largest = std::max(largest, packet.bytes.size());
    }
  };
  for (int n = 0; n < 250; ++n)
    sim.ce(1).announce(fmt::format("20.0.{}.0/24", n), via_ases({65002, 1000u + n}));
  sim.run_for(1s);
  EXPECT_EQ(largest, 1280u - 20);
  EXPECT_EQ(sim.ce(0).routes.size(), 250u);
  EXPECT_EQ(sim.ce(0).sessions, 1);
}

}  // namespace
}  // namespace perch::bgp::testing
