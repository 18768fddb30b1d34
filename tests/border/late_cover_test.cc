// A cover comes neither before the clients have the routes, nor much later.

#include "../known_bug.h"
#include "base/token_bucket.h"
#include "sites.h"

namespace perch::test {
namespace {

class Covers : public Sites {
 protected:
  static constexpr Duration kOutage = 50s;
  static constexpr uint32_t kMany = 10'000;

  static bool goes(const Sent& frame, const Router* from, const Router* to) {
    const auto packet = wire::parse_ip(frame.ethernet());
    return packet && packet->protocol == wire::Protocol::tcp &&
           packet->source.v4() == from->config().customer.identity.address &&
           packet->destination.v4() == to->config().customer.identity.address;
  }
  static bool joins(const Sent& frame, const Router* one, const Router* other) {
    return goes(frame, one, other) || goes(frame, other, one);
  }

  // Whether a slow link between the two drops that frame.
  bool overflows(const Sent& frame, const Router* from, const Router* to) {
    if (!goes(frame, from, to)) return false;
    if (!link.is_ready(now, link_rate)) return true;
    link.charge(now, link_rate, frame.bytes.size());
    return false;
  }

  void black_out_west() {
    run_for(15s);
    for (Router* border : {borders[0], borders[1]}) border->crash();
    run_for(kOutage);
    ASSERT_EQ(seen_outside(0)["received"], 0);
  }

  TokenBucket link;
  Rate link_rate{18'000};
};

TEST_F(Covers, SurviveAHandoverAndAPromotionWhileTheTableIsOnItsWay) {
  set_routes(west, kMany);
  black_out_west();
  cuts = [this](const Sent& frame) { return overflows(frame, borders[2], east); };
  replace_border(borders[0], kOutage);
  run_for(1s);
  give_shadow(borders[2]);
  borders[2]->hand_over(now);
  EXPECT_EQ(watch(east, 2s), kMany + kRoutes);
  give_shadow(borders[2]);
  borders[2]->crash();
  borders[2]->resume_shadow(now);
  EXPECT_EQ(watch(east, 6s), kMany + kRoutes);
  EXPECT_NE(seen_outside(1)["received"], 0);
  cuts = nullptr;
  EXPECT_EQ(watch(east, 15s), kMany + kRoutes);
  EXPECT_EQ(seen_outside(1)["received"], 0);
}

TEST_F(Covers, WaitForASandboxThatConnectsToARestartedBorderAfterTheTableHasCome) {
  set_routes(west, kMany);
  run_for(15s);
  borders[2]->crash();
  run_for(15s);
  borders[1]->crash();
  cuts = [this](const Sent& frame) { return overflows(frame, borders[2], east); };
  borders[2]->start_replacement(now, 15s, {{.clients = {as_client(east)}}});
  EXPECT_EQ(watch(east, 30s), kMany + kRoutes);
}

TEST_F(Covers, WaitForASandboxWhoseSessionEndsBeforeItHasTheTable) {
  black_out_west();
  cuts = [this, until = now + 20s](const Sent& frame) {
    return now < until && joins(frame, borders[2], east);
  };
  replace_border(borders[0], kOutage);
  EXPECT_EQ(watch(east, 30s), 2 * kRoutes);
}

// Border A is replaced after an outage, and B loses `west` just then.
class CoversOfAClient : public Covers {
 protected:
  void replace_a(Duration outage, const Router* behind_slow_link) {
    set_routes(west, kMany);
    run_for(15s);
    borders[0]->crash();
    run_for(outage);
    link_rate = Rate{9'000};
    cuts = [this, behind_slow_link](const Sent& frame) {
      return joins(frame, west, borders[1]) || overflows(frame, borders[0], behind_slow_link);
    };
    replace_border(borders[0], outage);
  }
};

TEST_F(CoversOfAClient, WaitForItsRoutesToReachTheOtherClients) {
  const KnownBug bug("CV2", "the withdrawals came first");
  replace_a(15s, west_annex);
  EXPECT_EQ(watch(west_annex, 20s), kMany + kRoutes) << "the withdrawals came first";
}

TEST_F(CoversOfAClient, WaitForItsRoutesToReachTheOtherSite) {
  const KnownBug bug("CV2", "the withdrawals came first");
  replace_a(45s, borders[2]);
  EXPECT_EQ(watch(east, 20s), kMany + kRoutes) << "the withdrawals came first";
}

// A member of another VPN is sent changes faster than its link carries them. The parameter is whether the
// far border A has restarted since that began.
class CoversBesideASlowClient : public Covers, public testing::WithParamInterface<bool> {};

TEST_P(CoversBesideASlowClient, LetNoLostBorderOutvoteAWithdrawal) {
  Router& flapper = add_office(1, 3);
  const Router& slow = add_office(1, 3);
  run_for(15s);
  cuts = [&](const Sent& frame) { return overflows(frame, borders[2], &slow); };
  bool is_up = false;
  const auto churn = [&](Duration duration) {
    for (const Time end = now + duration; now < end; run_for(1s)) {
      is_up = !is_up;
      set_routes(&flapper, is_up ? kMany : 1);
    }
  };
  churn(4s);
  if (GetParam()) {
    borders[0]->crash();
    replace_border(borders[0], 0s);
  }
  churn(20s);
  borders[1]->crash();
  set_routes(west, 0);
  churn(20s);
  EXPECT_EQ(routes_at(east), kRoutes);
}

INSTANTIATE_TEST_SUITE_P(AfterARestartOrNone, CoversBesideASlowClient, testing::Bool());

}  // namespace
}  // namespace perch::test
