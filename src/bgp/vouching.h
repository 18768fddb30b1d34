#pragma once

// What a border has said of its other clients: it has lately heard all that have routes, but for a few
// *quiet* ones. A member of a large VPN probes only those. See border/rules.md.

#include "bgp/membership.h"

namespace perch::bgp {

struct Vouching {
  std::vector<Ipv4Address> quiet;    // in order
  std::vector<Ipv4Address> unended;  // the next list
  Time at{};                         // of the list's end

  // The others were alive then: the list has taken two rounds, and a keepalive may have been just due.
  [[nodiscard]] Time heard_at() const { return at - kBordersLongestHold / 3 - 2 * kRollCallInterval; }
  // The word outlasts the loss of the border, or all the members would then probe each other at once.
  [[nodiscard]] Time until() const { return at + 3 * kRollCallRepeat; }

  // Returns whether that has ended a list.
  bool add(Time now, Ipv4Address address) {
    if (!unended.empty() && address != Ipv4Address{} && address <= unended.back()) unended.clear();
    if (address != Ipv4Address{}) {
      unended.push_back(address);
      return false;
    }
    quiet = std::exchange(unended, {});
    at = now;
    return true;
  }
};

}  // namespace perch::bgp
