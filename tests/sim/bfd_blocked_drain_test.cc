// BFD runs at 2 x 20 ms, which allows less silence than any handover takes, and the drained node has no seat
// in the running term.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "hard_drains.h"

namespace perch::sim {
namespace {

TEST(DrainWithFastBfd, OfAFormerTargetEnds) {
  spdlog::set_level(spdlog::level::off);
  EXPECT_THAT(drain_with_all_hardships(20642).violations, testing::IsEmpty());
}

}  // namespace
}  // namespace perch::sim
