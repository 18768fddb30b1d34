#pragma once

// The frames with which an I/O node tests its path to a switch. Neither kind uses an address of the circuit:
// an ARP probe (RFC 5227, 2.1.1) has none, and a neighbour solicitation (RFC 4861) a link-local one.

#include "wire/batcher.h"
#include "wire/ethernet.h"
#include "wire/frame.h"

namespace perch::io {

// A router behind a switch.
struct ProbeTarget {
  Endpoint its_switch;
  Vni vni{};
  IpAddress router;

  bool operator==(const ProbeTarget&) const = default;
};

// The first two bytes of every probe's source address, which is a locally administered one.
inline constexpr uint16_t kProbeMacPrefix = 0x0e50;

// Each pair has its own, so a bridge behind two switches never sees one address on two ports.
MacAddress probe_mac(std::string_view node, Ipv4Address its_switch);

inline bool has_probe_destination(Bytes frame) {
  return frame.size() >= wire::kEthernetHeaderBytes && load_be<uint16_t>(frame.data()) == kProbeMacPrefix;
}

void add_probe(wire::Batcher& out, const ProbeTarget& target, MacAddress from);

// The router that sent this ARP reply or neighbour advertisement. Nothing for any other frame.
std::optional<IpAddress> sender_of_reply(const wire::EthernetFrame& frame);

}  // namespace perch::io
