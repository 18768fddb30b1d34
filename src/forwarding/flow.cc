#include "forwarding/flow.h"

#include "fib/packet.h"

namespace perch::forwarding {
namespace {

bool within(const std::optional<config::PortRange>& range, uint16_t port) {
  return !range || (range->first <= port && port <= range->last);
}

bool matches_addresses(const config::AclRule& rule, const wire::IpPacket& packet) {
  return (!rule.source || rule.source->contains(packet.source)) &&
         (!rule.destination || rule.destination->contains(packet.destination));
}

// A quoted packet is cut short, and routers change its header without mending the checksum. So unlike
// wire::parse_ip(), this checks neither, and reads only what names the flow.
std::optional<wire::IpPacket> parse_quoted(Family family, Bytes quoted) {
  wire::IpPacket packet;
  Reader in(quoted);
  size_t header_bytes = wire::kIpv6HeaderBytes;
  if (family == Family::ipv4) {
    header_bytes = std::max(size_t{4} * (in.u8() & 0xfU), wire::kIpv4HeaderBytes);
    in.skip(5);  // traffic class, length and identification
    packet.fragmentation = in.u16();
    in.skip(1);  // TTL
    packet.protocol = wire::Protocol{in.u8()};
    in.skip(2);  // checksum
  } else {
    in.skip(6);  // version, traffic class, flow label and length
    packet.protocol = wire::Protocol{in.u8()};
    in.skip(1);  // hop limit
  }
  packet.source = IpAddress::from(family, in.take(address_bytes(family)));
  packet.destination = IpAddress::from(family, in.take(address_bytes(family)));
  in.skip(header_bytes - wire::ip_header_bytes(family));
  packet.payload = in.rest();
  return in.ok() ? std::optional(packet) : std::nullopt;
}

}  // namespace

std::optional<uint64_t> quoted_flow_hash(Family family, Bytes quoted, uint64_t salt) {
  const auto packet = parse_quoted(family, quoted);
  const auto transport = packet ? wire::find_transport(*packet) : std::nullopt;
  if (!transport) return std::nullopt;
  // Also of a first fragment, as the packets in the other direction are likely to be whole.
  Reader header(transport->bytes);
  const uint32_t ports = transport->has_header && has_ports(transport->protocol) ? header.u32() : 0;
  if (!header.ok()) return std::nullopt;
  return hash_of(packet->destination, packet->source, std::rotl(ports, 16), salt);
}

std::optional<uint64_t> icmp_error_hash(Family family, Bytes message, uint64_t salt) {
  if (message.size() < wire::kIcmpHeaderBytes || !wire::is_icmp_error(family, message[0]))
    return std::nullopt;
  return quoted_flow_hash(family, message.subspan(wire::kIcmpHeaderBytes), salt);
}

// RFC 3704, 2.2 and 2.4. A source that is routed to nowhere fails both checks (RFC 5635).
bool passes_urpf(const Interface& in, std::span<const routing::NextHop> way_back) {
  using Kind = routing::NextHop::Kind;
  return std::ranges::any_of(way_back, [&](const routing::NextHop& back) {
    if (back.kind == Kind::discard) return false;
    return in.urpf == config::Urpf::loose || (back.kind != Kind::backbone && back.circuit == in.vni);
  });
}

const config::AclRule* deciding_rule(const config::Acl& acl, const wire::IpPacket& packet) {
  const auto transport = wire::find_transport(packet);
  if (!transport) return nullptr;
  Reader header(transport->bytes);
  const uint16_t source_port = header.u16();
  const uint16_t destination_port = header.u16();
  // A later fragment that names an extension header may be of any protocol, as it may have any ports.
  const bool hides_protocol =
      packet.family() == Family::ipv6 && fib::is_extension_header(raw(transport->protocol));
  for (const config::AclRule& rule : acl.rules) {
    if (!matches_addresses(rule, packet)) continue;
    const bool permit = rule.action == config::AclAction::permit;
    if (hides_protocol && permit) return &rule;
    if (rule.protocol && !transport->has(wire::Protocol{*rule.protocol})) continue;
    if (!rule.source_port && !rule.destination_port) return &rule;
    if (!has_ports(transport->protocol)) continue;
    if (!transport->has_header) {
      // A later fragment shows no ports. It may pass if its first could, and is useless without it.
      if (permit) return &rule;
    } else if (!header.ok()) {
      return nullptr;  // cut so as to hide the ports (RFC 1858, 3)
    } else if (within(rule.source_port, source_port) && within(rule.destination_port, destination_port)) {
      return &rule;
    }
  }
  return nullptr;
}

}  // namespace perch::forwarding
