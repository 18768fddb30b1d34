#include "lab/operator/clock.h"

#include <csignal>

namespace perch::lab {
namespace {

std::atomic<bool> was_interrupted = false;

}  // namespace

Duration Clock::now() const { return started() ? scheduler().now() - zero_.load() : Duration{}; }

void Clock::sleep_until(Duration moment) const {
  while (!interrupted() && now() < moment) scheduler().sleep_for(std::min<Duration>(moment - now(), 50ms));
}

bool wait_for(const std::function<bool()>& done, Duration patience, Duration interval) {
  for (const std::function<bool()> patient = patience_for(patience); !done();) {
    if (!patient()) return false;
    scheduler().sleep_for(interval);
  }
  return true;
}

std::function<bool()> patience_for(Duration span) {
  return [span, from = scheduler().now()] { return !interrupted() && scheduler().now() - from < span; };
}

void catch_interrupts() {
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) std::signal(number, [](int) { interrupt(); });
  // A handler, since children would inherit SIG_IGN.
  std::signal(SIGPIPE, [](int) {});
}

void interrupt() { was_interrupted = true; }

bool interrupted() { return was_interrupted; }

void forget_interrupt() { was_interrupted = false; }

}  // namespace perch::lab
