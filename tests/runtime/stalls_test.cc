#include "runtime/stalls.h"

#include <sstream>

#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

namespace perch::runtime {
namespace {

class StallsTest : public testing::Test {
 protected:
  StallsTest() {
    spdlog::set_default_logger(
        std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::ostream_sink_st>(log)));
    stalls.begin(now);
  }
  ~StallsTest() override { spdlog::set_default_logger(usual_); }

  Time now{1h};
  std::ostringstream log;
  Stalls stalls;

 private:
  std::shared_ptr<spdlog::logger> usual_ = spdlog::default_logger();
};

TEST_F(StallsTest, NamesTheStepThatTookLong) {
  stalls.end_step(now += 2ms, "reading");
  stalls.end_step(now += 35ms, "polling");
  EXPECT_THAT(log.str(), testing::HasSubstr("event=stalled step=polling took_ms=35"));
  EXPECT_THAT(log.str(), testing::Not(testing::HasSubstr("reading")));
}

TEST_F(StallsTest, CountsOfASleepOnlyWhatWasNotIntended) {
  stalls.excuse(1s);
  stalls.end_step(now += 500ms, "waking");
  EXPECT_EQ(log.str(), "");
  stalls.excuse(1s);
  stalls.end_step(now += 1020ms, "waking");
  EXPECT_THAT(log.str(), testing::HasSubstr("took_ms=20 "));
}

}  // namespace
}  // namespace perch::runtime
