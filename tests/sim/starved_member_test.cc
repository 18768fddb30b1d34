// Members that are kept from their cores, and say so.

#include "../known_bug.h"
#include "seats_fixture.h"

namespace perch::sim {
namespace {

class StarvedMember : public SeatsTest, public testing::WithParamInterface<const char*> {
 protected:
  explicit StarvedMember(double bfd = 1) : SeatsTest({.name = "c", .bfd = bfd, .bfd_ms = 100}) {}

  void starve_for(Machine& machine, Duration span) {
    machine.starve();
    timeline.run_for(span);
    machine.resume();
  }

  const char* substitute() const { return GetParam() == std::string_view("gate") ? "standby" : "shadow"; }
};

TEST_P(StarvedMember, CostsNoBfdSessionIfItIsTheOnlyOne) {
  start_customers();
  for (const Duration span : {90ms, 130ms, 140ms, 170ms, 260ms, 700ms, 2500ms, 5000ms}) {
    starve_for(holder_of(GetParam()), span);
    timeline.run_for(12s + span % 97ms);
    ASSERT_EQ(resets(), 0u) << span / 1ms;
    ASSERT_EQ(get(customer)["protected"], true) << span / 1ms;
  }
  const lab::Figures total = finish();
  EXPECT_EQ(total.packets_duplicated + total.packets_misdelivered, 0u);
}

TEST_P(StarvedMember, CostsNoBfdSessionIfItRunsOnlyNowAndThen) {
  start_customers();
  Machine& starved = holder_of(GetParam());
  for (int turn = 0; turn < 40; ++turn, timeline.run_for(turn % 2 == 0 ? 100us : 3ms))
    starve_for(starved, 60ms + turn * 10ms);
  timeline.run_for(5s);
  EXPECT_EQ(resets(), 0u);
  EXPECT_EQ(get(customer)["protected"], true);
}

TEST_P(StarvedMember, CostsNoBfdSessionThoughAMemberThatCannotReplaceItHasStalled) {
  start_customers();
  Machine& starved = holder_of(GetParam());
  const bool is_io_node = std::ranges::count(site.io_nodes(), &starved) != 0;
  starve_for(holder_of(is_io_node ? "shadow" : "standby"), 80ms);
  timeline.run_for(5s);
  starve_for(starved, 700ms);
  timeline.run_for(3s);
  EXPECT_EQ(resets(), 0u);
}

INSTANTIATE_TEST_SUITE_P(InAnySeat, StarvedMember, testing::Values("gate", "owner", "standby", "shadow"));

using StarvedAlone = StarvedMember;

TEST_P(StarvedAlone, IsNotReplaced) {
  std::optional<KnownBug> bug;
  if (std::string_view(GetParam()) == "gate") bug.emplace("Z62", "epoch");
  start_customers();
  const Json epoch = get(customer).at("epoch");
  starve_for(holder_of(GetParam()), 700ms);
  timeline.run_for(3s);
  EXPECT_EQ(get(customer).at("epoch"), epoch);
}

INSTANTIATE_TEST_SUITE_P(InEitherSeat, StarvedAlone, testing::Values("gate", "owner"));

using StarvedWithItsSubstitute = StarvedMember;

TEST_P(StarvedWithItsSubstitute, IsNotReplaced) {
  start_customers();
  Machine& first = holder_of(GetParam());
  Machine& second = holder_of(substitute());
  const Json epoch = get(customer).at("epoch");
  starve_for(second, 80ms);
  for (int turn = 0; turn < 40; ++turn, timeline.run_for(50ms))
    starve_for(turn % 2 == 0 ? first : second, 180ms);
  timeline.run_for(1s);
  EXPECT_EQ(get(customer).at("epoch"), epoch);
}

INSTANTIATE_TEST_SUITE_P(InEitherSeat, StarvedWithItsSubstitute, testing::Values("gate", "owner"));

class StarvedWithoutBfd : public StarvedMember {
 protected:
  StarvedWithoutBfd() : StarvedMember(0) {}
};

TEST_P(StarvedWithoutBfd, IsWaitedFor) {
  start_customers();
  const Json epoch = get(customer).at("epoch");
  starve_for(holder_of(GetParam()), 2s);
  timeline.run_for(3s);
  EXPECT_EQ(get(customer).at("epoch"), epoch);
  EXPECT_EQ(resets(), 0u);
}

INSTANTIATE_TEST_SUITE_P(InEitherSeat, StarvedWithoutBfd, testing::Values("gate", "owner"));

// A doubt costs the gate more than the owner's late round costs the owner, and the table needs none.
TEST_F(SeatsTest, AnOwnerThatIsLateAgainAndAgainMakesNoWorkForItsGate) {
  start_customers();
  Machine& owner = holder_of("owner");
  const std::string gate = "nodes/" + holder_of("gate").name();
  timeline.run_for(2s);
  const uint64_t before = get(gate).at("counters").at("owner_doubts");
  for (int turn = 0; turn < 20; ++turn, timeline.run_for(20ms)) {
    owner.starve();
    timeline.run_for(100ms);
    owner.resume();
  }
  timeline.run_for(2s);
  EXPECT_EQ(get(gate).at("counters").at("owner_doubts"), before);
  EXPECT_EQ(finish().packets_lost, 0u);
}

}  // namespace
}  // namespace perch::sim
