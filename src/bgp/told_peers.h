#pragma once

// Which peers hold no route from before a sandbox's restart. Its recovery lasts for as long as any peer may,
// and until then the gate dates every fault by the first. A copy knows for which peers that is too early. A
// replacement that has no copy hears it from the leader.

#include <vector>

#include "base/address.h"
#include "base/time.h"
#include "config/identifiers.h"

namespace perch::bgp {

// A customer's sandbox, whose table a border that restarts must wait for.
struct KnownClient {
  Ipv4Address address;
  Duration outage{};  // at most so long ago, it was served and had recovered from every fault
  std::vector<config::ExtendedCommunity> imports;
  std::vector<config::ExtendedCommunity> exports;
};

struct ToldPeers {
  Duration outage{};                 // at most so long ago, a sandbox that was serving had told all its peers
  std::vector<uint32_t> but_for;     // by PeerKey::digest(). Two that share one both keep the first date.
  std::vector<KnownClient> clients;  // of a border, which has no use for the other two
};

}  // namespace perch::bgp
