#pragma once

// What the fast path reads in a frame. It agrees with wire/ip.h and forwarding/flow.h, which it cannot
// include.
//
// A `Frame` is the Ethernet frame inside VXLAN. It has `template <u32 N> const u8* peek(u32 offset) const`,
// which is null unless N bytes can be read there.

#include "fib/trie.h"
#include "wire/vlan.h"

namespace perch::fib {

inline constexpr u32 kEthernetBytes = 14;
inline constexpr u32 kIpv4Bytes = 20;
inline constexpr u32 kIpv6Bytes = 40;
inline constexpr u32 kLabelBytes = 4;
inline constexpr u32 kTunnelBytes = kIpv4Bytes + 8 + kLabelBytes;  // MPLS in UDP
inline constexpr u32 kMaxFrameBytes = 9216;
inline constexpr u16 kEtherIpv4 = 0x0800;
inline constexpr u16 kEtherIpv6 = 0x86dd;
inline constexpr u16 kEtherMpls = 0x8847;
inline constexpr u16 kTunnelPort = 6635;
inline constexpr u8 kUdp = 17;

// Traffic classes, each with a DSCP above the two bits of ECN.
inline constexpr u8 kEcnBits = 3;
inline constexpr u8 kVoicePrecedence = 0xa0;  // CS5, the lowest that has EF's IP precedence
inline constexpr u8 kExpeditedForwarding = 0xb8;
inline constexpr u8 kNetworkControl = 0xc0;

// What the last policer has made of a packet.
enum class Service : u8 {
  as_marked,  // its circuit has no priority class
  ordinary,
  priority,
};

enum class Verdict : u8 {
  undecided,
  punt,  // the frame goes up to the next stage, untouched and uncounted
  drop,  // and it has been counted
  send,
};

// One frame on its way through the fast path. The caller zeroes it, and fills in the first part.
struct Packet {
  Nanos now;
  u64 vni;  // read_tags() adds those that are still in the frame
  u32 via;  // the switch that sent it
  u32 frame_bytes;
  u32 lane;
  Stage stage;
  u8 outer_class;  // of the VXLAN datagram

  // From the frame.
  u8 tag_bytes;
  u8 is_ipv6;
  u8 ttl;
  u8 traffic_class;  // with the congestion marks of its tunnels
  u8 protocol;
  u8 may_fragment;
  u8 is_fragment;
  u8 is_later_fragment;
  u8 is_unusual;  // its flow cannot be told here
  u8 is_from_backbone;
  u8 is_from_asbr;  // and so in no tunnel
  Key source;
  Key destination;
  u64 extension_headers;  // a bit for each kind
  u64 hash;               // of its flow
  u64 source_mac;
  u32 ports;          // the first four bytes of TCP, UDP, SCTP or ICMP
  u32 tunnel_source;  // or the ASBR
  u32 packet_at;
  u32 packet_bytes;
  u32 transport_at;

  // For a frame that the device will split (GSO); the caller sets them after admit().
  u32 more_segments;  // beyond the first
  u32 segment_bytes;  // of the longest IP packet
  u32 header_bytes;   // of IP and transport, which each segment repeats

  // From the tables.
  Ref in;  // a CircuitRecord
  Ref vrf;
  Match route;
  Hop hops;
  Hop hop;  // the flow's, of those

  // The outcome. All but the first two are only for Verdict::send.
  Verdict verdict;
  Drop drop;
  Service service;
  u8 is_to_backbone;
  u8 is_to_asbr;
  u8 is_bundled;
  u8 has_sender_moved;  // to another switch; the sandbox should be told
  u16 switch_port;
  u32 switch_address;
  u64 out_vni;
  u32 core_address;
  u32 pe;
  Ref bfd;  // the BfdRecord whose reply takes the packet's place, if any
  u64 own_mac;
  u64 neighbour_mac;
};

// Of what comes before the IP packet in the frame that is sent, but for VLAN tags.
PERCH_FIB_INLINE u32 link_header_bytes(const Packet& p) {
  return kEthernetBytes + (p.is_to_asbr != 0 ? kLabelBytes : p.is_to_backbone != 0 ? kTunnelBytes : 0);
}

template <class T>
PERCH_FIB_INLINE T byte_swap(T value) {
  static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__);
  if constexpr (sizeof(T) == 2) return __builtin_bswap16(value);
  if constexpr (sizeof(T) == 4) return __builtin_bswap32(value);
  if constexpr (sizeof(T) == 8) return __builtin_bswap64(value);
}

