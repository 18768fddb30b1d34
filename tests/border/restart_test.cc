// Graceful restart between a border and scripted peers, in both roles.

#include <gtest/gtest.h>

#include "../known_bug.h"
#include "crowd.h"

namespace perch::border {
namespace {

class Restarts : public testing::Test, public Crowd {
 protected:
  static constexpr uint32_t kRoutes = 30'000;

  explicit Restarts(config::BorderId id = config::BorderId::a) : Crowd(id) {}

  // The other site stays away, unless a test adds it.
  void start(bool has_rt_constraint = false) {
    add(kReflector, has_rt_constraint);
    add(office);
    run_for(1s);
    import(office, target(1));
    if (has_rt_constraint) import(kReflector, target(1));
    run_for(1s);
    send_tables();
    ASSERT_EQ(reflector().announced, kRoutes);
    ASSERT_EQ(at(office).announced, 1);
  }

  void send_tables() {
    announce(office, 1, {{target(1)}}, 0x10000, kRoutes);
    announce(kReflector, 2, {{target(1)}}, 1);
    for (const Ipv4Address each : {office, kReflector}) end_table(each);
    run_for(1s);
  }

  void reconnect_after_restart() {
    run_for(4s);
    import(office, target(1));
    send_tables();
  }

  void cut_off_reflector(Duration duration, bool restarts) {
    reflector().is_cut_off = true;
    run_for(duration);
    reflector().session.start(now());
    reflector().has_restarted = restarts;
    reflector().is_cut_off = false;
    for (int step = 0; step < 100 && reflector().session.established() == nullptr; ++step) run_for(100ms);
    ASSERT_NE(reflector().session.established(), nullptr);
  }

  Router& reflector() { return at(kReflector); }
  bool is_reflector_asked_to_keep_routes() {
    return !reflector().session.established()->received().graceful_restart->forwarding.empty();
  }

