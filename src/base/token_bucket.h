#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace perch {

struct Rate {
  uint64_t per_s = 0;  // zero is unlimited
  Duration burst = 100ms;
  Duration waited{};  // what asks for tokens may have come this long ago, so those since then are not lost
};

// A token bucket kept as one time (the generic cell rate algorithm). The rate stays with the caller's config.
struct TokenBucket {
  Time paid_until{};

  // May run into debt by one call, so that no size is too large to pass.
  bool take(Time now, Rate rate, uint64_t tokens = 1) {
    if (!is_ready(now, rate)) return false;
    charge(now, rate, tokens);
    return true;
  }

  void charge(Time now, Rate rate, uint64_t tokens) {
    if (rate.per_s != 0)
      paid_until = std::max(paid_until, now - rate.waited) + Duration(tokens * 1'000'000'000 / rate.per_s);
  }

  void refund(Rate rate, uint64_t tokens = 1) {
    if (rate.per_s != 0) paid_until -= Duration(tokens * 1'000'000'000 / rate.per_s);
  }

  [[nodiscard]] bool is_ready(Time now, Rate rate) const { return rate.per_s == 0 || now >= ready_at(rate); }
  [[nodiscard]] Time ready_at(Rate rate) const { return paid_until - rate.burst; }
};

}  // namespace perch
