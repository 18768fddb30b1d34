// What a border's recoveries send a reflector, against the budget and against the reflector's link.

#include <gtest/gtest.h>

#include "../known_bug.h"
#include "crowd.h"

namespace perch::border {
namespace {

class Budget : public testing::Test, public Crowd {
 protected:
  static constexpr uint32_t kRoutes = 30'000;
  static constexpr uint32_t kFewRoutes = 100;

  Budget(config::BorderId id, uint32_t share_per_s) : Crowd(id, 1024, 2 * share_per_s), share(share_per_s) {}

  void SetUp() override {
    for (const Ipv4Address each : {kReflector, kOtherSite, office, bystander}) add(each);
    run_for(1s);
    send_tables();
    run_for(1s);
    ASSERT_EQ(reflector().announced, kRoutes + kFewRoutes);
  }

  void send_tables() {
    for (const Ipv4Address each : {kOtherSite, office, bystander}) import(each, target(9));
    announce(office, 1, {{target(1)}}, 0x10000, kRoutes);
    announce(bystander, 2, {{target(2)}}, 0x10000, kFewRoutes);
    for (const Ipv4Address each : {kReflector, kOtherSite, office, bystander}) end_table(each);
  }

  void withdraw(Ipv4Address from, uint64_t rd, uint32_t number) {
    const Prefix prefix{IpAddress::from(Ipv4Address{number << 8}), 24};
    Buffer message;
    bgp::UpdateWriter(message, bgp::AfiSafi::vpnv4, {}, {config::RouteDistinguisher{rd}})
        .withdraw(routing::packed({&prefix, 1}));
    send(from, message);
  }

  // Returns the most prefixes that the reflector was sent in one second.
  size_t watch(Duration duration) {
    size_t most = 0;
    for (const Time end = now() + duration; now() < end;) {
      const size_t before = reflector().prefixes;
      run_for(1s, 10ms);
      most = std::max(most, reflector().prefixes - before);
    }
    return most;
  }

  void restart_office_with_no_routes() {
    at(office).has_restarted = true;
    at(office).session.start(now());
    run_for(500ms);
    end_table(office);
  }

  void run_behind_slow_link(Duration duration, size_t prefixes_per_s) {
    reflector().reads_up_to = reflector().prefixes;
    for (const Time end = now() + duration; now() < end; run_for(100ms))
      reflector().reads_up_to = std::min(reflector().reads_up_to, reflector().prefixes) + prefixes_per_s / 10;
  }

  Router& reflector() { return at(kReflector); }
  const bgp::Open& offer() { return reflector().session.established()->received(); }
  int offered_s() { return offer().hold_s + offer().graceful_restart->restart_s; }

  const uint32_t share;
  const Ipv4Address office = client(1);
  const Ipv4Address bystander = client(2);
};

class BudgetOfA : public Budget {
 protected:
  BudgetOfA() : Budget(config::BorderId::a, 1000) {}
};

class BudgetOfB : public Budget {
 protected:
  BudgetOfB() : Budget(config::BorderId::b, 1000) {}

