#pragma once

// The type 2 routes that one peer has sent: its Adj-RIB-In.

#include <absl/container/btree_map.h>

#include "evpn/routes.h"

namespace perch::evpn {

inline constexpr uint32_t kStaticSequence = UINT32_MAX;  // see Update::sequence

// What routes compete for: an IP address in a VNI or, if they have none, a MAC address.
struct Subject {
  uint32_t vni = 0;
  MacAddress mac;  // zero beside an IP address
  std::optional<IpAddress> ip;

  auto operator<=>(const Subject&) const = default;
};

struct RemoteRoute {
  uint32_t vni = 0;
  MacAddress mac;
  std::optional<IpAddress> ip;
  Ipv4Address vtep;
  uint32_t sequence = 0;

  [[nodiscard]] Subject subject() const { return {vni, ip ? MacAddress{} : mac, ip}; }
  bool operator==(const RemoteRoute&) const = default;
};

class RemoteRoutes {
 public:
  // It must not be here yet. Of a subject's routes, the few with the highest sequences are kept.
  void add(config::RouteDistinguisher rd, const RemoteRoute& route);
  // Returns the route that had this name.
  std::optional<RemoteRoute> remove(const MacRoute& name);

  void append_routes(const Subject& subject, std::vector<RemoteRoute>& routes) const;

  [[nodiscard]] size_t size() const { return vnis_.size(); }
  [[nodiscard]] size_t count_in(uint32_t vni) const;

 private:
  // A withdrawal gives no more than this.
  using Name = std::tuple<config::RouteDistinguisher, MacAddress, std::optional<IpAddress>>;
  using Key = std::tuple<Subject, config::RouteDistinguisher, MacAddress>;

  struct Path {
    Ipv4Address vtep;
    uint32_t sequence = 0;
  };

  absl::btree_map<Name, uint32_t> vnis_;
  absl::btree_map<Key, Path> paths_;
  absl::btree_map<uint32_t, uint32_t> counts_;  // by VNI
};

}  // namespace perch::evpn
