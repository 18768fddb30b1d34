#include "daemon/memory_pools.h"

#include <fstream>

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/random.h"

namespace perch::daemon {
namespace {

namespace fs = std::filesystem;

// The files that may hold a limit of this process's cgroup or of its ancestors; see cgroups(7). A container
// sees its own cgroup at the top of the mount, whatever its path is.
std::vector<fs::path> limit_files(const fs::path& root) {
  std::vector<fs::path> files;
  std::ifstream memberships(root / "proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    const bool is_v2 = fields[1].empty();
    if (!is_v2 && !absl::StrContains(fields[1], "memory")) continue;
    for (fs::path group = fs::path(fields[2]).relative_path();; group = group.parent_path()) {
      files.push_back(root / "sys/fs/cgroup" / fields[1] / group /
                      (is_v2 ? "memory.max" : "memory.limit_in_bytes"));
      if (group.empty()) break;
    }
  }
  return files;
}

}  // namespace

std::vector<MemoryPool> find_memory_pools(uint64_t kernel_id, const fs::path& root) {
  const auto machine_bytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  std::vector<MemoryPool> pools{{kernel_id, machine_bytes}};
  for (const fs::path& file : limit_files(root)) {
    uint64_t bytes = 0;
    struct stat group {};
    // Without a limit, the file says "max" or holds a huge number.
    if (std::ifstream(file) >> bytes && bytes < machine_bytes &&
        stat(file.parent_path().c_str(), &group) == 0)
      pools.push_back({mix(kernel_id + group.st_ino), bytes});
  }
  return pools;
}

}  // namespace perch::daemon
