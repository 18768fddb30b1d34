#pragma once

// The verdict on a link, whether it leads to another node or to a switch, and the one test by which two lossy
// links are compared. docs/paths.md says what each verdict leads to.

#include <array>
#include <cmath>
#include <string_view>

#include "node/loss_meter.h"
#include "ownership/signal_port.h"

namespace perch::node {

// In the order of proto::Verdict.
enum class LinkVerdict : uint8_t {
  up,
  slow,   // answers are overdue, or none has come yet
  lossy,  // or flapping
  down,
  gone,  // the process at the far end has ended
};
inline constexpr std::array<std::string_view, 5> kLinkVerdictNames{"up", "slow", "lossy", "down", "gone"};

constexpr LinkVerdict verdict_of(ownership::Liveness liveness, Grade grade) {
  using ownership::Liveness;
  if (liveness == Liveness::gone) return LinkVerdict::gone;
  if (liveness >= Liveness::down) return LinkVerdict::down;
  if (grade >= Grade::flapping) return LinkVerdict::lossy;
  return liveness == Liveness::up ? LinkVerdict::up : LinkVerdict::slow;
}

// Of the path to a switch, in the order of proto::SwitchPath::State.
enum class PathState : uint8_t {
  unknown,  // not yet tested, or replies are overdue
  up,
  down,
  recovering,  // answers again, but has not done so for long
};

constexpr LinkVerdict verdict_of(PathState state, Grade grade) {
  using ownership::Liveness;
  if (state == PathState::down) return LinkVerdict::down;
  return verdict_of(state == PathState::up ? Liveness::up : Liveness::doubted, grade);
}

struct ProbeCount {
  int64_t sent = 0;
  int64_t lost = 0;
};

// How strongly two counts of the same period show that `suspect` is the worse link. It is the log-likelihood
// ratio of a G-test, so two links that are alike reach a value of x about once in e^x trials. It is zero
// unless `other` loses under a quarter as much, since a smaller gain is worth no move.
inline double evidence_of_worse_link(ProbeCount suspect, ProbeCount other) {
  if (4 * other.lost * suspect.sent >= suspect.lost * other.sent) return 0;
  const auto x_log_x = [](int64_t x) { return x > 0 ? static_cast<double>(x) * std::log(x) : 0.0; };
  const auto log_likelihood = [&](ProbeCount count) {
    return x_log_x(count.lost) + x_log_x(count.sent - count.lost) - x_log_x(count.sent);
  };
  return log_likelihood(suspect) + log_likelihood(other) -
         log_likelihood({suspect.sent + other.sent, suspect.lost + other.lost});
}

}  // namespace perch::node
