#include "offload/clock_offset.h"

#include <fstream>

#include <gtest/gtest.h>
#include <unistd.h>

namespace perch::offload {
namespace {

namespace fs = std::filesystem;

// A folder like /proc/self.
class BootClockOffset : public testing::Test {
 protected:
  void SetUp() override { fs::create_directories(process / "ns"); }
  void TearDown() override { fs::remove_all(process); }

  void set_namespaces(const char* own, const char* for_children) const {
    fs::create_symlink(own, process / "ns/time");
    fs::create_symlink(for_children, process / "ns/time_for_children");
    std::ofstream(process / "timens_offsets") << "monotonic      7         0\nboottime   -3600 500000000\n";
  }

  fs::path process = fs::temp_directory_path() / fmt::format("perch-clock-{}", getpid());
};

TEST_F(BootClockOffset, IsThatOfTheTimeNamespace) {
  set_namespaces("time:[1]", "time:[1]");
  EXPECT_EQ(*boot_clock_offset(process), -3600s + 500ms);
}

TEST_F(BootClockOffset, IsZeroInAKernelWithoutTimeNamespaces) { EXPECT_EQ(*boot_clock_offset(process), 0s); }

TEST_F(BootClockOffset, IsNotGuessed) {
  EXPECT_FALSE(boot_clock_offset(process / "not-mounted"));
  set_namespaces("time:[1]", "time:[2]");
  EXPECT_FALSE(boot_clock_offset(process));
}

}  // namespace
}  // namespace perch::offload
