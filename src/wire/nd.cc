#include "wire/nd.h"

#include "wire/icmp.h"

namespace perch::wire {
namespace {

constexpr size_t kOptionUnitBytes = 8;

uint8_t mac_option(NdType type) { return type == NdType::solicitation ? 1 : 2; }

bool addressed_rightly(const IpPacket& packet, const NdMessage& message) {
  if (message.target.is_multicast() || packet.source.is_multicast()) return false;
  if (message.type == NdType::advertisement) {
    return !packet.destination.is_multicast() || (message.flags & kNdSolicited) == 0;
  }
  return !packet.source.is_unspecified() ||
         (!message.mac && packet.destination == solicited_node(message.target));
}

}  // namespace

bool read_nd_options(Reader& in, NdMessage& message) {
  while (!in.empty()) {
    const uint8_t type = in.u8();
    const size_t size = in.u8() * kOptionUnitBytes;
    if (size == 0) return false;
    Reader option(in.take(size - 2));
    if (type == mac_option(message.type)) message.mac = read_mac(option);
  }
  return in.ok();
}

bool is_nd(const IpPacket& packet) {
  if (packet.family() != Family::ipv6 || packet.protocol != Protocol::icmpv6 || packet.payload.empty())
    return false;
  const NdType type{packet.payload[0]};
  return type == NdType::solicitation || type == NdType::advertisement;
}

std::optional<NdMessage> parse_nd(const IpPacket& packet) {
  if (!is_nd(packet) || packet.ttl != kNdHopLimit) return std::nullopt;
  const auto icmp = parse_icmp(packet);
  if (!icmp || icmp->kind.code != 0) return std::nullopt;
  Reader in(icmp->body);
  NdMessage message{NdType{icmp->kind.type}, icmp->parameter};
  read_ipv6_address(in, message.target);
  if (!read_nd_options(in, message) || !addressed_rightly(packet, message)) return std::nullopt;
  return message;
}

void add_nd_frame(FrameSink& sink, const Hop& hop, const IpAddress& source, const IpAddress& destination,
                  const NdMessage& message) {
  std::array<uint8_t, address_bytes(Family::ipv6) + kOptionUnitBytes> room{};
  Writer body(room);
  body.bytes(message.target.octets);
  if (message.mac) {
    body.u8(mac_option(message.type));
    body.u8(1);
    body.bytes(message.mac->octets);
  }
  const IpHeader header{source, destination, Protocol::icmpv6, kNdHopLimit, kNetworkControl};
  const IcmpMessage icmp{{static_cast<uint8_t>(message.type)}, message.flags, body.written()};
  write_icmp(add_ip_frame(sink, hop, header, icmp.size()), header, icmp);
}

IpAddress solicited_node(const IpAddress& target) {
  const auto& t = target.octets;
  return {Family::ipv6, {0xff, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0xff, t[13], t[14], t[15]}};
}

IpAddress link_local_of(const MacAddress& mac) {
  const auto& m = mac.octets;
  const auto first = static_cast<uint8_t>(m[0] ^ 2);
  return {Family::ipv6, {0xfe, 0x80, 0, 0, 0, 0, 0, 0, first, m[1], m[2], 0xff, 0xfe, m[3], m[4], m[5]}};
}

MacAddress multicast_mac(const IpAddress& group) {
  const auto& g = group.octets;
  return {{0x33, 0x33, g[12], g[13], g[14], g[15]}};
}

}  // namespace perch::wire
