#include "io/datapath/outer_header.h"

#include "base/random.h"
#include "wire/mpls.h"

namespace perch::io {
namespace {

uint64_t fold(const IpAddress& address) {
  return mix(load_be<uint64_t>(&address.octets[0])) + load_be<uint64_t>(&address.octets[8]);
}

bool tunnels_a_fragment(const wire::Transport& transport) {
  const auto udp =
      transport.protocol == wire::Protocol::udp ? wire::parse_udp(transport.bytes) : std::nullopt;
  const auto mpls =
      udp && udp->destination_port == wire::kMplsInUdpPort ? wire::parse_mpls(udp->payload) : std::nullopt;
  const auto packet = mpls ? wire::parse_ip(mpls->payload) : std::nullopt;
  const auto inner = packet ? wire::find_transport(*packet) : std::nullopt;
  return inner && inner->fragment;
}

}  // namespace

// A policer's verdict shows only in the label.
uint8_t outer_class_of_labelled(Bytes labelled) {
  constexpr uint8_t kExpeditedForwarding = 0xb8;
  const wire::MplsPacket mpls = wire::parse_mpls(labelled).value();
  const uint8_t inner = wire::transit_class(wire::traffic_class_of(mpls.payload));
  if (inner >> 5 == mpls.traffic_class) return inner;
  const bool has_priority = mpls.traffic_class == kExpeditedForwarding >> 5;
  return wire::with_ecn(has_priority ? kExpeditedForwarding : 0, wire::ecn_of(inner));
}

[[gnu::flatten]] std::optional<uint64_t> outer_flow_hash(Vni vni, Bytes frame) {
  using enum wire::Protocol;
  const auto ethernet = wire::parse_ethernet(frame);
  // ARP must fail where data does, as its replies show that a next hop and its switch work.
  if (ethernet && ethernet->type == wire::EtherType::arp) return mix(raw(vni));
  const auto packet = ethernet ? wire::parse_ip_or_labelled(*ethernet) : std::nullopt;
  const auto transport = packet ? wire::find_transport(*packet) : std::nullopt;
  if (!transport || transport->fragment || tunnels_a_fragment(*transport)) return std::nullopt;
  const bool has_ports =
      transport->protocol == tcp || transport->protocol == udp || transport->protocol == sctp;
  const uint64_t ports = has_ports ? Reader(transport->bytes).u32() : 0;
  const uint64_t addresses = mix(fold(packet->source)) + fold(packet->destination);
  return mix(addresses + (ports << 32 | raw(vni)));
}

}  // namespace perch::io
