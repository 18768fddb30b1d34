#pragma once

// A tenant's name that has come by an ASBR may have been written by any router in the VPN, as PEs pass large
// communities on. So it can keep a route out, but lets none in that would not get in without it.

#include "routing/policy.h"

namespace perch::routing {

// Policy::narrow() for an import policy.
Policy::Terms narrow_import(const Policy& policy, Family family, const Attributes& attributes,
                            std::optional<config::Validity> validity, const Via& via, Protocol learned_by);

}  // namespace perch::routing
