#pragma once

// An I/O node as the EVPN fabric sees it: a VTEP with some stations behind it. docs/evpn.md has the design.
//
// Packets do not go by the fabric's routes, as the config says which switches a circuit has. It keeps them to
// tell which compete with its own, and which show that a leaf's station has moved. BGP sends a route only
// once, so it also keeps those of VNIs that are not yet its own.

#include <map>
#include <set>

#include <absl/container/flat_hash_map.h>

#include "evpn/peer.h"
#include "evpn/remote_routes.h"

namespace perch::evpn {

// What belongs to one MAC address. Any number of stations may share a VNI.
struct Station {
  std::map<uint32_t, std::vector<IpAddress>> vnis;  // and its addresses in each

  // Of MAC mobility. Without one the station is elsewhere, and this VTEP only asks for its VNIs' broadcasts.
  std::optional<uint32_t> sequence;

  bool operator==(const Station&) const = default;
};

// Another VTEP's route for a local station, whose sequence is no lower than this VTEP's.
using Rival = RemoteRoute;

// News of another VTEP's station in one of this VTEP's VNIs. A route that merely comes again is none.
struct Sighting {
  RemoteRoute route;
  bool is_certain = false;  // the route has just won; any other only gives cause to ask the station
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

  // Of all the routes that other VTEPs have had for a local station, but for static ones. Those that have
  // been withdrawn count too, as a leaf may refuse a lower sequence than it has had.
  [[nodiscard]] uint32_t highest_sequence_of(MacAddress mac) const;

  // Each since the last call. The first gives the stations whose rivals have changed.
  [[nodiscard]] std::set<MacAddress> take_contested() { return std::exchange(contested_, {}); }
  [[nodiscard]] std::vector<Sighting> take_sightings() { return std::exchange(sightings_, {}); }

  [[nodiscard]] const std::map<Ipv4Address, Peer>& peers() const { return peers_; }
  [[nodiscard]] size_t count_routes() const { return local_.routes.size(); }

 private:
  struct Entry {
    Station station;
    uint32_t highest_sequence = 0;
  };

  void set_route(const Route& route, std::optional<uint32_t> sequence);
  Peer* find_peer(runtime::StreamId stream);
  void on_update(Ipv4Address peer, const Update& update);
  void on_announced(RemoteRoutes& table, const MacRoute& name, const RemoteRoute& route);
  void on_withdrawn(const RemoteRoute& route);
  [[nodiscard]] bool has_room(const RemoteRoutes& table, const RemoteRoute& route) const;
  [[nodiscard]] std::vector<RemoteRoute> routes_for(const Subject& subject) const;
  void note_rival(const RemoteRoute& route);
  void note_sighting(const RemoteRoute& route, bool is_certain);
  void forget_routes_from(Ipv4Address peer);

  std::string rack_;
  Peer::Local local_;
  std::map<Ipv4Address, Peer> peers_;
  absl::flat_hash_map<MacAddress, Entry> stations_;
  absl::flat_hash_map<uint32_t, size_t> stations_in_;  // by VNI
  std::set<MacAddress> contested_;
  std::map<Ipv4Address, RemoteRoutes> remote_;  // by peer
  std::vector<Sighting> sightings_;
};

}  // namespace perch::evpn
