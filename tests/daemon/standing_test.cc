#include "daemon/etcd/standing.h"

#include <gtest/gtest.h>

#include "daemon/etcd/membership.h"
#include "daemon/etcd/version.h"

namespace perch::daemon::etcd {
namespace {

constexpr std::optional<Start> kWait;

Standing blank(const std::string& name) { return {.name = name}; }

Standing member(const std::string& name) {
  return {.name = name, .record = {.cluster = 7, .progress = 100}, .has_log = true};
}

std::optional<Start> start_in(const Situation& situation) {
  const Result<Start> start = start_without_quorum(situation);
  return start ? std::optional(*start) : kWait;
}

// For the founder, once it has waited as long as it ever does.
std::optional<Start> start_of(const Standing& self, const std::vector<Standing>& others,
                              size_t controllers = 3) {
  return start_in(
      {.self = self, .others = others, .controllers = controllers, .is_founder = true, .waited = 1h});
}

TEST(Standing, OnlyEveryControllerTogetherCanFoundACluster) {
  EXPECT_EQ(start_of(blank("a"), {blank("b"), blank("c")}), Start::found);
  EXPECT_EQ(start_of(blank("a"), {blank("b")}), kWait);
  EXPECT_EQ(start_of(blank("a"), {blank("b"), member("c")}), kWait);
  EXPECT_EQ(start_in({.self = blank("b"), .others = {blank("a"), blank("c")}, .controllers = 3}), kWait);
}

TEST(Standing, ResumingTakesAMajorityOfDisksFromTheSameCluster) {
  Standing stranger = member("b");
  stranger.record.cluster = 8;
  Standing wiped = blank("b");
  remember(wiped.record, member("a"));

  EXPECT_EQ(start_of(member("a"), {member("b")}), Start::resume);
  EXPECT_EQ(start_of(member("a"), {}), kWait);
  EXPECT_EQ(start_of(member("a"), {stranger}), kWait);
  EXPECT_EQ(start_of(member("a"), {stranger, blank("c")}), kWait);
  EXPECT_EQ(start_of(member("a"), {wiped}), kWait);
  EXPECT_EQ(start_of(member("a"), {member("b")}, 5), kWait);
  EXPECT_EQ(start_of(member("a"), {}, 1), Start::resume);
}

TEST(Standing, DisksThatLackWhatANodeHasHeardOfWaitForTheMissingOne) {
  const auto ending_at = [](const std::string& name, LogEnd end) {
    Standing standing = member(name);
    standing.log_end = end;
    return standing;
  };
  const auto start_beside = [&](const std::vector<Standing>& others, uint64_t cluster = 7) {
    return start_in({.self = ending_at("a", {3, 110}),
                     .others = others,
                     .controllers = 3,
                     .waited = 1h,
                     .testimonies = {{"host-0", {cluster, {3, 120}}}}});
  };
  EXPECT_EQ(start_beside({ending_at("b", {3, 119})}), kWait);
  EXPECT_EQ(start_beside({ending_at("b", {2, 500})}), kWait) << "that tail was never committed";
  EXPECT_EQ(start_beside({ending_at("b", {3, 120})}), Start::resume);
  EXPECT_EQ(start_beside({ending_at("b", {3, 119})}, /*cluster=*/8), Start::resume);
  EXPECT_EQ(start_beside({ending_at("b", {3, 119}), blank("c")}), Start::resume);

  Standing running = member("b");
  EXPECT_EQ(start_beside({running}), Start::resume) << "an earlier release tells no end";
  running.leaderless_log_end = {3, 119};
  EXPECT_EQ(start_beside({parse_standing(to_json(running)).value()}), kWait);
  running.leaderless_log_end = LogEnd{};
  EXPECT_EQ(start_beside({running}), kWait) << "it has yet to miss its leader";
  running.leaderless_log_end = {3, 120};
  EXPECT_EQ(start_beside({running}), Start::resume);
}

TEST(Standing, AFounderThatNobodyHasJoinedYetResumes) {
  EXPECT_EQ(start_of(member("a"), {blank("b"), blank("c")}), Start::resume);
}

TEST(Standing, ResumingWaitsAMomentForMissingWitnesses) {
  const auto at_once = [](const std::vector<Standing>& others) {
    return start_in({.self = member("a"), .others = others, .controllers = 3});
  };
  EXPECT_EQ(at_once({member("b"), member("c")}), Start::resume);
  EXPECT_EQ(at_once({member("b")}), kWait);
}

TEST(Standing, JustAMajorityWithTheLongestLogHoldTheFirstElection) {
  const auto stopped = [](const std::string& name, LogEnd end) {
    Standing standing = member(name);
    standing.log_end = end;
    return parse_standing(to_json(standing)).value_or(Standing{});
  };
  const auto running = [](const std::string& name, State state) {
    Standing standing = member(name);
    standing.state = state;
    return standing;
  };
  const auto who_sits_out = [](const std::vector<Standing>& answering, size_t controllers = 3) {
    std::string names;
    for (const Standing& self : answering) {
      Situation situation{.self = self, .others = answering, .controllers = controllers};
      std::erase_if(situation.others, [&](const Standing& other) { return other.name == self.name; });
      if (should_sit_out_election(situation)) names += self.name;
    }
    return names;
  };
  const Standing a = stopped("a", {2, 90});
  const Standing b = stopped("b", {3, 50});
  const Standing c = stopped("c", {3, 51});
  EXPECT_EQ(who_sits_out({a, b, c}), "a");
  EXPECT_EQ(who_sits_out({a, b}), "");
  EXPECT_EQ(who_sits_out({a, b, c, stopped("d", {3, 50}), stopped("e", {3, 50})}, 5), "ae");
  EXPECT_TRUE(
      should_sit_out_election({a, {running("b", State::starting), running("c", State::starting)}, 3}));
  EXPECT_TRUE(should_sit_out_election({b, {running("a", State::stalled), c}, 3}));
  EXPECT_FALSE(should_sit_out_election({c, {running("a", State::stalled), b}, 3}));
  EXPECT_FALSE(should_sit_out_election({a, {running("b", State::stalled), running("c", State::voting)}, 3}));
  EXPECT_FALSE(should_sit_out_election({a, {b, blank("c")}, 3}));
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
  EXPECT_EQ(start_of(old, {witness, member("c")}), kWait);
}

TEST(Standing, ADiskFromBeforeARecoveryIsNoWitness) {
  Standing dark = member("c");
  dark.record = {.cluster = 6, .progress = 800, .remembered = {{"a", 800}, {"b", 800}}};
  Standing a = member("a");
  const Standing b = member("b");

  remember(a.record, dark);
  EXPECT_TRUE(a.record.remembered.empty());
  EXPECT_FALSE(remembers_more(dark, "b", b.record));
  EXPECT_EQ(start_of(dark, {a, b}), kWait);
  EXPECT_EQ(start_of(b, {dark}), kWait);
  EXPECT_EQ(start_of(b, {a, dark}), Start::resume);
  EXPECT_EQ(parse_record(to_json(a.record)), a.record);
}

TEST(Standing, ADiskThatAnEarlierReleaseWasForcingIntoAClusterOfOneDoesNotResume) {
  Standing forced = member("a");
  forced.record = parse_record(R"({"cluster":7,"member":5,"moved":{},"outdated":false,"progress":12,)"
                               R"("remembered":{},"certificates":[],"lineage":9,"forcing":true})")
                      .value_or(Record{});
  ASSERT_EQ(forced.record.member, 5);
  EXPECT_EQ(start_of(forced, {member("b"), member("c")}), kWait);
}

TEST(Membership, ARetiredLearnerThatIsListedAsAVoterAddsNothingToTheQuorum) {
  const std::vector<Member> members{{.address = {1}}, {.may_be_learner = true}};
  EXPECT_EQ(min_quorum(members), 1);
  EXPECT_EQ(max_quorum(members), 2);
}

TEST(Membership, TakesTheClustersReleaseOfEtcdAndTheNext) {
  EXPECT_EQ(parse_version("etcd Version: 3.5.16, Go Version: go1.24.0"), (Version{3, 5}));
  for (const int minor : {4, 5, 6, 7})
    EXPECT_EQ(static_cast<bool>(check_can_join({3, minor}, {3, 5})), minor == 5 || minor == 6) << minor;
}

TEST(Membership, VotersAreEnoughWhenTheirQuorumIsAMajorityOfTheControllers) {
  const std::array<size_t, 7> fewest{1, 2, 2, 4, 4, 6, 6};
  for (size_t controllers = 1; controllers <= fewest.size(); ++controllers) {
    std::vector<Member> members{{.address = {1}, .is_learner = true}, {/*retired*/}};
    members.resize(2 + fewest[controllers - 1], {.address = {2}});
    EXPECT_TRUE(has_enough_voters(members, controllers));
    members.pop_back();
    EXPECT_FALSE(has_enough_voters(members, controllers)) << controllers;
  }
}

TEST(Membership, PlaceholdersMakeTheQuorumOfAnyMajorityExactlyAMajority) {
  for (size_t controllers = 1; controllers <= 9; ++controllers) {
    const size_t majority = controllers / 2 + 1;
    const Standing self{.state = State::voting, .record = {.member = 1}};
    std::vector<Standing> others;
    std::vector<Member> members{{.id = 1, .address = {1}}};
    while (members.size() < majority) {
      members.push_back({.id = members.size() + 1, .address = {1}});
      others.push_back({.state = State::stalled, .record = {.member = members.back().id}});
      EXPECT_FALSE(needs_placeholder(self, others, members, controllers)) << "too few would vote";
      others.back().state = State::voting;
    }
    while (needs_placeholder(self, others, members, controllers)) members.push_back({/*retired*/});
    EXPECT_EQ(min_quorum(members), majority) << controllers;
    EXPECT_EQ(has_enough_voters(members, controllers), members.size() == majority) << controllers;
  }
}

TEST(Membership, OfTwoRetiredVotersOneAtATimeMakesWay) {
  const std::vector<Member> members{{.id = 1}, {.id = 2}, {.id = 3, .address = {3}}};
  const auto who_goes = [&](State a, State b) {
    const std::vector<Standing> all{{.name = "a", .state = a, .record = {.member = 1}},
                                    {.name = "b", .state = b, .record = {.member = 2}},
                                    {.name = "c", .state = State::voting, .record = {.member = 3}}};
    std::string names;
    for (const Standing& self : all) {
      std::vector<Standing> others = all;
      std::erase_if(others, [&](const Standing& other) { return other.name == self.name; });
      if (should_make_way(self, others, members)) names += self.name;
    }
    return names;
  };
  EXPECT_EQ(who_goes(State::voting, State::voting), "a");
  EXPECT_EQ(who_goes(State::starting, State::voting), "a");
  EXPECT_EQ(who_goes(State::voting, State::stalled), "b");
  EXPECT_EQ(who_goes(State::starting, State::stalled), "");
}

TEST(Standing, ARecordThatTheFirstReleaseStoredIsRead) {
  EXPECT_EQ(parse_record(R"({"cluster":7,"member":5,"moved":{},"outdated":false,"progress":12,)"
                         R"("remembered":{},"certificates":[],"lineage":0,"forcing":false})"),
            (Record{.cluster = 7, .member = 5, .progress = 12, .lineage = 0}));
}

TEST(Standing, ADiskFromBeforeTheFirstReleaseForcedAClusterIsOldAndNoWitness) {
  const auto disk = [](const std::string& name, int lineage, int remembered) {
    Standing standing = member(name);
    standing.record =
        parse_record(fmt::format(R"({{"cluster":7,"member":5,"moved":{{}},"outdated":false,"progress":100,)"
                                 R"("remembered":{{"a":{}}},"certificates":[],"lineage":{}}})",
                                 remembered, lineage))
            .value_or(Record{});
    return parse_standing(to_json(standing)).value_or(Standing{});
  };
  const Standing good = disk("a", 9, 0);
  const Standing old = disk("c", 0, 400);
  EXPECT_FALSE(remembers_more(old, "a", good.record));
  EXPECT_TRUE(remembers_more(good, "c", old.record));
  EXPECT_EQ(start_of(good, {old}), kWait);

  const Standing without_lineage = member("b");
  EXPECT_FALSE(remembers_more(good, "b", without_lineage.record));
  EXPECT_EQ(start_of(good, {without_lineage}), Start::resume);
}

}  // namespace
}  // namespace perch::daemon::etcd
