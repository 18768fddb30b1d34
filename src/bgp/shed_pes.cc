#include "bgp/shed_pes.h"

namespace perch::bgp {

bool ShedPes::add(Time now, Ipv4Address pe) {
  if (addresses.size() == kMost || std::ranges::binary_search(addresses, pe)) return false;
  addresses.insert(std::ranges::lower_bound(addresses, pe), pe);
  retry_at = now + kRetryAfterLimit;
  return true;
}

}  // namespace perch::bgp
