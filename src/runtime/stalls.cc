#include "runtime/stalls.h"

#include <spdlog/spdlog.h>

#include "runtime/system.h"

namespace perch::runtime {
namespace {

// Reading the thread's CPU time is a system call, too dear for every step. The figure is this much too high
// at most.
constexpr Duration kCpuReadGap = 1ms;

// A third of the silence after which a gate doubts an owner.
constexpr Duration kNotable = 10ms;
constexpr Rate kLines{1, 10s};

}  // namespace

void Stalls::end_step(Time now, std::string_view step) {
  const Duration took = now - std::min(now, std::exchange(began_at_, now));
  if (now - cpu_read_at_ < kCpuReadGap) return;
  cpu_read_at_ = now;
  const Duration cpu_before = std::exchange(cpu_, thread_cpu_time());
  if (took < kNotable) return;
  const Duration worked = std::min(cpu_ - cpu_before, took);
  if (lines_.take(now, kLines))
    spdlog::info("event=stalled step={} took_ms={} cpu_ms={}", step, took / 1ms, worked / 1ms);
}

}  // namespace perch::runtime
