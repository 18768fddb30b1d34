#pragma once

#include <vector>

#include "base/token_bucket.h"
#include "io/attachment.h"

namespace perch::io {

// Keeps a flood of control frames off the fabric; the sandbox enforces the customer's limit exactly.
//
// Each circuit is guaranteed an equal share, and the core circuit has a whole limit to itself. Broadcasts and
// multicasts are policed apart, so a storm does not even cost its own circuit a BGP or BFD session.
class ControlPolicer {
 public:
  bool admit(Time now, const Attachment& attachment, const Circuit& circuit, bool is_flooded,
             size_t frame_bytes);

 private:
  struct Buckets {
    TokenBucket unicast;
    TokenBucket flooded;
  };

  Buckets core_;
  Buckets common_;
  std::vector<Buckets> circuits_;  // in step with Attachment::circuits()
};

}  // namespace perch::io
