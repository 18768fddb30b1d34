#include "offload/clock_offset.h"

#include <fstream>

namespace perch::offload {

Result<Duration> boot_clock_offset(const std::filesystem::path& process) {
  namespace fs = std::filesystem;
  std::error_code error;
  const fs::path own = fs::read_symlink(process / "ns/time", error);
  const bool kernel_has_none =
      error == std::errc::no_such_file_or_directory && fs::exists(process / "ns", error);
  if (kernel_has_none) return Duration{};

  // The file is of the namespace that the process's children would have; see time_namespaces(7).
  const fs::path path = process / "timens_offsets";
  if (own == fs::read_symlink(process / "ns/time_for_children", error)) {
    std::ifstream offsets(path);
    std::string clock;
    for (int64_t seconds = 0, nanoseconds = 0; offsets >> clock >> seconds >> nanoseconds;) {
      if (clock == "boottime") return Duration(seconds * 1s + nanoseconds * 1ns);
    }
  }
  return fail("cannot tell the boot clock's offset from {}", path.string());
}

}  // namespace perch::offload
