#include "daemon/etcd/standing.h"

#include <gtest/gtest.h>

namespace perch::daemon::etcd {
namespace {

using Step = Decision::Step;

Standing blank(const std::string& name) { return {.name = name, .ticket = static_cast<uint64_t>(name[0])}; }

Standing member(const std::string& name, State state = State::waiting) {
  Standing standing = blank(name);
  standing.state = state;
  standing.record = {.cluster = 7, .progress = 100};
  standing.has_log = true;
  return standing;
}

// For the founder, once it has waited as long as it ever does, while the others have no quorum.
Step step_for(const Standing& self, const std::vector<Standing>& others, size_t controllers = 3) {
  return decide(
             {.self = self, .others = others, .controllers = controllers, .is_founder = true, .waited = 1h})
      .step;
}

TEST(Standing, OnlyEveryControllerTogetherCanFoundACluster) {
  EXPECT_EQ(step_for(blank("a"), {blank("b"), blank("c")}), Step::write_charter);
  EXPECT_EQ(step_for(blank("a"), {blank("b")}), Step::wait);
  EXPECT_EQ(step_for(blank("a"), {blank("b"), member("c")}), Step::wait);
}

TEST(Standing, ACharterIsGoodOnlyForTheProcessesThatItNames) {
  Standing founder = member("a", State::voting);
  Standing self = blank("b");
  founder.charter = {.token = 1, .tickets = {self.ticket}};
  EXPECT_EQ(step_for(self, {founder}), Step::found);

  ++self.ticket;  // wiped and restarted
  EXPECT_EQ(step_for(self, {founder}), Step::wait);
}

TEST(Standing, NoDiskIsTrustedWhenTheOthersCanDoWithoutIt) {
  for (const Standing& self : {blank("a"), member("a")}) {
    EXPECT_EQ(decide({.self = self, .controllers = 3, .others_have_quorum = true}).step, Step::rejoin);
  }
}

TEST(Standing, ResumingTakesAMajorityOfDisksFromTheSameCluster) {
  Standing stranger = member("b");
  stranger.record.cluster = 8;
  Standing wiped = blank("b");
  remember(wiped.record, member("a"));

  EXPECT_EQ(step_for(member("a"), {member("b")}), Step::resume);
  EXPECT_EQ(step_for(member("a"), {}), Step::wait);
  EXPECT_EQ(step_for(member("a"), {stranger}), Step::wait);
  EXPECT_EQ(step_for(member("a"), {wiped}), Step::wait);
  EXPECT_EQ(step_for(member("a"), {member("b")}, 5), Step::wait);
  EXPECT_EQ(step_for(member("a"), {}, 1), Step::resume);
}

TEST(Standing, ResumingWaitsAMomentForMissingWitnessesOrAnElection) {
  const auto at_once = [](const std::vector<Standing>& others) {
    return decide({.self = member("a"), .others = others, .controllers = 3}).step;
  };
  EXPECT_EQ(at_once({member("b"), member("c")}), Step::resume);
  EXPECT_EQ(at_once({member("b")}), Step::wait);
  EXPECT_EQ(at_once({member("b", State::voting), member("c", State::voting)}), Step::wait);
}

TEST(Standing, AWitnessKeepsTheMostThatItEverHeard) {
  Standing witness = member("b");
  Standing old = member("a");
  remember(witness.record, old);
  EXPECT_FALSE(remembers_more(witness, "a", old.record));

  old.record.progress = 99;
  remember(witness.record, old);
  EXPECT_TRUE(remembers_more(witness, "a", old.record));

  old.record.outdated = true;
  EXPECT_EQ(step_for(old, {witness, member("c")}), Step::wait);
}

}  // namespace
}  // namespace perch::daemon::etcd
