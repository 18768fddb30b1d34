#include "wire/router_discovery.h"

#include "wire/icmp.h"

namespace perch::wire {
namespace {

constexpr IcmpKind kSolicitation{133};
constexpr IcmpKind kAdvertisement{134};
constexpr uint32_t kHostsHopLimit = 64;

enum Flag : uint32_t { kManaged = 1U << 23, kOtherConfig = 1U << 22 };
enum PrefixFlag : uint8_t { kOnLink = 0x80, kAutonomous = 0x40 };
enum Option : uint8_t { kSourceMac = 1, kPrefix = 3, kMtu = 5, kDnsServers = 25 };

void begin_option(Appender& out, Option type, size_t units) {
  out.u8(type);
  out.u8(static_cast<uint8_t>(units));
}

void write_prefix(Appender& out, const PrefixInformation& information) {
  begin_option(out, kPrefix, 4);
  out.u8(information.prefix.length);
  out.u8(kOnLink | (information.is_autonomous ? kAutonomous : 0));
  out.u32(information.valid_s);
  out.u32(information.preferred_s);
  out.u32(0);
  out.bytes(information.prefix.address.octets);
}

void write_dns_servers(Appender& out, std::span<const IpAddress> servers, uint32_t lifetime_s) {
  if (servers.empty()) return;
  begin_option(out, kDnsServers, 1 + 2 * servers.size());
  out.u16(0);
  out.u32(lifetime_s);
  for (const IpAddress& server : servers) out.bytes(server.octets);
}

}  // namespace

bool is_router_solicitation(const IpPacket& packet) {
  if (packet.family() != Family::ipv6 || packet.ttl != kNdHopLimit) return false;
  const auto icmp = parse_icmp(packet);
  if (!icmp || icmp->kind != kSolicitation || packet.source.is_multicast()) return false;
  Reader in(icmp->body);
  NdMessage options{NdType::solicitation};
  return read_nd_options(in, options) && !(packet.source.is_unspecified() && options.mac);
}

void add_router_advertisement(FrameSink& sink, const Hop& hop, const IpAddress& source,
                              const IpAddress& destination, const RouterAdvertisement& advertisement) {
  Buffer body;
  Appender out(body);
  out.u64(0);  // hosts keep their own reachable time and retransmission timer
  begin_option(out, kSourceMac, 1);
  out.bytes(hop.from.octets);
  begin_option(out, kMtu, 1);
  out.u16(0);
  out.u32(advertisement.mtu);
  for (const PrefixInformation& information : advertisement.prefixes) write_prefix(out, information);
  write_dns_servers(out, advertisement.dns_servers, advertisement.dns_lifetime_s);
  write_dns_servers(out, advertisement.former_dns_servers, 0);
  uint32_t parameter = kHostsHopLimit << 24 | advertisement.lifetime_s;
  if (advertisement.managed) parameter |= kManaged;
  if (advertisement.other_config) parameter |= kOtherConfig;
  const IpHeader header{source, destination, Protocol::icmpv6, kNdHopLimit, kNetworkControl};
  const IcmpMessage icmp{kAdvertisement, parameter, body};
  write_icmp(add_ip_frame(sink, hop, header, icmp.size()), header, icmp);
}

}  // namespace perch::wire
