#include "lab/fleet/throttle.h"

#include <sys/prctl.h>

#include "runtime/system.h"

namespace perch::lab {
namespace {

constexpr Duration kPeriod = 10ms;
constexpr Duration kWaking = 200us;  // an idle machine may take as long, and that is part of the turn

struct Runner {
  const Throttle::Subject* subject;
  std::optional<Turns> before;
};

// How much later than planned its turn ends. Nothing if it has yet to begin.
std::optional<Duration> delay_of(const Runner& runner) {
  const std::optional<Turns> turns = runner.before ? runner.subject->turns() : std::nullopt;
  if (!turns) return Duration{};
  if (turns->count == runner.before->count) return std::nullopt;
  const Duration waited = turns->waited - runner.before->waited;
  return waited > kWaking ? waited : Duration{};
}

// Returns when the next turn is due. Each part is timed from its own start, so a late wake-up never takes the
// running time away.
Time give_turn(std::span<const Throttle::Subject> subjects, Duration stopped_for) {
  const Duration turn = kPeriod - stopped_for;
  std::vector<Runner> running;
  for (const auto& subject : subjects) running.push_back({&subject, subject.turns()});
  for (const auto& subject : subjects) subject.set_stopped(false);
  const Time planned_end = runtime::monotonic_now() + turn;
  std::this_thread::sleep_for(turn);

  const Time next_at = runtime::monotonic_now() + stopped_for;
  while (true) {
    const Time now = runtime::monotonic_now();
    Time look_at = next_at;
    std::erase_if(running, [&](const Runner& runner) {
      const std::optional<Duration> delay = delay_of(runner);
      const Time ends_at = std::min(next_at, delay ? planned_end + *delay : now + turn);
      if (now >= ends_at) runner.subject->set_stopped(true);
      if (now < ends_at) look_at = std::min(look_at, ends_at);
      return now >= ends_at;
    });
    if (running.empty()) return next_at;
    std::this_thread::sleep_for(look_at - runtime::monotonic_now());
  }
}

void alternate(const std::stop_token& stop, Duration stopped_for,
               const std::vector<Throttle::Subject>& subjects) {
  ::prctl(PR_SET_TIMERSLACK, 1);
  runtime::ask_for_short_turns();
  for (const auto& subject : subjects) subject.set_stopped(true);
  for (Time turn_at = runtime::monotonic_now() + stopped_for;;) {
    std::this_thread::sleep_for(turn_at - runtime::monotonic_now());
    if (stop.stop_requested()) break;
    turn_at = stopped_for == kPeriod ? turn_at + kPeriod : give_turn(subjects, stopped_for);
  }
  for (const auto& subject : subjects) subject.set_stopped(false);
}

}  // namespace

Throttle::Throttle(double percent, std::vector<Subject> subjects) {
  const auto stopped_for = std::chrono::round<Duration>(kPeriod * (percent / 100));
  if (stopped_for > 0s) thread_ = std::jthread(alternate, stopped_for, std::move(subjects));
}

}  // namespace perch::lab
