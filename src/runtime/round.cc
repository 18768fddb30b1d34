#include "runtime/round.h"

namespace perch::runtime {
namespace {

constexpr Duration kCostlyRound = 40us;
constexpr Duration kCatchUpLimit = 10ms;
constexpr Duration kLongestBatch = 1ms;

}  // namespace

Duration Gathering::pause(Intake& intake, Duration linger, Time round_at, Time now, Time deadline) {
  const size_t datagrams = intake.take_activity();
  if (datagrams != 0) {
    if (round_at - read_at_ < 2 * linger) dense_until_ = round_at + 2 * linger;
    read_at_ = round_at;
  }
  if (now >= dense_until_ || !intake.is_drained() || deadline <= now) return {};
  if (intake.faces_outside() && datagrams <= 1) return {};
  const Duration cost = std::min(now - round_at, kCostlyRound);
  return std::max(round_at + linger * cost.count() / kCostlyRound.count() - now, Duration{});
}

Duration pause_after_control(Duration cost) {
  constexpr int kPausesForEachRound = 7;
  return std::max(std::min(cost * kPausesForEachRound, kControlLinger - cost), Duration{});
}

void catch_up(Intake& intake, Node& node, absl::FunctionRef<Time()> now,
              absl::FunctionRef<Duration()> cpu_time) {
  bool more = true;
  for (Duration spent{}; more && spent < kCatchUpLimit;) {
    const Time start = now();
    const Duration cpu_at_start = cpu_time();
    more = intake.catch_up(node);
    const Duration took = now() - start;
    more |= took > kStall;  // stalled again, so "empty" is old news
    // Time without the CPU hardly counts, but work counts in full, or peers would find us silent.
    spent += std::max(std::min(took, kLongestBatch), cpu_time() - cpu_at_start);
  }
}

}  // namespace perch::runtime
