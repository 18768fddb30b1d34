#include "fib/oversize.h"

#include "fib/fast_path.h"
#include "fib/table.h"
#include "fib/way_back.h"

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

// What way_back.h asks of a table. A gate has only the best path through the backbone.
class WaysBack {
 public:
  using NextHops = std::span<const NextHop>;

  WaysBack(Memory memory, const Packet& error)
      : memory_(memory),
        error_(error),
        vrf_(memory.at<VrfRecord>(error.vrf)),
        hops_{memory.at<GroupRecord>(error.route.value).best},
        best_(to_next_hops(memory, hops_)),
        pe_(find(memory, vrf_.table.pes, ipv4_key(error.tunnel_source))) {}

  // One of the best hops, all of them, or none.
  [[nodiscard]] Hop choose(bool is_from_asbr, bool is_from_internet) const {
    const bool is_one_way = (pe_ == 0 || error_.now >= memory_.at<PeRecord>(pe_).known_until) &&
                            find(memory_, vrf_.configured_pes, ipv4_key(error_.tunnel_source)) != 0;
    const Sender sender{{error_.tunnel_source}, is_from_asbr, is_from_internet, is_one_way};
    const NextHops back = next_hops_back(NextHops(best_), sender, vrf_.has_one_vpn != 0, *this);
    if (back.empty()) return {};
    return back.size() == best_.size() ? hops_ : hop_of(back.front());
  }

  [[nodiscard]] static NextHops to_internet() { return {}; }
  [[nodiscard]] static NextHops at_sender() { return {}; }
  [[nodiscard]] NextHops onward() const {
    Packet packet = error_;
    return route_from_backbone(memory_, packet, hops_).kind() == Hop::backbone ? best_ : NextHops();
  }
  // With one target each way, every imported route has the one that the sender exports.
  [[nodiscard]] NextHops in_senders_vpn() const {
    const bool is_imported =
        pe_ != 0 && memory_.at<PeRecord>(pe_).has_routes != 0 && vrf_.table.allows_transit != 0;
    return is_imported && vrf_.has_one_vpn != 0 && std::ranges::none_of(best_, &NextHop::is_internet)
               ? best_
               : NextHops();
  }
  [[nodiscard]] bool is_asbr(const NextHop& next) const {
    return memory_.at<Adjacency>(hop_of(next).ref()).is_asbr != 0;
  }

 private:
  [[nodiscard]] Hop hop_of(const NextHop& next) const {
    return path_of(memory_, hops_, &next - best_.data());
  }

  Memory memory_;
  const Packet& error_;
  const VrfRecord& vrf_;
  Hop hops_;
  std::vector<NextHop> best_;
  Ref pe_;
};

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
  error.route = longest_match(memory, routes_of(memory, error), error.destination, kKeyBits);
  if (error.route.value == 0) return std::nullopt;
  const u32 label = get<u32>(&received.bytes[packet.packet_at - sizeof(u32)]) >> 12;
  const bool is_from_internet = label != once(memory.at<VrfRecord>(packet.vrf).label);
  error.hops = WaysBack(memory, error).choose(packet.is_from_asbr != 0, is_from_internet);
  error.hop = path_of(memory, error.hops, index_of_flow(error.hops, error.hash));
  if ((error.hop.word & Hop::kInternet) != 0) avoid_leaving_gateway(memory, error);
  if (error.hop.kind() == Hop::none || error.hop.kind() == Hop::discard) return std::nullopt;
  // Or a packet from the Internet with a forged source would have its answer sent into the VPN.
  if (is_from_internet && (error.hop.word & Hop::kInternet) == 0) return std::nullopt;
  return find_way(memory, error) && error.neighbour_mac != 0 ? std::optional(error) : std::nullopt;
}

void count_too_big(Memory memory, Packet packet) { drop(memory, packet, Drop::too_big); }

}  // namespace perch::fib
