#include <set>

#include <gmock/gmock.h>

#include "net/vpn.h"
#include "sandbox/seal.h"
#include "tcp/segment.h"

namespace perch::test {
namespace {

using nlohmann::json;
using testing::HasSubstr;

class Sandbox : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(vpn.run_until([&] { return vpn.converged(); }, 3s));
    vpn.west.start_shadow(4096);
    vpn.run_for(3s);
    ASSERT_TRUE(vpn.west.has_shadow());
    vpn.tap = [this](const Sent& frame) {
      const auto packet = wire::parse_ip(frame.ethernet());
      const bool opens =
          packet && packet->protocol == wire::Protocol::tcp && (packet->payload[13] & 0x02) != 0;
      if (opens && frame.ethernet().source == mac(2)) ++connections_opened;
    };
  }

  // The fewest routes that the far branch has at any moment.
  uint64_t fewest_routes_afar(Duration duration) {
    uint64_t fewest = UINT64_MAX;
    for (const Time end = vpn.now + duration; vpn.now < end; vpn.run_round()) {
      fewest = std::min(fewest, vpn.branch(0).owner().summary().routes);
    }
    return fewest;
  }

  std::vector<Buffer> withhold_journal(Duration duration) {
    std::vector<Buffer> batches;
    vpn.west.divert_journal = [&](Buffer batch) { batches.push_back(std::move(batch)); };
    vpn.run_for(duration);
    vpn.west.divert_journal = nullptr;
    return batches;
  }

  std::string error_of(std::string_view what, const json& arguments) {
    const auto answer = vpn.west.owner().query(vpn.now, what, arguments);
    return answer ? "" : answer.error().message;
  }

  static constexpr uint64_t kWesternRoutes = 300 + 1 + 2;
  Vpn vpn{{.routes = 300}};
  size_t connections_opened = 0;
};

TEST_F(Sandbox, CarriesBothFamiliesBetweenBranchesAndAcrossTheBackbone) {
  for (const Family family : kFamilies) {
    for (const Sent& frame : {vpn.packet(0, 1, family), vpn.packet(1, 0, family), vpn.packet(1, 2, family)})
      vpn.inject(frame);
  }
  vpn.run_for(10ms);
  for (const uint8_t branch : {0, 1, 2}) EXPECT_EQ(vpn.arrived(branch), 2u);
}

TEST_F(Sandbox, DoesNotJournalWhatItForwards) {
  Capture out;
  vpn.west.owner().on_frame(vpn.now, vpn.packet(1, 0).frame(), {out, out});
  EXPECT_EQ(out.take().size(), 1u);
  EXPECT_FALSE(vpn.west.owner().has_journal());
}

TEST_F(Sandbox, ResumesAfterACrashWithNoReset) {
  vpn.west.crash();
  vpn.branch(1).configure(
      vpn.now, [](config::Customer& customer) { customer.static_routes.push_back({prefix("9.0.0.0/8")}); });
  vpn.run_for(400ms);
  vpn.west.resume_shadow(vpn.now);
  EXPECT_EQ(fewest_routes_afar(30s), kWesternRoutes);
  EXPECT_EQ(vpn.branch(0).owner().summary().routes, kWesternRoutes + 1);
  EXPECT_EQ(connections_opened, 0u);
}

TEST(NewSession, EndsTheRetransmissionOfTheOldOnesFin) {
  Vpn vpn({.every_feature = false});
  vpn.west.start_shadow(4096);
  EXPECT_TRUE(vpn.run_until([&] { return vpn.converged(); }));
  const auto all_are_up = [&] {
    const sandbox::Summary summary = vpn.west.owner().summary();
    return summary.established == summary.sessions;
  };
  vpn.branch(1).crash();
  EXPECT_TRUE(vpn.run_until(std::not_fn(all_are_up)));
  vpn.run_for(3s);
  vpn.branch(1).start_replacement(vpn.now, 10s);
  EXPECT_TRUE(vpn.run_until(all_are_up));

  size_t goodbyes = 0;
  vpn.tap = [&](const Sent& frame) {
    const auto packet = wire::parse_ip(frame.ethernet());
    const auto segment =
        packet ? tcp::decode(packet->source, packet->destination, packet->payload) : std::nullopt;
    if (segment && segment->header.has(tcp::kFin)) ++goodbyes;
  };
  vpn.run_for(10s);
  EXPECT_EQ(goodbyes, 0u);
}

TEST_F(Sandbox, RestartsFromACopyThatIsBehindAndKeepsForwarding) {
  withhold_journal(5s);
  vpn.west.crash();
  vpn.run_for(200ms);
  vpn.west.restart_shadow(vpn.now, 200ms);
  vpn.inject(vpn.packet(1, 0));
  EXPECT_EQ(fewest_routes_afar(30s), kWesternRoutes);
  EXPECT_EQ(vpn.arrived(0), 1u);
  EXPECT_GT(connections_opened, 0u);
  EXPECT_TRUE(vpn.converged());
}

