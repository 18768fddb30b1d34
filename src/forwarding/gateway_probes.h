#pragma once

// Finds the core's gateways that forward nothing, though they may answer ARP. The sandbox hands each a packet
// for its own address, and a gateway is *blocked* if it returns none while another does. So a backbone that
// drops all such packets blocks nobody.
//
// A session goes around a gateway that passes no BGP, but also after any loss. So while one has gone around,
// the gateways are handed a SYN to port 179 too. That only tells the operator which it is.

#include <absl/functional/function_ref.h>

#include "forwarding/neighbours.h"
#include "wire/icmp.h"

namespace perch::forwarding {

class GatewayProbes {
 public:
  // Each tells `neighbours` which are blocked.
  void poll(Time now, const Interfaces& interfaces, Neighbours& neighbours, wire::FrameSink& out,
            absl::FunctionRef<bool()> has_detour);
  void on_returned(const wire::IcmpMessage& probe, Neighbours& neighbours);
  void on_returned(const wire::IpPacket& syn);
  // Takes it for blocked until it returns a probe, which the next poll sends.
  void doubt(Ipv4Address gateway, Neighbours& neighbours);

  [[nodiscard]] Time next_deadline(const Interfaces& interfaces) const;

  [[nodiscard]] std::vector<Ipv4Address> failing() const;  // blocked, or passing no BGP while another does

  template <class Archive>
  void fields(Archive& a) {
    a(gateways_, probed_at_);
  }

 private:
  struct Gateway {
    Ipv4Address address;
    uint8_t unanswered = 0;
    uint8_t unanswered_syns = 0;
  };

  [[nodiscard]] std::vector<Ipv4Address> blocked(uint8_t Gateway::*unanswered = &Gateway::unanswered) const;

  std::vector<Gateway> gateways_;
  Time probed_at_{};
};

}  // namespace perch::forwarding
