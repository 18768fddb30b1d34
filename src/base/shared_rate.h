#pragma once

#include "base/token_bucket.h"

namespace perch {

// One member's view of a rate that several share, as in a hierarchical token bucket: each is guaranteed an
// equal part, and may borrow what the others leave unused. The buckets stay with the caller.
struct SharedRate {
  Rate rate;
  size_t members;
  TokenBucket& own;
  TokenBucket* common;  // null if there is nobody to borrow from

  bool take(Time now, uint64_t tokens = 1) const {
    if (!own.take(now, rate, members * tokens)) return common != nullptr && common->take(now, rate, tokens);
    if (common != nullptr) common->charge(now, rate, tokens);
    return true;
  }

  void refund() const {
    own.refund(rate, members);
    if (common != nullptr) common->refund(rate);
  }
};

}  // namespace perch
