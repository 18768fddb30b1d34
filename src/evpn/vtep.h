#pragma once

// An I/O node as the EVPN fabric sees it: a VTEP with some stations behind it. docs/evpn.md has the design.
//
// It keeps no table of the fabric's routes, as the config says which switches a circuit has. It only notes
// those that compete with its own, and passes on the addresses that leaves have learned.

#include <map>
#include <set>

#include <absl/container/flat_hash_map.h>

#include "evpn/peer.h"

namespace perch::evpn {

// What belongs to one MAC address. Any number of stations may share a VNI.
struct Station {
  std::map<uint32_t, std::vector<IpAddress>> vnis;  // and its addresses in each

  // Of MAC mobility. Without one the station is elsewhere, and this VTEP only asks for its VNIs' broadcasts.
  std::optional<uint32_t> sequence;

  bool operator==(const Station&) const = default;
};

// Another VTEP's route for a local station, whose sequence is no lower than this VTEP's.
struct Rival {
  uint32_t vni = 0;
  Ipv4Address vtep;
  uint32_t sequence = 0;
};

// An address that another VTEP has announced in one of this VTEP's VNIs.
struct Binding {
  uint32_t vni = 0;
  Ipv4Address vtep;
  MacAddress mac;
  IpAddress ip;
};

class Vtep {
 public:
  Vtep(runtime::Network& network, Ipv4Address address, std::string rack, uint64_t seed);
  Vtep(const Vtep&) = delete;
  Vtep& operator=(const Vtep&) = delete;

  // Keeps the sessions whose peers are unchanged.
  void configure(Time now, const config::Evpn& config);

  // A station with no VNI is removed.
  void set_station(MacAddress mac, Station station);

  // Each is false for a stream that is not the VTEP's.
  bool on_bytes(Time now, runtime::StreamId stream, Bytes bytes);
  bool on_closed(Time now, runtime::StreamId stream);

  // Returns when to call it again.
  Time poll(Time now);

  [[nodiscard]] std::vector<Rival> rivals_of(MacAddress mac) const;

  // Each since the last call. The first gives the stations whose rivals have changed.
  [[nodiscard]] std::set<MacAddress> take_contested() { return std::exchange(contested_, {}); }
  [[nodiscard]] std::vector<Binding> take_bindings() { return std::exchange(bindings_, {}); }

  [[nodiscard]] const std::map<Ipv4Address, Peer>& peers() const { return peers_; }
  [[nodiscard]] size_t count_routes() const { return local_.routes.size(); }

 private:
  struct Entry {
    Station station;
    std::map<std::pair<Ipv4Address, config::RouteDistinguisher>, Rival> rivals;  // by peer and RD
  };

  void set_route(const Route& route, std::optional<uint32_t> sequence);
  Peer* find_peer(runtime::StreamId stream);
  void on_update(Ipv4Address peer, const Update& update);
  void note_rival(Ipv4Address peer, const MacRoute& route, std::optional<Rival> rival);
  void forget_rivals_from(Ipv4Address peer);

  std::string rack_;
  Peer::Local local_;
  std::map<Ipv4Address, Peer> peers_;
  absl::flat_hash_map<MacAddress, Entry> stations_;
  absl::flat_hash_map<uint32_t, size_t> stations_in_;  // by VNI
  std::set<MacAddress> contested_;
  std::vector<Binding> bindings_;
};

}  // namespace perch::evpn
