#include "wire/pe_probe.h"

#include "wire/checksum.h"
#include "wire/mpls.h"

namespace perch::wire {
namespace {

constexpr uint32_t kAsksOfLocalInterface = 0x01;
constexpr uint32_t kActiveWithIpv4 = 0x06;

}  // namespace

// An extension (RFC 4884, 7) that names an interface by its address (RFC 8335, 2.1).
PeProbe::PeProbe(Ipv4Address pe) {
  store_be(&body_[12], pe.value);
  store_be(&body_[2], checksum(body_));
}

IcmpMessage PeProbe::message(ProbeFor purpose) const {
  return {kExtendedEchoRequest.ipv4, static_cast<uint32_t>(purpose) << 16 | kAsksOfLocalInterface, body_};
}

std::optional<IcmpMessage> reply_to_probe(const IcmpMessage& message, Ipv4Address own) {
  if (message.kind != kExtendedEchoRequest.ipv4 ||
      !std::ranges::equal(message.body, PeProbe(own).message({}).body))
    return std::nullopt;
  return {{kExtendedEchoReply.ipv4, (message.parameter & ~uint32_t{0xff}) | kActiveWithIpv4}};
}

void add_probe_frame(FrameSink& out, const Hop& hop, Ipv4Address from, Ipv4Address to,
                     const IcmpMessage& message, ProbeBy by) {
  const IpHeader header{IpAddress::from(from), IpAddress::from(to), Protocol::icmp, 64, kNetworkControl};
  const size_t size = kIpv4HeaderBytes + message.size();
  const size_t overhead = by == ProbeBy::tunnel  ? kMplsInUdpBytes
                          : by == ProbeBy::label ? kMplsEntryBytes
                                                 : 0;
  Writer room(add_ethernet_frame(out, hop, by == ProbeBy::label ? EtherType::mpls : EtherType::ipv4,
                                 overhead + size));
  const MplsEntry entry{.label = kLabelOfProbes, .traffic_class = kNetworkControl >> 5};
  if (by == ProbeBy::tunnel)
    write_mpls_in_udp(room, {from, to, from.value ^ to.value, entry, kNetworkControl}, size);
  if (by == ProbeBy::label) write_mpls(room, entry);
  write_ip(room, header, message.size());
  write_icmp(room.extend(message.size()), header, message);
}

std::optional<IpPacket> probe_in_tunnel(const IpPacket& packet) {
  const auto udp = packet.protocol == Protocol::udp ? parse_udp(packet.payload) : std::nullopt;
  const auto mpls = udp && udp->destination_port == kMplsInUdpPort ? parse_mpls(udp->payload) : std::nullopt;
  if (!mpls || mpls->label != kLabelOfProbes || !mpls->bottom) return std::nullopt;
  const auto inner = parse_ipv4(mpls->payload);
  if (!inner || inner->protocol != Protocol::icmp || inner->source != packet.source ||
      inner->destination != packet.destination)
    return std::nullopt;
  const uint8_t type = Reader(inner->payload).u8();
  return type == kExtendedEchoRequest.ipv4.type || type == kExtendedEchoReply.ipv4.type ? inner
                                                                                        : std::nullopt;
}

}  // namespace perch::wire
