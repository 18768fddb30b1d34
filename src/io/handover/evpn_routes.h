#pragma once

// What an I/O node tells an EVPN fabric, and what it makes of the answers.
//
// It asks for the broadcasts of every customer that it holds. It announces a sandbox's MAC address from when
// it starts a term as the gate until it has stopped relaying. The mobility sequence (mac_sequence.h) makes
// the fabric prefer the gate that the fence has chosen, whatever an earlier one goes on saying.

#include "base/metrics.h"
#include "io/customer.h"
#include "node/settings.h"

namespace perch::evpn {
class Vtep;
struct Sighting;
}  // namespace perch::evpn

namespace perch::io {

class EvpnRoutes {
 public:
  EvpnRoutes(const node::Settings& settings, runtime::Network& network);
  EvpnRoutes(const EvpnRoutes&) = delete;
  EvpnRoutes& operator=(const EvpnRoutes&) = delete;
  ~EvpnRoutes();

  // Returns whether the site's `evpn` has changed, so that every customer must be followed anew.
  bool set_switches(Time now, const proto::Switches& switches);
  [[nodiscard]] const std::optional<config::Evpn>& config() const { return config_; }

  void on_order(Time now, Customer& customer, const proto::Assign& order);

  // After any change of the customer's config, term or steering. Keeps its fields in HandoverState. Returns
  // when to call it again.
  Time follow(Time now, Customer& customer);

  // False for a stream that is not to the fabric.
  bool on_bytes(Time now, runtime::StreamId stream, Bytes bytes);
  void on_closed(Time now, runtime::StreamId stream);

  // The customers for whose MAC addresses other VTEPs' routes have come or gone. Each is to be followed.
  [[nodiscard]] std::vector<CustomerId> take_contested();

  // See StationHints.
  [[nodiscard]] std::vector<evpn::Sighting> take_sightings();

  // Returns when to call it again.
  Time poll(Time now);

  [[nodiscard]] bool has_news() const { return has_news_; }
  void report(Time now, proto::Report& report, bool all);
  void measure(Metrics& metrics) const;

 private:
  // What the VTEP was last told of a customer.
  struct Told {
    MacAddress mac;
    Revision revision{};
    uint32_t sequence = 0;
    bool is_gate = false;
    bool is_stale = false;

    bool operator==(const Told&) const = default;
  };

  void announce_probes(const proto::Switches& switches);
  void tell_vtep(Time now, Customer& customer, const config::Evpn& config);
  void forget(CustomerId id);
  void outbid(Time now, Customer& customer) const;
  void judge_rivals(Time now, Customer& customer, size_t vnis) const;

  std::string node_;
  std::unique_ptr<evpn::Vtep> vtep_;
  std::optional<config::Evpn> config_;
  absl::flat_hash_map<CustomerId, Told> told_;
  absl::flat_hash_map<MacAddress, CustomerId> customer_of_;
  std::map<CustomerId, std::vector<Time>> moved_at_;  // by the leader, and then to this node
  std::vector<MacAddress> probe_macs_;
  std::set<Ipv4Address> established_;
  bool has_news_ = false;
};

}  // namespace perch::io
