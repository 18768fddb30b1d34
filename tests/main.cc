// The entry point of every GoogleTest program.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

int main(int argc, char** argv) {
  // The logger is made before any thread, as in the programs. The thread sanitizer cannot see libspdlog guard
  // its making, and would report a race between the first two threads that log (journal/steady-tests.md).
  spdlog::default_logger();
  testing::InitGoogleMock(&argc, argv);
  return RUN_ALL_TESTS();
}
