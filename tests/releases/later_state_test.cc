// A later release has a field that ours lacks. The linker sends the calls of Snapshot::of() here, to add it.

#include <gmock/gmock.h>

#include "operations_fixture.h"
#include "other_release.h"
#include "sandbox/snapshot.h"

namespace perch::sim {

inline bool uses_later_field = false;

sandbox::Snapshot real_snapshot(Time now, const sandbox::Sandbox::State& source) asm("__real_" SNAPSHOT_OF);
sandbox::Snapshot later_snapshot(Time now, const sandbox::Sandbox::State& source) asm("__wrap_" SNAPSHOT_OF);

sandbox::Snapshot later_snapshot(Time now, const sandbox::Sandbox::State& source) {
  constexpr std::array<uint8_t, 2> kField15{15 << 3 | archive_detail::kCriticalBit, 1};
  sandbox::Snapshot snapshot = real_snapshot(now, source);
  if (is_other_release && uses_later_field) append(snapshot.state, kField15);
  return snapshot;
}

namespace {

class LaterState : public OperationsTest {
 protected:
  LaterState() : OperationsTest(1, {.hosts = 4}) {}

  void SetUp() override {
    for (const char* host : {"host-0", "host-1"}) {
      site.install(host, /*is_other_release=*/true);
      machine(host).kill();
      machine(host).start();
    }
    start_customers();
    empty({"host-2", "host-3"});
    uses_later_field = true;
  }

  void TearDown() override { uses_later_field = false; }
};

TEST_F(LaterState, BlocksTheWayBackByNameUntilItIsNoLongerUsed) {
  drain({"host-0"});
  ASSERT_TRUE(within(30s, [&] { return drain_of("host-0")["state"] == "blocked"; })) << drain_of("host-0");
  EXPECT_THAT(drain_of("host-0").dump(), testing::HasSubstr("this build lacks field 15"));
  EXPECT_EQ(call("GET", customer)["protected"], true);

  uses_later_field = false;
  EXPECT_TRUE(within(3min, [&] { return drain_of("host-0")["state"] == "done"; })) << drain_of("host-0");
  expect_that_nobody_noticed();
}

}  // namespace
}  // namespace perch::sim
