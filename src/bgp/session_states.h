#pragma once

#include <optional>
#include <vector>

#include "base/address.h"
#include "base/time.h"
#include "bgp/refused_routes.h"

namespace perch::bgp {

// What the site's health depends on. A session has fallen if it is down and has been up.
struct SessionStates {
  std::vector<Ipv4Address> reflectors_down;
  bool has_reflector_fallen = false;
  bool has_fallen_to_full_host = false;
  uint32_t neighbours_up = 0;
  uint32_t neighbours_fallen = 0;
  uint32_t shortest_hold_s = 0;  // that a session which is up has negotiated; zero if none is
  // In a recovery in which some peer has been told, those that have not; see told_peers.h.
  std::optional<std::vector<uint32_t>> untold;
  // One of them, if any route is refused for its tenant. With only a next hop, that is a PE in shed_pes.h.
  std::optional<RefusedRoute> refused;
  std::vector<Ipv4Address> former_borders;  // of another pair than its own, which it has yet to leave
  uint32_t clients = 0;                     // of a border, lost ones included
  std::vector<std::string> asbr_faults;     // of a border, in words; a session that is down is none
};

// What a scrape reads of one peer.
struct PeerStatistics {
  std::string name;  // its address; a link-local one with its circuit (RFC 4007, 11)
  bool is_on_core = false;
  bool is_established = false;
  Duration since{};  // it came up or went down
  uint64_t resets = 0;
  uint64_t updates_received = 0;
  uint64_t routes_received = 0;
  uint64_t routes_accepted = 0;
  uint64_t routes_advertised = 0;
};

}  // namespace perch::bgp
