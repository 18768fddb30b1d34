#include "runtime/lateness.h"

#include <algorithm>

#include "runtime/node.h"

namespace perch::runtime {
namespace {

// With a heartbeat's interval, less than the silence after which a peer is doubted.
constexpr Duration kPatience = 10ms;

// Of CPU time in one round, after which the thread is stuck rather than busy.
constexpr Duration kLongestRound = 250ms;

// With a small share of a core, that takes longer than the leader waits. So a round is also suspect once busy
// notices have ceased to excuse it (node/fabric_busy.cc), if it has had the CPU time of many slices.
constexpr Duration kOverdueAfter = 3500ms;
constexpr Duration kLeastWorkOfHang = 50ms;

constexpr int kNoticesInLateSecond = 1s / BusyNotices::kInterval / 3;
constexpr int kLateSecondsInDemand = 3;

}  // namespace

Lateness::Lateness(Duration linger) : patience_(kPatience + 2 * linger) {}

std::optional<Time> Lateness::end_round(Time now, Time deadline, bool has_caught_up,
                                        absl::FunctionRef<Duration()> cpu) {
  if (now >= round_at_.load() + kStep) {
    cpu_at_round_ = cpu();
    round_at_ = now;
  }
  if (now >= review_at_) {
    review_at_ = now + 1s;
    late_seconds_ = notices_.exchange(0) >= kNoticesInLateSecond ? late_seconds_ + 1 : 0;
  }
  const Time late_at = std::clamp(deadline, now, now + 1h) + patience_;
  if (!has_caught_up || (armed_for_ >= late_at && armed_for_ <= late_at + 2 * patience_)) return std::nullopt;
  armed_for_ = late_at + kStep;
  return armed_for_;
}

bool Lateness::is_short_of_cpu() const { return late_seconds_ >= kLateSecondsInDemand; }

// The thread has had the core, and has not got through its round.
bool Lateness::is_stuck(Time now, Duration cpu) const {
  const Duration took = now - round_at_.load();
  const Duration worked = cpu - cpu_at_round_.load();
  return worked >= kLongestRound || (took >= patience_ && worked >= took / 4 * 3);
}

bool Lateness::is_overdue(Time now, Duration cpu) const {
  return now - round_at_.load() >= kOverdueAfter && cpu - cpu_at_round_.load() >= kLeastWorkOfHang;
}

}  // namespace perch::runtime