TEST_F(Sandbox, IsReplacedFromItsConfigAloneWithNoWithdrawalAfar) {
  vpn.west.crash();
  vpn.run_for(2s);
  vpn.west.start_replacement(vpn.now, 2s);
  EXPECT_EQ(fewest_routes_afar(30s), kWesternRoutes);
  EXPECT_TRUE(vpn.converged());
}

TEST_F(Sandbox, DropsABranchsRoutesWithinTheBfdDetectionTime) {
  vpn.branch(2).crash();
  vpn.run_for(1s);
  EXPECT_EQ(vpn.west.show(vpn.now, "fib", {{"prefix", "22.0.0.1"}})["fib"], json::array());
}

TEST_F(Sandbox, TakesItsRoutesWithItWhenShutDown) {
  vpn.west.shut_down(vpn.now);
  vpn.run_for(100ms);
  EXPECT_EQ(vpn.branch(0).owner().summary().routes, 0u);
}

TEST_F(Sandbox, RefusesABatchThatIsCutOrOutOfOrderAndIsNoneTheWorse) {
  const std::vector<Buffer> batches = withhold_journal(3s);
  sandbox::Sandbox& shadow = vpn.west.shadow();
  EXPECT_FALSE(shadow.replay(vpn.now, batches.at(1)));
  for (const Buffer& batch : batches) {
    for (size_t size = 0; size < batch.size(); ++size)
      ASSERT_FALSE(shadow.replay(vpn.now, Bytes(batch).first(size)));
    ASSERT_TRUE(shadow.replay(vpn.now, batch));
    ASSERT_FALSE(shadow.replay(vpn.now, batch));
  }
}

TEST_F(Sandbox, NoticesAFollowerThatWouldSendOtherBytes) {
  // Both take one input at the same time, but not the same one, as a release with other behaviour might.
  Capture out;
  sandbox::Sandbox& owner = vpn.west.owner();
  sandbox::Sandbox& shadow = vpn.west.shadow();
  ASSERT_TRUE(shadow.replay(vpn.now, owner.take_journal(vpn.now, true)));
  config::Router config = vpn.west.config();
  for (sandbox::Sandbox* copy : {&owner, &shadow}) {
    config.customer.policies[1].terms[0].set.med = copy == &owner ? 1 : 2;
    copy->configure(vpn.now, config, {out, out});
    (void)copy->take_journal(vpn.now, false);
  }
  while (owner.has_work(true)) owner.work(vpn.now, 1000, {out, out});
  const auto replayed = shadow.replay(vpn.now, owner.take_journal(vpn.now, false));
  ASSERT_FALSE(replayed);
  EXPECT_THAT(replayed.error().message, HasSubstr("diverged"));
}

// It checks no segment of a batch in which the owner has found none that was bad.
TEST_F(Sandbox, AFollowerRefusesTheSegmentsThatItsOwnerDoes) {
  size_t forged = 0;
  vpn.drops = [&](const Sent& frame) {
    const auto packet = wire::parse_ip(frame.ethernet());
    if (!packet || packet->protocol != wire::Protocol::tcp || !vpn.west.takes(frame)) return false;
    const tcp::Segment segment = tcp::decode(packet->source, packet->destination, packet->payload).value();
    if (segment.signature.empty()) return false;
    Sent reset = frame;
    const MutableBytes bytes = MutableBytes(reset.bytes).last(packet->payload.size());
    bytes[13] = tcp::kRst;
    if (++forged % 2 == 0) {
      store_be(&bytes[16], uint16_t{0});
      tcp::seal({packet->source, packet->destination}, bytes, "a guess");
    }
    vpn.west.on_frame(vpn.now, reset);
    return false;
  };
  vpn.run_for(60s);
  EXPECT_GE(forged, 4);
  vpn.west.hand_over(vpn.now);
  EXPECT_EQ(vpn.west.owner().resets(), 0);
}

TEST_F(Sandbox, RefusesACopyThatIsDamagedOrInAnotherFormat) {
  Buffer chunk = vpn.west.owner().start_copy()->next(vpn.now, 1 << 20).bytes;
  ++chunk[3];
  EXPECT_THAT(sandbox::CopyReceiver().add(vpn.now, chunk).error().message, HasSubstr("damaged"));
  chunk.resize(chunk.size() - 8);
  sandbox::seal(chunk);
  EXPECT_THAT(sandbox::CopyReceiver().add(vpn.now, chunk).error().message, HasSubstr("format"));
}

