#pragma once

#include <algorithm>
#include <vector>

#include "base/address.h"
#include "base/time.h"

namespace perch::routing {

// Sandboxes that the borders have heard, and that need no probes.
struct VouchedPes {
  Prefix range;
  std::vector<Ipv4Address> but_for;  // in order
  Time heard_at = kNever;
  Time until = kNever;

  [[nodiscard]] bool contains(Ipv4Address pe) const {
    return range.contains(IpAddress::from(pe)) && !std::ranges::binary_search(but_for, pe);
  }
};

}  // namespace perch::routing
