#pragma once

#include <vector>

#include "base/token_bucket.h"
#include "io/attachment.h"

namespace perch::io {

// Keeps what is far over `data_pps` off the fabric. The sandbox enforces the limit exactly, behind the
// circuits' filters and policers.
//
// What those will refuse must not use up the rate of other circuits. So each circuit may send the whole
// limit, and all together twice that, of which each is guaranteed an equal share. The core circuit is like
// any other.
class DataPolicer {
 public:
  bool admit(Time now, const Attachment& attachment, const Circuit& circuit) {
    return attachment.limits().data_pps == 0 || take(now, attachment, circuit);
  }

 private:
  struct Buckets {
    TokenBucket ceiling;
    TokenBucket share;
  };

  bool take(Time now, const Attachment& attachment, const Circuit& circuit);

  TokenBucket common_;
  std::vector<Buckets> circuits_;  // the core's, and then in step with Attachment::circuits()
};

}  // namespace perch::io
