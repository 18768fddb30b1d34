#pragma once

// What one node has found of its paths, and how those to the switches compare with the other I/O nodes'.
// A switch that no node reaches counts against none of them, and one that is reached only on one
// customer's word counts for that customer alone.

#include <map>
#include <set>

#include <absl/functional/function_ref.h>

#include "base/ids.h"
#include "config/customer.h"
#include "node/link_verdict.h"
#include "proto/control.pb.h"

namespace perch::controller {

class SwitchSet {
 public:
  void insert(Ipv4Address address, bool is_core);

  // A switch that counts only for the customer that has this VNI there.
  void insert_for(Ipv4Address address, Vni vni);

  // One of these that the customer uses. Every customer uses the core's.
  [[nodiscard]] std::optional<Ipv4Address> used_by(const config::Customer& customer) const;
  [[nodiscard]] std::optional<Ipv4Address> used_by(const config::Customer& customer,
                                                   absl::FunctionRef<bool(Ipv4Address)> counts) const;

  [[nodiscard]] const std::set<Ipv4Address>& addresses() const { return addresses_; }
  [[nodiscard]] bool empty() const { return addresses_.empty(); }
  [[nodiscard]] bool has_one_for_all_customers() const { return addresses_.size() > only_for_.size(); }
  [[nodiscard]] bool is_for_one_customer(Ipv4Address address) const { return only_for_.contains(address); }
  bool operator==(const SwitchSet&) const = default;

 private:
  std::set<Ipv4Address> addresses_;
  std::map<Ipv4Address, Vni> only_for_;
  std::set<Ipv4Address> of_core_;
};

// See proto::PeerLink.
struct PeerLink {
  node::LinkVerdict verdict{};
  bool has_lost_lately = false;
  bool is_unmeasured = false;

  bool operator==(const PeerLink&) const = default;
};

struct NodePaths {
  std::map<Ipv4Address, proto::SwitchPath> reported;
  std::map<Incarnation, size_t> narrow_peers;  // the longest datagram, where that is less than a bundle
  std::map<Incarnation, PeerLink> links;       // to the peers that it hears
  proto::Vtep vtep;
  std::string fast_path_fault;
  bool has_new_grades = false;
  bool has_news = false;  // for PathReview, which keeps the rest

  SwitchSet unproven;  // another node reaches them, and this one has not said that it does, and with what MTU
  SwitchSet lost;      // those of them that this one has failed to reach for a while
  SwitchSet poor;      // this one's path loses packets or flaps, and another node's is clean
  SwitchSet lossy;     // this one says that its path loses packets or flaps, whatever the leader finds
  SwitchSet unlisted;  // this one is missing from a flood list there; kept by FloodLists

  struct Narrow {
    size_t mtu = 0;
    bool is_core = false;

    bool operator==(const Narrow&) const = default;
  };
  std::map<Ipv4Address, Narrow> narrow;

  [[nodiscard]] size_t count_links(node::LinkVerdict verdict) const {
    return std::ranges::count(links, verdict, [](const auto& entry) { return entry.second.verdict; });
  }
  [[nodiscard]] size_t count_lossy_peers() const { return lossy_links; }
  size_t lossy_links = 0;  // asked of every customer that is planned

  [[nodiscard]] node::LinkVerdict verdict(Ipv4Address its_switch) const;

  // Whether or not another node's are better. One customer's routers that drop the probes of every node are
  // that customer's own affair.
  [[nodiscard]] std::set<Ipv4Address> lossy_switches() const;
  [[nodiscard]] bool has_lossy_path() const { return count_lossy_peers() > 0 || !lossy_switches().empty(); }

  // Whether the node may become the customer's gate now. This fails for a moment when a node has just
  // started, or a switch has just died or returned, so wait for it and do not give up.
  [[nodiscard]] bool has_passed_for(const config::Customer& customer) const {
    return !unproven.used_by(customer);
  }

  // The switch for which the customer must leave this node, or may not be sent to it.
  [[nodiscard]] std::optional<Ipv4Address> lost_switch_of(const config::Customer& customer) const {
    const std::optional<Ipv4Address> unreached = lost.used_by(customer);
    return unreached ? unreached : unlisted.used_by(customer);
  }
};

}  // namespace perch::controller
