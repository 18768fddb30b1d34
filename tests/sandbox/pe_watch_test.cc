// A sandbox probes the PEs that are next hops in its table.

#include <gtest/gtest.h>

#include "net/vpn.h"

namespace perch::test {
namespace {

// The west's branch is a backup for the route of the east's.
class PeProbes : public testing::Test {
 protected:
  PeProbes() {
    vpn.west.configure(vpn.now,
                       [](config::Customer& west) { west.policies[0].terms[0].set.local_pref = 50; });
    vpn.branch(1).configure(
        vpn.now, [](config::Customer& branch) { branch.static_routes.push_back({Vpn::route(0, 0)}); });
    EXPECT_TRUE(vpn.run_until([&] { return goes_to("backbone"); }));
  }

  void settle() {
    vpn.west.start_shadow(1 << 20);
    vpn.run_for(5s);
  }

  [[nodiscard]] bool goes_to(std::string_view kind) const {
    const nlohmann::json fib = vpn.west.show(vpn.now, "fib", {{"prefix", "20.0.0.1"}})["fib"];
    return !fib.empty() && fib[0]["next_hops"][0]["kind"] == kind;
  }
  bool turns_to(std::string_view kind, Duration limit) {
    return vpn.run_until([&] { return goes_to(kind); }, limit);
  }

  Vpn vpn{{.routes = 1, .west_branches = 1, .every_feature = false}};
};

TEST_F(PeProbes, AreAnsweredAndCostLittle) {
  settle();
  std::map<uint8_t, int> types;
  vpn.tap = [&](const Sent& frame) {
    const auto packet = wire::parse_ip(frame.ethernet());
    if (packet && packet->protocol == wire::Protocol::icmp) ++types[packet->payload[0]];
  };
  vpn.run_for(30s);
  EXPECT_EQ(types, (std::map<uint8_t, int>{{42, 20}, {43, 20}}));
}

TEST_F(PeProbes, FindADeadPeAlsoAcrossAMove) {
  settle();
  vpn.east.crash();
  EXPECT_FALSE(turns_to("neighbour", 4s));
  vpn.west.hand_over(vpn.now);
  EXPECT_TRUE(turns_to("neighbour", 5s));

  vpn.east.start_replacement(vpn.now, 9s);
  EXPECT_TRUE(turns_to("backbone", 4s));
}

// As a sandbox does that starts after the crash, and is sent the stale route.
TEST_F(PeProbes, FindAPeThatWasDeadBeforeTheFirst) {
  vpn.east.crash();
  EXPECT_TRUE(turns_to("neighbour", 18s));
}

bool is_icmp(const Sent& frame) {
  const auto packet = wire::parse_ip(frame.ethernet());
  return packet && packet->protocol == wire::Protocol::icmp;
}

TEST_F(PeProbes, TellTheLivingFromTheDeadThoughTheCoreDropsIcmp) {
  vpn.drops = is_icmp;
  vpn.west.start_shadow(1 << 20);
  EXPECT_FALSE(turns_to("neighbour", 120s));
  vpn.east.crash();
  EXPECT_TRUE(turns_to("neighbour", 9s));
}

TEST_F(PeProbes, AreAnsweredWithTheAgeOfTheFaultForAsLongAsThatMatters) {
  Buffer body;
  vpn.tap = [&](const Sent& frame) {
    const auto packet = wire::parse_ip(frame.ethernet());
    const auto message = packet ? wire::parse_icmp(*packet) : std::nullopt;
    if (message && message->kind == wire::kExtendedEchoReply.ipv4 && !message->body.empty())
      body = copy_of(message->body);
  };
  settle();
  EXPECT_TRUE(body.empty());
  vpn.east.crash();
  vpn.east.start_replacement(vpn.now, 9s);
  vpn.run_for(20s);
  EXPECT_NEAR(Reader(body).u32(), 27'500, 1500);
  vpn.run_for(220s);
  EXPECT_NEAR(Reader(body).u32(), 228'500, 1500);
}

}  // namespace
}  // namespace perch::test
