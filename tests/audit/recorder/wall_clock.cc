// Preloaded into a node to shift its wall clock by the seconds in the file $AUDIT_CLOCK, which may change at
// any time. libfaketime would do, but it cannot start under jemalloc: each needs the other first.

#include <cstdint>
#include <cstdlib>
#include <ctime>

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

namespace {

const volatile int64_t* offset_s;
decltype(&clock_gettime) real_clock;

[[gnu::constructor]] void set_up() {
  const int file = open(getenv("AUDIT_CLOCK"), O_RDONLY);
  offset_s = static_cast<int64_t*>(mmap(nullptr, sizeof *offset_s, PROT_READ, MAP_SHARED, file, 0));
  close(file);
  real_clock = reinterpret_cast<decltype(real_clock)>(dlsym(RTLD_NEXT, "clock_gettime"));
}

}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* now) noexcept {
  if (real_clock == nullptr) return static_cast<int>(syscall(SYS_clock_gettime, clock, now));
  const int result = real_clock(clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += *offset_s;
  return result;
}

extern "C" int gettimeofday(timeval* now, void* /*zone*/) noexcept {
  timespec exact{};
  clock_gettime(CLOCK_REALTIME, &exact);
  *now = {.tv_sec = exact.tv_sec, .tv_usec = exact.tv_nsec / 1000};
  return 0;
}

extern "C" time_t time(time_t* also) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  if (also != nullptr) *also = now.tv_sec;
  return now.tv_sec;
}
