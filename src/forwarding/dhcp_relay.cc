// The DHCP relay agent. A reply names the circuit and the client, so the agent keeps no state, nothing is
// journalled, and any copy of the sandbox can relay. See journal/hosts-on-circuits.md.

#include "forwarding/flow.h"
#include "forwarding/passage.h"
#include "routing/fib_reader.h"
#include "wire/dhcp.h"

namespace perch::forwarding {
namespace {

constexpr Rate kRequestRate{1000, 1s};

bool is_dhcp(const wire::IpPacket& packet) {
  const auto udp = is_whole_udp(packet) ? wire::parse_udp(packet.payload) : std::nullopt;
  return udp && udp->destination_port == wire::dhcp_server_port(packet.family());
}

std::optional<IpAddress> relay_address_on(const Interface& interface, Family family) {
  for (const Prefix& own : interface.circuit->addresses) {
    if (own.family() == family && !own.address.is_link_local()) return own.address;
  }
  return std::nullopt;
}

bool leads_to(const Exit& exit, Vni circuit, const IpAddress& neighbour) {
  return exit.interface->vni == circuit && exit.neighbour == neighbour;
}

}  // namespace

// For a packet to one of our addresses, or to everybody.
bool Passage::is_for_dhcp_relay(const wire::IpPacket& packet) const {
  if (!interfaces_.relays_dhcp() || (in_->core && !tunnelled_) || !is_dhcp(packet)) return false;
  const IpAddress& to = packet.destination;
  return to == wire::kLimitedBroadcast || to == wire::kAllDhcpAgents ? in_->relays_dhcp
                                                                     : interfaces_.is_local(to);
}

Passage::Outcome Passage::relay_dhcp(const wire::IpPacket& packet) {
  enter(Stage::dhcp_relay);
  const wire::UdpDatagram udp = wire::parse_udp(packet.payload).value();
  if (!wire::udp_checksum_ok(packet, udp)) return Drop::bad_checksum;
  return wire::is_dhcp_reply(packet.family(), udp.payload) ? relay_to_client(packet, udp.payload)
                                                           : relay_to_servers(packet.source, udp.payload);
}

Passage::Outcome Passage::relay_to_servers(const IpAddress& client, Bytes request) {
  const auto own = in_->relays_dhcp ? relay_address_on(*in_, client.family) : std::nullopt;
  if (!own) return Drop::closed_port;
  if (mode_ != Mode::second_try &&
      !forwarder_
           .guarantee_of(*in_, &Forwarder::Guarantees::dhcp_requests, kRequestRate, &meters_.dhcp_requests)
           .take(now_))
    return Drop::control_limit;
  const config::Circuit circuit = in_->circuit->unpack();
  const auto message = wire::relay_dhcp_request(request, {*own, client, circuit.name});
  if (!message) return Drop::malformed;

  // None once any server has been sent it.
  Outcome outcome = waited_ != nullptr ? Drop::unresolved : Drop::closed_port;
  std::vector<Exit> unresolved;
  for (const IpAddress& server : circuit.dhcp_relay) {
    if (server.family != client.family) continue;
    const wire::IpHeader header{*own, server, wire::Protocol::udp};
    Exit exit;
    Outcome drop = route({header}, exit);
    // The other servers were sent it when it came, or have a copy of their own waiting.
    if (waited_ != nullptr && (drop || !leads_to(exit, waited_->circuit, waited_->neighbour))) continue;
    if (!drop) {
      const auto hop = forwarder_.links_.neighbours().hop_to(*exit.interface, exit.neighbour);
      drop = hop ? send_dhcp(exit, *hop, header, wire::dhcp_server_port(server.family), *message)
                 : Drop::unresolved;
    }
    const auto is_same = [&](const Exit& other) {
      return leads_to(other, exit.interface->vni, exit.neighbour);
    };
    if (drop == Drop::unresolved && waited_ == nullptr && std::ranges::none_of(unresolved, is_same))
      unresolved.push_back(exit);
    if (outcome) outcome = drop;
  }
  // One frame can have only one neighbour asked for, the last. So one that is dead must not be last.
  std::ranges::stable_partition(unresolved, [&](const Exit& exit) {
    return forwarder_.links_.neighbours().find(*exit.interface, exit.neighbour) != nullptr;
  });
  for (const Exit& exit : unresolved) {
    const Outcome drop = wait_for(exit);
    if (outcome) outcome = drop;
  }
  return outcome;
}

// Whether the packet in hand has come by a way that leads to `server`, whose address anybody can forge.
bool Passage::may_come_from(const IpAddress& server) const {
  const routing::Table& table = forwarder_.table_;
  const auto way_back = forwarder_.next_hops_to(now_, server);
  if (is_from_internet_) return std::ranges::any_of(way_back, &routing::NextHop::is_internet);
  if (tunnelled_) {
    // Another tenant's aggregate is not enough, or a partner with a default route could speak for every
    // server.
    const routing::FibReader routes(table, interfaces_.config().route_targets());
    const auto at_sender = routes.lookup_at_pe(server, tunnel_source_).prefix;
    if (at_sender && at_sender == table.longest_match(server)) return true;
    if (!lead_to_backbone(way_back)) return false;
    const std::string tenant = routes.tenant_at_pe(server, tunnel_source_);
    return (!tenant.empty() && tenant == routes.tenant_at_pe(server, way_back.front().address.v4())) ||
           is_one_way_pe(now_, tunnel_source_, interfaces_, table) ||
           std::ranges::equal(next_hops_back(server), way_back);
  }
  if (const Interface* attached = interfaces_.facing(server)) return attached == in_;
  return in_->urpf == config::Urpf::off || passes_urpf(*in_, way_back);
}

// Only the circuit's own servers are heard, or anybody in the VPN could hand out addresses on it.
Passage::Outcome Passage::relay_to_client(const wire::IpHeader& header, Bytes reply) {
  const IpAddress& server = header.source;
  const auto own = wire::relay_address_in(server.family, reply);
  if (!own) return Drop::malformed;
  // Or whoever can reach one of our addresses, such as a public one, would reach every circuit.
  if (header.destination != *own) return Drop::not_for_us;
  const Interface* on = interfaces_.facing(*own);
  if (on == nullptr || relay_address_on(*on, server.family) != own) return Drop::not_for_us;
  const config::Circuit circuit = on->circuit->unpack();
  if (std::ranges::count(circuit.dhcp_relay, server) == 0) return Drop::closed_port;
  if (!may_come_from(server)) return Drop::urpf;
  const auto relayed = wire::relay_dhcp_reply(server.family, reply, circuit.name);
  if (!relayed || (!relayed->mac && !on->on_link(relayed->to))) return Drop::malformed;

  const Exit exit{on, relayed->to};
  const auto hop = relayed->mac ? wire::Hop{{on->vni}, interfaces_.mac(), *relayed->mac}
                                : forwarder_.links_.neighbours().hop_to(*on, relayed->to);
  if (!hop) return mode_ == Mode::second_try ? Drop::unresolved : wait_for(exit);
  const size_t copies = hop->port.via == Ipv4Address{} ? on->circuit->switches.size() : 1;
  if (!may_send_copies(&Forwarder::Guarantees::dhcp_replies, copies)) return Drop::control_limit;
  // Hosts' firewalls let DHCPv6 in only from a link-local address.
  const IpAddress source = server.family == Family::ipv4 ? *own : wire::link_local_of(interfaces_.mac());
  return send_dhcp(exit, *hop, {source, relayed->to, wire::Protocol::udp}, relayed->port, relayed->message);
}

Passage::Outcome Passage::send_dhcp(const Exit& exit, const wire::Hop& hop, const wire::IpHeader& header,
                                    uint16_t port, Bytes message) {
  if (forwarder_.table_.is_dark(in_->vni) || forwarder_.table_.is_dark(exit.interface->vni))
    return Drop::unknown_circuit;
  const size_t datagram_size = wire::kUdpHeaderBytes + message.size();
  const size_t size = wire::ip_header_bytes(header.family()) + datagram_size;
  if (size > exit.mtu()) return Drop::too_big;
  Writer room(add_packet(exit, hop, header, size));
  wire::write_ip(room, header, datagram_size);
  Writer datagram(room.extend(datagram_size));
  wire::write_udp(datagram, wire::dhcp_server_port(header.family()), port, message.size());
  datagram.bytes(message);
  wire::seal_udp(header, datagram.written());
  return std::nullopt;
}

}  // namespace perch::forwarding