// In network byte order, at any alignment.
template <class T>
PERCH_FIB_INLINE T get(const u8* at) {
#ifdef __bpf__
  const T value = *reinterpret_cast<const T*>(at);  // clang would make a memcpy load a byte at a time
#else
  T value;
  __builtin_memcpy(&value, at, sizeof(T));
#endif
  return byte_swap(value);
}

PERCH_FIB_INLINE u64 get_mac(const u8* at) { return u64{get<u32>(at)} << 16 | get<u16>(at + 4); }
PERCH_FIB_INLINE Key get_ipv6(const u8* at) { return {get<u64>(at), get<u64>(at + 8)}; }

template <class Frame>
PERCH_FIB_INLINE void read_tags(const Frame& frame, Packet& p) {
  const u8* ethernet = frame.template peek<wire::kLeastTaggedBytes>(0);
  if (ethernet == nullptr) return;
  const wire::Tags tags = wire::parse_tags(static_cast<u32>(p.vni), get<u64>(ethernet + wire::kTagsAt));
  if (tags.bytes == 0) return;
  p.vni = static_cast<u64>(tags.circuit);
  p.tag_bytes = tags.bytes;
}

PERCH_FIB_INLINE u16 fold_checksum(u64 sum) {
  sum = (sum & 0xffff) + (sum >> 16);
  sum = (sum & 0xffff) + (sum >> 16);
  return static_cast<u16>(sum + (sum >> 16));
}

