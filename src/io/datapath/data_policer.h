#pragma once

#include <vector>

#include "base/token_bucket.h"
#include "io/datapath/attachment.h"

namespace perch::io {

// Keeps what is over `data_pps` off the fabric. The sandbox enforces the limit exactly, behind the circuits'
// filters and policers.
//
// What those will refuse must not use up the rate of other circuits. So a circuit that has any gets the whole
// limit to itself here, and the others share one.
class DataPolicer {
 public:
  bool admit(Time now, const Attachment& attachment, const Circuit& circuit) {
    const Rate rate{attachment.limits().data_pps};
    return rate.per_s == 0 || bucket_of(attachment, circuit).take(now, rate);
  }

 private:
  TokenBucket& bucket_of(const Attachment& attachment, const Circuit& circuit) {
    if (!circuit.is_filtered) return common_;
    circuits_.resize(attachment.circuits().size());
    return circuits_[static_cast<size_t>(&circuit - attachment.circuits().data())];
  }

  TokenBucket common_;
  std::vector<TokenBucket> circuits_;  // in step with Attachment::circuits()
};

}  // namespace perch::io
