#include "lab/traffic/aim.h"

#include <cmath>

#include "lab/traffic/packet.h"
#include "wire/mpls.h"

namespace perch::lab {
namespace {

constexpr int kAttempts = 4;

// By the continuous form of the law, which can be inverted. Ranks count from zero.
uint32_t zipf_rank(uint32_t count, double skew, Random& random) {
  if (skew == 0) return static_cast<uint32_t>(random.below(count));
  const auto unit = static_cast<float>(random.unit());
  const auto top = static_cast<float>(count + 1);
  const auto power = static_cast<float>(1 - skew);
  const float value = std::abs(power) < 1e-3f ? std::pow(top, unit)
                                              : std::pow((std::pow(top, power) - 1) * unit + 1, 1 / power);
  return std::clamp(static_cast<uint32_t>(value), 1u, count) - 1;
}

// Of the packets from routers, one in eight stays in the site, and in a VPN of several sites half go between.
RouteRange targets_of(const Table& table, const CustomerPlan& customer, Family family, Direction direction,
                      Random& random) {
  const RouteRange own = table.routes_of_member(family, customer.member());
  if (direction == Direction::down) return own;
  const uint64_t eighth = random.below(8);
  if (eighth >= 4 && customer.vpn.size() > 1) {
    const uint64_t other =
        (customer.member() + 1 + random.below(customer.vpn.size() - 1)) % customer.vpn.size();
    return table.routes_of_member(family, static_cast<uint32_t>(other));
  }
  const RouteRange backbone = table.routes_of(family, Origin{});
  return backbone.empty() || (eighth == 0 && customer.routers > 1) ? own : backbone;
}

ShortPrefix address_within(const Table& table, const CustomerPlan& customer, RouteRange range, double skew,
                           Random& random) {
  constexpr uint64_t kPrime = 2'654'435'761;  // spreads the ranks over the range, and so over its routers
  const uint64_t place =
      (zipf_rank(range.size(), skew, random) * kPrime + (customer.seed >> 32)) % range.size();
  const ShortPrefix prefix = table.prefix_of(range.begin + static_cast<uint32_t>(place));
  const uint64_t mask = prefix.family == Family::ipv4 ? ~uint64_t{0} << 32 : ~uint64_t{0};
  return {(prefix.bits | random.next() >> prefix.length) & mask, 0, prefix.family};
}

// A peer on the right side that is not the packet's exit.
std::optional<PeerIndex> sender_for(const CustomerPlan& customer, Direction direction, Exit exit,
                                    const ShortPrefix& destination, Random& random) {
  const bool to_own_router = exit.customer == customer.index && !is_reflector(exit.peer);
  if (direction == Direction::down) {
    return to_own_router ? std::optional<PeerIndex>(mix(destination.bits) % kReflectors) : std::nullopt;
  }
  if (!to_own_router) return kReflectors + random.below(customer.routers);
  if (customer.routers == 1) return std::nullopt;
  return kReflectors + (exit.peer - kReflectors + 1 + random.below(customer.routers - 1)) % customer.routers;
}

// The core goes round an ASBR that has stopped.
PeerIndex running_sender(Customer& customer, PeerIndex from) {
  return customer.plan().behind_asbrs && is_reflector(from) && !customer.peer(from).running() ? from ^ 1
                                                                                              : from;
}

}  // namespace

Exit exit_of(const CustomerPlan& sender, Origin origin) {
  if (origin.is_backbone()) return {sender.index, 0};
  const CustomerIndex member = sender.vpn[origin.member];
  return {member, member == sender.index ? origin.peer : 0};
}

std::optional<Aim> take_aim(Time now, Customer& customer, Direction direction, double skew, Random& random) {
  const CustomerPlan& plan = customer.plan();
  const Routes& routes = customer.routes();
  const Family family = plan.ipv6 > 0 && random.chance(plan.ipv6) ? Family::ipv6 : Family::ipv4;
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    const RouteRange range = targets_of(routes.table(), plan, family, direction, random);
    if (range.empty()) continue;
    const ShortPrefix destination = address_within(routes.table(), plan, range, skew, random);
    const Lookup lookup = routes.look_up(now, destination);
    if (!lookup.origin) continue;
    const Exit exit = exit_of(plan, *lookup.origin);
    if (const auto from = sender_for(plan, direction, exit, destination, random)) {
      return Aim{running_sender(customer, *from), destination, exit, lookup.changing};
    }
  }
  // With no route to aim at, a router's own address will do.
  const Exit exit{plan.index, kReflectors + static_cast<uint32_t>(random.below(plan.routers))};
  const ShortPrefix destination = shorten(circuit_address(family, exit.peer, End::peer));
  const auto from = sender_for(plan, direction, exit, destination, random);
  return from ? std::optional(Aim{running_sender(customer, *from), destination, exit}) : std::nullopt;
}

[[gnu::flatten]] MutableBytes add_packet(Link link, const CustomerPlan& plan, PeerIndex from, Family family,
                                         size_t size) {
  if (!is_reflector(from)) return wire::add_ethernet_frame(link, link.hop(), wire::ether_type(family), size);
  if (plan.behind_asbrs) {
    link.speak_as(backbone_reflector_mac(plan.shard, from));
    Writer out(
        wire::add_ethernet_frame(link, link.hop(), wire::EtherType::mpls, wire::kMplsEntryBytes + size));
    wire::write_mpls(out, {sandbox_label(plan), 255});
    return out.extend(size);
  }
  Writer out(wire::add_ethernet_frame(link, link.hop(), wire::EtherType::ipv4, wire::kMplsInUdpBytes + size));
  wire::write_mpls_in_udp(
      out, {reflector_address(plan.name.site, from), sandbox_address(plan), 0, {sandbox_label(plan), 255}},
      size);
  return out.extend(size);
}

IpAddress source_address(PeerIndex from, Family family) {
  if (!is_reflector(from)) return circuit_address(family, from, End::peer);
  return family == Family::ipv4 ? IpAddress::from({0xcb007101})  // 203.0.113.1 and 2001:db8::
                                : IpAddress{Family::ipv6, {0x20, 0x01, 0x0d, 0xb8}};
}

}  // namespace perch::lab