// As perch::mix().
PERCH_FIB_INLINE u64 scramble(u64 x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

PERCH_FIB_INLINE u64 flow_hash(Key source, Key destination, u32 ports, u64 salt) {
  constexpr u64 kOdd = 0x9e3779b97f4a7c15;
  const u64 first = scramble(source.high * kOdd + source.low + salt);
  return scramble(scramble(first + destination.high * kOdd + destination.low) + ports);
}

PERCH_FIB_INLINE bool has_ports(u8 protocol) { return protocol == 6 || protocol == kUdp || protocol == 132; }

PERCH_FIB_INLINE bool is_extension_header(u8 protocol) {
  return protocol == 0 || protocol == 43 || protocol == 44 || protocol == 51 || protocol == 60;
}

// RFC 6040, 4.2. False if the packet must be dropped, as its sender would not understand the mark.
PERCH_FIB_INLINE bool take_congestion_mark(u8 outer, u8& inner) {
  if ((outer & 1) == 0) return true;
  if ((outer & 3) == 3 && (inner & 3) == 0) return false;
  if ((outer & 3) == 3 || (inner & 3) == 2) inner = (inner & 0xfc) | (outer & 3);
  return true;
}

PERCH_FIB_INLINE u64 sum_of_ipv4_header(const u8* ip) {
  return u64{get<u32>(ip)} + get<u32>(ip + 4) + get<u32>(ip + 8) + get<u32>(ip + 12) + get<u32>(ip + 16);
}

// Each parser is given the `room` that the packet has from `packet_at` on, and is false if it is malformed.
template <class Frame>
PERCH_FIB_INLINE bool parse_ipv4(const Frame& frame, u32 room, Packet& p) {
  const u8* ip = frame.template peek<kIpv4Bytes>(p.packet_at);
  if (ip == nullptr || ip[0] >> 4 != 4) return false;
  const u32 header_bytes = (ip[0] & 15U) * 4;
  p.packet_bytes = get<u16>(ip + 2);
  if (header_bytes < kIpv4Bytes || p.packet_bytes < header_bytes || p.packet_bytes > room) return false;
  u64 sum = sum_of_ipv4_header(ip);
  for (u32 at = kIpv4Bytes; at < header_bytes; at += 4) {
    const u8* option = frame.template peek<4>(p.packet_at + at);
    if (option == nullptr) return false;
    sum += get<u32>(option);
  }
  p.traffic_class = ip[1];
  p.may_fragment = (get<u16>(ip + 6) & 0x4000) == 0;
  p.is_fragment = (get<u16>(ip + 6) & 0x3fff) != 0;
  p.is_later_fragment = (get<u16>(ip + 6) & 0x1fff) != 0;
  p.ttl = ip[8];
  p.protocol = ip[9];
  p.source = ipv4_key(get<u32>(ip + 12));
  p.destination = ipv4_key(get<u32>(ip + 16));
  p.transport_at = p.packet_at + header_bytes;
  return fold_checksum(sum) == 0xffff;
}

// False if they are cut short, or too many.
template <class Frame>
PERCH_FIB_INLINE bool skip_extension_headers(const Frame& frame, Packet& p) {
  constexpr u32 kMaxHeaders = 6;  // each kind once, and destination options twice (RFC 8200, 4.1)
  constexpr u8 kFragment = 44;
  constexpr u8 kAuthentication = 51;
  for (u32 skipped = 0; skipped <= kMaxHeaders; ++skipped) {
    if (p.is_later_fragment != 0 || !is_extension_header(p.protocol)) return true;
    const u8* header = frame.template peek<4>(p.transport_at);
    if (header == nullptr) return false;
    p.extension_headers |= u64{1} << (p.protocol & 63);
    p.transport_at += 8;
    if (p.protocol == kFragment) {
      p.is_fragment = 1;
      p.is_later_fragment = get<u16>(header + 2) >> 3 != 0;
    } else {
      p.transport_at += header[1] * (p.protocol == kAuthentication ? 4U : 8U);
    }
    p.protocol = header[0];
    if (p.transport_at > p.packet_at + p.packet_bytes) return false;
  }
  return false;
}

template <class Frame>
PERCH_FIB_INLINE bool parse_ipv6(const Frame& frame, u32 room, Packet& p) {
  const u8* ip = frame.template peek<kIpv6Bytes>(p.packet_at);
  if (ip == nullptr || ip[0] >> 4 != 6) return false;
  p.packet_bytes = kIpv6Bytes + get<u16>(ip + 4);
  if (p.packet_bytes > room) return false;
  p.traffic_class = static_cast<u8>(get<u16>(ip) >> 4);
  p.protocol = ip[6];
  p.ttl = ip[7];
  p.source = get_ipv6(ip + 8);
  p.destination = get_ipv6(ip + 24);
  p.transport_at = p.packet_at + kIpv6Bytes;
  p.is_unusual = !skip_extension_headers(frame, p);
  return true;
}

// An ICMP error takes the path of the packets that answer the quoted one (RFC 7690).
template <class Frame>
PERCH_FIB_INLINE bool hash_quoted_flow(const Frame& frame, u64 salt, Packet& p) {
  u32 at = p.transport_at + 8;
  Key source;
  Key destination;
  bool shows_ports = false;
  if (p.is_ipv6 != 0) {
    const u8* ip = frame.template peek<kIpv6Bytes>(at);
    if (ip == nullptr || is_extension_header(ip[6])) return false;
    source = get_ipv6(ip + 8);
    destination = get_ipv6(ip + 24);
    shows_ports = has_ports(ip[6]);
    at += kIpv6Bytes;
  } else {
    const u8* ip = frame.template peek<kIpv4Bytes>(at);
    if (ip == nullptr || (ip[0] & 15U) * 4 < kIpv4Bytes) return false;
    source = ipv4_key(get<u32>(ip + 12));
    destination = ipv4_key(get<u32>(ip + 16));
    shows_ports = has_ports(ip[9]) && (get<u16>(ip + 6) & 0x1fff) == 0;
    at += (ip[0] & 15U) * 4;
  }
  u32 ports = 0;
  if (shows_ports) {
    const u8* header = frame.template peek<4>(at);
    if (header == nullptr) return false;
    ports = get<u32>(header);
    at += 4;
  }
  // NOLINTNEXTLINE(readability-suspicious-call-argument): the answers go the other way
  p.hash = flow_hash(destination, source, ports << 16 | ports >> 16, salt);
  return at <= p.packet_at + p.packet_bytes;
}

PERCH_FIB_INLINE bool is_icmp(const Packet& p) { return p.protocol == (p.is_ipv6 != 0 ? 58 : 1); }

PERCH_FIB_INLINE bool is_icmp_error(const Packet& p) {
  const u32 type = p.ports >> 24;
  if (!is_icmp(p)) return false;
  return p.is_ipv6 != 0 ? type < 128 || type == 137
                        : type == 3 || type == 4 || type == 5 || type == 11 || type == 12;
}

// Reads the ports, and hashes the flow. Fragments go by their addresses alone, so that they stay together.
template <class Frame>
PERCH_FIB_INLINE bool read_flow(const Frame& frame, u64 salt, Packet& p) {
  if (p.is_later_fragment == 0 && (has_ports(p.protocol) || is_icmp(p))) {
    const u8* header = frame.template peek<4>(p.transport_at);
    if (header == nullptr || p.transport_at + 4 > p.packet_at + p.packet_bytes) return false;
    p.ports = get<u32>(header);
  }
  if (p.is_fragment == 0 && is_icmp_error(p)) return hash_quoted_flow(frame, salt, p);
  p.hash =
      flow_hash(p.source, p.destination, p.is_fragment == 0 && has_ports(p.protocol) ? p.ports : 0, salt);
  return true;
}

struct Tunnel {
  u32 room;  // for the packet under the label
  u32 label_entry;
  u8 traffic_class;
};

// For labelled Ethernet.
template <class Frame>
PERCH_FIB_INLINE bool parse_label(const Frame& frame, const Packet& p, Tunnel& tunnel) {
  const u8* entry = frame.template peek<kLabelBytes>(kEthernetBytes);
  if (entry == nullptr) return false;
  tunnel.room = p.frame_bytes - kEthernetBytes - kLabelBytes;
  tunnel.label_entry = get<u32>(entry);
  return true;
}

// False unless the frame is MPLS in UDP for `address`, and without the label of a PE's probes. One with a UDP
// checksum needs `bool Frame::has_sound_udp_checksum(u32 ip_at, u32 udp_bytes) const`, which may be false if
// in doubt.
template <class Frame>
PERCH_FIB_INLINE bool parse_tunnel(const Frame& frame, u32 address, Packet& p, Tunnel& tunnel) {
  const u8* ip = frame.template peek<kTunnelBytes>(kEthernetBytes);
  if (ip == nullptr || ip[0] != 0x45 || (get<u16>(ip + 6) & 0x3fff) != 0 || ip[9] != kUdp ||
      get<u32>(ip + 16) != address || get<u16>(ip + 22) != kTunnelPort ||
      fold_checksum(sum_of_ipv4_header(ip)) != 0xffff)
    return false;
  const u32 ip_bytes = get<u16>(ip + 2);
  const u32 udp_bytes = get<u16>(ip + 24);
  if (kEthernetBytes + ip_bytes > p.frame_bytes || kIpv4Bytes + udp_bytes > ip_bytes ||
      kIpv4Bytes + udp_bytes < kTunnelBytes)
    return false;
  tunnel = {kIpv4Bytes + udp_bytes - kTunnelBytes, get<u32>(ip + 28), ip[1]};
  if (tunnel.label_entry >> 12 == 0) return false;
  p.tunnel_source = get<u32>(ip + 12);
  return get<u16>(ip + 26) == 0 || frame.has_sound_udp_checksum(kEthernetBytes, udp_bytes);
}

}  // namespace perch::fib
