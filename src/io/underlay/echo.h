#pragma once

// Probes that a gateway merely forwards back, after unaffiliated BFD echo (RFC 9747). They never reach its
// CPU, so they meet no ARP policer, and a node may send them as often in a large site as in a small one.
//
// An I/O node has no address on the core. So an echo goes from and to the address of a sandbox whose gate the
// node is, and returns the way that this sandbox's packets do. Its source MAC address is the probes' own, so
// an echo from a former gate teaches the switch nothing.

#include <map>

#include "io/underlay/path_probe.h"

namespace perch::io {

inline constexpr uint16_t kEchoPort = 3785;

// Quick enough to be asked of every frame.
inline bool may_be_echo(Bytes frame) {
  constexpr size_t kPortAt = wire::kEthernetHeaderBytes + 20 + 2;
  return frame.size() >= kPortAt + 2 && load_be<uint16_t>(&frame[kPortAt]) == kEchoPort;
}

// An echo names its own path, as it may return by another switch.
struct Echo {
  Ipv4Address its_switch;
  Ipv4Address gateway;
  uint8_t number = 0;   // as of a probe's MAC address, or kTrialEcho
  uint64_t secret = 0;  // of the node, since anybody in the backbone can send to a sandbox
};

// Finds out whether a gateway returns echoes at all. It is no loss if it does not.
inline constexpr uint8_t kTrialEcho = kLongerProbeAddress + 1;

// Any node's.
std::optional<Echo> parse_echo(Bytes frame);

class EchoSender {
 public:
  EchoSender(runtime::Network& network, uint64_t secret) : network_(network), secret_(secret) {}

  // The sandbox's address on the core, for as long as this node is its gate.
  void set_address(CustomerId customer, std::optional<Ipv4Address> address);
  [[nodiscard]] bool has_address() const { return !addresses_.empty(); }

  // Echoes also go missing if the gateway cannot resolve the address, or the switch has not followed a move.
  void use_next_address();

  // At the next flush(), or at once if it is padded to the length of a frame with an IP packet of `mtu`
  // bytes.
  void send(const ProbeTarget& gateway, MacAddress from, MacAddress to, uint8_t number, uint8_t flow_port,
            size_t mtu = 0);
  void flush() { send_all(network_, unsent_); }

  [[nodiscard]] bool has_sent(const Echo& echo) const { return echo.secret == secret_; }
  [[nodiscard]] uint64_t sent() const { return sent_; }

 private:
  runtime::Network& network_;
  uint64_t secret_;
  std::map<CustomerId, Ipv4Address> addresses_;
  CustomerId in_use_{};  // among those, if there are any
  std::vector<UnsentProbe> unsent_;
  uint64_t sent_ = 0;
};

}  // namespace perch::io
