// Section numbers are those of RFC 9012.

#include "bgp/encapsulation.h"

#include "base/reader.h"
#include "wire/mpls.h"

namespace perch::bgp {
namespace {

enum class SubTlv : uint8_t { egress_endpoint = 6, udp_port = 8, label_stack = 10 };

constexpr uint8_t kFirstSubTlvWithLongLength = 128;  // 2

// 3.1: an address family of zero stands for the next hop.
bool endpoint_is_next_hop(Reader endpoint, const IpAddress& next_hop) {
  endpoint.skip(4);
  const uint16_t afi = endpoint.u16();
  return endpoint.ok() &&
         (afi == 0 ? endpoint.empty() : std::ranges::equal(endpoint.rest(), next_hop.bytes()));
}

// Perch sends to the next hop, at the standard port, under the route's label alone.
bool asks_for_plain_tunnel(Reader sub_tlvs, const IpAddress& next_hop) {
  while (!sub_tlvs.empty()) {
    const SubTlv type{sub_tlvs.u8()};
    Reader value(sub_tlvs.take(raw(type) < kFirstSubTlvWithLongLength ? sub_tlvs.u8() : sub_tlvs.u16()));
    if (type == SubTlv::egress_endpoint && !endpoint_is_next_hop(value, next_hop)) return false;
    if (type == SubTlv::udp_port && value.u16() != wire::kMplsInUdpPort) return false;
    if (type == SubTlv::label_stack && !value.empty()) return false;
  }
  return sub_tlvs.ok();
}

}  // namespace

NamedTunnels tunnels_in_communities(std::span<const config::ExtendedCommunity> communities) {
  NamedTunnels named = NamedTunnels::none;
  for (const config::ExtendedCommunity community : communities) {
    if (!is_encapsulation(community)) continue;
    if (static_cast<uint16_t>(raw(community)) == kMplsInUdpTunnelType) return NamedTunnels::mpls_in_udp;
    named = NamedTunnels::only_unsupported;
  }
  return named;
}

NamedTunnels tunnels_in_attribute(Bytes value, const IpAddress& next_hop) {
  bool has_ours = false;
  Reader in(value);
  while (!in.empty()) {
    const uint16_t type = in.u16();
    const Reader sub_tlvs(in.take(in.u16()));
    has_ours |= type == kMplsInUdpTunnelType && asks_for_plain_tunnel(sub_tlvs, next_hop);
  }
  return has_ours && in.ok() ? NamedTunnels::mpls_in_udp : NamedTunnels::only_unsupported;
}

}  // namespace perch::bgp
