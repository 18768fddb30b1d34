// Links that no term uses are cut or lossy, and a planned move is about to need them.

#include <gmock/gmock.h>

#include "../known_bug.h"
#include "seats_fixture.h"

namespace perch::sim {
namespace {

class LinkTrials : public SeatsTest {
 protected:
  explicit LinkTrials(Shape shape = {.io_nodes = 3, .hosts = 4})
      : SeatsTest({.name = "c"}, std::move(shape), {.pps = 200, .size_bytes = 128}) {
    start_customers();
  }

  Site::Machines spares(Site::Machines nodes) {
    for (const char* seat : {"gate", "standby", "owner", "shadow"}) std::erase(nodes, &holder_of(seat));
    return nodes;
  }

  // Reports of a new term do not arrive together, so a customer may look unprotected for an instant.
  void expect_a_drain_that_keeps_protection(const Machine& node) {
    call("POST", "drain", {{"nodes", {node.name()}}});
    Time protected_at = timeline.now();
    Json drain;
    const auto has_ended = [&] {
      if (get(customer)["protected"] == true) protected_at = timeline.now();
      drain = get("nodes/" + node.name())["drain"];
      return drain["state"] == "done" || timeline.now() > protected_at + 300ms;
    };
    timeline.run_until(20s, has_ended, 20ms);
    EXPECT_EQ(drain["state"], "done") << drain << get(customer);
    timeline.run_for(2s);
    EXPECT_EQ(get(customer)["protected"], true);
    expect_that_nobody_noticed();
  }

  // Whether a move there has begun a term.
  bool is_used(const Machine& target) {
    const Json epoch = get(customer)["epoch"];
    call("POST", customer + "/move", {{"to", target.name()}});
    timeline.run_for(8s);
    return get(customer)["epoch"] != epoch;
  }
};

TEST_F(LinkTrials, KeepAnOwnerFromAHostThatMissesTheGateUntilThatIsMended) {
  const Machine& gate = holder_of("gate");
  const Machine& target = spare(site.hosts());
  cut(gate.address(), target.address());
  EXPECT_FALSE(is_used(target));
  mend(gate.address(), target.address());
  timeline.run_for(200ms);
  EXPECT_TRUE(is_used(target));
}

TEST_F(LinkTrials, KeepAnOwnerFromALossyLinkThatHasNeverBeenUsed) {
  const Ipv4Address gate = holder_of("gate").address();
  const Machine& target = spare(site.hosts());
  Random random{1};
  underlay.set_filter([&](Ipv4Address from, const Datagram& datagram) {
    return from == gate && datagram.peer.address == target.address() && random.chance(0.2);
  });
  EXPECT_FALSE(is_used(target));
  expect_that_nobody_noticed();
}

TEST_F(LinkTrials, AreKnownToANewLeader) {
  const Machine& target = spare(site.hosts());
  cut(holder_of("gate").address(), target.address());
  ASSERT_FALSE(is_used(target));
  const std::string leader = get("status")["leader"];
  (*std::ranges::find(site.all(), leader, &Machine::name))->kill();
  timeline.run_for(20s);
  EXPECT_THAT(call("POST", customer + "/move", {{"to", target.name()}}).dump(),
              testing::HasSubstr("cannot reach the rest of its term"));
}

TEST_F(LinkTrials, LetTheOldOwnerBeTheShadowOfOneThatMissesTheShadow) {
  cut(holder_of("shadow"), spares(site.hosts()));
  expect_a_drain_that_keeps_protection(holder_of("owner"));
}

class LinkTrialsOfEachSpare : public LinkTrials, public testing::WithParamInterface<size_t> {};

TEST_P(LinkTrialsOfEachSpare, KeepAShadowFromAHostThatMissesTheGate) {
  cut(holder_of("gate"), {spares(site.hosts())[GetParam()]});
  expect_a_drain_that_keeps_protection(holder_of("shadow"));
}

TEST_P(LinkTrialsOfEachSpare, KeepAShadowFromAHostThatMissesEveryStandby) {
  Site::Machines standbys = site.io_nodes();
  std::erase(standbys, &holder_of("gate"));
  cut(*spares(site.hosts())[GetParam()], standbys);
  expect_a_drain_that_keeps_protection(holder_of("shadow"));
}

INSTANTIATE_TEST_SUITE_P(Host, LinkTrialsOfEachSpare, testing::Values(0, 1));

TEST_F(LinkTrials, MoveAHostThatTheOnlyOtherStandbyMisses) {
  cut(spare(site.io_nodes()).address(), holder_of("shadow").address());
  expect_a_drain_that_keeps_protection(holder_of("standby"));
}

TEST_F(LinkTrials, MoveAHostThatTheOnlyLivingStandbyMisses) {
  cut(spare(site.io_nodes()).address(), holder_of("shadow").address());
  holder_of("standby").power_off();
  timeline.run_for(15s);
  EXPECT_EQ(get(customer)["protected"], true) << get(customer);
}

TEST_F(LinkTrials, MoveAGateThatMissesEveryHostThatCouldBeTheShadow) {
  cut(holder_of("gate"), spares(site.hosts()));
  holder_of("shadow").power_off();
  timeline.run_for(15s);
  EXPECT_EQ(get(customer)["protected"], true) << get(customer);
  expect_that_nobody_noticed();
}

class LonelyMember : public LinkTrials, public testing::WithParamInterface<std::string> {};

TEST_P(LonelyMember, IsReplacedByNodesThatReachEachOther) {
  const KnownBug bug("P10", "protected");
  const Machine& member = holder_of(GetParam().c_str());
  Site::Machines others = GetParam() == "gate" ? site.io_nodes() : site.hosts();
  std::erase(others, &member);
  cut(member, others);
  timeline.run_for(30s);
  EXPECT_EQ(get(customer)["protected"], true);
}

TEST_P(LonelyMember, GoesOnServingAndIsNotCalledProtected) {
  const Machine& member = holder_of(GetParam().c_str());
  Site::Machines others = GetParam() == "gate" ? site.io_nodes() : site.hosts();
  std::erase(others, &member);
  cut(member, others);
  timeline.run_for(30s);
  EXPECT_EQ(get(customer)["protected"], false);
  EXPECT_EQ(get("status")["verdict"], "degraded");
  expect_that_nobody_noticed();
}

INSTANTIATE_TEST_SUITE_P(Seat, LonelyMember, testing::Values("gate", "owner"),
                         [](const auto& test) { return test.param; });

class LinkTrialsOfFourIoNodes : public LinkTrials {
 protected:
  LinkTrialsOfFourIoNodes() : LinkTrials({.io_nodes = 4, .hosts = 3}) {}
};

TEST_F(LinkTrialsOfFourIoNodes, KeepTheGateFromANodeThatWouldHaveNoStandby) {
  cut(holder_of("standby"), spares(site.io_nodes()));
  expect_a_drain_that_keeps_protection(holder_of("gate"));
}

TEST_F(LinkTrialsOfFourIoNodes, LeadAGateThatReachesOnlyItsDrainedStandbyThroughThat) {
  cut(holder_of("gate"), spares(site.io_nodes()));
  expect_a_drain_that_keeps_protection(holder_of("standby"));
}

}  // namespace
}  // namespace perch::sim
