#pragma once

// Finds the core's gateways that forward nothing, though they may answer ARP. The sandbox hands each a packet
// for its own address, and a gateway is *blocked* if it returns none while another does. So a backbone that
// drops all such packets blocks nobody.

#include "forwarding/neighbours.h"
#include "wire/icmp.h"

namespace perch::forwarding {

class GatewayProbes {
 public:
  // Each tells `neighbours` which are blocked.
  void poll(Time now, const Interfaces& interfaces, Neighbours& neighbours, wire::FrameSink& out);
  void on_returned(const wire::IcmpMessage& probe, Neighbours& neighbours);
  // Takes it for blocked until it returns a probe, which the next poll sends.
  void doubt(Ipv4Address gateway, Neighbours& neighbours);

  [[nodiscard]] Time next_deadline(const Interfaces& interfaces) const;

  template <class Archive>
  void fields(Archive& a) {
    a(gateways_, probed_at_);
  }

 private:
  struct Gateway {
    Ipv4Address address;
    uint8_t unanswered = 0;
  };

  [[nodiscard]] std::vector<Ipv4Address> blocked() const;

  std::vector<Gateway> gateways_;
  Time probed_at_{};
};

}  // namespace perch::forwarding
