#pragma once

// What a customer's routes may carry to the backbone, whose reflectors all customers share.

#include <vector>

#include "config/identifiers.h"

namespace perch::config {

struct BackboneFilter {
  // A route that is over either limit, as it would be sent, is not sent.
  uint16_t max_as_path_length = 128;  // AS numbers, those in sets included
  uint16_t max_attribute_bytes = 2048;

  // What Perch does not know is removed from a route, unless it is named here; with none named, 295 of the
  // 577,700 routes of one real table lost something. All three are off, as all customers share the
  // reflectors, and single UPDATEs have crashed them. Name what a customer's sites must pass to each other.
  // See journal/backbone-filter.md.
  std::vector<uint8_t> pass_attributes;  // type codes
  std::vector<ExtendedType> pass_extended_communities;
  bool pass_reserved_communities = false;  // 65535:*

  bool operator==(const BackboneFilter&) const = default;
};

// The most that the limits may be raised to. BIRD passes on no more than 3,072 bytes of attributes, and
// reflectors add to ours: ORIGINATOR_ID, CLUSTER_LIST and LLGR_STALE.
inline constexpr uint16_t kMostAsPathLength = 255;
inline constexpr uint16_t kMostAttributeBytes = 3000;
inline constexpr uint16_t kMostReflectedBytes = 3048;  // with the sandbox's own communities

}  // namespace perch::config
