// The functions here are flattened, so that of what the parsers yield only what is used is worked out.

#include "forwarding/express.h"

#include "forwarding/flow.h"
#include "forwarding/forwarder.h"

namespace perch::forwarding {
namespace {

// What is under our label, or nothing. A tunnel seldom has a UDP checksum (RFC 7510, 3).
Bytes from_under_label(const Interfaces& interfaces, const wire::EthernetFrame& frame) {
  const auto outer = wire::parse_ipv4(frame.payload);
  if (frame.type != wire::EtherType::ipv4 || !outer || !is_whole_udp(*outer) ||
      outer->destination.v4() != interfaces.core_address())
    return {};
  const auto udp = wire::parse_udp(outer->payload);
  if (!udp || udp->destination_port != wire::kMplsInUdpPort || udp->checksum != 0) return {};
  const auto mpls = wire::parse_mpls(udp->payload);
  return mpls && mpls->bottom && config::Label{mpls->label} == interfaces.label() ? mpls->payload : Bytes{};
}

bool is_addressed_to(const MacAddress& own, const wire::EthernetFrame& frame) {
  return frame.destination == own && frame.source != own && !frame.source.is_multicast();
}

[[gnu::noinline]] bool passes_filters(const routing::Table& table, const Shortcut& shortcut) {
  const wire::IpPacket packet = wire::parse_ip(shortcut.packet).value();
  const auto allows = [&](const config::Acl* acl) { return acl == nullptr || permits(*acl, packet); };
  const Interface& in = *shortcut.in;
  return (in.urpf == config::Urpf::off || passes_urpf(in, table.lookup(packet.source))) &&
         allows(in.acl_in) && allows(shortcut.exit.interface->acl_out);
}

}  // namespace

[[gnu::flatten]] const Shortcut* Express::add(const Forwarder& forwarder, const wire::Frame& frame) {
  const Interfaces& interfaces = *forwarder.interfaces_;
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  if (!ethernet || frame.bytes.size() > wire::kMaxFrameBytes || !is_addressed_to(interfaces.mac(), *ethernet))
    return nullptr;
  const bool tunnelled = frame.port.vni == interfaces.core_vni();
  const Bytes bytes = tunnelled ? from_under_label(interfaces, *ethernet) : ethernet->payload;
  if (const auto packet = wire::parse_ipv4(bytes))
    return tunnelled || ethernet->type == wire::EtherType::ipv4 ? add_transit(forwarder, frame, *packet)
                                                                : nullptr;
  if (const auto packet = wire::parse_ipv6(bytes))
    return tunnelled || ethernet->type == wire::EtherType::ipv6 ? add_transit(forwarder, frame, *packet)
                                                                : nullptr;
  return nullptr;
}

inline const Shortcut* Express::add_transit(const Forwarder& forwarder, const wire::Frame& frame,
                                            const wire::IpPacket& packet) {
  const Interfaces& interfaces = *forwarder.interfaces_;
  if (packet.ttl <= 1 || is_martian(packet.source) || is_martian(packet.destination)) return nullptr;
  PERCH_CHECK(size_ < kMostFrames);
  interfaces.prefetch();
  lookups_[size_].table = &forwarder.table_;
  lookups_[size_].destination = packet.destination;
  Shortcut& shortcut = shortcuts_[size_++];
  shortcut.forwarder = &forwarder;
  shortcut.state = forwarder.state_;
  shortcut.vni = frame.port.vni;
  shortcut.packet = packet.bytes;
  shortcut.hash = flow_hash(packet, interfaces.flow_salt());
  shortcut.frame_bytes = static_cast<uint16_t>(frame.bytes.size());
  shortcut.family = packet.family();
  shortcut.ttl = packet.ttl;
  return &shortcut;
}

[[gnu::flatten]] void Express::run() {
  const auto shortcuts = std::span(shortcuts_).first(std::exchange(size_, 0));
  for (size_t i = 0; Shortcut & shortcut : shortcuts) {
    const Interfaces& interfaces = *shortcut.forwarder->interfaces_;
    shortcut.in = interfaces.find(shortcut.vni);
    if (interfaces.is_local(lookups_[i++].destination) || shortcut.in == nullptr) {
      shortcut.forwarder = nullptr;
    } else {
      shortcut.forwarder->prefetch(*shortcut.in);
    }
  }
  routing::Table::lookup(std::span(lookups_).first(shortcuts.size()));
  for (size_t i = 0; Shortcut & shortcut : shortcuts) {
    const routing::Lookup& route = lookups_[i++];
    if (shortcut.forwarder == nullptr) continue;
    const Forwarder& forwarder = *shortcut.forwarder;
    const Interfaces& interfaces = *forwarder.interfaces_;
    const Neighbours& neighbours = forwarder.links_.neighbours();
    if (choose_exit(interfaces, neighbours, route.next_hops, route.destination, shortcut.hash,
                    shortcut.exit)) {
      shortcut.forwarder = nullptr;
    } else {
      forwarder.prefetch(*shortcut.exit.interface);
      neighbours.prefetch_table(interfaces.index_of(*shortcut.exit.interface));
    }
  }
  for (const Shortcut& shortcut : shortcuts) {
    if (const Forwarder* forwarder = shortcut.forwarder)
      forwarder->links_.neighbours().prefetch_entries(
          forwarder->interfaces_->index_of(*shortcut.exit.interface));
  }
}

[[gnu::flatten]] bool Forwarder::take(Time now, const Shortcut& shortcut, wire::FrameSink& out) {
  if (shortcut.forwarder != this || shortcut.state != state_) return false;
  const Interface& in = *shortcut.in;
  const Exit& exit = shortcut.exit;
  const bool filtered =
      in.urpf != config::Urpf::off || in.acl_in != nullptr || exit.interface->acl_out != nullptr;
  if (shortcut.packet.size() > exit.mtu() || (filtered && !passes_filters(table_, shortcut))) return false;
  const auto hop = links_.neighbours().hop_to(*exit.interface, exit.neighbour);
  CircuitMeters& circuit = meters_.circuits[in.index];
  if (!hop || !circuit.policer.is_ready(now, in.rate()) || !meters_.data.take(now, {data_pps_})) return false;

  circuit.policer.charge(now, in.rate(), shortcut.frame_bytes);
  circuit.received.count(shortcut.frame_bytes);
  ++meters_.forwarded;
  copy_forwarded(shortcut.packet, shortcut.ttl,
                 add_packet(out, *interfaces_, meters_, exit, *hop, shortcut.family, shortcut.packet.size()));
  return true;
}

}  // namespace perch::forwarding
