#pragma once

// Which address every node has, and which machine plays it.

#include <map>

#include "base/result.h"
#include "lab/model/underlay.h"

namespace perch::lab {

// perchd's default.
inline constexpr uint16_t kVxlanPort = 4789;

class Layout {
 public:
  // Everything on one machine, in 127.`block`.0.0/16. The third octet tells site and role.
  static Layout on_loopback(const FleetSpec& fleet, uint32_t shards, uint8_t block);

  // One daemon to a machine, in the order of daemons_of(). The machines after those play a shard each,
  // for one site after another in turn. The last is the operator's, and plays none.
  static Result<Layout> on_machines(const FleetSpec& fleet, const std::vector<Ipv4Address>& machines);

  // Hangs each shard's reflectors on its customers' switch, so that a gate has a third as many to talk to. No
  // firewall rule can then tell them apart.
  void join_switches();

  [[nodiscard]] const FleetSpec& fleet() const { return fleet_; }
  [[nodiscard]] const Underlay& underlay() const { return underlay_; }
  [[nodiscard]] uint32_t shards() const { return underlay_.front().shards.size(); }
  [[nodiscard]] Ipv4Address address_of(NodeName daemon) const { return daemons_.at(daemon); }
  [[nodiscard]] std::vector<Ipv4Address> controllers(uint32_t site) const;

  // Where the node's packets come from. Port zero stands for all.
  [[nodiscard]] std::vector<Endpoint> endpoints_of(NodeName node) const;

  [[nodiscard]] std::vector<NodeName> daemons_on(uint32_t machine) const;
  [[nodiscard]] std::vector<uint32_t> shards_on(uint32_t machine) const;
  [[nodiscard]] uint32_t machines() const { return machines_; }

 private:
  explicit Layout(const FleetSpec& fleet) : fleet_(fleet), underlay_(fleet.sites) {}
  void add_daemon(NodeName node, Ipv4Address address);

  FleetSpec fleet_;
  std::map<NodeName, Ipv4Address> daemons_;
  Underlay underlay_;
  uint32_t machines_ = 1;
};

}  // namespace perch::lab
