#pragma once

// Tells from the probes of the core's switches which of the core's routers have stopped answering. Sandboxes
// are too many to ask that often themselves.
//
// The finding is only a hint. A sandbox that is told of a silent gateway asks it itself, and uses the others
// until it has an answer.

#include <map>

#include "base/time.h"
#include "config/site.h"

namespace perch::io {

class GatewayWatch {
 public:
  // Customers' configs all have the site's, and the latest counts.
  void configure(Revision revision, const config::Core& core);

  [[nodiscard]] std::span<const Ipv4Address> gateways() const { return gateways_; }

  // For each of the core's routers that has ever answered a probe, by how many switches it does now.
  void set_ways(const std::map<Ipv4Address, int>& ways);

  // Returns the gateways of which the sandboxes are to be told now.
  std::vector<Ipv4Address> poll(Time now);

 private:
  struct Silence {
    int told = 0;
    Time tell_at{};
  };

  Revision revision_{};
  std::vector<Ipv4Address> gateways_;
  std::map<Ipv4Address, Silence> silent_;
  bool hears_a_gateway_ = false;
};

}  // namespace perch::io
