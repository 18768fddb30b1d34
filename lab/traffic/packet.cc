#include "lab/traffic/packet.h"

#include "base/random.h"
#include "wire/udp.h"

namespace perch::lab {
namespace {

constexpr uint16_t kDiscardPort = 9;
constexpr uint32_t kMagic = 0x70657263;
constexpr size_t kStampBytes = 16;
constexpr uint8_t kTtl = 64;

}  // namespace

IpAddress address_in(const ShortPrefix& destination) {
  if (destination.family == Family::ipv4)
    return IpAddress::from({static_cast<uint32_t>(destination.bits >> 32)});
  IpAddress address{Family::ipv6};
  store_be(address.octets.data(), destination.bits);
  address.octets.back() = 2;
  return address;
}

ShortPrefix shorten(const IpAddress& address) {
  return {load_be<uint64_t>(address.octets.data()), 0, address.family};
}

[[gnu::flatten]] void write_packet(MutableBytes room, const IpAddress& source, const ShortPrefix& destination,
                                   const Stamp& stamp) {
  const wire::IpHeader header{source, address_in(destination), wire::Protocol::udp, kTtl};
  const size_t udp_size = room.size() - wire::ip_header_bytes(destination.family);
  Writer out(room);
  wire::write_ip(out, header, udp_size);
  const auto source_port = static_cast<uint16_t>(0x8000 | mix(destination.bits));
  wire::write_udp(out, source_port, kDiscardPort, udp_size - wire::kUdpHeaderBytes);
  out.u32(kMagic);
  out.u32(stamp.customer);
  out.u64(uint64_t{stamp.shard} << 48 | stamp.number);
  std::ranges::fill(out.extend(out.remaining()), 0);

  // The padding adds nothing to the sum.
  const MutableBytes udp = room.last(udp_size).first(wire::kUdpHeaderBytes + kStampBytes);
  const uint16_t sum =
      wire::pseudo_header(source, header.destination, header.protocol, udp_size).add(udp).finish();
  store_be<uint16_t>(&udp[6], sum == 0 ? 0xffff : sum);
}

[[gnu::flatten]] std::optional<StampedPacket> read_packet(const wire::IpPacket& packet) {
  if (packet.protocol != wire::Protocol::udp) return std::nullopt;
  const auto udp = wire::parse_udp(packet.payload);
  if (!udp || udp->destination_port != kDiscardPort) return std::nullopt;
  Reader in(udp->payload);
  const uint32_t magic = in.u32();
  const CustomerIndex customer = in.u32();
  const uint64_t word = in.u64();
  if (!in.ok() || magic != kMagic) return std::nullopt;
  return StampedPacket{{static_cast<uint16_t>(word >> 48), word & 0xffff'ffff'ffff, customer},
                       packet.ttl < kTtl && udp->checksum != 0 && wire::udp_checksum_ok(packet, *udp)};
}

}  // namespace perch::lab
