#include "wire/icmp.h"

namespace perch::wire {
namespace {

uint16_t icmp_checksum(const IpHeader& header, Bytes message) {
  return header.family() == Family::ipv4 ? checksum(message) : transport_checksum(header, message);
}

}  // namespace

std::optional<IcmpMessage> parse_icmp(const IpPacket& packet) {
  if (packet.protocol != icmp_protocol(packet.family())) return std::nullopt;
  Reader in(packet.payload);
  const IcmpKind kind{in.u8(), in.u8()};
  in.skip(2);
  const IcmpMessage message{kind, in.u32(), in.rest()};
  if (!in.ok() || icmp_checksum(packet, packet.payload) != 0) return std::nullopt;
  return message;
}

void write_icmp(MutableBytes room, const IpHeader& header, const IcmpMessage& message) {
  Writer out(room);
  out.u8(message.kind.type);
  out.u8(message.kind.code);
  out.u16(0);
  out.u32(message.parameter);
  out.bytes(message.body);
  store_be(&room[2], icmp_checksum(header, room));
}

bool is_icmp_error(Family family, uint8_t type) {
  if (family == Family::ipv6) return type < 128 || type == 137;  // a redirect is treated alike
  return type == 3 || type == 4 || type == 5 || type == 11 || type == 12;
}

std::string describe(Family family, IcmpKind kind) {
  for (const auto& [meaning, name] : {std::pair{kEchoReply, "echo reply"},
                                      {kNoRoute, "no route"},
                                      {kHostUnreachable, "host unreachable"},
                                      {kPortUnreachable, "port unreachable"},
                                      {kProhibited, "prohibited"},
                                      {kTooBig, "too big"},
                                      {kTimeExceeded, "time exceeded"}}) {
    if (meaning.in(family) == kind) return name;
  }
  return fmt::format("type {} code {}", kind.type, kind.code);
}

}  // namespace perch::wire
