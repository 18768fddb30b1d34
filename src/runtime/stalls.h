#pragma once

// Logs the times that a node's thread served nobody for long, and why: which step of the round took
// the time, and whether the thread was working meanwhile or was kept from its core.

#include <string_view>

#include "base/token_bucket.h"

namespace perch::runtime {

class Stalls {
 public:
  void begin(Time now) { began_at_ = now; }

  // The thread means to sleep for so long at most, which is no stall.
  void excuse(Duration sleep) { began_at_ += sleep; }

  // A step ends where the next begins.
  void end_step(Time now, std::string_view step);

 private:
  Time began_at_{};
  Time cpu_read_at_{};
  Duration cpu_{};
  TokenBucket lines_;
};

}  // namespace perch::runtime
