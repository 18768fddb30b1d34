#include "runtime/deputy.h"

#include <ctime>

#include <gtest/gtest.h>
#include <unistd.h>

#include "runtime/system.h"

namespace perch::runtime {
namespace {

class DeputyTest : public testing::Test {
 protected:
  struct Counter final : BusyNotices {
    void write(Time /*now*/, absl::FunctionRef<void(const Datagram&)> /*send*/) const override { ++count; }
    mutable std::atomic<int> count = 0;
  };

  DeputyTest() { deputy.set_notices(notices); }

  static void work_for(Duration span) {
    for (const Duration until = thread_cpu_time() + span; thread_cpu_time() < until;) continue;
  }

  // On a busy machine the thread may be kept from its core at any point, so the count is taken after `begin`.
  int notices_during(const std::function<void()>& begin, const std::function<void()>& go_on) {
    begin();
    const int before = notices->count;
    go_on();
    return notices->count - before;
  }

  std::shared_ptr<Counter> notices = std::make_shared<Counter>();
  Deputy deputy{-1, {}};
};

TEST_F(DeputyTest, SpeaksForAThreadThatWorksOnButIsBehindFromTheStart) {
  for (const Time until = monotonic_now() + 30s; notices->count < 3 && monotonic_now() < until; work_for(1ms))
    deputy.end_round(monotonic_now(), monotonic_now(), /*has_caught_up=*/false);
  EXPECT_GE(notices->count, 3);
}

TEST_F(DeputyTest, SaysNothingForAThreadThatIsStuckInARound) {
  EXPECT_EQ(notices_during([] { work_for(500ms); }, [] { work_for(300ms); }), 0);
}

TEST_F(DeputyTest, SaysNothingForAThreadThatIsBlocked) {
  int count = 0;
  std::jthread([&] {
    count = notices_during([] { std::this_thread::sleep_for(500ms); },
                           [] { std::this_thread::sleep_for(300ms); });
  }).join();
  EXPECT_EQ(count, 0);
}

TEST(DeputyDeathTest, DoesNotSpinOnceItsFilesAreClosed) {
  const auto close_and_wait = [] {
    const Deputy deputy{-1, {}};
    const std::clock_t before = std::clock();
    closefrom(STDERR_FILENO + 1);
    std::this_thread::sleep_for(1s);
    _exit(std::clock() - before < CLOCKS_PER_SEC / 10 ? 0 : 1);
  };
  EXPECT_EXIT(close_and_wait(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace perch::runtime
