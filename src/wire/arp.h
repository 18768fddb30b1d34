#pragma once

// ARP for IPv4 over Ethernet (RFC 826).

#include "wire/ethernet.h"

namespace perch::wire {

inline constexpr size_t kArpBytes = 28;
inline constexpr size_t kArpFrameBytes = kEthernetHeaderBytes + kArpBytes;

// Hardware Ethernet, protocol IPv4, and the lengths of their addresses.
inline constexpr std::array<uint8_t, 6> kArpFormat{0, 1, 0x08, 0x00, 6, 4};

enum class ArpOperation : uint16_t { request = 1, reply = 2 };

struct Arp {
  ArpOperation operation = ArpOperation::request;
  MacAddress sender_mac;
  Ipv4Address sender;
  MacAddress target_mac;
  Ipv4Address target;
};

inline std::optional<Arp> parse_arp(Bytes payload) {
  Reader in(payload);
  if (!std::ranges::equal(in.take(kArpFormat.size()), kArpFormat)) return std::nullopt;
  const Arp arp{ArpOperation{in.u16()}, read_mac(in), {in.u32()}, read_mac(in), {in.u32()}};
  const bool known = arp.operation == ArpOperation::request || arp.operation == ArpOperation::reply;
  return in.ok() && known ? std::optional(arp) : std::nullopt;
}

// A whole frame of kArpFrameBytes, from the sender's MAC.
inline void write_arp_frame(Writer& out, MacAddress destination, const Arp& arp) {
  write_ethernet(out, {destination, arp.sender_mac, EtherType::arp});
  out.bytes(kArpFormat);
  out.u16(static_cast<uint16_t>(arp.operation));
  out.bytes(arp.sender_mac.octets);
  out.u32(arp.sender.value);
  out.bytes(arp.target_mac.octets);
  out.u32(arp.target.value);
}

}  // namespace perch::wire
