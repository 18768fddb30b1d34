#pragma once

// Network faults as nftables rules, one table for each step. Packets are dropped as they arrive, so that
// their sender is told nothing unless the step rejects them. The same rules are right on one machine and on
// each of many.

#include <functional>
#include <set>

#include "lab/fleet/layout.h"
#include "lab/fleet/workspace.h"

namespace perch::lab {

using Side = std::vector<NodeName>;

class Firewall {
 public:
  Firewall(const Layout& layout, const Workspace& workspace) : layout_(layout), workspace_(workspace) {}

  Result<> partition(uint32_t step, const std::vector<Side>& sides, const step::Partition& how);
  Result<> lose(uint32_t step, const Side& nodes, double percent);
  Result<> heal(uint32_t step);  // also if there is nothing to heal

  // The share of the packets between two addresses that the faults in force drop.
  [[nodiscard]] double loss_between(Ipv4Address from, Ipv4Address to) const;

 private:
  using Loss = std::function<double(Ipv4Address from, Ipv4Address to)>;

  [[nodiscard]] std::set<Ipv4Address> addresses_of(const Side& side) const;
  // Each is the condition of one rule; a packet is from (or to) the side if any holds.
  [[nodiscard]] std::vector<std::string> conditions(const Side& side, char s_or_d) const;
  Result<> install(uint32_t step, const std::string& rules);

  const Layout& layout_;
  const Workspace& workspace_;
  std::multimap<uint32_t, Loss> faults_;  // by step
};

// Where the operator's machine tells the others how far the scenario has come. No fault blocks it.
inline constexpr uint16_t kBulletinPort = 7470;

}  // namespace perch::lab
