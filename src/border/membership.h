#pragma once

// Reads route target membership NLRI (RFC 4684, 4).

#include "border/path.h"
#include "config/identifiers.h"

namespace perch::border {

struct Membership {
  uint8_t length = 0;  // in bits, of the two fields together
  config::Asn origin = 0;
  Target target{};

  // For part of a target the peer is sent all routes, and discards those that it did not ask for.
  [[nodiscard]] Target wanted() const { return length == kWholeLength ? target : kEveryTarget; }

  auto operator<=>(const Membership&) const = default;

  static constexpr uint8_t kWholeLength = 96;
};

struct MembershipChanges {
  std::vector<Membership> withdrawn;
  std::vector<Membership> announced;
};

// Nothing if they are malformed.
std::optional<MembershipChanges> read_memberships(Bytes attributes);

}  // namespace perch::border
