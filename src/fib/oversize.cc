#include "fib/oversize.h"

#include "fib/fast_path.h"

namespace perch::fib {
namespace {

// Makes route() stop short of the outbound filter, the policer and the counters.
struct WayFinder : Memory {
  u32* mtu = nullptr;
};

Verdict leave_by(const WayFinder& finder, Packet& p, Ref circuit, Ref neighbour) {
  const CircuitRecord& out = finder.at<CircuitRecord>(circuit);
  const Adjacency& next = finder.at<Adjacency>(neighbour);
  const u64 mac = neighbour != 0 ? once(next.mac) : 0;
  const u64 way = mac != 0 ? once(next.way) : once(out.mtu);
  if (way == 0) return Verdict::punt;
  set_way(p, out, mac, way);
  *finder.mtu = (way & 0xffff) - (link_header_bytes(p) - kEthernetBytes);
  return Verdict::send;
}

}  // namespace

std::optional<u32> find_way(Memory memory, Packet& packet) {
  u32 mtu = 0;
  return route(WayFinder{memory, &mtu}, packet) == Verdict::send ? std::optional(mtu) : std::nullopt;
}

std::optional<Packet> find_way_back(Memory memory, UserFrame received, const Packet& packet) {
  Packet error = packet;
  std::swap(error.source, error.destination);
  error.protocol = packet.is_ipv6 != 0 ? 58 : 1;
  error.is_from_backbone = error.is_from_asbr = error.is_fragment = 0;
  error.traffic_class = kNetworkControl;
  error.service = Service::as_marked;
  error.hop = {};
  error.route = longest_match(memory, routes_of(memory, error), error.destination, kKeyBits);
  choose_hop(memory, error);
  if (error.hop.kind() == Hop::none || error.hop.kind() == Hop::discard) return std::nullopt;
  // Or a packet from the Internet with a forged source would have its answer sent into the VPN.
  const u32 label = get<u32>(&received.bytes[packet.packet_at - sizeof(u32)]) >> 12;
  const bool is_from_internet = label != once(memory.at<VrfRecord>(packet.vrf).label);
  if (is_from_internet && (error.hop.word & Hop::kInternet) == 0) return std::nullopt;
  if (!find_way(memory, error) || error.neighbour_mac == 0) return std::nullopt;
  // Likewise between an ASBR and any other PE.
  const bool involves_asbr = packet.is_from_asbr != 0 || error.is_to_asbr != 0;
  if (involves_asbr && packet.is_from_backbone != 0 && error.is_to_backbone != 0 &&
      error.pe != packet.tunnel_source)
    return std::nullopt;
  return error;
}

void count_too_big(Memory memory, Packet packet) { drop(memory, packet, Drop::too_big); }

}  // namespace perch::fib
