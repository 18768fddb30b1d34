#pragma once

// How a table asks whether the RPKI allows a route's origin (RFC 6811). The data is the host's, and no part
// of any sandbox; see sandbox/verdicts.h.

#include "base/address.h"
#include "config/policy.h"

namespace perch::routing {

struct OriginQuery {
  Prefix prefix;
  config::Asn origin = 0;         // zero if the path ends in a set
  config::Asn public_origin = 0;  // will do as well, unless it is zero
  bool ignores_max_length = false;
};

class OriginValidator {
 public:
  virtual ~OriginValidator() = default;
  virtual config::Validity validate(const OriginQuery& query) = 0;
};

}  // namespace perch::routing