  // Until the session with the whole offer is up. Returns what watch() does.
  size_t replace_and_renew() {
    replace(1s, {.clients = {{office, 0s, {}, {target(1)}}, {bystander, 0s, {}, {target(2)}}}});
    run_for(4s);
    send_tables();
    size_t most = 0;
    for (int second = 0; second < 60 && border().resets() == 0; ++second) most = std::max(most, watch(1s));
    most = std::max(most, watch(1s));
    EXPECT_EQ(offered_s(), 85);
    return most;
  }
};

TEST_F(BudgetOfB, HoldsWhileAReplacementRenewsItsOffer) {
  const size_t most = replace_and_renew();
  EXPECT_LE(std::max(most, watch(60s)), share * 5 / 4);
  EXPECT_EQ(reflector().announced_by_end_of_rib, kRoutes + kFewRoutes);
}

// End-of-RIB would remove it too, but too late if the border were lost just before.
TEST_F(BudgetOfB, ARouteThatDiesBeforeTheRenewalHasSentItIsWithdrawnAtOnce) {
  replace_and_renew();
  withdraw(office, 1, 0x10000 + kRoutes - 1);
  run_for(200ms);
  EXPECT_EQ(reflector().withdrawn, 1);
}

TEST_F(BudgetOfB, ARenewalThatTheBudgetIsTooSmallForCostsNoRoute) {
  replace_and_renew();
  announce(office, 1, {{target(1)}}, 0x20000, 4 * kRoutes);
  run_for(100s);
  EXPECT_EQ(reflector().announced_by_end_of_rib, 5 * kRoutes + kFewRoutes);
}

TEST_F(BudgetOfB, AReflectorThatStaysAwayFromARenewalLaterGetsEveryRoute) {
  replace_and_renew();
  reflector().is_cut_off = true;
  run_for(300s);
  reflector().is_cut_off = false;
  run_for(15s);
  EXPECT_EQ(reflector().announced_by_end_of_rib, kRoutes + kFewRoutes);
}

// At the budget, the table would take 150 s.
TEST_F(BudgetOfA, GivesWayByAsLittleAsAReplacementsTableNeedsToPrecedeEndOfRib) {
  replace(1s, {.clients = {{office, 0s, {}, {target(1)}}, {bystander, 0s, {}, {target(2)}}}});
  run_for(4s);
  announce(office, 1, {{target(1)}}, 0x20000, 4 * kRoutes);
  send_tables();
  size_t most = watch(30s);
  move();
  most = std::max(most, watch(50s));
  EXPECT_EQ(reflector().announced_by_end_of_rib, 5 * kRoutes + kFewRoutes);
  EXPECT_LE(most, 5 * kRoutes / 70 * 5 / 4);
}

TEST_F(BudgetOfA, HoldsForAReplacementsTableThatIsTooLargeForIt) {
  const KnownBug bug("EX1b", "exceeds its share");
  replace(1s, {.clients = {{office, 0s, {}, {target(1)}}, {bystander, 0s, {}, {target(2)}}}});
  run_for(4s);
  announce(office, 1, {{target(1)}}, 0x20000, 4 * kRoutes);
  send_tables();
  EXPECT_LE(watch(80s), share * 5 / 4) << "the border exceeds its share";
}

TEST_F(BudgetOfA, HoldsForTheWithdrawalsOfARestartedClient) {
  restart_office_with_no_routes();
  const size_t most = watch(10s);
  move();
  withdraw(bystander, 2, 0x10000);
  EXPECT_LE(std::max(most, watch(25s)), share * 5 / 4);
  EXPECT_EQ(reflector().withdrawn, kRoutes + 1);
  EXPECT_EQ(border().resets(), 0);
}

TEST_F(BudgetOfB, WithdrawalsWaitForItNoLongerThanTheOfferAllows) {
  restart_office_with_no_routes();
  run_for(20s);
  EXPECT_LT(reflector().withdrawn, kRoutes);
  run_for(5500ms);
  EXPECT_EQ(reflector().withdrawn, kRoutes);
}

TEST_F(BudgetOfA, AReflectorThatIsTooSlowForTheWithdrawalsKeepsTheLiveRoutes) {
  at(office).is_cut_off = true;
  run_for(65s);
  run_behind_slow_link(45s, 400);
  ASSERT_NE(reflector().session.established(), nullptr);
  EXPECT_EQ(border().resets(), 1);
  EXPECT_FALSE(offer().graceful_restart->forwarding.empty());
  EXPECT_EQ(reflector().announced_by_end_of_rib, kFewRoutes);
}

TEST_F(BudgetOfA, OneThatIsJustFastEnoughIsNotReset) {
  at(office).is_cut_off = true;
  run_for(65s);
  run_behind_slow_link(60s, 1000);
  EXPECT_EQ(border().resets(), 0);
  EXPECT_EQ(reflector().withdrawn, kRoutes);
}

// If the border were lost now, the reflector would keep the rest for as long again as it was offered.
TEST_F(BudgetOfA, ASlowReflectorIsRidOfDeadRoutesWhileTheOfferStillFits) {
  const KnownBug bug("RW1", "could outlast the promise");
  at(office).is_cut_off = true;
  run_for(65s);
  run_behind_slow_link(120s - 65s - offered_s() * 1s + 3s, 1000);
  EXPECT_TRUE(reflector().withdrawn == kRoutes || border().resets() != 0) << "they could outlast the promise";
}

TEST_F(BudgetOfB, AnOfferAfterACutFitsTheAgeOfTheRoutesThatDiedInIt) {
  const KnownBug bug("RW1", "could outlast the promise");
  reflector().is_cut_off = true;
  withdraw(bystander, 2, 0x10000);
  run_for(60s);
  reflector().is_cut_off = false;
  reflector().reads = false;
  run_for(6s);
  ASSERT_NE(reflector().session.established(), nullptr);
  EXPECT_TRUE(offer().graceful_restart->forwarding.empty() || 66 + offered_s() <= 120)
      << "it could outlast the promise";
}

}  // namespace
}  // namespace perch::border