  const Ipv4Address office = client(1);
  bgp::ToldPeers told{.clients = {{office, 0s, {target(1)}, {target(1)}}}};
};

TEST_F(Restarts, AReflectorThatRestartsLateIsSentItsRoutesBeforeEndOfRib) {
  start();
  cut_off_reflector(85s, true);
  run_for(1s);
  EXPECT_EQ(reflector().announced_by_end_of_rib, kRoutes);
}

TEST_F(Restarts, AReflectorThatNamesItsTargetsOnlyAfterEndOfRibLosesNoRoute) {
  start(true);
  cut_off_reflector(1s, true);
  run_for(70s);
  EXPECT_EQ(reflector().announced_by_end_of_rib, kRoutes);
  EXPECT_EQ(reflector().withdrawn, 0);
  import(kReflector, target(2));
  run_for(1s);
  EXPECT_EQ(reflector().withdrawn, kRoutes);
}

TEST_F(Restarts, AfterALongCutAReflectorsOtherClientsHaveTimeToReturn) {
  start();
  cut_off_reflector(90s, false);
  end_table(kReflector);
  run_for(9s);
  EXPECT_EQ(at(office).withdrawn, 0);
  run_for(2s);
  EXPECT_EQ(at(office).withdrawn, 1);
}

TEST_F(Restarts, SilenceEndsTheTableOfAPeerWithoutGracefulRestart) {
  add(kReflector).has_graceful_restart = false;
  add(kOtherSite).has_graceful_restart = false;
  add(office);
  replace(1s, told);
  run_for(1s);
  import(office, target(1));
  end_table(office);
  run_for(3s);
  EXPECT_FALSE(at(office).announced_by_end_of_rib);
  run_for(3s);
  EXPECT_TRUE(at(office).announced_by_end_of_rib);
}

TEST_F(Restarts, ClientsHearWhenBfdFailsToAReflectorWhoseRoutesAreStale) {
  start();
  const auto is_doubted = [&] {
    const auto aged = bgp::AgedPe::from(at(office).memberships.back());
    return aged && aged->address == kReflector && aged->is_doubted;
  };
  reflector().is_cut_off = true;
  run_for(10s);
  EXPECT_FALSE(is_doubted());
  border().on_bfd(now(), {Vni{1}, IpAddress::from(kReflector)}, false, false);
  run_for(100ms);
  EXPECT_TRUE(is_doubted());
  EXPECT_EQ(at(office).withdrawn, 0);
}

TEST_F(Restarts, AFailureOfBfdKeepsAnotherSitesRoutes) {
  add(kOtherSite);
  start();
  announce(kOtherSite, 3, {{target(1)}}, 2);
  run_for(1s);
  at(kOtherSite).is_cut_off = true;
  border().on_bfd(now(), {Vni{1}, IpAddress::from(kOtherSite)}, false, false);
  EXPECT_EQ(border().summary().established, 1);
  run_for(30s);
  EXPECT_EQ(at(office).withdrawn, 0);
}

TEST_F(Restarts, ASecondFaultIsDatedByTheFirstOnlyForThePeerThatStayedAway) {
  start();
  replace(1s, told);
  reconnect_after_restart();
  for (const bool has_copy : {false, true}) {
    run_for(85s);
    ASSERT_TRUE(border().summary().recovering);
    told.but_for = border().session_states().untold.value_or(std::vector<uint32_t>());
    has_copy ? border().restart(now(), 181s) : replace(91s, told);
    reconnect_after_restart();
    EXPECT_TRUE(is_reflector_asked_to_keep_routes());
    EXPECT_EQ(reflector().announced_by_end_of_rib, kRoutes);
  }
  const Router& late = add(kOtherSite);
  run_for(1s);
  EXPECT_TRUE(late.session.established()->received().graceful_restart->forwarding.empty());
}

TEST_F(Restarts, NorForAnyPeerIfAllWereToldWhileOneHadYetToSendItsTable) {
  add(kOtherSite);
  start();
  replace(60s, told);
  run_for(4s);
  for (const Ipv4Address each : {office, kOtherSite}) import(each, target(1));
  send_tables();
  run_for(30s);
  ASSERT_TRUE(border().summary().recovering);
  told.but_for = border().session_states().untold.value();
  replace(96s, told);
  reconnect_after_restart();
  EXPECT_TRUE(is_reflector_asked_to_keep_routes());
}

TEST_F(Restarts, AReflectorThatDoesNotReadTheWithdrawalsOfDeadRoutesIsReset) {
  start();
  at(office).is_cut_off = true;
  run_for(65s);
  reflector().reads = false;
  run_for(40s);
  move();
  EXPECT_EQ(border().resets(), 0);
  run_for(6s);
  EXPECT_EQ(border().resets(), 1);
  reflector().reads = true;
  run_for(2s);
  EXPECT_FALSE(is_reflector_asked_to_keep_routes());
  EXPECT_EQ(reflector().announced_by_end_of_rib, 0);
}

TEST_F(Restarts, OneThatReadsThemInTimeIsNot) {
  start();
  at(office).is_cut_off = true;
  run_for(65s);
  reflector().reads = false;
  run_for(35s);
  move();
  reflector().reads = true;
  run_for(30s);
  EXPECT_EQ(reflector().withdrawn, kRoutes);
  EXPECT_EQ(border().resets(), 0);
}

class PartingSites : public Restarts {
 protected:
  void join_and_part(bool shares_reflector) {
    start();
    add(kOtherSite);
    run_for(1s);
    announce(kOtherSite, 3, {{target(1)}}, 2, 2);
    end_table(kOtherSite);
    run_for(5s);
    if (shares_reflector) send_copy();
    Buffer hard_reset(16, 0xff);
    append(hard_reset, std::array<uint8_t, 7>{0, 23, 3, 6, 9, 6, 2});  // for a shutdown
    send(kOtherSite, hard_reset);
    run_for(10ms);
    at(kOtherSite).is_cut_off = true;
    run_for(1s);
  }

