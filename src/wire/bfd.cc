#include "wire/bfd.h"

#include "wire/udp.h"

namespace perch::wire {
namespace {

constexpr uint8_t kVersion = 1;
constexpr uint8_t kPacketBytes = 24;
constexpr uint8_t kTtl = 255;
constexpr uint16_t kFirstSourcePort = 49152;

enum Flag : uint8_t {
  kPoll = 0x20,
  kFinal = 0x10,
  kAuthenticated = 0x04,
  kDemand = 0x02,
  kMultipoint = 0x01
};

std::optional<BfdPacket> read_packet(Bytes bytes) {
  Reader in(bytes);
  const uint8_t first = in.u8();
  const uint8_t flags = in.u8();
  const uint8_t multiplier = in.u8();
  const uint8_t size = in.u8();
  if (first >> 5 != kVersion || size < kPacketBytes || size > bytes.size()) return std::nullopt;
  if ((flags & (kAuthenticated | kMultipoint)) != 0) return std::nullopt;
  return BfdPacket{.state = static_cast<BfdState>(flags >> 6),
                   .diagnostic = static_cast<BfdDiagnostic>(first & 0x1f),
                   .poll = (flags & kPoll) != 0,
                   .final = (flags & kFinal) != 0,
                   .demand = (flags & kDemand) != 0,
                   .multiplier = multiplier,
                   .my_discriminator = in.u32(),
                   .your_discriminator = in.u32(),
                   .desired_tx_us = in.u32(),
                   .required_rx_us = in.u32()};
}

}  // namespace

std::optional<BfdPacket> parse_bfd(const IpPacket& packet, uint16_t port) {
  if (packet.protocol != Protocol::udp || (port == kBfdPort && packet.ttl != kTtl)) return std::nullopt;
  const auto udp = parse_udp(packet.payload);
  if (!udp || udp->destination_port != port || !udp_checksum_ok(packet, *udp)) return std::nullopt;
  const auto bfd = read_packet(udp->payload);
  if (!bfd || bfd->multiplier == 0 || bfd->my_discriminator == 0) return std::nullopt;
  if (bfd->your_discriminator == 0 && bfd->state > BfdState::down) return std::nullopt;
  return bfd;
}

void add_bfd_frame(FrameSink& sink, const Hop& hop, const IpAddress& source, const IpAddress& destination,
                   const BfdPacket& packet, uint16_t port) {
  const IpHeader header{source, destination, Protocol::udp, kTtl, kNetworkControl};
  Writer out(add_ip_frame(sink, hop, header, kUdpHeaderBytes + kPacketBytes));
  write_udp(out, static_cast<uint16_t>(kFirstSourcePort | packet.my_discriminator), port, kPacketBytes);
  out.u8(kVersion << 5 | raw(packet.diagnostic));
  out.u8(static_cast<uint8_t>(raw(packet.state) << 6 | (packet.poll ? kPoll : 0) |
                              (packet.final ? kFinal : 0) | (packet.demand ? kDemand : 0)));
  out.u8(packet.multiplier);
  out.u8(kPacketBytes);
  out.u32(packet.my_discriminator);
  out.u32(packet.your_discriminator);
  out.u32(packet.desired_tx_us);
  out.u32(packet.required_rx_us);
  out.u32(0);  // no echo function
  seal_udp(header, out.written());
}

}  // namespace perch::wire
