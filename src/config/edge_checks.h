#pragma once

// The checks on a neighbour's routes that keep forged ones off the Internet. They are on by default wherever
// a route can reach it. In a private VPN a forged route harms only its own customer, so there they are off.

#include "config/site.h"

namespace perch::config {

inline OriginValidation origin_validation_of(const Router& router, const Neighbour& neighbour) {
  if (router.site.rpki_caches.empty()) return OriginValidation::off;
  const Customer& customer = router.customer;
  const bool is_public = customer.internet == Internet::gateway || !customer.public_prefixes.empty();
  return neighbour.origin_validation.value_or(is_public ? OriginValidation::reject_invalid
                                                        : OriginValidation::off);
}

// Without this check a router could leave its own AS out, and pass for the rightful origin.
inline bool enforces_first_as(const Router& router, const Neighbour& neighbour) {
  return neighbour.enforce_first_as.value_or(router.customer.internet != Internet::none ||
                                             origin_validation_of(router, neighbour) !=
                                                 OriginValidation::off);
}

// RFC 6996, 5.
constexpr bool is_private(Asn asn) {
  return (asn >= 64512 && asn <= 65534) || (asn >= 4'200'000'000 && asn <= 4'294'967'294);
}

}  // namespace perch::config
