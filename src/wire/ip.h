#pragma once

// IPv4 (RFC 791) and IPv6 (RFC 8200), behind one header type.

#include "base/ids.h"
#include "base/reader.h"
#include "base/writer.h"
#include "wire/checksum.h"

namespace perch::wire {

inline constexpr size_t kIpv4HeaderBytes = 20;
inline constexpr size_t kIpv6HeaderBytes = 40;

inline constexpr uint16_t kDontFragment = 0x4000;
inline constexpr uint16_t kMoreFragments = 0x2000;
inline constexpr uint16_t kFragmentOffsetMask = 0x1fff;  // in units of eight bytes

inline constexpr uint8_t kNetworkControl = 0xc0;  // the traffic class of routing protocols (RFC 4594, 3.2)

constexpr size_t ip_header_bytes(Family family) {
  return family == Family::ipv4 ? kIpv4HeaderBytes : kIpv6HeaderBytes;
}

enum class Protocol : uint8_t {
  hop_by_hop = 0,
  icmp = 1,
  tcp = 6,
  udp = 17,
  routing = 43,
  fragment = 44,
  authentication = 51,
  icmpv6 = 58,
  destination_options = 60,
  sctp = 132,
  mpls = 137,
};

struct IpHeader {
  IpAddress source;
  IpAddress destination;
  Protocol protocol{};  // in IPv6 the first next header; see find_transport()
  uint8_t ttl = 64;
  uint8_t traffic_class = 0;
  uint16_t identification = 0;             // IPv4 only
  uint16_t fragmentation = kDontFragment;  // IPv4 only: flags and offset
  uint32_t flow_label = 0;                 // IPv6 only

