#pragma once

// Which switches flood which customers' unicast frames.
//
// A switch that learns sends such a frame only to the node from which it last heard the customer. So a node
// that receives one without having spoken for the customer knows that the switch flooded it. Every I/O node
// hears a flooding switch all the time, and so knows this before it is given the customer.

#include <absl/container/flat_hash_map.h>

#include "base/time.h"
#include "config/evpn.h"
#include "wire/frame.h"

namespace perch::io {

// A sandbox asks each neighbour for its address at least once a minute, and the answer is unicast.
inline constexpr Duration kLongestUnicastGap = 150s;

class FloodingSwitches {
 public:
  // A leaf floods only until it has the gate's route. To take it for a switch that floods would lose packets
  // that happen to be equal.
  void disregard_leaves_of(std::optional<config::Evpn> evpn) { evpn_ = std::move(evpn); }

  void note(Time now, wire::Port port, const MacAddress& destination);

  [[nodiscard]] bool floods(Time now, wire::Port port, const MacAddress& destination) const;
  [[nodiscard]] bool has_flooded_since(Time time, wire::Port port, const MacAddress& destination) const {
    return floods(time + kLongestUnicastGap, port, destination);
  }
  [[nodiscard]] bool empty() const { return expires_at_.empty(); }

  // Forgets the switches that have stopped flooding.
  void sweep(Time now);

 private:
  absl::flat_hash_map<uint64_t, Time> expires_at_;  // by a hash of the port and the destination
  Time sweep_at_{};
  std::optional<config::Evpn> evpn_;
};

}  // namespace perch::io
