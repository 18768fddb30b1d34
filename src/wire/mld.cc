#include "wire/mld.h"

#include "wire/icmp.h"
#include "wire/nd.h"

namespace perch::wire {
namespace {

constexpr IcmpKind kQuery{130};
constexpr IcmpKind kVersion1Report{131};
constexpr IcmpKind kReport{143};
constexpr IpAddress kAllMldRouters{Family::ipv6, {0xff, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0x16}};
constexpr uint32_t kExcludesNoSource = 2U << 24;  // the start of a record (RFC 3810, 5.2.12)
constexpr size_t kGroupBytes = 16;

// A hop-by-hop header with the option for MLD (RFC 2711).
constexpr std::array<uint8_t, 8> kRouterAlert{static_cast<uint8_t>(Protocol::icmpv6), 0, 5, 2, 0, 0, 1, 0};

void add_message(FrameSink& sink, Port port, const MacAddress& from, const IpAddress& to,
                 const IcmpMessage& message) {
  IpHeader header{link_local_of(from), to, Protocol::hop_by_hop, 1, kNetworkControl};
  Writer out(
      add_ip_frame(sink, {port, from, multicast_mac(to)}, header, kRouterAlert.size() + message.size()));
  out.bytes(kRouterAlert);
  header.protocol = Protocol::icmpv6;
  write_icmp(out.extend(message.size()), header, message);
}

}  // namespace

std::optional<MldQuery> parse_mld_query(const IpPacket& packet) {
  if (packet.family() != Family::ipv6 || packet.protocol != Protocol::hop_by_hop || packet.ttl != 1)
    return std::nullopt;
  const auto transport = find_transport(packet);
  if (!transport || transport->fragment) return std::nullopt;
  IpPacket inner = packet;
  inner.protocol = transport->protocol;
  inner.payload = transport->bytes;
  const auto message = parse_icmp(inner);
  if (!message || message->kind != kQuery || message->body.size() < kGroupBytes) return std::nullopt;
  return MldQuery{IpAddress::from(Family::ipv6, message->body.first(kGroupBytes)),
                  message->body.size() == kGroupBytes};
}

void add_mld_reports(FrameSink& sink, Port port, const MacAddress& from, std::span<const IpAddress> groups,
                     bool in_version_1) {
  Buffer records;
  Appender out(records);
  uint32_t count = 0;
  for (const IpAddress& group : groups) {
    if (in_version_1) {
      add_message(sink, port, from, group, {kVersion1Report, 0, group.octets});
    } else {
      out.u32(kExcludesNoSource);
      out.bytes(group.octets);
      ++count;
    }
  }
  if (count > 0) add_message(sink, port, from, kAllMldRouters, {kReport, count, records});
}

}  // namespace perch::wire
