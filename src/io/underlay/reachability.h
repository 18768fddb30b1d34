#pragma once

// Tests an I/O node's path to each switch of the site, both ways, whether or not the node is the gate of any
// customer there. docs/paths.md has the design.
//
// A VXLAN switch answers nothing itself, so a probe asks a router behind the switch for its MAC address. The
// leader names a few such routers for each switch, the same ones to every node. Probes have a source MAC
// address of their own, so what the switch has learned about sandboxes is not disturbed.

#include <map>
#include <set>

#include "io/underlay/flood_probes.h"
#include "io/underlay/gateway_watch.h"
#include "io/underlay/heard_neighbours.h"
#include "io/underlay/switch_path.h"
#include "proto/control.pb.h"
#include "wire/switch_mtus.h"

namespace perch::io {

class Reachability {
 public:
  // No customer may know `seed`.
  Reachability(std::string node, runtime::Network& network, uint64_t seed = 0);

  // Replaces the list of switches. A switch that was in the last list keeps its state.
  void set_switches(Time now, const proto::Switches& switches);

  // Consumes a frame from outside if it is addressed to one of this node's probes.
  [[nodiscard]] bool take_reply(Time now, const wire::Frame& frame, bool is_bundled = false) {
    if (!has_probe_destination(frame.bytes)) return flood_probes_.take_reply(frame);
    return on_reply(now, frame, is_bundled) || gateways_.take_reply(frame);
  }

  GatewayWatch& gateways() { return gateways_; }
  FloodProbes& flood_probes() { return flood_probes_; }

  // For a control frame to a sandbox's MAC address. An ARP or neighbour discovery reply shows that its switch
  // works both ways, even if no router there answers probes.
  void note_unicast(Time now, const wire::Frame& frame);

  // For an ARP or neighbour discovery frame on a customer's circuit.
  void note_neighbour(Time now, CustomerId customer, const wire::Frame& frame);

  // Sends the probes that are due. Returns when to call it again.
  Time poll(Time now);

  // `unknown` for a switch that the leader has not named.
  [[nodiscard]] PathState state(Ipv4Address its_switch) const;

  // For a while neither holds. So when a switch dies or returns, no node has lost it while another reaches
  // it.
  [[nodiscard]] bool reaches(Ipv4Address its_switch) const { return state(its_switch) == PathState::up; }
  [[nodiscard]] bool has_lost(Ipv4Address its_switch) const { return state(its_switch) == PathState::down; }

  // As above, but not on the word of one other customer alone.
  [[nodiscard]] bool reaches_for(CustomerId customer, Ipv4Address its_switch) const;

  // See SwitchPath. Unlike all the rest, is_clean_for() changes with time alone.
  [[nodiscard]] bool is_poor_for(CustomerId customer, Ipv4Address its_switch) const;
  [[nodiscard]] bool is_clean_for(Time now, CustomerId customer, Ipv4Address its_switch) const;

  // For PathComparison; see SwitchPath.
  [[nodiscard]] const std::set<Ipv4Address>& troubled() const { return troubled_; }
  [[nodiscard]] std::optional<Time> troubled_since(Ipv4Address its_switch) const;
  [[nodiscard]] std::optional<CustomerId> sound_for(Time now, Ipv4Address its_switch, Time since) const;
  [[nodiscard]] std::optional<Time> heavy_since(Ipv4Address its_switch) const;
  [[nodiscard]] std::optional<CustomerId> mended_for(Time now, Ipv4Address its_switch, Time since) const;
  void begin_spot_check(Time now, Ipv4Address its_switch, Time since);
  [[nodiscard]] bool is_in_spot_check(Ipv4Address its_switch) const {
    return paths_.at(its_switch).is_in_spot_check();
  }
  void look_closer(Time now, Ipv4Address its_switch, Time since);
  [[nodiscard]] bool is_in_burst_since(Ipv4Address its_switch, Time since) const {
    return reaches(its_switch) && paths_.at(its_switch).is_in_burst_since(since);
  }

  // Every reply that had come by then has been read, of the switches whose paths are lost or troubled.
  [[nodiscard]] Time read_up_to() const;

  [[nodiscard]] bool outdoes_lost_path(Time now, Ipv4Address its_switch, Duration lost_for) const {
    return reaches(its_switch) && paths_.at(its_switch).outdoes_lost_path(now, lost_for);
  }

  // The switches whose paths have changed since the last call, and are lost or troubled.
  [[nodiscard]] std::set<Ipv4Address> take_impairments() { return std::exchange(impairments_, {}); }

  // The switches that have answered again since the last call, and when each had last answered before.
  [[nodiscard]] std::vector<std::pair<Ipv4Address, Time>> take_returns() {
    return std::exchange(returns_, {});
  }

  [[nodiscard]] const wire::SwitchMtus& mtus() const { return mtus_; }
  [[nodiscard]] bool take_change_of_mtus() { return std::exchange(mtus_have_changed_, false); }

  // Rises whenever state(), reaches_for(), is_poor_for() or mtus() changes for any switch.
  [[nodiscard]] uint64_t version() const { return version_; }

  [[nodiscard]] MacAddress mac_toward(Ipv4Address its_switch) const { return probe_mac(node_, its_switch); }

  // Adds the paths if they have changed since the last report, or if this one is to be complete.
  void report(proto::Report& report);
  void measure(Metrics& metrics) const;

 private:
  bool on_reply(Time now, const wire::Frame& frame, bool is_bundled);
  node::SocketWatch& socket_for(Ipv4Address its_switch) {
    return bundling_.contains(its_switch) ? socket_ : control_;
  }
  void gather_mtus();
  void note_changes(Ipv4Address its_switch, const SwitchPath::Findings& from, const SwitchPath::Findings& to);

  std::string node_;
  ProbeSender probes_;
  GatewayWatch gateways_;
  FloodProbes flood_probes_;
  node::SocketWatch socket_;
  node::SocketWatch control_;
  std::set<Ipv4Address> bundling_;  // the switches whose replies wait with the data
  Random random_;
  HeardNeighbours neighbours_;
  std::vector<std::pair<Ipv4Address, Time>> returns_;
  wire::SwitchMtus mtus_;
  bool mtus_have_changed_ = false;
  std::map<Ipv4Address, SwitchPath> paths_;
  std::map<Ipv4Address, Time> carries_traffic_until_;  // of the switches that have never answered
  std::set<Ipv4Address> troubled_;
  std::set<Ipv4Address> impairments_;
  Time poll_at_ = kNever;
  uint64_t version_ = 0;
  bool has_news_ = false;  // for the leader
};

}  // namespace perch::io
