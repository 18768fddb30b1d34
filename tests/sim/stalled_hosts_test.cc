// Both hosts of a customer fall silent together.

#include "seats_fixture.h"

namespace perch::sim {
namespace {

class StalledHosts : public SeatsTest {
 protected:
  void SetUp() override {
    start_customers();
    hosts = {&holder_of("owner"), &holder_of("shadow")};
  }

  std::array<Machine*, 2> hosts{};
};

class StalledHostsThatWake : public StalledHosts,
                             public testing::WithParamInterface<std::pair<Duration, Duration>> {};

TEST_P(StalledHostsThatWake, KeepTheSessions) {
  for (Machine* host : hosts) host->pause();
  timeline.after(GetParam().first, [this] { hosts[0]->resume(); });
  timeline.after(GetParam().second, [this] { hosts[1]->resume(); });
  timeline.run_for(30s);
  EXPECT_EQ(resets(), 0u);
  EXPECT_EQ(get(customer)["protected"], true);
}

INSTANTIATE_TEST_SUITE_P(
    InAnyOrder, StalledHostsThatWake,
    testing::ValuesIn(std::vector<std::pair<Duration, Duration>>{
        {2s, 2s}, {2s, 2100ms}, {2100ms, 2s}, {4s, 4s}, {4s, 8s}, {8s, 4s}, {3500ms, 3s}}));

class StalledHostsThatWakeTogether : public StalledHostsThatWake {};

TEST_P(StalledHostsThatWakeTogether, KeepTheirTerm) {
  const Json epoch = get(customer).at("epoch");
  for (Machine* host : hosts) host->pause();
  timeline.after(GetParam().first, [this] { hosts[0]->resume(); });
  timeline.after(GetParam().second, [this] { hosts[1]->resume(); });
  timeline.run_for(10s);
  EXPECT_EQ(get(customer)["epoch"], epoch);
  EXPECT_EQ(get(customer)["protected"], true);
}

INSTANTIATE_TEST_SUITE_P(InEitherOrder, StalledHostsThatWakeTogether,
                         testing::ValuesIn(std::vector<std::pair<Duration, Duration>>{
                             {3s, 3s}, {3s, 3004ms}, {3004ms, 3s}, {3s, 3200ms}, {3200ms, 3s}}));

TEST_F(StalledHosts, KeepTheSessionsThoughTheGateWasAboutToMove) {
  const std::string target = spare(site.io_nodes()).name();
  for (Machine* host : hosts) host->pause();
  call("POST", customer + "/move", {{"to", target}});
  timeline.run_for(3s);
  for (Machine* host : hosts) host->resume();
  timeline.run_for(30s);
  EXPECT_EQ(resets(), 0u);
  EXPECT_EQ(get(customer)["protected"], true);
}

TEST_F(StalledHosts, ThatAreDeadAreReplacedBeforeAnyRouteIsWithdrawn) {
  for (Machine* host : hosts) host->power_off();
  timeline.run_for(5500ms);
  EXPECT_NE(&holder_of("owner"), hosts[0]);
  timeline.run_for(30s);
  EXPECT_EQ(sessions_down(), 0u);
  EXPECT_EQ(finish().backbone_withdrawals, 0u);
}

class DeadHostsOfAHastyRouter : public SeatsTest {
 protected:
  DeadHostsOfAHastyRouter() : SeatsTest({.name = "c", .hold_s = 3}) {}
};

TEST_F(DeadHostsOfAHastyRouter, AreReplacedByTheHoldTimeThatWasNegotiated) {
  start_customers();
  Json config = lab_config();
  for (Json& neighbour : config["neighbours"]) neighbour["hold_s"] = 90;
  config["vpn"]["hold_s"] = 90;
  apply(config);
  timeline.run_for(10s);
  const std::array hosts{&holder_of("owner"), &holder_of("shadow")};
  for (Machine* host : hosts) host->power_off();
  timeline.run_for(2500ms);
  EXPECT_EQ(std::ranges::count(hosts, &holder_of("owner")), 0);
}

}  // namespace
}  // namespace perch::sim
