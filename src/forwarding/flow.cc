#include "forwarding/flow.h"

namespace perch::forwarding {
namespace {

bool within(const std::optional<config::PortRange>& range, uint16_t port) {
  return !range || (range->first <= port && port <= range->last);
}

bool matches_but_for_ports(const config::AclRule& rule, const wire::IpPacket& packet,
                           const wire::Transport& transport) {
  return (!rule.source || rule.source->contains(packet.source)) &&
         (!rule.destination || rule.destination->contains(packet.destination)) &&
         (!rule.protocol || transport.has(wire::Protocol{*rule.protocol}));
}

}  // namespace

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
  for (const config::AclRule& rule : acl.rules) {
    if (!matches_but_for_ports(rule, packet, *transport)) continue;
    const bool permit = rule.action == config::AclAction::permit;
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
