#pragma once

#include <compare>
#include <cstdint>

namespace perch::daemon::etcd {

// Under the prefix, in an etcd that the operator runs. It says which site has claimed that prefix.
inline constexpr const char* kSiteKey = "perch/site";

// Tells the cluster that holds a site's state from any other at its endpoints. etcd's id is not enough, as it
// is a hash of the founders' URLs, and a cluster that is founded anew gets it again.
struct ClusterIdentity {
  uint64_t cluster = 0;
  int64_t claimed_at = 0;  // the revision that created kSiteKey; zero if none has

  auto operator<=>(const ClusterIdentity&) const = default;
};

}  // namespace perch::daemon::etcd
