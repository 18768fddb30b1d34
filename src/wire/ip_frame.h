#pragma once

#include "wire/ethernet.h"
#include "wire/frame.h"
#include "wire/ip.h"

namespace perch::wire {

// One step across a circuit.
struct Hop {
  Port port;
  MacAddress from;
  MacAddress to;

  bool operator==(const Hop&) const = default;
};

// Writes the Ethernet header and returns the room for the payload.
inline MutableBytes add_ethernet_frame(FrameSink& sink, const Hop& hop, EtherType type, size_t size) {
  Writer out(sink.add_frame(hop.port, kEthernetHeaderBytes + size));
  write_ethernet(out, {hop.to, hop.from, type});
  return out.extend(size);
}

// Writes the Ethernet and IP headers and returns the room for the payload.
inline MutableBytes add_ip_frame(FrameSink& sink, const Hop& hop, const IpHeader& header, size_t size) {
  const Family family = header.family();
  Writer out(add_ethernet_frame(sink, hop, ether_type(family), ip_header_bytes(family) + size));
  write_ip(out, header, size);
  return out.extend(size);
}

// Nothing unless the frame holds a sound packet of the version that its EtherType names.
inline std::optional<IpPacket> parse_ip(const EthernetFrame& frame) {
  if (frame.type == EtherType::ipv4) return parse_ipv4(frame.payload);
  if (frame.type == EtherType::ipv6) return parse_ipv6(frame.payload);
  return std::nullopt;
}

}  // namespace perch::wire
