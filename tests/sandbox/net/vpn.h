#pragma once

// One VPN, in which every router is a sandbox. The two PEs take each other for their reflector.
//
//   branches of `west` --- west ===== core ===== east --- one branch
//
// A branch has an IPv4 session with MD5 and BFD, and an IPv6 session. Its routes end in a blackhole, so that
// drop counts the packets that arrived.

#include "net/net.h"

namespace perch::test {

struct VpnShape {
  uint32_t routes = 20;       // IPv4, from the first branch and from the east's; each also has one IPv6 route
  uint32_t other_routes = 1;  // from each of the other branches
  uint8_t west_branches = 2;
  bool every_feature = true;  // otherwise one plain IPv4 session a branch
};

class Vpn : public Net {
 public:
  explicit Vpn(VpnShape shape = {});

  [[nodiscard]] bool converged();

  // A packet from a host behind one branch to one behind another, as the first hands it to its PE.
  [[nodiscard]] Sent packet(uint8_t from_branch, uint8_t to_branch, Family family = Family::ipv4) const;
  [[nodiscard]] uint64_t arrived(uint8_t branch);

  Router& branch(uint8_t number) { return routers[2 + number]; }  // the east's is 0

  static config::Router provider_edge(uint8_t number, const VpnShape& shape);  // the east is 0
  static Prefix route(uint8_t branch, uint32_t index);

  const VpnShape shape;
  Router& east;
  Router& west;
};

}  // namespace perch::test
