#pragma once

// How a packet leaves, once its route is known.

#include "forwarding/detour.h"
#include "forwarding/meters.h"
#include "forwarding/neighbours.h"
#include "forwarding/tunnel_filter.h"
#include "routing/route.h"
#include "wire/ecn.h"
#include "wire/mpls.h"

namespace perch::forwarding {

struct Exit {
  const Interface* interface = nullptr;
  IpAddress neighbour;
  const routing::NextHop* tunnel = nullptr;  // if to the backbone
  uint32_t flow = 0;
  const routing::NextHop* next_hop = nullptr;
  bool is_to_asbr = false;  // which takes the label without the tunnel

  [[nodiscard]] size_t overhead() const {
    if (tunnel == nullptr) return 0;
    return is_to_asbr ? wire::kMplsEntryBytes : wire::kMplsInUdpBytes;
  }
  [[nodiscard]] size_t mtu() const { return interface->mtu - overhead(); }

  [[nodiscard]] bool takes_packets_from(const IpAddress& source, const Interfaces& interfaces) const {
    return !is_to_internet() || is_public(source, interfaces);
  }
  [[nodiscard]] bool is_to_internet() const { return tunnel != nullptr && tunnel->is_internet; }

  // The same as mtu(), unless the underlay carries less to that switch.
  [[nodiscard]] size_t mtu(const wire::FrameSink& out, Ipv4Address its_switch) const {
    return std::min<size_t>(interface->mtu, out.path_mtu(its_switch) - tag_bytes_of(interface->vni)) -
           overhead();
  }
};

// Maps 32 bits of a hash onto [0, n).
inline size_t pick(uint32_t hash, size_t n) { return hash * uint64_t{n} >> 32; }

// The gateway of this flow, or the one to which `detour` leads from there, unless that fails and another does
// not.
Ipv4Address choose_gateway(const Interfaces& interfaces, const Neighbours& neighbours, uint32_t flow,
                           Detour detour = {});

// Who on the core circuit is handed the packets for another PE.
inline std::optional<Ipv4Address> core_neighbour(const Interfaces& interfaces, const Neighbours& neighbours,
                                                 Ipv4Address pe, uint32_t flow) {
  if (interfaces.is_core_router(pe)) return pe;
  const config::Core& core = interfaces.config().outline().site.core;
  if (!core.gateways.empty()) return choose_gateway(interfaces, neighbours, flow);
  return core.subnet.contains(IpAddress::from(pe)) ? std::optional(pe) : std::nullopt;
}

// The next hops of one prefix are all of one kind.
inline bool lead_to_backbone(std::span<const routing::NextHop> next_hops) {
  return !next_hops.empty() && next_hops.front().kind == routing::NextHop::Kind::backbone;
}

inline size_t index_of_flow(std::span<const routing::NextHop> next_hops, uint64_t hash) {
  const bool has_backup = next_hops.size() > 1 && next_hops.back().is_backup;
  return pick(static_cast<uint32_t>(hash >> 32), next_hops.size() - (has_backup ? 1 : 0));
}

inline const routing::NextHop& next_hop_of_flow(std::span<const routing::NextHop> next_hops, uint64_t hash) {
  return next_hops[index_of_flow(next_hops, hash)];
}

// The flow's own, unless that is an ASBR which has failed and another is not.
const routing::NextHop& choose_pe(const Interfaces& interfaces, const Neighbours& neighbours,
                                  std::span<const routing::NextHop> next_hops, uint64_t hash);

inline bool is_leaving_gateway(const routing::NextHop& next, const routing::Table& table, Family family) {
  const routing::KnownPes& pes = table.known_pes();
  return next.is_internet &&
         (pes.is_leaving(next.address.v4()) || pes.leaving_family(next.address.v4()) == family);
}

// `hash` is of the packet's flow. Returns why there is no way.
inline std::optional<Drop> choose_exit(const Interfaces& interfaces, const Neighbours& neighbours,
                                       std::span<const routing::NextHop> next_hops,
                                       const IpAddress& destination, uint64_t hash, Exit& exit) {
  using Kind = routing::NextHop::Kind;
  if (next_hops.empty()) return Drop::no_route;
  const routing::NextHop& next = lead_to_backbone(next_hops)
                                     ? choose_pe(interfaces, neighbours, next_hops, hash)
                                     : next_hop_of_flow(next_hops, hash);
  exit.next_hop = &next;
  if (next.kind == Kind::discard) return Drop::blackhole;
  if (next.kind == Kind::backbone) {
    const auto flow = static_cast<uint32_t>(hash);
    const auto neighbour = core_neighbour(interfaces, neighbours, next.address.v4(), flow);
    if (!neighbour) return Drop::no_route;
    exit.interface = &interfaces.core();
    exit.neighbour.set(*neighbour);
    exit.tunnel = &next;
    exit.flow = flow;
    exit.is_to_asbr = interfaces.is_asbr(next.address.v4());
    return std::nullopt;
  }
  // The table may be a moment behind the config, and still name a circuit that is gone.
  exit.interface = interfaces.find(next.circuit);
  if (exit.interface == nullptr || exit.interface == &interfaces.core()) return Drop::no_route;
  exit.neighbour = next.kind == Kind::connected ? destination : next.address;
  exit.tunnel = nullptr;
  return std::nullopt;
}

// Returns the room for an IP packet, behind whatever it needs in order to leave.
inline MutableBytes add_packet(wire::FrameSink& out, const Interfaces& interfaces, const Exit& exit,
                               const wire::Hop& hop, Family family, uint8_t traffic_class, size_t size) {
  constexpr uint8_t kLabelTtl = 255;
  if (exit.tunnel == nullptr) return wire::add_ethernet_frame(out, hop, wire::ether_type(family), size);
  const auto type = exit.is_to_asbr ? wire::EtherType::mpls : wire::EtherType::ipv4;
  Writer room(wire::add_ethernet_frame(out, hop, type, exit.overhead() + size));
  const uint8_t outer_class = wire::transit_class(traffic_class);
  // The label has room only for the IP precedence, which a plain MPLS backbone goes by.
  const wire::MplsEntry entry{raw(exit.tunnel->label), kLabelTtl, static_cast<uint8_t>(outer_class >> 5)};
  Writer headers(room.extend(exit.overhead()));
  if (exit.is_to_asbr) {
    wire::write_mpls(headers, entry);
  } else {
    wire::write_mpls_in_udp(
        headers, {interfaces.core_address(), exit.tunnel->address.v4(), exit.flow, entry, outer_class}, size);
  }
  return room.extend(size);
}

// The traffic class differs from the packet's if a tunnel has brought a congestion mark.
inline void copy_forwarded(Bytes packet, uint8_t ttl, uint8_t traffic_class, MutableBytes room) {
  std::memcpy(room.data(), packet.data(), room.size());
  wire::set_ttl(room, ttl - 1);
  if (traffic_class != wire::traffic_class_of(packet)) [[unlikely]]
    wire::set_traffic_class(room, traffic_class);
}

}  // namespace perch::forwarding
