#pragma once

// UDP (RFC 768).

#include "wire/ip.h"

namespace perch::wire {

inline constexpr size_t kUdpHeaderBytes = 8;

struct UdpDatagram {
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint16_t checksum = 0;
  Bytes payload;
  size_t missing = 0;  // as in IpPacket
};

// Checks the length but not the checksum.
inline std::optional<UdpDatagram> parse_udp(Bytes bytes, size_t missing = 0) {
  Reader in(bytes);
  UdpDatagram udp{in.u16(), in.u16()};
  const size_t size = in.u16();
  udp.checksum = in.u16();
  if (!in.ok() || size < kUdpHeaderBytes || size > bytes.size() + missing) return std::nullopt;
  udp.payload = bytes.first(std::min(size, bytes.size())).subspan(kUdpHeaderBytes);
  udp.missing = size - kUdpHeaderBytes - udp.payload.size();
  return udp;
}

// `udp` is the payload of `packet`. Only IPv4 may go without a checksum.
inline bool udp_checksum_ok(const IpPacket& packet, const UdpDatagram& udp) {
  if (udp.checksum == 0) return packet.family() == Family::ipv4;
  return transport_checksum(packet, packet.payload.first(kUdpHeaderBytes + udp.payload.size())) == 0;
}

// The header alone, with no checksum.
inline void write_udp(Writer& out, uint16_t source_port, uint16_t destination_port, size_t payload_size) {
  Writer fields(out.extend(kUdpHeaderBytes));
  fields.u16(source_port);
  fields.u16(destination_port);
  fields.u16(static_cast<uint16_t>(kUdpHeaderBytes + payload_size));
  fields.u16(0);
}

// Adds the checksum to a datagram, header and payload, that has none yet.
inline void seal_udp(const IpHeader& header, MutableBytes datagram) {
  const uint16_t sum = transport_checksum(header, datagram);
  store_be<uint16_t>(&datagram[6], sum == 0 ? 0xffff : sum);
}

}  // namespace perch::wire
