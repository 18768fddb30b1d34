#pragma once

// What becomes of a route's attributes between the site and an ASBR. These are rules 21 to 24 of rules.md.

#include "border/path.h"
#include "config/asbrs.h"

namespace perch::border {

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
