#pragma once

// A Router in the form in which a sandbox keeps it.
//
// A struct has room for every option, and a list has a struct for every entry: 20 kB for 30 sessions and
// three short policies. Nearly all of that is read only when the config changes or a session opens. So the
// long lists stay archived, and only what packets and UPDATEs need is laid out beside them.

#include <span>

#include "config/site.h"

namespace perch::config {

class Packed {
 public:
  struct Circuit {
    Vni vni{};
    uint16_t mtu = 0;
    std::span<const Prefix> addresses;
    std::span<const Endpoint> switches;
    Bytes archived;

    [[nodiscard]] config::Circuit unpack() const;
  };

  struct StaticNextHop {
    Vni circuit{};
    IpAddress address;
    std::optional<Bfd> bfd;  // the fastest that any route by it asks for
  };

  explicit Packed(Router router);
  Packed(const Packed&) = delete;

  // Without the customer's circuits, neighbours, static routes, prefix lists and policies.
  [[nodiscard]] const Router& outline() const { return outline_; }

  // The core is set out as a circuit too, with the sandbox's address on it.
  [[nodiscard]] const Circuit& core() const { return circuits_.back(); }
  [[nodiscard]] std::span<const Circuit> circuits() const { return {circuits_.data(), circuits_.size() - 1}; }
  [[nodiscard]] size_t neighbour_count() const { return neighbours_.size(); }
  [[nodiscard]] bool validates_origins() const { return validates_origins_; }            // of any neighbour
  [[nodiscard]] bool has_several_local_asns() const { return has_several_local_asns_; }  // the site's counts
  // Whether it is ours on any of the customer's circuits.
  [[nodiscard]] bool has_address(const IpAddress& address) const {
    return std::ranges::count(addresses_.begin(), addresses_.end() - 1, address, &Prefix::address) != 0;
  }
  // Our end of the session with that neighbour.
  [[nodiscard]] const Circuit& circuit_of(size_t neighbour) const {
    return circuits_[neighbours_[neighbour].circuit];
  }
  [[nodiscard]] const IpAddress& local_address_of(size_t neighbour) const {
    return circuit_of(neighbour).addresses[neighbours_[neighbour].address].address;
  }
  // All that the customer imports, exports or adds in a policy.
  [[nodiscard]] std::span<const ExtendedCommunity> route_targets() const { return route_targets_; }

  // These unpack what they return.
  [[nodiscard]] Neighbour neighbour(size_t index) const;
  [[nodiscard]] std::vector<Neighbour> neighbours() const;
  [[nodiscard]] std::vector<StaticRoute> static_routes() const;
  [[nodiscard]] std::vector<StaticNextHop> static_next_hops() const;  // each once, in order
  [[nodiscard]] Router unpack() const;

  [[nodiscard]] size_t memory_bytes() const { return memory_bytes_; }

 private:
  struct NeighbourPlace {
    uint32_t offset = 0;  // in `bytes_`
    uint16_t circuit = 0;
    uint8_t address = 0;  // among that circuit's
  };

  void lay_out(const std::vector<config::Circuit>& circuits, std::span<const size_t> ends);

  Router outline_;
  Buffer bytes_;  // circuits, neighbours, static next hops, static routes, prefix lists, policies
  std::vector<NeighbourPlace> neighbours_;
  size_t next_hops_at_ = 0;
  size_t static_routes_at_ = 0;
  size_t memory_bytes_ = 0;
  bool validates_origins_ = false;
  bool has_several_local_asns_ = false;
  std::vector<Circuit> circuits_;
  std::vector<Prefix> addresses_;
  std::vector<Endpoint> switches_;
  std::vector<ExtendedCommunity> route_targets_;
};

}  // namespace perch::config
