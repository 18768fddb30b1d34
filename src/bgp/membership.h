#pragma once

// Reads route target membership NLRI (RFC 4684, 4).

#include <optional>

#include "base/address.h"
#include "base/time.h"
#include "bgp/attribute.h"
#include "config/identifiers.h"

namespace perch::bgp {

// A border announces this as a membership to its clients while it passes on stale routes of a peer outside
// the site. Its being alive then says nothing of whether those routes have been withdrawn.
inline constexpr config::ExtendedCommunity kRelaysStaleRoutes{uint64_t{0xc053} << 48};

// Other things that a border says by memberships that name no route target. Each is about one address.
enum class Notice : uint16_t {
  stale_pe = 0xc054,  // to a client, after each kRelaysStaleRoutes: this PE's routes are among the stale ones
  lost_peer,          // these two are between a site's borders; see border/sibling.h
  covered_peer,
  aged_pe,      // to a client, beside stale_pe; see AgedPe
  dead_routes,  // to a client that has restarted: routes that died so many ms ago were withdrawn meanwhile
  lost_client,  // the rest are between a site's borders, like lost_peer
  covered_client,
  client_covered_inside,
  joined_border,  // one of a list, which ends with the address zero
  heeds_ages,     // these two are between sites; see border/aged_rds.h
  aged_rd,
  share_wanted,  // these two are between a site's borders again
  share_lent,
  arriving,      // from a client that is leaving another pair; see border/border_arrivals.cc
  passed_on,     // the answer
  restarting,    // between a site's borders; it stands until it is withdrawn
  lost_asbr,     // to a client; likewise
  quiet_client,  // to a client: one of a list, which ends with the address zero; see bgp/vouching.h
  early_loss,    // between a site's borders, right after lost_peer; see border/sibling.h
};

constexpr config::ExtendedCommunity notice(Notice kind, Ipv4Address address) {
  return config::ExtendedCommunity{uint64_t{static_cast<uint16_t>(kind)} << 48 | address.value};
}

// A membership from this AS, which is reserved (RFC 7607), is End-of-RIB for the routes with its target.
// A border that has restarted sends it to other sites'.
inline constexpr config::Asn kEndOfTarget = 0;

// The longest hold time that a border offers to any peer.
inline constexpr std::chrono::seconds kBordersLongestHold = 15s;

// A border looks for quiet clients so often, and says what it has found at least so often.
inline constexpr Duration kRollCallInterval = 1s;
inline constexpr Duration kRollCallRepeat = 10s;

struct Membership {
  uint8_t length = 0;  // in bits, of the two fields together
  config::Asn origin = 0;
  config::ExtendedCommunity target{};

  auto operator<=>(const Membership&) const = default;

  static constexpr uint8_t kWholeLength = 96;
};

// Of a notice.
inline Ipv4Address subject_of(const Membership& membership) {
  return {static_cast<uint32_t>(membership.target)};
}

// For how long a border will yet pass on a PE's stale routes, and whether BFD to their sender has failed.
struct AgedPe {
  Ipv4Address address;
  Duration time_left{};
  bool is_doubted = false;

  [[nodiscard]] config::ExtendedCommunity as_target() const;
  static std::optional<AgedPe> from(const Membership& membership);
};

struct MembershipChanges {
  std::vector<Membership> withdrawn;
  std::vector<Membership> announced;
};

// Nothing if they are malformed.
std::optional<MembershipChanges> read_memberships(Bytes attributes);

}  // namespace perch::bgp
