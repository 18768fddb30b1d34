// Hosts that draw on the same memory are not given more than there is.

#include <gtest/gtest.h>

#include "base/host_memory.h"
#include "controller/site/fleet.h"

namespace perch::controller {
namespace {

constexpr uint64_t kGiB = 1 << 30;
constexpr MemoryPool kMachine{1, 12 * kGiB};

class MemoryShares : public testing::Test {
 protected:
  void join(const std::string& name, const std::vector<MemoryPool>& pools, uint64_t configured = 0) {
    proto::Hello hello;
    to_proto(Process{name, Incarnation{++incarnations}}, *hello.mutable_process());
    hello.set_role(proto::ROLE_HOST);
    hello.set_memory_bytes(room_for_sandboxes(configured != 0 ? configured : pools.back().bytes));
    hello.mutable_memory()->set_configured_bytes(configured);
    for (const MemoryPool& pool : pools) {
      proto::HostMemory::Pool& entry = *hello.mutable_memory()->add_pools();
      entry.set_id(pool.id);
      entry.set_bytes(pool.bytes);
    }
    fleet.admit(hello, {}, {});
  }

  void expect_share(const std::string& name, uint64_t gib) const {
    EXPECT_EQ(fleet.find(name)->record.memory_bytes, room_for_sandboxes(gib * kGiB)) << name;
  }

  Fleet fleet{{}, {}, {}};
  uint64_t incarnations = 0;
};

TEST_F(MemoryShares, AreEqualOnAMachineUntilAHostIsDeleted) {
  for (const char* name : {"a", "b", "c"}) join(name, {kMachine});
  join("elsewhere", {{2, 12 * kGiB}});
  join("a", {kMachine});  // a restart
  for (const char* name : {"a", "b", "c"}) expect_share(name, 4);
  expect_share("elsewhere", 12);
  fleet.remove("c");
  expect_share("a", 6);
}

TEST_F(MemoryShares, KeepWithinEachCgroup) {
  for (const char* name : {"a", "b"}) join(name, {kMachine, {2, 2 * kGiB}});
  join("c", {kMachine, {3, 10 * kGiB}});
  expect_share("a", 1);
  expect_share("c", 4);
}

TEST_F(MemoryShares, LeaveAHostWhatItWasGiven) {
  join("given", {kMachine}, 9 * kGiB);
  join("other", {kMachine});
  expect_share("given", 9);
  expect_share("other", 3);
  join("given", {kMachine}, 12 * kGiB);
  expect_share("other", 6);
}

}  // namespace
}  // namespace perch::controller
