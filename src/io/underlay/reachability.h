#pragma once

// Tests an I/O node's path to each switch of the site, both ways, within the node's budget. docs/paths.md has
// the design.
//
// A VXLAN switch answers nothing itself, so a probe asks a router behind the switch for its MAC address. The
// leader names such routers for each switch, the same ones to every node. Probes have a source MAC address of
// their own, so what the switch has learned about sandboxes is not disturbed.

#include <map>
#include <set>

#include <absl/container/flat_hash_set.h>

#include "io/underlay/arp_pacer.h"
#include "io/underlay/flood_probes.h"
#include "io/underlay/gateway_watch.h"
#include "io/underlay/heard_neighbours.h"
#include "io/underlay/switch_path.h"
#include "proto/control.pb.h"
#include "wire/switch_mtus.h"

namespace perch::io {

class Reachability {
 public:
  // A gate's path has sent a probe, or found a reply overdue.
  struct Turn {
    Ipv4Address its_switch;
    uint32_t router_digest = 0;
    node::ProbeCount count;  // before that probe
  };

  // No customer may know `seed`. A node that lingers reads its replies that much later.
  Reachability(std::string node, runtime::Network& network, uint64_t seed = 0, Duration linger = {});

  // Replaces the list of switches. A switch that was in the last list keeps its state.
  void set_switches(Time now, const proto::Switches& switches);
  void set_io_nodes(uint32_t count);

  // The least silence that BFD allows this node's customers at that switch, or nothing if it is the gate of
  // none there.
  void set_demand(Time now, Ipv4Address its_switch, std::optional<Duration> bfd_silence);

  // See EchoSender::set_address().
  void set_echo_address(CustomerId customer, std::optional<Ipv4Address> address);

  void on_order(Time now, const proto::PathChecks& order);

  // Consumes a frame from outside if it is addressed to one of this node's probes.
  [[nodiscard]] bool take_reply(Time now, const wire::Frame& frame, bool is_bundled = false) {
    if (!overdue_.empty()) [[unlikely]]
      note_traffic(now, frame.port.via);
    if (may_be_echo(frame.bytes) && on_echo(now, frame, is_bundled)) [[unlikely]]
      return true;
    if (!has_probe_destination(frame.bytes)) return flood_probes_.take_reply(frame);
    return on_reply(now, frame, is_bundled);
  }

  GatewayWatch& gateways() { return gateways_; }
  ArpPacer& arp_pacer() { return arp_pacer_; }
  FloodProbes& flood_probes() { return flood_probes_; }

  // For a control frame to a sandbox's MAC address. An ARP or neighbour discovery reply shows that its switch
  // works both ways, even if no router there answers probes.
  void note_unicast(Time now, const wire::Frame& frame);

  // For an ARP or neighbour discovery frame on a customer's circuit.
  void note_neighbour(Time now, CustomerId customer, const wire::Frame& frame, size_t circuit_mtu);

  // Sends the probes that are due.
  void poll(Time now);
  [[nodiscard]] Time next_deadline() const;

  // Null for a switch that the leader has not named.
  [[nodiscard]] const SwitchPath* find(Ipv4Address its_switch) const;

  // Of the routers that are probed on the core.
  [[nodiscard]] bool is_core_router(Ipv4Address address) const;
  [[nodiscard]] std::optional<Ipv4Address> core_router_with(MacAddress mac) const;

  // Has `action` change the path, if there is one, and follows up what it has changed.
  void update(Ipv4Address its_switch, absl::FunctionRef<void(SwitchPath&)> action);

  // Where that switch's replies wait.
  node::SocketWatch& socket_for(Ipv4Address its_switch) {
    return paths_.at(its_switch).is_bundling ? socket_ : control_;
  }

  // Each since the last call.
  [[nodiscard]] std::vector<Turn> take_turns() { return std::exchange(turns_, {}); }
  [[nodiscard]] std::set<Ipv4Address> take_changes() { return std::exchange(changes_, {}); }

  // The switches that have answered again since the last call, and when each had last answered before.
  [[nodiscard]] std::vector<std::pair<Ipv4Address, Time>> take_returns() {
    return std::exchange(returns_, {});
  }

  [[nodiscard]] const PathAdvice& advice() const { return advice_; }
  // For the kernel program, which cannot read that.
  using DetourListener = std::function<void(Endpoint its_switch, std::span<const uint8_t> detours)>;
  void set_detour_listener(DetourListener listener) { on_detours_ = std::move(listener); }

  [[nodiscard]] const wire::SwitchMtus& mtus() const { return mtus_; }
  [[nodiscard]] bool take_change_of_mtus();

  // Rises whenever the findings of any path change.
  [[nodiscard]] uint64_t version() const { return version_; }

  [[nodiscard]] MacAddress mac_toward(Ipv4Address its_switch) const { return probe_mac(node_, its_switch); }

  // Adds the paths that have changed since the last report, or all if this one is to be complete.
  void report(proto::Report& report);
  void measure(Metrics& metrics) const;

 private:
  using Queue = std::set<std::pair<Time, Ipv4Address>>;

  struct Entry {
    SwitchPath path;
    uint32_t customers = 0;    // of the whole site at that switch; none means any number
    bool is_bundling = false;  // so its replies wait with the data
    bool is_for_bfd = false;
    Time due_at{};
  };

  bool on_reply(Time now, const wire::Frame& frame, bool is_bundled);
  bool on_echo(Time now, const wire::Frame& frame, bool is_bundled);
  void on_answer(Ipv4Address its_switch, bool is_bundled, absl::FunctionRef<void(SwitchPath&)> take);
  void note_traffic(Time now, Ipv4Address its_switch);
  void note_reply_on_core(const wire::Frame& frame);
  void take_turn(Time now, Ipv4Address its_switch);
  void share_out(Time now, Ipv4Address its_switch);
  void set_detours(Endpoint its_switch, const SourcePorts& ports);
  void review_core(Time now);
  void note_changes(Ipv4Address its_switch, const SwitchPath::Findings& from, const SwitchPath::Findings& to);
  void describe_path(Ipv4Address its_switch, proto::SwitchPath& entry) const;

  std::string node_;
  Duration linger_;
  ProbeSender probes_;
  EchoSender echoes_;
  GatewayWatch gateways_;
  ArpPacer arp_pacer_;
  FloodProbes flood_probes_;
  node::SocketWatch socket_;
  node::SocketWatch control_;
  Random random_;
  HeardNeighbours neighbours_;
  std::map<Ipv4Address, Entry> paths_;
  std::vector<Ipv4Address> of_core_;
  std::optional<Vni> core_vni_;
  absl::flat_hash_set<Ipv4Address> overdue_;  // and not down, with no frame from there since the last probe
  std::map<Ipv4Address, Time> carries_traffic_until_;  // of the switches that have never answered
  wire::SwitchMtus mtus_;
  PathAdvice advice_;
  DetourListener on_detours_;

  std::map<Ipv4Address, Duration> demands_;
  int io_nodes_ = 1;
  int core_ways_ = 1;
  bool needs_new_shares_ = false;
  bool doubts_uplink_ = false;
  bool has_core_news_ = false;
  Queue urgent_;  // the paths that do not wait for `budget_`
  Queue paced_;
  TokenBucket budget_;

  std::vector<Turn> turns_;
  std::set<Ipv4Address> changes_;
  std::vector<std::pair<Ipv4Address, Time>> returns_;
  bool mtus_have_changed_ = false;
  uint64_t version_ = 0;
  std::set<Ipv4Address> unreported_;
  bool reports_all_ = false;
};

}  // namespace perch::io
