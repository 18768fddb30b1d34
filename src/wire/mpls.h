#pragma once

// A label stack entry (RFC 3032), and MPLS in UDP over IPv4 (RFC 7510).

#include "wire/ip_frame.h"
#include "wire/udp.h"

namespace perch::wire {

inline constexpr uint16_t kMplsInUdpPort = 6635;
inline constexpr size_t kMplsEntryBytes = 4;
inline constexpr size_t kMplsInUdpBytes = kIpv4HeaderBytes + kUdpHeaderBytes + kMplsEntryBytes;

struct MplsEntry {
  uint32_t label = 0;
  uint8_t ttl = 64;
  uint8_t traffic_class = 0;  // three bits
  bool bottom = true;
};

struct MplsPacket : MplsEntry {
  Bytes payload;
};

inline std::optional<MplsPacket> parse_mpls(Bytes bytes) {
  Reader in(bytes);
  const uint32_t word = in.u32();
  if (!in.ok()) return std::nullopt;
  return MplsPacket{
      {word >> 12, static_cast<uint8_t>(word), static_cast<uint8_t>(word >> 9 & 7), (word & 0x100) != 0},
      in.rest()};
}

// The packet of a frame, also from under a label. A stack has none.
inline std::optional<IpPacket> parse_ip_or_labelled(const EthernetFrame& frame) {
  if (frame.type != EtherType::mpls) return parse_ip(frame);
  const auto mpls = parse_mpls(frame.payload);
  return mpls && mpls->bottom ? parse_ip(mpls->payload) : std::nullopt;
}

inline void write_mpls(Writer& out, const MplsEntry& entry) {
  out.u32(entry.label << 12 | uint32_t{entry.traffic_class} << 9 | uint32_t{entry.bottom} << 8 | entry.ttl);
}

struct MplsInUdp {
  Ipv4Address source;
  Ipv4Address destination;
  uint32_t flow_hash = 0;  // becomes the source port, so that the backbone spreads flows (RFC 7510, 3)
  MplsEntry entry;
  uint8_t traffic_class = 0;  // of the outer IP header
};

// The kMplsInUdpBytes that go between an Ethernet header and the labelled packet.
inline void write_mpls_in_udp(Writer& out, const MplsInUdp& tunnel, size_t packet_size) {
  write_ip(out,
           {.source = IpAddress::from(tunnel.source),
            .destination = IpAddress::from(tunnel.destination),
            .protocol = Protocol::udp,
            .traffic_class = tunnel.traffic_class},
           kUdpHeaderBytes + kMplsEntryBytes + packet_size);
  write_udp(out, static_cast<uint16_t>(0xc000 | tunnel.flow_hash), kMplsInUdpPort,
            kMplsEntryBytes + packet_size);
  write_mpls(out, tunnel.entry);
}

}  // namespace perch::wire
