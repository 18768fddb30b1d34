#include "forwarding/tunnel_refusals.h"

#include "wire/mpls.h"

namespace perch::forwarding {
namespace {

// A PE says nothing when it takes a packet, so only time ends a refusal. Routers send a few a second at most.
constexpr Duration kRemembered = 15s;
constexpr size_t kMostPes = 8;

// The far end of the tunnel whose packet an error quotes (RFC 792).
std::optional<Ipv4Address> quoted_pe(Bytes body, Ipv4Address own) {
  constexpr size_t kLeastHeaderBytes = 20;
  Reader quoted(body);
  const size_t header_bytes = size_t{4} * (quoted.u8() & 0xf);
  if (header_bytes < kLeastHeaderBytes) return std::nullopt;
  quoted.skip(8);
  const wire::Protocol protocol{quoted.u8()};
  quoted.skip(2);
  const Ipv4Address source{quoted.u32()};
  const Ipv4Address destination{quoted.u32()};
  quoted.skip(header_bytes - kLeastHeaderBytes + 2);
  const bool is_tunnel = protocol == wire::Protocol::udp && quoted.u16() == wire::kMplsInUdpPort;
  return is_tunnel && quoted.ok() && source == own ? std::optional(destination) : std::nullopt;
}

}  // namespace

void TunnelRefusals::note(Time now, const wire::IcmpMessage& message, Ipv4Address own,
                          const routing::RemotePes& in_table) {
  if (message.kind.type != wire::kNoRoute.ipv4.type || message.kind == wire::kTooBig.ipv4) return;
  const std::optional<Ipv4Address> address = quoted_pe(message.body, own);
  const auto pe = address ? in_table.find(*address) : in_table.end();
  if (pe == in_table.end()) return;
  // A sandbox that is down is its own site's problem, and PeWatch steers round it.
  const bool is_absent = message.kind == wire::kNoRoute.ipv4 || message.kind == wire::kHostUnreachable.ipv4;
  if (is_absent && pe->second.sandbox_paths != 0) return;
  std::erase_if(refusals_, [&](const Refusal& each) {
    return each.pe == *address || each.until <= now || !in_table.contains(each.pe);
  });
  if (refusals_.size() < kMostPes) refusals_.push_back({*address, now + kRemembered});
}

std::vector<Ipv4Address> TunnelRefusals::pes(Time now, const routing::RemotePes& in_table) const {
  std::vector<Ipv4Address> pes;
  for (const Refusal& each : refusals_) {
    if (now < each.until && in_table.contains(each.pe)) pes.push_back(each.pe);
  }
  std::ranges::sort(pes);
  return pes;
}

}  // namespace perch::forwarding
