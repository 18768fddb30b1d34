// A border stands in for its sibling's lost peer only with routes that its clients have.

#include "base/token_bucket.h"
#include "sites.h"

namespace perch::test {
namespace {

// The west's borders are away for so long that the east's A has dropped their routes, and its B has not.
class LongBlackout : public Sites {
 protected:
  static constexpr Duration kOutage = 50s;

  void black_out(uint64_t routes) {
    run_for(15s);
    for (Router* border : {borders[0], borders[1]}) border->crash();
    ASSERT_EQ(watch(east, kOutage), routes);
    ASSERT_EQ(seen_outside(0)["received"], 0);
  }

  static bool goes(const Sent& frame, const Router* from, const Router* to) {
    const auto packet = wire::parse_ip(frame.ethernet());
    return packet && packet->protocol == wire::Protocol::tcp &&
           packet->source.v4() == from->config().customer.identity.address &&
           packet->destination.v4() == to->config().customer.identity.address;
  }
};

TEST_F(LongBlackout, StaleRoutesStayWhileTheirSuccessorsAreOnTheirWayToASandbox) {
  black_out(2 * kRoutes);
  cuts = [this, until = now + 2s](const Sent& frame) { return now < until && goes(frame, borders[2], east); };
  replace_border(borders[0], kOutage);
  EXPECT_EQ(watch(east, 15s), 2 * kRoutes);
  EXPECT_EQ(seen_outside(1)["received"], 0);
}

TEST_F(LongBlackout, AndWhileTheyWaitInTheOtherBorder) {
  constexpr uint32_t kMany = 10'000;
  set_routes(west, kMany);
  black_out(kMany + kRoutes);
  cuts = [this, link = TokenBucket()](const Sent& frame) mutable {
    constexpr Rate kBytes{18'000};
    if (!goes(frame, borders[2], east)) return false;
    if (!link.is_ready(now, kBytes)) return true;
    link.charge(now, kBytes, frame.bytes.size());
    return false;
  };
  replace_border(borders[0], kOutage);
  EXPECT_EQ(watch(east, 6s), kMany + kRoutes);
  EXPECT_LT(peer_of(east, address(1, 1))["accepted"], kMany) << "the link is too fast to show anything";
  EXPECT_EQ(watch(east, 40s), kMany + kRoutes);
  EXPECT_EQ(seen_outside(1)["received"], 0);
}

TEST_F(LongBlackout, APeerThatIsBackNeedsNoCover) {
  black_out(2 * kRoutes);
  cuts = [this](const Sent& frame) { return goes(frame, west, borders[1]); };
  for (Router* border : {borders[0], borders[1]}) replace_border(border, kOutage);
  run_for(15s);
  EXPECT_EQ(seen_outside(1)["received"], 2 * kRoutes);
}

}  // namespace
}  // namespace perch::test
