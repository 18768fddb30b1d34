// The functions here are flattened, so that of what the parsers yield only what is used is worked out.

#include "forwarding/express.h"

#include "forwarding/between_pes.h"
#include "forwarding/flow.h"
#include "forwarding/forwarder.h"
#include "forwarding/tunnel_filter.h"

namespace perch::forwarding {
namespace {

// As much of a packet as is here.
struct Start {
  Bytes bytes;
  size_t missing = 0;
  uint8_t outer_class = 0;  // of its tunnel
};

// What is under our label, or nothing. A tunnel seldom has a UDP checksum (RFC 7510, 3).
Start from_under_label(const Interfaces& interfaces, Start packet) {
  const auto outer = wire::parse_ipv4(packet.bytes, packet.missing);
  if (!outer || !is_whole_udp(*outer) || outer->destination.v4() != interfaces.core_address()) return {};
  const auto udp = wire::parse_udp(outer->payload, outer->missing);
  if (!udp || udp->destination_port != wire::kMplsInUdpPort || udp->checksum != 0) return {};
  const auto mpls = wire::parse_mpls(udp->payload);
  if (!mpls || !mpls->bottom || config::Label{mpls->label} != interfaces.label()) return {};
  return {mpls->payload, udp->missing, outer->traffic_class};
}

// Whether all that ACLs and ECMP read of the packet is here.
bool shows_its_flow(const wire::IpPacket& packet) {
  if (packet.missing == 0) return true;
  const auto transport = wire::find_transport(packet);
  if (!transport || transport->bytes.size() < 2 * sizeof(uint16_t)) return false;
  const Family family = packet.family();
  const bool is_error =
      transport->protocol == wire::icmp_protocol(family) && wire::is_icmp_error(family, transport->bytes[0]);
  return !is_error || icmp_error_hash(family, transport->bytes, 0).has_value();
}

bool is_addressed_to(const MacAddress& own, const wire::EthernetFrame& frame) {
  return frame.destination == own && frame.source != own && !frame.source.is_multicast();
}

[[gnu::noinline]] bool passes_filters(const Interfaces& interfaces, const routing::Table& table,
                                      const Shortcut& shortcut) {
  const wire::IpPacket packet =
      wire::parse_ip(shortcut.packet, shortcut.packet_bytes - shortcut.packet.size()).value();
  const auto allows = [&](const config::Acl* acl) { return acl == nullptr || permits(*acl, packet); };
  const Interface& in = *shortcut.in;
  return (in.urpf == config::Urpf::off || passes_urpf(in, table.lookup(packet.source))) &&
         allows(in.acl_in) && allows(shortcut.exit.interface->acl_out) &&
         shortcut.exit.takes_packets_from(packet.source, interfaces) &&
         !is_leaving_gateway(*shortcut.exit.next_hop, table, packet.family());
}

MacAddress sender_of(const Shortcut& shortcut) {
  MacAddress sender;
  std::memcpy(sender.octets.data(), shortcut.packet.data() - shortcut.packet_at + sizeof(MacAddress),
              sizeof(MacAddress));
  return sender;
}

[[gnu::noinline]] bool has_sender_moved(const Neighbours& neighbours, const Shortcut& shortcut) {
  return neighbours.has_moved(*shortcut.in, sender_of(shortcut), shortcut.via);
}

Ipv4Address tunnel_source(const Shortcut& shortcut) {
  constexpr size_t kSourceAt = wire::kEthernetHeaderBytes + 12;
  return {load_be<uint32_t>(shortcut.packet.data() - shortcut.packet_at + kSourceAt)};
}

[[gnu::noinline]] std::span<const routing::NextHop> route_from_backbone(const Interfaces& interfaces,
                                                                        const routing::Lookup& route,
                                                                        const Shortcut& shortcut) {
  return lookup_from_backbone(*route.table, interfaces.config(), route.destination, tunnel_source(shortcut))
      .next_hops;
}

}  // namespace

[[gnu::flatten]] const Shortcut* Express::add(const Forwarder& forwarder, const wire::Frame& frame,
                                              std::optional<size_t> missing) {
  const Interfaces& interfaces = *forwarder.interfaces_;
  const size_t frame_bytes = frame.bytes.size() + missing.value_or(0);
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  if (!ethernet || frame_bytes > wire::kMaxFrameBytes || !is_addressed_to(interfaces.mac(), *ethernet))
    return nullptr;
  const bool tunnelled = frame.port.vni == interfaces.core_vni();
  Start start{ethernet->payload, missing.value_or(0)};
  if (tunnelled)
    start = ethernet->type == wire::EtherType::ipv4 ? from_under_label(interfaces, start) : Start{};

  Shortcut* shortcut = nullptr;
  if (const auto v4 = wire::parse_ipv4(start.bytes, start.missing)) {
    if (tunnelled || ethernet->type == wire::EtherType::ipv4)
      shortcut = add_transit(forwarder, *v4, start.outer_class);
  } else if (const auto v6 = wire::parse_ipv6(start.bytes, start.missing)) {
    if (tunnelled || ethernet->type == wire::EtherType::ipv6)
      shortcut = add_transit(forwarder, *v6, start.outer_class);
  }
  if (shortcut == nullptr) return nullptr;
  shortcut->vni = frame.port.vni;
  shortcut->via = frame.port.via;
  shortcut->frame_bytes = static_cast<uint16_t>(frame_bytes);
  shortcut->packet_at = static_cast<uint8_t>(start.bytes.data() - frame.bytes.data());
  shortcut->is_head = missing.has_value();
  return shortcut;
}

inline Shortcut* Express::add_transit(const Forwarder& forwarder, const wire::IpPacket& packet,
                                      uint8_t outer_class) {
  const Interfaces& interfaces = *forwarder.interfaces_;
  const std::optional<uint8_t> traffic_class = wire::decapsulated_class(outer_class, packet.traffic_class);
  if (!traffic_class || packet.ttl <= 1 || is_martian(packet.source) || is_martian(packet.destination) ||
      !shows_its_flow(packet) || is_for_tunnel_port(packet, interfaces))
    return nullptr;
  PERCH_CHECK(size_ < kMostFrames);
  interfaces.prefetch();
  routing::Lookup& lookup = lookups_[size_];
  lookup.table = &forwarder.table_;
  if (packet.family() == Family::ipv4) {
    lookup.destination.set(packet.destination.v4());
  } else {
    lookup.destination = packet.destination;
  }
  Shortcut& shortcut = shortcuts_[size_++];
  shortcut.forwarder = &forwarder;
  shortcut.generation = forwarder.generation_;
  shortcut.packet = packet.bytes;
  shortcut.packet_bytes = static_cast<uint16_t>(packet.bytes.size() + packet.missing);
  shortcut.hash = flow_hash(packet, interfaces.flow_salt());
  shortcut.family = packet.family();
  shortcut.ttl = packet.ttl;
  shortcut.traffic_class = *traffic_class;
  return &shortcut;
}

[[gnu::flatten]] void Express::run() {
  const auto shortcuts = std::span(shortcuts_).first(std::exchange(size_, 0));
  find_entrances(shortcuts);
  routing::Table::lookup(std::span(lookups_).first(shortcuts.size()));
  choose_exits(shortcuts);
  prefetch_neighbours(shortcuts);
}

inline void Express::find_entrances(std::span<Shortcut> shortcuts) const {
  for (size_t i = 0; Shortcut & shortcut : shortcuts) {
    const Interfaces& interfaces = *shortcut.forwarder->interfaces_;
    shortcut.in = interfaces.find(shortcut.vni);
    if (interfaces.is_local(lookups_[i++].destination) || shortcut.in == nullptr) {
      shortcut.forwarder = nullptr;
    } else {
      shortcut.forwarder->prefetch(*shortcut.in);
      if (shortcut.vni == interfaces.core_vni()) prefetch_line(&shortcut.forwarder->table_.known_pes());
    }
  }
}

inline void Express::choose_exits(std::span<Shortcut> shortcuts) const {
  for (size_t i = 0; Shortcut & shortcut : shortcuts) {
    const routing::Lookup& route = lookups_[i++];
    if (shortcut.forwarder == nullptr) continue;
    const Forwarder& forwarder = *shortcut.forwarder;
    const Interfaces& interfaces = *forwarder.interfaces_;
    const Neighbours& neighbours = forwarder.links_.neighbours();
    const bool tunnelled = shortcut.vni == interfaces.core_vni();
    if (tunnelled) forwarder.table_.known_pes().prefetch(tunnel_source(shortcut));
    const auto next_hops = tunnelled && lead_to_backbone(route.next_hops)
                               ? route_from_backbone(interfaces, route, shortcut)
                               : route.next_hops;
    if (choose_exit(interfaces, neighbours, next_hops, route.destination, shortcut.hash, shortcut.exit) ||
        forwarder.table_.is_dark(shortcut.vni) || forwarder.table_.is_dark(shortcut.exit.interface->vni)) {
      shortcut.forwarder = nullptr;
    } else {
      forwarder.prefetch(*shortcut.exit.interface);
      neighbours.prefetch_table(interfaces.index_of(*shortcut.exit.interface));
    }
  }
}

inline void Express::prefetch_neighbours(std::span<const Shortcut> shortcuts) {
  for (const Shortcut& shortcut : shortcuts) {
    if (const Forwarder* forwarder = shortcut.forwarder)
      forwarder->links_.neighbours().prefetch_entries(
          forwarder->interfaces_->index_of(*shortcut.exit.interface));
  }
}

// A packet that any of the three limits refuses pays none of them here, since Passage will judge it again.
inline std::optional<Forwarder::Classes> Forwarder::police(Time now, const Shortcut& shortcut) {
  const auto is_within_data_pps = [&] { return meters_.data.take(now, as_of_arrival(now, {data_pps_})); };
  const Interface& in = *shortcut.in;
  const Interface& out = *shortcut.exit.interface;
  uint8_t inner = shortcut.traffic_class;
  if (!in.is_policed && !out.is_policed)
    return is_within_data_pps() ? std::optional(Classes{inner, inner}) : std::nullopt;

  Policer& inward = meters_.circuits[in.index].policers[raw(Direction::in)];
  Policer& outward = meters_.circuits[out.index].policers[raw(Direction::out)];
  const std::pair before{inward, outward};
  const Duration waited = longest_wait(now);
  const size_t sent_bytes = wire::kEthernetHeaderBytes + shortcut.packet_bytes;
  const Policer::Verdict verdict =
      inward.take(now, waited, in.rate(Direction::in), shortcut.frame_bytes, inner);
  if (verdict != Policer::Verdict::drop &&
      outward.take(now, waited, out.rate(Direction::out), sent_bytes, inner) != Policer::Verdict::drop &&
      is_within_data_pps())
    return Classes{inner, class_for_tunnel(in.rate(Direction::in), verdict, inner)};
  std::tie(inward, outward) = before;
  return std::nullopt;
}

[[gnu::flatten]] bool Forwarder::take(Time now, const Shortcut& shortcut, wire::FrameSink& out) {
  if (shortcut.forwarder != this || shortcut.generation != generation_ || gate_routes_) return false;
  const Interface& in = *shortcut.in;
  if (in.core && !is_known_pe(now, tunnel_source(shortcut), *interfaces_, table_)) return false;
  if (in.has_several_switches && is_switch_check_due(now, {shortcut.vni, shortcut.via}, sender_of(shortcut)))
      [[unlikely]] {
    if (has_sender_moved(links_.neighbours(), shortcut)) return false;
    end_switch_check(now, {shortcut.vni, shortcut.via}, sender_of(shortcut));
  }
  const Exit& exit = shortcut.exit;
  const bool filtered = in.urpf != config::Urpf::off || in.acl_in != nullptr ||
                        exit.interface->acl_out != nullptr || exit.is_to_internet();
  if (shortcut.packet_bytes > exit.mtu() || (filtered && !passes_filters(*interfaces_, table_, shortcut)))
    return false;
  const auto hop = links_.neighbours().hop_to(*exit.interface, exit.neighbour);
  if (!hop) return false;
  const bool is_large = shortcut.packet_bytes + wire::kMplsInUdpBytes > wire::kLeastPathMtu;
  if (is_large && shortcut.packet_bytes > exit.mtu(out, hop->port.via)) return false;
  const std::optional<Classes> classes = police(now, shortcut);
  if (!classes) return false;

  ++meters_.forwarded;
  const auto send = [&](size_t written) {
    copy_forwarded(shortcut.packet, shortcut.ttl, classes->inner,
                   add_packet(out, *interfaces_, exit, *hop, shortcut.family, classes->tunnel,
                              shortcut.packet_bytes, written)
                       .first(written));
  };
  shortcut.is_head ? send(Shortcut::kRewrittenBytes) : send(shortcut.packet_bytes);
  if (!shortcut.is_head) out.add_verdict(in.vni, wire::Verdict::forwarded, std::nullopt);
  return true;
}

}  // namespace perch::forwarding
