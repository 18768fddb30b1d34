#pragma once

// Reads route target membership NLRI (RFC 4684, 4).

#include <optional>

#include "base/time.h"
#include "bgp/attribute.h"
#include "config/identifiers.h"

namespace perch::bgp {

// A border announces this as a membership to its clients while it passes on stale routes of a peer outside
// the site. Its being alive then says nothing of whether those routes have been withdrawn.
inline constexpr config::ExtendedCommunity kRelaysStaleRoutes{uint64_t{0xc053} << 48};

// The longest hold time that a border offers to any peer.
inline constexpr std::chrono::seconds kBordersLongestHold = 15s;

struct Membership {
  uint8_t length = 0;  // in bits, of the two fields together
  config::Asn origin = 0;
  config::ExtendedCommunity target{};

  auto operator<=>(const Membership&) const = default;

  static constexpr uint8_t kWholeLength = 96;
};

struct MembershipChanges {
  std::vector<Membership> withdrawn;
  std::vector<Membership> announced;
};

// Nothing if they are malformed.
std::optional<MembershipChanges> read_memberships(Bytes attributes);

}  // namespace perch::bgp
