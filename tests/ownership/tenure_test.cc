#include "ownership/tenure.h"

#include <gtest/gtest.h>

#include "cast.h"
#include "ownership/timing.h"

namespace perch::ownership {
namespace {

class Owner : public testing::Test, Copy {
 protected:
  Owner() {
    tenure.attach(this);
    tenure.assign({kFirst});
    tell(kGate, Serve{Epoch{2}});
  }

  void tell(const Process& from, const Signal& signal) { tenure.on_signal({}, from, signal); }

  Postbox post;
  Tenure tenure{post.seat(kOwner)};
  int takeovers = 0;

 private:
  [[nodiscard]] Fitness fitness() const override { return {.in_step = true}; }
  void take_over(Time /*now*/, const Serve& /*serve*/) override { ++takeovers; }
  void stop(Time /*now*/, const Marker& /*marker*/, Incarnation /*next*/, bool /*first*/) override {}
  [[nodiscard]] bool has_sent_all() const override { return true; }
  void step_down(Time /*now*/) override {}
};

TEST_F(Owner, StartsOnceHoweverOftenItIsTold) {
  tell(kGate, Serve{Epoch{2}});
  EXPECT_EQ(takeovers, 1);
}

TEST_F(Owner, ObeysOnlyTheGateOfTheTerm) {
  tell(kOtherGate, Serve{Epoch{3}});
  EXPECT_TRUE(tenure.is_serving());
  tell(kGate, Serve{Epoch{3}});
  tell(kGate, Serve{Epoch{2}});
  EXPECT_FALSE(tenure.is_serving());
}

TEST_F(Owner, IsNotStoppedAgainByAMarkerThatWasCalledOff) {
  tenure.assign(kMove);
  const Marker marker{Epoch{2}, Epoch{4}, Attempt{1}};
  tell(kGate, marker);
  EXPECT_TRUE(tenure.is_stopped());
  tell(kGate, Serve{Epoch{2}, marker.attempt});
  tell(kGate, marker);
  EXPECT_FALSE(tenure.is_stopped());
}

TEST_F(Owner, LeavesOnlyWithTheNextTermInHand) {
  post.set(kGate, Liveness::down);
  const Yield yield{Epoch{2}, Epoch{4}, kGate.incarnation};
  tell(kOtherGate, yield);
  EXPECT_FALSE(post.take<Left>(kOtherGate));

  tenure.on_wrote({{Epoch{2}, 5}});
  tenure.assign(kNewGate);
  tell(kOtherGate, yield);
  EXPECT_EQ(post.take<Left>(kOtherGate)->mark, (Position{Epoch{2}, 5}));
  tell(kGate, Serve{Epoch{2}});
  EXPECT_FALSE(tenure.is_serving());
}

TEST_F(Owner, StandsByAGateThatItHearsButNotForEver) {
  tenure.assign(kNewGate);
  const Yield yield{Epoch{2}, Epoch{4}, kGate.incarnation};
  tell(kOtherGate, yield);
  tenure.on_signal(Time{kStandByGate - 1ms}, kOtherGate, yield);
  EXPECT_TRUE(tenure.is_serving());
  tenure.on_signal(Time{kStandByGate}, kOtherGate, yield);
  EXPECT_TRUE(post.take<Left>(kOtherGate));
}

TEST_F(Owner, IgnoresAReleaseFromBeforeItsTerm) {
  EXPECT_FALSE(tenure.release({}, Epoch{2}));
  EXPECT_TRUE(tenure.is_serving());
  EXPECT_TRUE(tenure.release({}, Epoch{4}));
  EXPECT_FALSE(tenure.is_serving());
}

}  // namespace
}  // namespace perch::ownership
