#include "daemon/memory_pools.h"

#include <fstream>

#include <gmock/gmock.h>

namespace perch::daemon {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

class MemoryPools : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(mkdtemp(root.data()), nullptr); }
  void TearDown() override { fs::remove_all(root); }

  void write(const fs::path& file, const std::string& text) const {
    fs::create_directories((root / file).parent_path());
    std::ofstream(root / file) << text << "\n";
  }

  [[nodiscard]] std::vector<uint64_t> cgroup_limits() const {
    std::vector<uint64_t> limits;
    for (const MemoryPool& pool : find_memory_pools(1, root)) {
      if (pool.id != 1) limits.push_back(pool.bytes);
    }
    return limits;
  }

  std::string root = fs::temp_directory_path() / "perch-memory-XXXXXX";
};

TEST_F(MemoryPools, IncludeEachLimitedAncestor) {
  write("proc/self/cgroup", "0::/perch.slice/hosts.slice/a.service");
  write("sys/fs/cgroup/perch.slice/memory.max", "3000");
  write("sys/fs/cgroup/perch.slice/hosts.slice/memory.max", "max");
  write("sys/fs/cgroup/perch.slice/hosts.slice/a.service/memory.max", "2000");
  ASSERT_THAT(cgroup_limits(), ElementsAre(2000, 3000));

  const std::vector<MemoryPool> pools = find_memory_pools(1, root);
  EXPECT_NE(pools[1].id, pools[2].id);
  write("proc/self/cgroup", "0::/perch.slice/b.service");
  EXPECT_EQ(find_memory_pools(1, root).back().id, pools[2].id);
  EXPECT_NE(find_memory_pools(2, root).back().id, pools[2].id) << "another machine";
}

TEST_F(MemoryPools, AreFoundInCgroupV1) {
  write("proc/self/cgroup", "5:cpu,cpuacct:/other\n4:memory:/perch\n0::/");
  write("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712");
  write("sys/fs/cgroup/memory/perch/memory.limit_in_bytes", "4096");
  EXPECT_THAT(cgroup_limits(), ElementsAre(4096));
}

TEST_F(MemoryPools, AreFoundInAContainerThatSeesOnlyItsOwnCgroup) {
  write("proc/self/cgroup", "0::/containers/1234");
  write("sys/fs/cgroup/memory.max", "8192");
  EXPECT_THAT(cgroup_limits(), ElementsAre(8192));
}

TEST_F(MemoryPools, AreOnlyTheMachinesWithoutCgroups) { EXPECT_EQ(find_memory_pools(1, root).size(), 1U); }

}  // namespace
}  // namespace perch::daemon
