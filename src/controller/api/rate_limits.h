#pragma once

// Each token's budget of requests, so that no client can take the leader or a host from the others.

#include "base/token_bucket.h"
#include "controller/api/api.h"

namespace perch::controller {

class RateLimits {
 public:
  // Counts a request. Returns the answer to it if its token is over the limit.
  std::optional<Response> admit(Time now, const Principal& caller);

  // A large answer counts as several requests.
  void charge(Time now, const Principal& caller, size_t answer_bytes);

 private:
  std::map<std::string, TokenBucket> buckets_;  // by the token's name
};

}  // namespace perch::controller
