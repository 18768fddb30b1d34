#include "daemon/body_room.h"

#include <gtest/gtest.h>

namespace perch::daemon {
namespace {

TEST(BodyRoom, LeavesHalfToOthersWhateverOneClientTakes) {
  BodyRoom room(100);
  EXPECT_TRUE(room.take(1, 99));
  EXPECT_FALSE(room.take(1, 2));
  EXPECT_TRUE(room.take(2, 100));
  EXPECT_FALSE(room.take(3, 2));
  room.release(1, 99);
  EXPECT_TRUE(room.take(3, 100));
}

}  // namespace
}  // namespace perch::daemon
