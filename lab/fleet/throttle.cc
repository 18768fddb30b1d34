#include "lab/fleet/throttle.h"

#include <sys/prctl.h>

#include "runtime/system.h"

namespace perch::lab {
namespace {

constexpr Duration kPeriod = 10ms;

// Each part is timed from its own start, so a late wake-up never takes the running time away.
void alternate(const std::stop_token& stop, Duration stopped_for, const Throttle::SetStopped& set_stopped) {
  ::prctl(PR_SET_TIMERSLACK, 1);
  runtime::ask_for_short_turns();
  while (!stop.stop_requested()) {
    set_stopped(true);
    do {
      std::this_thread::sleep_for(stopped_for);
    } while (stopped_for == kPeriod && !stop.stop_requested());
    set_stopped(false);
    std::this_thread::sleep_for(kPeriod - stopped_for);
  }
}

}  // namespace

Throttle::Throttle(double percent, SetStopped set_stopped) {
  const auto stopped_for = std::chrono::round<Duration>(kPeriod * (percent / 100));
  if (stopped_for > 0s) thread_ = std::jthread(alternate, stopped_for, std::move(set_stopped));
}

}  // namespace perch::lab
