#include "lab/world/path_probes.h"

#include <bit>

#include "wire/arp.h"
#include "wire/nd.h"

namespace perch::lab {
namespace {

// Whether the sender is host number zero of a subnet that holds the target. A request from 0.0.0.0 would make
// a booting router give up its address (RFC 5227, 2.1.1), and one from a station's would poison its cache.
bool is_from_no_station(const wire::Arp& arp) {
  const int host_bits = std::countr_zero(arp.sender.value);
  return host_bits >= 2 && host_bits < 32 && arp.sender != arp.target &&
         arp.sender.value >> host_bits == arp.target.value >> host_bits;
}

void send_reply(const PathProbe& probe, Link link, Endpoint io_node) {
  link.learn(io_node);
  const wire::Hop hop{link.hop().port, link.hop().from, probe.from};
  if (probe.target.family == Family::ipv4) {
    Writer out(link.add_frame(hop.port, wire::kArpFrameBytes));
    wire::write_arp_frame(
        out, hop.to, {wire::ArpOperation::reply, hop.from, probe.target.v4(), hop.to, probe.source.v4()});
    return;
  }
  wire::add_nd_frame(link, hop, probe.target, probe.source,
                     {wire::NdType::advertisement, wire::kNdRouter | wire::kNdSolicited | wire::kNdOverride,
                      probe.target, hop.from});
}

}  // namespace

std::optional<PathProbe> parse_path_probe(const wire::EthernetFrame& frame) {
  if (customer_with_mac(frame.source)) return std::nullopt;
  if (frame.type == wire::EtherType::arp) {
    const auto arp = wire::parse_arp(frame.payload);
    if (!arp || arp->operation != wire::ArpOperation::request || !is_from_no_station(*arp))
      return std::nullopt;
    return PathProbe{arp->sender_mac, IpAddress::from(arp->sender), IpAddress::from(arp->target),
                     arp->sender_mac != frame.source};
  }
  const auto packet = wire::parse_ip(frame);
  const auto message = packet ? wire::parse_nd(*packet) : std::nullopt;
  if (!message || message->type != wire::NdType::solicitation || !message->mac) return std::nullopt;
  return PathProbe{*message->mac, packet->source, message->target, *message->mac != frame.source};
}

void answer_path_probe(const PathProbe& probe, Customer* customer, PeerIndex peer, Endpoint io_node) {
  if (customer == nullptr) return;
  const CustomerPlan& plan = customer->plan();
  Link link = customer->peer(peer).link();
  if (plan.behind_asbrs && is_reflector(peer) &&
      probe.target == IpAddress::from(backbone_reflector_address(plan.name.site, plan.shard, peer))) {
    link.speak_as(backbone_reflector_mac(plan.shard, peer));
  } else if (probe.target != address_of(plan, peer, End::peer, probe.target.family)) {
    return;
  }
  for (const Endpoint to : probe.is_flooded ? customer->io_nodes() : std::span<const Endpoint>(&io_node, 1))
    send_reply(probe, link, to);
}

std::optional<wire::IpPacket> parse_echo(const wire::EthernetFrame& frame, PeerIndex gateway) {
  if (customer_with_mac(frame.source) || frame.destination != peer_mac(gateway)) return std::nullopt;
  const auto packet = wire::parse_ip(frame);
  return packet && packet->source == packet->destination && packet->ttl > 1 ? packet : std::nullopt;
}

void return_echo(const wire::IpPacket& echo, MacAddress from, Customer* addressee, Customer* customer,
                 PeerIndex gateway, Endpoint io_node) {
  if (customer == nullptr) return;
  Link link = (addressee != nullptr ? addressee : customer)->peer(gateway).link();
  if (addressee == nullptr) link.learn(io_node, from);
  if (!link.knows_gate()) return;
  const MutableBytes room =
      wire::add_ethernet_frame(link, link.hop(), wire::EtherType::ipv4, echo.bytes.size());
  std::ranges::copy(echo.bytes, room.begin());
  wire::set_ttl(room, echo.ttl - 1);
}

}  // namespace perch::lab
