#include "crowd.h"

#include <gtest/gtest.h>

namespace perch::border {
namespace {

TEST(Crowd, AmongFiveThousandClientsARouteAndAMoveCostWhatTheyDoAmongTwo) {
  const auto cost_among = [](uint32_t clients) {
    Crowd crowd;
    for (uint32_t number = 0; number < clients; ++number) crowd.add(Crowd::client(number));
    crowd.run_for(1ms);
    for (uint32_t number = 0; number < clients; ++number) {
      crowd.import(Crowd::client(number), target(1 + number / 2));
      crowd.announce(Crowd::client(number), number, {{target(1 + number / 2)}}, 1);
    }
    crowd.run_for(1ms, 1ms);
    EXPECT_LT(crowd.move(), 1000 * (clients + 1));  // and the session to the other border

    const size_t segments = crowd.segments_sent();
    crowd.announce(Crowd::client(0), 0, {{target(1)}}, 2);
    crowd.run_for(1ns, 1ns);
    EXPECT_EQ(crowd.at(Crowd::client(1)).prefixes, 2);
    const std::pair cost(crowd.border().rib().spent(), crowd.segments_sent() - segments);
    crowd.run_for(10s, 500ms);
    for (uint32_t number = 0; number < clients; ++number)
      EXPECT_EQ(crowd.at(Crowd::client(number)).session.resets(), 0);
    return cost;
  };
  EXPECT_EQ(cost_among(5000), cost_among(2));
}

TEST(Crowd, AnIndexIsOpenOnlyWhileATableComes) {
  Crowd crowd;
  crowd.add(Crowd::client(0));
  crowd.add(Crowd::client(1));
  crowd.run_for(1ms, 1ms);
  crowd.import(Crowd::client(1), target(1));
  crowd.announce(Crowd::client(0), 0, {{target(1)}}, 1, 20'000);
  crowd.run_for(500ms);
  EXPECT_TRUE(crowd.border().rib().has_open_indexes());
  crowd.run_for(5s);
  EXPECT_FALSE(crowd.border().rib().has_open_indexes());
  EXPECT_EQ(crowd.at(Crowd::client(1)).announced, 20'000);
}

TEST(Rib, ClosesItsIndexesForOtherBuildsThoughATableKeepsComing) {
  Rib rib;
  rib.add_peer(Crowd::client(0), /*is_client=*/true);
  uint32_t routes = 0;
  const auto read = [&] {
    for (int count = 0; count < 500; ++count) {
      const Prefix prefix{IpAddress::from(Ipv4Address{++routes * 2'654'435'761U << 8}), 24};
      rib.announce(Crowd::client(0), {}, path_of({{target(1)}}), {&prefix, 1});
    }
  };
  for (int slice = 0; slice < 100; ++slice) rib.read_routes(Time{1h}, /*may_open=*/true, read);
  EXPECT_TRUE(rib.has_open_indexes());
  for (int slice = 0; slice < 10; ++slice) rib.read_routes(Time{1h}, /*may_open=*/false, read);
  EXPECT_FALSE(rib.has_open_indexes());
  EXPECT_EQ(rib.routes(), routes);
}

TEST(Crowd, AClientWhoseWindowHasClosedDoesNotWaitForARoundOfAllTheOthers) {
  constexpr uint32_t kClients = 400;
  Crowd crowd;
  for (uint32_t number = 0; number < kClients; ++number) crowd.add(Crowd::client(number));
  crowd.run_for(1ms, 1ms);
  for (uint32_t number = 0; number < kClients; ++number) {
    const uint32_t routes = number == 0 ? 20'000 : 200;
    for (uint32_t route = 1; route <= routes; ++route)
      crowd.announce(Crowd::client(number), number, {{target(1)}}, route);
  }
  const tcp::Connection& busiest = crowd.at(Crowd::client(0)).session.established()->tcp();
  for (int stretch = 0; stretch < 10; ++stretch) {
    const size_t before = busiest.unacknowledged();
    for (int slice = 0; slice < 10; ++slice) crowd.run_one_slice();
    ASSERT_LT(busiest.unacknowledged(), before) << "in stretch " << stretch;
  }
}

TEST(Crowd, AReflectorsCopyOfAPeerSitesRouteIsDiscarded) {
  Crowd crowd;
  for (const Ipv4Address address : {Crowd::kReflector, Crowd::kOtherSite, Crowd::client(1)})
    crowd.add(address);
  crowd.run_for(1s);
  crowd.end_table(Crowd::kOtherSite);
  crowd.run_for(100ms);
  crowd.import(Crowd::client(1), target(1));
  crowd.announce(Crowd::kReflector, 1, {.targets = {target(1)}, .cluster = Crowd::kOtherSite}, 1, 10);
  crowd.announce(Crowd::kReflector, 2, {.targets = {target(1)}, .cluster = Ipv4Address{7}}, 1, 3);
  crowd.run_for(1s);
  EXPECT_EQ(crowd.at(Crowd::client(1)).prefixes, 3);
}

// Each route has a path of 1 kB.
void flood(Crowd& crowd, Ipv4Address from, Target target, uint32_t routes) {
  for (uint32_t number = 1; number <= routes; ++number)
    crowd.announce(from, raw(target) % 100, {{target}, std::vector<config::Asn>(200, 4'000'000'000 + number)},
                   number);
  crowd.run_for(1s);
}

TEST(Crowd, AVpnThatFillsTheBorderCostsNoSessionAndNoOtherVpnARoute) {
  Crowd crowd(config::BorderId::a, 1);
  for (const Ipv4Address address : {Crowd::kReflector, Crowd::client(1), Crowd::client(2)})
    crowd.add(address);
  crowd.run_for(1s);
  for (const uint32_t number : {1, 2}) crowd.import(Crowd::client(number), target(number));
  crowd.run_for(1s);
  flood(crowd, Crowd::kReflector, target(1), 2000);
  flood(crowd, Crowd::client(1), target(3), 2000);
  crowd.announce(Crowd::kReflector, 2, {{target(2)}}, 1, 1000);
  crowd.run_for(130s, 1s);
  EXPECT_EQ(crowd.at(Crowd::client(2)).prefixes, 1000);
  EXPECT_LT(crowd.border().rib().memory_bytes(), 1 << 20);
  EXPECT_EQ(crowd.border().resets(), 0);
  EXPECT_EQ(crowd.at(Crowd::kReflector).refreshes, 0) << "it would not fit now either";
}

TEST(Crowd, APeerThatNamesTooManyTargetsIsSentEveryRouteAndTakesLittleMemory) {
  Crowd crowd(config::BorderId::a, 4);
  for (const Ipv4Address address : {Crowd::kOtherSite, Crowd::client(1), Crowd::client(2)})
    crowd.add(address);
  crowd.run_for(1s);
  for (const Ipv4Address address : {Crowd::kOtherSite, Crowd::client(2)}) {
    Buffer messages;
    for (uint32_t number = 1; number <= 50'000; ++number)
      bgp::encode_membership(messages, 64500, target(number), address);
    crowd.send(address, messages);
  }
  crowd.run_for(1s);
  EXPECT_LT(crowd.border().summary().memory_bytes, 1 << 19);

  crowd.announce(Crowd::client(1), 1, {{target(50'000)}}, 1);
  crowd.run_for(1s);
  EXPECT_EQ(crowd.at(Crowd::kOtherSite).prefixes, 1);
  EXPECT_EQ(crowd.at(Crowd::client(2)).prefixes, 0) << "a client is never sent every VPN's routes";
  EXPECT_EQ(crowd.border().resets(), 0);
}

TEST(Crowd, TheBordersTakeTurnsToRefreshAReflectorOnceAMinuteAtMost) {
  for (const config::BorderId id : config::kBorderIds) {
    Crowd crowd(id, 1);
    const Crowd::Router& reflector = crowd.add(Crowd::kReflector);
    crowd.add(Crowd::client(1));
    crowd.run_for(1s);
    for (const uint32_t number : {1, 2, 3}) flood(crowd, Crowd::kReflector, target(number), 300);
    crowd.import(Crowd::client(1), target(9));
    crowd.run_for(40s, 1s);
    EXPECT_EQ(reflector.refreshes, 0);

    crowd.import(Crowd::client(1), target(2));
    crowd.run_for(29s, 1s);
    EXPECT_EQ(reflector.refreshes, id == config::BorderId::a ? 1 : 0);
    crowd.run_for(2s, 1s);
    flood(crowd, Crowd::kReflector, target(3), 300);  // its answer, which is discarded again
    crowd.import(Crowd::client(1), target(3));
    crowd.run_for(27s, 1s);
    EXPECT_EQ(reflector.refreshes, 1);
    crowd.run_for(120s, 1s);
    EXPECT_EQ(reflector.refreshes, 2);
  }
}

}  // namespace
}  // namespace perch::border