TEST_F(Sandbox, PolicesControlPacketsBeforeTheyReachTheJournal) {
  vpn.west.configure(vpn.now, [](config::Customer& customer) { customer.limits.control_pps = 1000; });
  vpn.run_for(1s);
  const Sent request =
      arp({{Vni{101}}, mac(11), mac(2)}, wire::ArpOperation::request, ip("192.168.1.2"), ip("192.168.1.1"));
  Capture out;
  for (int i = 0; i < 100'000; ++i) vpn.west.owner().on_frame(vpn.now, request.frame(), {out, out});
  EXPECT_LT(vpn.west.owner().take_journal(vpn.now, false).size(), 300 * 60u);
}

TEST_F(Sandbox, ShowsEveryRouteOnceAcrossPages) {
  std::multiset<std::string> shown;
  for (json arguments{{"prefix", "21.0.0.0/8"}, {"limit", 7}};;) {
    const json page = vpn.west.show(vpn.now, "routes", arguments);
    for (const json& route : page["routes"]) shown.insert(route["prefix"].get<std::string>());
    if (!page.contains("next")) break;
    arguments["after"] = page["next"];
  }
  std::multiset<std::string> expected;
  for (uint32_t i = 0; i < 300; ++i) expected.insert(to_string(Vpn::route(1, i)));
  EXPECT_EQ(shown, expected);
}

TEST_F(Sandbox, ShowsEachNeighbourOnceThoughOthersAreLearnedBetweenPages) {
  const auto learn = [&](int host) {
    const Sent request = arp({{Vni{101}}, mac(100 + host), mac(2)}, wire::ArpOperation::request,
                             ip(fmt::format("192.168.1.{}", host)), ip("192.168.1.1"));
    Capture out;
    vpn.west.owner().on_frame(vpn.now, request.frame(), {out, out});
  };
  for (int host = 50; host < 60; ++host) learn(host);
  json arguments{{"prefix", "192.168.1.0/24"}, {"limit", 4}};
  std::multiset<std::string> shown;
  for (int host = 10;; learn(host++)) {
    const json page = vpn.west.show(vpn.now, "neighbours", arguments);
    for (const json& row : page["neighbours"]) shown.insert(row["address"].get<std::string>());
    if (!page.contains("next")) break;
    arguments["after"] = page["next"];
  }
  for (int host = 50; host < 60; ++host) EXPECT_EQ(shown.count(fmt::format("192.168.1.{}", host)), 1) << host;
}

TEST_F(Sandbox, TracesAnyPacketThatAQueryCanDescribe) {
  const std::vector<std::vector<const char*>> families{
      {"21.0.0.1", "20.0.0.1", "192.168.1.1", "192.168.1.2", "192.168.1.9", "100.64.2.1", "0.0.0.0",
       "224.0.0.5", "255.255.255.255", "9.9.9.9"},
      {"2001:db8:f1::1", "2001:db8:f0::1", "2001:db8:1::1", "2001:db8:1::2", "::", "ff02::1",
       "fe80::ff:fe00:2", "2001:db8:bad::1"}};
  const auto any = [&](const auto& list) { return *(list.begin() + vpn.random.below(list.size())); };
  for (int i = 0; i < 100'000; ++i) {
    const std::vector<const char*> addresses = any(families);
    const json arguments{
        {"source", any(addresses)},
        {"destination", any(addresses)},
        {"circuit", any(std::array{"core", "branch-1", "branch-2"})},
        {"protocol", any(std::array{0, 1, 6, 17, 41, 43, 44, 50, 51, 58, 59, 60, 135, 137, 255})},
        {"source_port", any(std::array{0, 0x0600, 0x1101, 0x3a00, 0x3aff, 0x8000, 0x8700, 65535})},
        {"port", any(std::array{0, 1, 179, 3784, 6635, 65535})},
        {"ttl", any(std::array{0, 1, 2, 255})},
        {"size", any(std::array{60, 1500, 1501, 9000})},
        {"may_fragment", any(std::array{"true", "false"})}};
    ASSERT_EQ(error_of("trace", arguments), "") << arguments;
  }
}

TEST_F(Sandbox, ShowsWhereAPacketWouldGo) {
  EXPECT_EQ(vpn.west.show(vpn.now, "fib", {{"prefix", "20.0.0.17"}}), R"({"fib": [{"prefix": "20.0.0.16/28",
      "next_hops": [{"kind": "backbone", "address": "100.64.1.1", "label": 101}]}]})"_json);
  const json neighbour =
      vpn.west.show(vpn.now, "neighbours", {{"prefix", "192.168.1.2"}})["neighbours"].at(0);
  EXPECT_EQ(neighbour["mac"], "02:00:00:00:00:0b");
  EXPECT_EQ(neighbour["bfd"]["state"], "up");
}

TEST_F(Sandbox, ShowsNoSecretAndSaysWhatIsWrongWithAQuestion) {
  for (const char* what : {"peers", "routes", "fib", "circuits", "neighbours"}) {
    EXPECT_THAT(vpn.west.show(vpn.now, what).dump(), testing::Not(HasSubstr("sesame")));
  }
  EXPECT_THAT(error_of("weather", {}), HasSubstr("there are peers, routes"));
  EXPECT_THAT(error_of("routes", {{"prefix", "10.0.0.0/33"}}), HasSubstr("prefix: "));
  EXPECT_THAT(error_of("routes", {{"limit", -1}}), HasSubstr("limit: "));
  EXPECT_THAT(error_of("circuits", {{"after", "x"}}), HasSubstr("after: "));
}

}  // namespace
}  // namespace perch::test
