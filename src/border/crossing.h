#pragma once

// What becomes of a route's attributes between the site and an ASBR. These are rules 20 to 24 of rules.md.

#include "border/path.h"
#include "config/asbrs.h"

namespace perch::border {

// Large communities of the site's AS, by their second number. They carry what eBGP would lose.
inline constexpr uint32_t kPreferenceFunction = 4364;  // the third number is one of the two below
inline constexpr uint32_t kLowPreference = 50;
inline constexpr uint32_t kHighPreference = 200;
inline constexpr uint32_t kSiteFunction =
    4365;  // the third is the number of the site that the route has left

struct Crossing {
  config::Asn own_asn = 0;
  config::Asn asn = 0;  // zero unless the peer is an ASBR
  uint8_t site_number = 0;
  bool graceful_shutdown = false;
  std::vector<config::TargetRange> targets;

  static Crossing of(const config::Site& site, const config::BorderPeer* peer);

  [[nodiscard]] bool exists() const { return asn != 0; }
  [[nodiscard]] bool covers(Target target) const { return config::covers(targets, target); }

  // Each gives the encoded attributes on the other side, or nothing if the route does not cross.
  [[nodiscard]] std::optional<Buffer> outward(Bytes of_a_client) const;
  [[nodiscard]] std::optional<Buffer> inward(routing::Attributes attributes) const;

  bool operator==(const Crossing&) const = default;
};

}  // namespace perch::border
