#pragma once

// Rations the attempts of peers to prove who they are, each of which takes up to a millisecond of a node's
// thread. An address has a few of its own, and gets them back when it succeeds. Addresses that keep failing
// share what else there is, so together they take little of the thread, and nothing from a node.

#include <array>

#include "base/address.h"
#include "base/token_bucket.h"

namespace perch::security {

class Attempts {
 public:
  [[nodiscard]] bool take(Time now, Ipv4Address from) {
    return own(from).take(now, kOwn) || shared_.take(now, kShared);
  }
  void note_success(Ipv4Address from) { own(from) = {}; }

 private:
  static constexpr Rate kOwn{1, 8s};
  static constexpr Rate kShared{100, 1s};
  static constexpr size_t kBuckets = 1021;  // a prime, so that the addresses of a site spread over them

  TokenBucket& own(Ipv4Address address) { return own_[address.value % kBuckets]; }

  std::array<TokenBucket, kBuckets> own_{};
  TokenBucket shared_;
};

}  // namespace perch::security
