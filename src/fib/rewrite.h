#pragma once

// The frame that leaves after Verdict::send: an Ethernet header, the tunnel's or a label if it goes to the
// backbone, and the `packet_bytes` that were at `packet_at`. The caller finds the room, in place or in a
// copy.

#include "fib/packet.h"

namespace perch::fib {

template <class T>
PERCH_FIB_INLINE void put(u8* at, u64 value) {
  const T swapped = byte_swap(static_cast<T>(value));
#ifdef __bpf__
  *reinterpret_cast<T*>(at) = swapped;
#else
  __builtin_memcpy(at, &swapped, sizeof(T));
#endif
}

// Of the tunnel's and the VXLAN datagram's IP headers. Network control is not the customer's to claim.
// Nor is the backbone's class for voice, beyond the share of a circuit that has been sold one.
PERCH_FIB_INLINE u8 outer_traffic_class(const Packet& p) {
  const Service service = p.is_to_backbone != 0 ? p.service : Service::as_marked;
  const u8 ecn = p.traffic_class & kEcnBits;
  if (p.bfd != 0) return kNetworkControl;
  if (service == Service::priority) return kExpeditedForwarding | ecn;
  return p.traffic_class < (service == Service::ordinary ? kVoicePrecedence : kNetworkControl)
             ? p.traffic_class
             : ecn;
}

PERCH_FIB_INLINE u32 tunnel_ports(const Packet& p) {
  return static_cast<u32>(0xc000 | p.hash) << 16 | kTunnelPort;
}

// For the source port of the VXLAN datagram, as io/datapath/outer_header.h. A fragment leaves by the node's
// own.
PERCH_FIB_INLINE u64 outer_flow_hash(const Packet& p) {
  const bool is_tunnel = p.is_to_backbone != 0 && p.is_to_asbr == 0;
  const Key source = is_tunnel ? ipv4_key(p.core_address) : p.source;
  const Key destination = is_tunnel ? ipv4_key(p.pe) : p.destination;
  const u64 ports = is_tunnel ? tunnel_ports(p) : has_ports(p.protocol) ? p.ports : 0;
  const u64 addresses =
      scramble(scramble(source.high) + source.low) + scramble(destination.high) + destination.low;
  return scramble(addresses + (ports << 32 | p.out_vni));
}

// The Ethernet header is in two parts, between which the circuit's tags go.
PERCH_FIB_INLINE void write_addresses(u8* at, const Packet& p) {
  put<u64>(at, p.neighbour_mac << 16 | p.own_mac >> 32);
  put<u32>(at + 8, p.own_mac);
}

PERCH_FIB_INLINE void write_ether_type(u8* at, const Packet& p) {
  const u16 of_packet = p.is_ipv6 != 0 && p.is_to_backbone == 0 ? kEtherIpv6 : kEtherIpv4;
  put<u16>(at, p.is_to_asbr != 0 ? kEtherMpls : of_packet);
}

// kLabelBytes.
PERCH_FIB_INLINE void write_label(u8* at, const Packet& p) {
  constexpr u32 kBottomAndTtl = 0x1ff;
  put<u32>(at, p.hop.number() << 12 | u32{outer_traffic_class(p)} >> 5 << 9 | kBottomAndTtl);
}

// kTunnelBytes.
PERCH_FIB_INLINE void write_tunnel(u8* at, const Packet& p) {
  constexpr u32 kDontFragment = 0x4000;
  constexpr u32 kTtlAndProtocol = 64U << 24 | u32{kUdp} << 16;
  const u32 traffic_class = outer_traffic_class(p);
  const u32 first = 0x45U << 24 | traffic_class << 16 | ((kTunnelBytes + p.packet_bytes) & 0xffff);
  const u16 checksum = ~fold_checksum(u64{first} + kDontFragment + kTtlAndProtocol + p.core_address + p.pe);
  put<u64>(at, u64{first} << 32 | kDontFragment);
  put<u64>(at + 8, u64{kTtlAndProtocol | checksum} << 32 | p.core_address);
  put<u64>(at + 16, u64{p.pe} << 32 | tunnel_ports(p));
  put<u32>(at + 24, (kTunnelBytes - kIpv4Bytes + p.packet_bytes) << 16);
  write_label(at + kTunnelBytes - kLabelBytes, p);
}

inline constexpr u32 kRewrittenBytes = 12;

// Sets the TTL and the traffic class, which lie in the first kRewrittenBytes of the IP packet.
PERCH_FIB_INLINE void rewrite_ip(u8* ip, const Packet& p) {
  if (p.is_ipv6 != 0) {
    put<u16>(ip, (get<u16>(ip) & 0xf00fU) | u32{p.traffic_class} << 4);
    ip[7] = p.ttl - 1;
    return;
  }
  // RFC 1624, equation 3.
  constexpr u32 kOneHopLess = 0xfeff;
  const u32 class_change = ip[1] == p.traffic_class ? 0 : 0xffffU - ip[1] + p.traffic_class;
  put<u16>(ip + 10, ~u32{fold_checksum((get<u16>(ip + 10) ^ 0xffffU) + kOneHopLess + class_change)});
  ip[1] = p.traffic_class;
  ip[8] = p.ttl - 1;
}

}  // namespace perch::fib
