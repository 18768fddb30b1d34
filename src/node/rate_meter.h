#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace perch::node {

// Turns a growing count into a rate, over the `least` time or more.
class RateMeter {
 public:
  uint32_t per_s(Time now, uint64_t count, Duration least = 500ms) {
    if (count < count_ || !at_) {
      *this = RateMeter(now, count, 0);
    } else if (now - *at_ >= least) {
      *this = RateMeter(now, count,
                        static_cast<uint32_t>(static_cast<double>(count - count_) / to_seconds(now - *at_)));
    }
    return per_s_;
  }

  RateMeter() = default;

 private:
  RateMeter(Time at, uint64_t count, uint32_t per_s) : at_(at), count_(count), per_s_(per_s) {}

  std::optional<Time> at_;
  uint64_t count_ = 0;
  uint32_t per_s_ = 0;
};

}  // namespace perch::node
