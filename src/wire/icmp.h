#pragma once

// ICMP (RFC 792) and ICMPv6 (RFC 4443).

#include "wire/ip.h"

namespace perch::wire {

inline constexpr size_t kIcmpHeaderBytes = 8;

constexpr Protocol icmp_protocol(Family family) {
  return family == Family::ipv4 ? Protocol::icmp : Protocol::icmpv6;
}

struct IcmpKind {
  uint8_t type = 0;
  uint8_t code = 0;

  bool operator==(const IcmpKind&) const = default;
};

// The same message has other numbers in each family.
struct IcmpMeaning {
  IcmpKind ipv4;
  IcmpKind ipv6;

  [[nodiscard]] constexpr IcmpKind in(Family family) const { return family == Family::ipv4 ? ipv4 : ipv6; }
};

inline constexpr IcmpMeaning kEchoRequest{{8, 0}, {128, 0}};
inline constexpr IcmpMeaning kEchoReply{{0, 0}, {129, 0}};
inline constexpr IcmpMeaning kExtendedEchoRequest{{42, 0}, {160, 0}};  // RFC 8335
inline constexpr IcmpMeaning kExtendedEchoReply{{43, 0}, {161, 0}};
inline constexpr IcmpMeaning kNoRoute{{3, 0}, {1, 0}};
inline constexpr IcmpMeaning kHostUnreachable{{3, 1}, {1, 3}};
inline constexpr IcmpMeaning kPortUnreachable{{3, 3}, {1, 4}};
inline constexpr IcmpMeaning kProhibited{{3, 13}, {1, 1}};
inline constexpr IcmpMeaning kTooBig{{3, 4}, {2, 0}};
inline constexpr IcmpMeaning kTimeExceeded{{11, 0}, {3, 0}};

struct IcmpMessage {
  IcmpKind kind;
  uint32_t parameter = 0;  // an echo's identifier and sequence number, or an MTU
  Bytes body;

  [[nodiscard]] size_t size() const { return kIcmpHeaderBytes + body.size(); }
};

// Nothing unless the packet's payload is ICMP of its own family, with the right checksum.
std::optional<IcmpMessage> parse_icmp(const IpPacket& packet);

// Fills `room`, of message.size(), as the payload behind `header`.
void write_icmp(MutableBytes room, const IpHeader& header, const IcmpMessage& message);

// An error must never be answered with another (RFC 1812, 4.3.2.7; RFC 4443, 2.4).
bool is_icmp_error(Family family, uint8_t type);

std::string describe(Family family, IcmpKind kind);

}  // namespace perch::wire