  // Of the first of the other site's two routes.
  void send_copy() {
    announce(kReflector, 3, {.targets = {target(1)}, .cluster = kOtherSite}, 2);
    run_for(1s);
  }
};

TEST_F(PartingSites, ARouteStaysUntilTheReflectorHasSentItsCopy) {
  join_and_part(/*shares_reflector=*/true);
  EXPECT_EQ(reflector().refreshes, 2);
  move();
  send_copy();
  EXPECT_EQ(at(office).withdrawn, 0);
  run_for(30s);
  EXPECT_EQ(at(office).withdrawn, 1);
}

TEST_F(PartingSites, TheRoutesGoAtOnceIfNoReflectorHasAny) {
  join_and_part(/*shares_reflector=*/false);
  EXPECT_EQ(at(office).withdrawn, 2);
}

TEST_F(Restarts, AReflectorsCopyOfASitesRouteCountsUntilThatSiteHasSentItsOwn) {
  start();
  const auto send_copy = [&] {
    announce(kReflector, 3, {.targets = {target(1)}, .cluster = kOtherSite}, 2);
    run_for(1s);
    return border().rib().counts(kReflector).received - 1;
  };
  EXPECT_EQ(send_copy(), 1);
  add(kOtherSite);
  run_for(1s);
  announce(kOtherSite, 3, {{target(1)}}, 2);
  end_table(kOtherSite);
  run_for(1s);
  EXPECT_EQ(reflector().refreshes, 1);
  move();
  EXPECT_EQ(send_copy(), 0);
  at(kOtherSite).is_cut_off = true;
  run_for(30s);
  EXPECT_EQ(reflector().refreshes, 2);
  EXPECT_EQ(send_copy(), 1);
  EXPECT_EQ(at(office).withdrawn, 0);
}

TEST_F(Restarts, AReflectorSoonLosesARouteThatDiedWhileTheBorderHadNoHost) {
  const KnownBug bug("KN93", "it keeps the dead routes");
  start();
  told.clients.push_back({client(2), 0s, {target(2)}, {target(2)}});
  replace(1s, told);
  run_for(4s);
  end_table(office);
  run_for(20s);
  EXPECT_TRUE(reflector().announced_by_end_of_rib || reflector().withdrawn == kRoutes)
      << "it keeps the dead routes";
}

class RestartsOfB : public Restarts {
 protected:
  RestartsOfB() : Restarts(config::BorderId::b) {}
};

TEST_F(RestartsOfB, ItsRenewedOfferIsNotBlamedOnThePath) {
  start();
  replace(1s, told);
  reconnect_after_restart();
  run_for(120s);
  const auto changes = border().history().of(IpAddress::from(kReflector));
  const auto down = std::ranges::find(changes, bgp::ChangeKind::bgp_down, &bgp::SessionChange::kind);
  ASSERT_NE(down, changes.end());
  EXPECT_EQ(down->initiator, bgp::Initiator::perch);
}

TEST_F(RestartsOfB, ALostClientsRoutesLeaveTheSiteAgainWhenItReturnsAfter25Seconds) {
  start();
  at(office).is_cut_off = true;
  run_for(26s);
  EXPECT_EQ(reflector().withdrawn, kRoutes);
  move();
  at(office).is_cut_off = false;
  run_for(6s);
  send_tables();
  EXPECT_EQ(reflector().announced, 2 * kRoutes);
  run_for(120s);
  EXPECT_EQ(reflector().withdrawn, kRoutes);
}

struct KindOfTheLastRelease {
  template <class Archive>
  void fields(Archive& archive) {
    Source::Kind kind{.action = Source::Action::flush, .only_inside = true};
    std::optional true_action(Source::Action::keep);
    archive(kind.peer, kind.from_client, kind.external, kind.stale, kind.long_lived_stale, kind.action,
            kind.targets);
    archive.advisory(kind.only_inside, kind.only_outside, true_action);
  }
};

TEST(ConfinedRoutes, KeepTheActionThatTheLastReleaseSavedApart) {
  const Buffer saved = save_tagged(KindOfTheLastRelease{}, TaggedSaver::Fields::critical);
  EXPECT_TRUE(load_tagged<Source::Kind>(saved) == Source::Kind{.only_inside = true});
}

}  // namespace
}  // namespace perch::border
