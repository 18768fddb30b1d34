#pragma once

// How long an owner's routing may wait for its followers.
//
// Whatever time it waits, the peers' updates queue for, and they stay that late until it has run out of work.
// So the waits add up to a limit, and only time with nothing to do earns them back. An owner that has used it
// all outruns its shadow, and goes on alone.

#include <algorithm>

#include "base/time.h"

namespace perch::host {

class Brake {
 public:
  static constexpr Duration kLongestWait = 2s;

  enum class Routing : uint8_t { idle, working, waiting };

  // What the owner does from now on. Returns when it must stop waiting.
  Time note(Time now, Routing routing) {
    waited_ = waited(now);
    since_ = now;
    routing_ = routing;
    return routing == Routing::waiting ? now + kLongestWait - waited_ : kNever;
  }

  [[nodiscard]] bool may_wait(Time now) const { return waited(now) < kLongestWait; }

 private:
  [[nodiscard]] Duration waited(Time now) const {
    if (routing_ == Routing::working || now <= since_) return waited_;
    const Duration span = now - since_;
    return std::clamp(routing_ == Routing::waiting ? waited_ + span : waited_ - span, Duration{},
                      kLongestWait);
  }

  Routing routing_ = Routing::working;
  Time since_{};
  Duration waited_{};
};

}  // namespace perch::host
