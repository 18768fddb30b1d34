// The planner's side of a patch that takes a rack at a time.

#include <gmock/gmock.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

constexpr int kRacks = 5;

Names rack(int number) {
  return {fmt::format("io-{}", number), fmt::format("host-{}", number),
          fmt::format("host-{}", number + kRacks)};
}

class RackPatch : public testing::Test {
 protected:
  void drain(int number, bool prepares_next = false) {
    ASSERT_EQ(site.call("POST", "/v1/patch/night", Json::object()).status, 200);
    Json request{{"nodes", rack(number)}, {"for_patch", true}};
    if (prepares_next) request["next"] = rack(number + 1);
    ASSERT_EQ(site.call("POST", "/v1/drain", request).status, 200);
    ASSERT_TRUE(site.drain_becomes("done", rack(number)));
  }

  void reboot(int number) {
    for (const std::string& name : rack(number)) site.machine(name).kill();
    site.run_for(5s);
    for (const std::string& name : rack(number)) site.start(name);
    site.run_for(4s);
    site.call("POST", "/v1/undrain", {{"nodes", rack(number)}, {"for_patch", true}});
    site.run_for(1s);
  }

  // By customer. Each term takes four epochs.
  std::map<std::string, int> terms() {
    std::map<std::string, int> found;
    for (const Json& customer : site.customers()) found[customer["name"]] = customer["epoch"].get<int>() / 4;
    return found;
  }

  size_t copies_held() {
    size_t held = 0;
    for (const std::string& host : site.names("host")) held += site.scripted(host)->held().size();
    return held;
  }

  TestSite site{{.io_nodes = kRacks, .hosts = 2 * kRacks, .racks = kRacks}};
};

TEST_F(RackPatch, AllOfACustomersMembersLeaveARackInOneHandover) {
  site.provision("branch", 100, {{"expected_routes", 50'000}});
  std::map<std::string, int> before = terms();
  drain(0);
  site.run_for(5s);
  for (const auto& [name, term] : terms()) EXPECT_LE(term - before[name], 1) << name;
}

TEST_F(RackPatch, OnlyTheFirstWavesSeatsMoveTwice) {
  constexpr int kCustomers = 100;
  site.provision("branch", kCustomers);
  for (int number = 0; number < kRacks; ++number) {
    drain(number);
    reboot(number);
  }
  const int moves = site.get("/v1/moves")["moves"];
  RecordProperty("moves", moves);
  EXPECT_LE(moves, 2 * kCustomers * 1.25) << "an owner and a gate each, and a fifth of them twice";
  EXPECT_EQ(site.stage.cold_starts, 0);

  site.call("DELETE", "/v1/patch/night");
  site.run_for(3s);
  EXPECT_GE(site.node("io-4")["gates"], 8) << "the last I/O node is filled once the patch has ended";
}

TEST_F(RackPatch, TheNextWavesLargeTablesAreCopiedWhileTheLastReboots) {
  site.provision("full", 10, {{"expected_routes", 900'000}});
  drain(0);
  reboot(0);
  drain(1, /*prepares_next=*/true);
  const std::map<std::string, int> before = terms();
  const int seats = site.node("host-2")["holds"].get<int>() + site.node("host-7")["holds"].get<int>();
  reboot(1);
  site.run_for(3s);
  EXPECT_EQ(terms(), before) << "nothing is handed over";
  EXPECT_EQ(site.get("/v1/status")["moving"], 0);
  const auto prepared = static_cast<int>(copies_held() - 20);
  EXPECT_GT(prepared, 0);
  RecordProperty("prepared", fmt::format("{} of {}", prepared, seats));

  const int copies = site.stage.copies;
  drain(2, /*prepares_next=*/false);
  EXPECT_EQ(site.stage.copies - copies, seats - prepared);
}

TEST_F(RackPatch, APatchThatDiesLeavesNoPreparedCopyBehind) {
  site.provision("full", 10, {{"expected_routes", 900'000}});
  drain(0);
  reboot(0);
  drain(1, /*prepares_next=*/true);
  site.run_for(5s);
  ASSERT_GT(copies_held(), 20);
  site.run_for(30s);
  EXPECT_EQ(copies_held(), 20);
}

}  // namespace
}  // namespace perch::controller::test