  [[nodiscard]] Family family() const { return source.family; }
};

struct IpPacket : IpHeader {
  Bytes bytes;         // header and payload, without the link's padding
  Bytes payload;       // behind IPv4's options, or IPv6's fixed header
  size_t missing = 0;  // bytes of it that are not here
};

// In place, as copying an address that was just written is slow.
inline void read_ipv6_address(Reader& in, IpAddress& address) {
  address.family = Family::ipv6;
  store_be(&address.octets[0], in.u64());
  store_be(&address.octets[8], in.u64());
}

// Checks the lengths and the header checksum (RFC 1812, 5.2.2). `bytes` may be only the start of what came,
// with `missing` more behind them.
inline std::optional<IpPacket> parse_ipv4(Bytes bytes, size_t missing = 0) {
  std::optional<IpPacket> packet;
  if (bytes.size() < kIpv4HeaderBytes || bytes[0] >> 4 != 4) return packet;
  Reader in(bytes);
  const size_t header_size = (in.u8() & 0xfu) * 4;
  const uint8_t traffic_class = in.u8();
  const size_t size = in.u16();
  if (header_size < kIpv4HeaderBytes || size < header_size || size > bytes.size() + missing) return packet;
  if (header_size > bytes.size() || checksum(bytes.first(header_size)) != 0) return packet;
  packet.emplace();
  packet->traffic_class = traffic_class;
  packet->identification = in.u16();
  packet->fragmentation = in.u16();
  packet->ttl = in.u8();
  packet->protocol = Protocol{in.u8()};
  in.skip(2);
  packet->source.set({in.u32()});
  packet->destination.set({in.u32()});
  packet->bytes = bytes.first(std::min(size, bytes.size()));
  packet->missing = size - packet->bytes.size();
  packet->payload = packet->bytes.subspan(header_size);
  return packet;
}

inline std::optional<IpPacket> parse_ipv6(Bytes bytes, size_t missing = 0) {
  std::optional<IpPacket> packet;
  if (bytes.size() < kIpv6HeaderBytes || bytes[0] >> 4 != 6) return packet;
  Reader in(bytes);
  const uint32_t first_word = in.u32();
  const size_t size = kIpv6HeaderBytes + in.u16();
  if (size > bytes.size() + missing) return packet;
  packet.emplace();
  packet->traffic_class = static_cast<uint8_t>(first_word >> 20);
  packet->flow_label = first_word & 0xfffff;
  packet->protocol = Protocol{in.u8()};
  packet->ttl = in.u8();
  read_ipv6_address(in, packet->source);
  read_ipv6_address(in, packet->destination);
  packet->bytes = bytes.first(std::min(size, bytes.size()));
  packet->missing = size - packet->bytes.size();
  packet->payload = packet->bytes.subspan(kIpv6HeaderBytes);
  return packet;
}

// Either version. Behind an Ethernet header, check that family() agrees with the EtherType.
inline std::optional<IpPacket> parse_ip(Bytes bytes, size_t missing = 0) {
  return !bytes.empty() && bytes[0] >> 4 == 6 ? parse_ipv6(bytes, missing) : parse_ipv4(bytes, missing);
}

// The header alone, of ip_header_bytes(), with its checksum.
inline void write_ip(Writer& out, const IpHeader& header, size_t payload_size) {
  if (header.family() == Family::ipv6) {
    Writer fields(out.extend(kIpv6HeaderBytes));
    fields.u32(6u << 28 | uint32_t{header.traffic_class} << 20 | header.flow_label);
    fields.u16(static_cast<uint16_t>(payload_size));
    fields.u8(static_cast<uint8_t>(header.protocol));
    fields.u8(header.ttl);
    fields.bytes(header.source.octets);
    fields.bytes(header.destination.octets);
    return;
  }
  std::array<uint32_t, 5> words{0x45u << 24 | uint32_t{header.traffic_class} << 16 |
                                    static_cast<uint16_t>(kIpv4HeaderBytes + payload_size),
                                uint32_t{header.identification} << 16 | header.fragmentation,
                                uint32_t{header.ttl} << 24 | static_cast<uint32_t>(header.protocol) << 16,
                                header.source.v4().value, header.destination.v4().value};
  Checksum sum;
  for (const uint32_t word : words) sum.add_number(word);
  words[2] |= sum.finish();
  Writer fields(out.extend(kIpv4HeaderBytes));
  for (const uint32_t word : words) fields.u32(word);
}

// In a packet that has been parsed.
inline void set_ttl(MutableBytes packet, uint8_t ttl) {
  if (packet[0] >> 4 == 6) {
    packet[7] = ttl;
    return;
  }
  const auto before = load_be<uint16_t>(&packet[8]);
  const auto after = static_cast<uint16_t>(ttl << 8 | (before & 0xff));
  packet[8] = ttl;
  store_be(&packet[10], update_checksum(load_be<uint16_t>(&packet[10]), before, after));
}

// What the checksums of TCP, UDP and ICMPv6 start from (RFC 768; RFC 8200, 8.1).
inline Checksum pseudo_header(const IpAddress& source, const IpAddress& destination, Protocol protocol,
                              size_t size) {
  Checksum sum;
  sum.add(source.octets).add(destination.octets);
  return sum.add_number(static_cast<uint32_t>(protocol)).add_number(static_cast<uint32_t>(size));
}

// For the payload of a packet without extension headers: the field's value, or zero if it holds the right
// one.
inline uint16_t transport_checksum(const IpHeader& header, Bytes payload) {
  return pseudo_header(header.source, header.destination, header.protocol, payload.size())
      .add(payload)
      .finish();
}

// The upper layer of a packet.
struct Transport {
  Protocol protocol{};
  Bytes bytes;
  bool fragment = false;
  bool has_header = true;          // not in a fragment other than the first
  uint64_t extension_headers = 0;  // a bit for each kind that came before it; all have numbers below 64

  // Whether the packet has a header of that kind, behind the IP header.
  [[nodiscard]] bool has(Protocol header) const {
    return header == protocol || (raw(header) < 64 && (extension_headers >> raw(header) & 1) != 0);
  }
};

std::optional<Transport> skip_extension_headers(const IpPacket& packet);

// Nothing if IPv6's extension headers are cut short.
inline std::optional<Transport> find_transport(const IpPacket& packet) {
  if (packet.family() == Family::ipv4) {
    return Transport{packet.protocol, packet.payload,
                     (packet.fragmentation & (kMoreFragments | kFragmentOffsetMask)) != 0,
                     (packet.fragmentation & kFragmentOffsetMask) == 0};
  }
  if (packet.protocol == Protocol::tcp || packet.protocol == Protocol::udp) {
    return Transport{packet.protocol, packet.payload};
  }
  return skip_extension_headers(packet);
}

}  // namespace perch::wire
