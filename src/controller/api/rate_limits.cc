#include "controller/api/rate_limits.h"

#include <fmt/core.h>

namespace perch::controller {
namespace {

constexpr size_t kBytesPerRequest = 64 << 10;

Rate rate_of(Access access) {
  constexpr std::array<uint64_t, 5> kRequestsPerS{50, 500, 5000, 5000, 500};  // by Access
  return {kRequestsPerS.at(raw(access)), 2s};
}

}  // namespace

std::optional<Response> RateLimits::admit(Time now, const Principal& caller) {
  const Rate rate = rate_of(caller.access);
  if (buckets_[caller.name].take(now, rate)) return std::nullopt;
  return rate_limited(
      fmt::format("token {} may make {} requests a second, and each {} kB of an answer counts "
                  "as one more; wait a moment and try again",
                  caller.name, rate.per_s, kBytesPerRequest >> 10));
}

void RateLimits::charge(Time now, const Principal& caller, size_t answer_bytes) {
  buckets_[caller.name].charge(now, rate_of(caller.access), answer_bytes / kBytesPerRequest);
}

}  // namespace perch::controller
