#pragma once

// The frames with which an I/O node tests its path to a switch. Neither kind uses an address of the circuit:
// an ARP probe (RFC 5227, 2.1.1) has none, and a neighbour solicitation (RFC 4861) a link-local one.

#include "runtime/node.h"
#include "wire/ethernet.h"
#include "wire/frame.h"

namespace perch::io {

// A router behind a switch.
struct ProbeTarget {
  Endpoint its_switch;
  Vni vni{};
  IpAddress router;
  size_t mtu = 0;         // of the circuit
  CustomerId customer{};  // none for a router of the core

  bool operator==(const ProbeTarget&) const = default;
};

// The first two bytes of every probe's source address, which is a locally administered one.
inline constexpr uint16_t kProbeMacPrefix = 0x0e50;

// Each pair has its own, so a bridge behind two switches never sees one address on two ports.
MacAddress probe_mac(std::string_view node, Ipv4Address its_switch);

// A reply does not show the size of its probe, so padded probes come from a second address.
inline MacAddress padded_probe_mac(MacAddress mac) {
  mac.octets.back() |= 1;
  return mac;
}

inline bool has_probe_destination(Bytes frame) {
  return frame.size() >= wire::kEthernetHeaderBytes && load_be<uint16_t>(frame.data()) == kProbeMacPrefix;
}

// Sends plain VXLAN, which every switch takes, even one that takes bundles too.
class ProbeSender {
 public:
  explicit ProbeSender(runtime::Network& network) : network_(network) {}

  // At the next flush().
  void send(const ProbeTarget& target, MacAddress from);
  void flush();

  // At once, in a frame as long as that of an IP packet of `mtu` bytes.
  void send_padded(const ProbeTarget& target, MacAddress from, size_t mtu);

 private:
  runtime::Network& network_;
  std::vector<std::pair<Endpoint, Buffer>> unsent_;
};

// The router that sent this ARP reply or neighbour advertisement. Nothing for any other frame.
std::optional<IpAddress> sender_of_reply(const wire::EthernetFrame& frame);

}  // namespace perch::io
