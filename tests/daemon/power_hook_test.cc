#include "daemon/power_hook.h"

#include <gtest/gtest.h>

#include "running_loop.h"

namespace perch::daemon {
namespace {

bool says_off(const std::string& command, const std::string& node = "host-3") {
  test::RunningLoop running;
  PowerHook hook(command, running.loop());
  const bool off = running.await<bool>([&](auto done) { hook.ask(node, done); });
  running.stop();
  return off;
}

TEST(PowerHook, OnlyAPlainOffFromACommandThatSucceedsCounts) {
  EXPECT_TRUE(says_off("test $1 = host-3 && echo off"));
  EXPECT_FALSE(says_off("echo on"));
  EXPECT_FALSE(says_off("echo offline"));
  EXPECT_FALSE(says_off("echo off; exit 1"));
  EXPECT_FALSE(says_off("echo off; kill -9 $$"));
  EXPECT_FALSE(says_off("true"));
}

TEST(PowerHook, AllOfItsOutputCounts) {
  for (const int spaces : {300, 5'000, 100'000})
    EXPECT_FALSE(says_off(fmt::format("printf 'off%{}son' ''; true", spaces))) << spaces;
  EXPECT_TRUE(says_off("printf 'off%300s' ''"));
}

TEST(PowerHook, ANodesNameIsNeverRun) { EXPECT_FALSE(says_off("true $1", "x; echo off")); }

}  // namespace
}  // namespace perch::daemon
