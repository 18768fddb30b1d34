#include "runtime/system.h"

#include <cerrno>
#include <cstdlib>
#include <ctime>
#include <system_error>
#include <thread>

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/check.h"

namespace perch::runtime {

Duration read_clock(clockid_t clock) {
  timespec reading{};
  clock_gettime(clock, &reading);
  return std::chrono::seconds(reading.tv_sec) + Duration(reading.tv_nsec);
}

Time monotonic_now() { return Time(read_clock(CLOCK_BOOTTIME)); }
Duration thread_cpu_time() { return read_clock(CLOCK_THREAD_CPUTIME_ID); }

uint64_t resident_bytes() {
  static const Descriptor file(::open("/proc/self/statm", O_RDONLY | O_CLOEXEC));  // a host asks every 10 ms
  std::array<char, 64> text{};
  if (pread(file.get(), text.data(), text.size() - 1, 0) <= 0) return 0;
  char* second = nullptr;
  std::strtoull(text.data(), &second, 10);
  const uint64_t pages = std::strtoull(second, nullptr, 10);
  return pages * sysconf(_SC_PAGESIZE);
}

void ask_for_short_turns() {
  // sched_setattr(2); the C library has neither the call nor this struct.
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime_ns, deadline_ns, period_ns;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0 ||
      attributes.policy != SCHED_OTHER)
    return;
  attributes.runtime_ns = Duration(300us).count();
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

bool ask_for_real_time() {
  const sched_param lowest{.sched_priority = 1};
  return sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &lowest) == 0;
}

void ask_for_larger_share() { std::ignore = ::nice(-10); }

Descriptor open_thread_state() { return Descriptor(::open("/proc/thread-self/stat", O_RDONLY | O_CLOEXEC)); }

// The state follows the thread's name, which is in brackets and has 15 bytes at most.
bool is_runnable(const Descriptor& thread_state) {
  std::array<char, 40> text{};
  if (pread(thread_state.get(), text.data(), text.size(), 0) <= 0) return false;
  return std::string_view(text.data(), text.size()).find(") R ") != std::string_view::npos;
}

uint64_t random_bits() {
  uint64_t bits = 0;
  PERCH_CHECK(getrandom(&bits, sizeof bits, 0) == sizeof bits);
  return bits;
}

Result<std::filesystem::path> find_program(std::string_view name) {
  const char* path = getenv("PATH");
  const std::string folders = fmt::format(
      "{}:{}:/usr/sbin:/sbin", std::filesystem::read_symlink("/proc/self/exe").parent_path().string(),
      path != nullptr ? path : "/usr/bin");
  for (const auto folder : absl::StrSplit(folders, ':')) {
    auto program = std::filesystem::path(std::string(folder)) / name;  // an absolute name stays as it is
    if (access(program.c_str(), X_OK) == 0) return program;
  }
  return fail("cannot find the program {}", name);
}

Error system_failure(std::string_view what) {
  return fail("{}: {}", what, std::generic_category().message(errno));
}

bool set_option(const Descriptor& socket, int level, int name, int value) {
  return setsockopt(socket.get(), level, name, &value, sizeof value) == 0;
}

bool bind_to(const Descriptor& socket, Endpoint local) {
  const sockaddr_in address = to_sockaddr(local);
  const Time give_up_at = monotonic_now() + kBindPatience;
  while (bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    if (errno != EADDRINUSE || local.port == 0 || monotonic_now() >= give_up_at) return false;
    std::this_thread::sleep_for(5ms);
  }
  return true;
}

Endpoint local_endpoint(const Descriptor& socket) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return to_endpoint(address);
}

}  // namespace perch::runtime
