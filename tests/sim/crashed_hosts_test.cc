// One customer's input kills every host that serves it, and the hosts are slow to come back.

#include "../known_bug.h"
#include "bundles.h"
#include "host/suspect.h"
#include "operations_fixture.h"
#include "seats_fixture.h"

namespace perch::sim {
namespace {

class CrashedHosts : public OperationsTest {
 protected:
  CrashedHosts() : OperationsTest(24, {.io_nodes = 2, .hosts = 4}) {}

  void SetUp() override { start_customers(); }

  // Until the time is up, a host crashes as soon as it lets out a segment of the culprit's.
  void crash_whoever_serves_for(Duration span) {
    const CustomerId culprit{call("GET", customer)["id"]};
    crashed.push_back(&machine(seat("owner")));
    crashed.back()->crash_for(culprit);
    Machine* next = nullptr;
    underlay.set_filter([&](Ipv4Address from, const Datagram& datagram) {
      if (datagram.peer.port != kFabricPort) return false;
      bool speaks = false;
      for_each_record(datagram.bytes, [&](const wire::FabricHeader& /*header*/, const wire::Record& record) {
        speaks |= wire::is_segment(record.header.kind) && record.header.customer == culprit;
      });
      if (speaks) next = *std::ranges::find(site.all(), from, &Machine::address);
      return speaks;
    });
    const Time end = timeline.now() + span;
    while (timeline.run_until(
        end - timeline.now(), [&] { return next != nullptr; }, 1ms)) {
      crashed.push_back(std::exchange(next, nullptr));
      crashed.back()->crash_for(culprit);
    }
    underlay.set_filter({});
  }

  std::vector<Machine*> crashed;
};

TEST_F(CrashedHosts, ThatAreSlowToBlameACustomerCostNoOthers) {
  crash_whoever_serves_for(20s);
  EXPECT_EQ(crashed.size(), 2u);
  EXPECT_NE(status()["problems"].dump().find("quarantined"), std::string::npos) << status()["problems"];
}

TEST_F(CrashedHosts, CostNoOtherCustomerASession) {
  const std::set<Json> victims{seat("owner"), seat("shadow")};
  const Json all = call("GET", "customers")["customers"];
  const auto is_on_both = [&](const Json& each) {
    return std::set<Json>{each["owner"], each["shadow"]} == victims;
  };
  ASSERT_GT(std::ranges::count_if(all, is_on_both), 1);

  crash_whoever_serves_for(20s);
  EXPECT_LE(outside.shard().progress().session_resets, 4u);  // the culprit's own
}

TEST_F(CrashedHosts, ACustomerThatIsBlamedByMistakeKeepsItsSessions) {
  machine(seat("owner")).crash_for(CustomerId{call("GET", customer)["id"]});
  timeline.run_for(20s);
  EXPECT_EQ(outside.shard().progress().session_resets, 0u);
  EXPECT_TRUE(outside.shard().progress().converged());
}

// With a twentieth of a core, a hang takes 15 s to use the CPU time that has it blamed.
TEST_F(CrashedHosts, ThatAreSlowToFindAHangCostNoThirdHost) {
  const CustomerId culprit{call("GET", customer)["id"]};
  const std::set<std::string> victims{seat("owner"), seat("shadow")};
  for (const std::string& victim : victims) machine(victim).starve();
  timeline.run_for(3500ms);
  const host::Suspect suspect(culprit);  // whom the deputies name from now on
  timeline.run_for(11500ms);
  const Json given_to = call("GET", customer)["owner"];
  for (const std::string& victim : victims) machine(victim).crash_for(culprit);
  EXPECT_TRUE(given_to.is_null() || victims.contains(given_to)) << given_to;

  timeline.run_for(10s);
  EXPECT_NE(status()["problems"].dump().find("quarantined"), std::string::npos) << status()["problems"];
}

TEST_F(CrashedHosts, ThatFallSilentInAHangAreNotWaitedFor) {
  const CustomerId culprit{call("GET", customer)["id"]};
  const std::set<std::string> victims{seat("owner"), seat("shadow")};
  for (const std::string& victim : victims) machine(victim).starve();
  timeline.run_for(3500ms);
  const host::Suspect suspect(culprit);  // whom the deputies name from now on
  timeline.run_for(6s);
  for (const std::string& victim : victims) machine(victim).power_off();
  timeline.run_for(3s);
  EXPECT_FALSE(victims.contains(seat("owner"))) << seat("owner");
}

// Its hold time, like most BFD, does not outlive the wait, so its shadow is promoted at once.
TEST_F(CrashedHosts, OfACustomerThatCannotWaitCostNoOtherCustomerASession) {
  const KnownBug bug("M9", "session_resets");
  Json config = call("GET", customer)["config"];
  config["neighbours"][0]["hold_s"] = 3;
  call("POST", "apply", {{"customers", {config}}});
  timeline.run_for(20s);
  const uint64_t before = outside.shard().progress().session_resets;
  crash_whoever_serves_for(20s);
  EXPECT_LE(outside.shard().progress().session_resets - before, 4u);
  EXPECT_GE(outside.shard().progress().established + 4, outside.shard().progress().sessions)
      << "all but its own are back";
}

class CrashedHostOfACustomerWithBfd : public SeatsTest {
 protected:
  CrashedHostOfACustomerWithBfd() : SeatsTest({.name = "c", .bfd = 1}) {}
};

TEST_F(CrashedHostOfACustomerWithBfd, ThatIsBlamedByMistakeResetsNoSession) {
  start_customers();
  holder_of("owner").crash_for(CustomerId{get(customer)["id"]});
  timeline.run_for(10s);
  EXPECT_EQ(resets(), 0u);
}

}  // namespace
}  // namespace perch::sim
