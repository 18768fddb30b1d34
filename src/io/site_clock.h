#pragma once

#include "base/time.h"

namespace perch::io {

// The time of day by the leader's clock, which the leader gives in whole seconds. It only dates events.
class SiteClock {
 public:
  void set(Time now, int64_t unix_s) {
    if (unix_s == unix_s_) return;
    unix_s_ = unix_s;
    set_at_ = now;
  }

  [[nodiscard]] uint64_t unix_ms(Time now) const {
    return static_cast<uint64_t>(unix_s_) * 1000 + static_cast<uint64_t>((now - set_at_) / 1ms);
  }

 private:
  int64_t unix_s_ = 0;
  Time set_at_{};
};

}  // namespace perch::io
