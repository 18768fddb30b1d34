#pragma once

#include <vector>

#include "base/shared_rate.h"
#include "io/attachment.h"

namespace perch::io {

// Keeps a flood of control frames off the fabric; the sandbox enforces the customer's limit exactly.
//
// Each circuit is guaranteed an equal share, and the core circuit has a whole limit to itself. Broadcasts and
// multicasts are policed apart, and so are pings and all else that no session needs, so a storm does not even
// cost its own circuit a BGP or BFD session.
class ControlPolicer {
 public:
  bool admit(Time now, const Attachment& attachment, const Circuit& circuit, bool is_flooded,
             size_t frame_bytes);
  bool admit_ping(Time now, const Attachment& attachment, const Circuit& circuit, size_t frame_bytes);
  bool admit_other(Time now, const Attachment& attachment, const Circuit& circuit, size_t frame_bytes);

 private:
  struct Buckets {
    TokenBucket unicast;
    TokenBucket flooded;
    TokenBucket pings;
    TokenBucket others;
  };

  SharedRate share_of(const Attachment& attachment, const Circuit& circuit, TokenBucket Buckets::*bucket,
                      Rate rate);

  Buckets core_;
  Buckets common_;
  std::vector<Buckets> circuits_;  // in step with Attachment::circuits()
};

}  // namespace perch::io
