// The history of sessions, and what an operator may do to them.

#include <gtest/gtest.h>

#include "sim.h"

namespace perch::bgp::testing {
namespace {

using Lines = std::vector<std::string>;

Lines history_of(Sim& sim, const FakeRouter& router) {
  Lines lines;
  for (const SessionChange& change : sim.speaker().history().of(router.envelope.remote)) {
    lines.emplace_back(name_of(change.kind));
    if (!change.reason->empty())
      lines.back() += fmt::format(" by {}: {}", name_of(change.initiator), *change.reason);
  }
  return lines;
}

TEST(History, KeepsEachChangeWithItsReasonThroughAMove) {
  Sim sim;
  sim.start();
  sim.ce(0).silent = true;
  sim.run_for(10s);
  sim.move();
  sim.ce(0).silent = false;
  sim.run_for(6s);
  EXPECT_EQ(history_of(sim, sim.ce(0)),
            (Lines{"bgp_up", "bgp_down by path: sent: hold timer expired", "bgp_up"}));
}

TEST(History, BlamesPerchOnlyForATimeoutThatFollowsItsOwnSilence) {
  Sim sim;
  sim.start();
  sim.speaker().history().note_interruption(sim.now);
  sim.ce(0).notify({ErrorCode::hold_timer_expired});
  sim.ce(1).notify(with_message(ErrorCode::shut_down, "new line card"));
  sim.run_for(5s);
  sim.ce(2).notify({ErrorCode::hold_timer_expired});
  sim.run_for(1s);
  EXPECT_EQ(history_of(sim, sim.ce(0)).at(1), "bgp_down by perch: received: hold timer expired");
  EXPECT_EQ(history_of(sim, sim.ce(1)).at(1),
            "bgp_down by peer: received: administrative shutdown \"new line card\"");
  EXPECT_EQ(history_of(sim, sim.ce(2)).at(1), "bgp_down by path: received: hold timer expired");
}

TEST(History, DoesNotBlameAnInterruptionForASessionThatBeganAfterIt) {
  SessionHistory history;
  const IpAddress old_peer = IpAddress::parse("192.0.2.1").value();
  const IpAddress new_peer = IpAddress::parse("192.0.2.2").value();
  const Time start{1h};
  history.add(start, old_peer, ChangeKind::bgp_up);
  history.note_interruption(start + 10s);
  history.add(start + 11s, new_peer, ChangeKind::bgp_up);
  const auto blamed = [&](const IpAddress& peer) {
    return history.blame_for_silence(start + 11001ms, peer, ChangeKind::bgp_up, Initiator::peer);
  };
  EXPECT_EQ(blamed(old_peer), Initiator::perch);
  EXPECT_EQ(blamed(new_peer), Initiator::peer);
}

TEST(History, ASessionFlapsFromItsThirdResetUntilItHasOutlastedThem) {
  for (const Duration period : {9s, 245s}) {
    for (const ChangeKind down : {ChangeKind::bgp_down, ChangeKind::bfd_down}) {
      SessionHistory history;
      const IpAddress peer = IpAddress::parse("192.0.2.1").value();
      Time now{1h};
      history.add(now, IpAddress::parse("192.0.2.9").value(), down, Initiator::peer);
      for (int resets = 0; resets < 3; ++resets) {
        EXPECT_TRUE(history.flapping_peers(now).empty());
        history.add(now += period, peer, down, Initiator::path);
      }
      EXPECT_EQ(history.flapping_peers(now + 2 * period), std::vector{peer});
      EXPECT_TRUE(history.flapping_peers(now + 2 * period + 1s).empty());
    }
  }
}

TEST(History, ResetsThatAreRareOrOrderedAreNoFlapping) {
  for (const auto& [period, by] : {std::pair(301s, Initiator::path), std::pair(1s, Initiator::operations)}) {
    SessionHistory history;
    Time now{1h};
    for (int resets = 0; resets < 5; ++resets)
      history.add(now += period, IpAddress::parse("192.0.2.1").value(), ChangeKind::bgp_down, by);
    EXPECT_TRUE(history.flapping_peers(now).empty());
  }
}

TEST(History, OwnsUpToARestartWithOrWithoutACopy) {
  Sim sim;
  sim.start();
  sim.crash(1s, /*with_copy=*/true);
  sim.run_for(3s);
  EXPECT_EQ(history_of(sim, sim.ce(0)),
            (Lines{"bgp_up", "bgp_down by perch: the sandbox restarted", "bgp_up"}));
  sim.crash(1s, /*with_copy=*/false);
  sim.run_for(3s);
  EXPECT_EQ(history_of(sim, sim.ce(0)),
            (Lines{"state_lost by perch: the sandbox has started again from its config", "bgp_up"}));
}

TEST(History, HasOneEntryForAttemptsThatFailAlike) {
  Sim sim;
  sim.ce(0).open.asn = 65999;
  sim.start();
  const uint64_t last = sim.speaker().history().last_sequence();
  sim.run_for(60s);
  EXPECT_EQ(history_of(sim, sim.ce(0)), Lines{"bgp_failed by peer: sent: bad peer AS"});
  EXPECT_EQ(sim.speaker().history().last_sequence(), last);
}

TEST(History, OfAFlappingPeerIsBoundedAndLeavesTheOthersAlone) {
  Sim sim;
  sim.start();
  for (int flap = 0; flap < 30; ++flap) {
    sim.ce(0).notify(with_message(ErrorCode::administrative_reset, std::to_string(flap)));
    sim.run_for(6s);
  }
  const Lines kept = history_of(sim, sim.ce(0));
  ASSERT_EQ(kept.size(), SessionHistory::kChangesPerPeer);
  EXPECT_EQ(kept.rbegin()[1], "bgp_down by peer: received: administrative reset \"29\"");
  EXPECT_EQ(history_of(sim, sim.ce(1)), Lines{"bgp_up"});
}

TEST(History, DigestsSessionsThatChangeTogetherAndStillShowsEachFlap) {
  SessionHistory history;
  const Time now = Time{} + 1h;
  const auto peer = [](uint32_t number) { return IpAddress::from(Ipv4Address{number}); };
  for (uint32_t number = 1; number <= 1000; ++number) {
    history.add(now, peer(number), ChangeKind::bgp_up);
    history.add(now, peer(number), ChangeKind::bfd_up);
  }
  for (int flap = 0; flap < 2; ++flap) {
    history.add(now, peer(7), ChangeKind::bgp_down, Initiator::peer, "connection closed");
    history.add(now, peer(7), ChangeKind::bgp_up);
  }
  history.add(now + 1min, peer(8), ChangeKind::bgp_down, Initiator::peer, "connection closed");
  Lines digest;
  for (const ChangeGroup& group : history.digest())
    digest.push_back(fmt::format("{} {}", name_of(group.first.kind), group.peers));
  EXPECT_EQ(digest, (Lines{"bgp_up 1000", "bfd_up 1000", "bgp_down 1", "bgp_up 1", "bgp_down 1", "bgp_up 1",
                           "bgp_down 1"}));
}

TEST(History, DigestsNoReturnBeforeItsFall) {
  SessionHistory history;
  const Time now = Time{} + 1h;
  history.add(now, IpAddress::from(Ipv4Address{1}), ChangeKind::bgp_up);
  for (uint32_t number = 2; number < 100; ++number) {
    for (const ChangeKind kind : {ChangeKind::bgp_down, ChangeKind::bgp_up})
      history.add(now, IpAddress::from(Ipv4Address{number}), kind);
  }
  ASSERT_EQ(history.digest().size(), 3);
  EXPECT_EQ(history.digest().back().first.kind, ChangeKind::bgp_up);
  EXPECT_EQ(history.digest().back().peers, 98);
}

TEST(Clear, TellsTheRouterWhyAndLeavesTheOthersAlone) {
  Sim sim;
  sim.start();
  sim.speaker().clear(sim.now,
                      {.peer = sim.ce(0).envelope.remote, .message = "ticket 4711", .author = "ada"});
  sim.run_for(2s);
  EXPECT_EQ(sim.ce(0).sessions, 2);
  EXPECT_EQ(sim.ce(0).last_notification(), "administrative reset \"ticket 4711\"");
  EXPECT_EQ(history_of(sim, sim.ce(0)).at(1), "cleared by operator: hard clear by ada");
  EXPECT_EQ(sim.ce(1).sessions, 1);
}

TEST(Clear, OfAllPeersSparesTheReflectors) {
  Sim sim;
  sim.start();
  EXPECT_EQ(sim.speaker().clear(sim.now, {}).cleared, 3);
  sim.run_for(2s);
  for (size_t i = 0; i < 3; ++i) EXPECT_EQ(sim.ce(i).sessions, 2);
  EXPECT_EQ(sim.reflector(0).sessions + sim.reflector(1).sessions, 2);
}

TEST(Clear, SoftInNeverResetsAPeerThatCannotRefresh) {
  Sim sim;
  sim.ce(0).open.route_refresh = false;
  sim.start();
  const ClearResult result = sim.speaker().clear(sim.now, {.kind = ClearKind::soft_in});
  ASSERT_EQ(result.skipped.size(), 1);
  EXPECT_EQ(result.skipped[0].second, ClearObstacle::no_route_refresh);
  sim.run_for(2s);
  EXPECT_TRUE(sim.ce(0).refreshes.empty());
  EXPECT_EQ(sim.ce(0).sessions, 1);
  EXPECT_EQ(sim.ce(1).refreshes, (std::vector{AfiSafi::ipv4, AfiSafi::ipv6}));
}

}  // namespace
}  // namespace perch::bgp::testing
