#pragma once

// Every sandbox resolves the core's routers for itself, and asks by broadcast for one that does not answer.
// So one dead reflector would have thousands of broadcasts a second reach every other router on the core,
// whose policers would then drop the requests that matter.
//
// A node therefore lets only a few requests out for a router that answers none. The first sign of life opens
// the way for all, and each sandbox has its answer at its own next retry.

#include <absl/container/flat_hash_map.h>

#include "base/address.h"
#include "base/token_bucket.h"

namespace perch::io {

class ArpPacer {
 public:
  [[nodiscard]] bool admit_request(Time now, Ipv4Address router) {
    Unanswered& entry = unanswered_.try_emplace(router, Unanswered{now + kPatience}).first->second;
    const bool passes = now < entry.paced_from || entry.pace.take(now, kPace);
    suppressed_ += passes ? 0 : 1;
    return passes;
  }

  // The node's own probes have found the router silent, so there is no need to wait for the sandboxes to.
  void note_silence(Time now, Ipv4Address router) { unanswered_[router].paced_from = now; }
  void note_answer(Ipv4Address router) { unanswered_.erase(router); }

  [[nodiscard]] bool awaits_answers() const { return !unanswered_.empty(); }
  [[nodiscard]] uint64_t suppressed() const { return suppressed_; }

 private:
  // Both are what RFC 1122, 2.3.2.1, allows one host.
  static constexpr Duration kPatience = 1s;
  static constexpr Rate kPace{1, 4s};

  struct Unanswered {
    Time paced_from{};
    TokenBucket pace;
  };

  absl::flat_hash_map<Ipv4Address, Unanswered> unanswered_;
  uint64_t suppressed_ = 0;
};

}  // namespace perch::io
