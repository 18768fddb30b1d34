#include "wire/oversize.h"

namespace perch::wire {
namespace {

// Options without the "copied" bit belong in the first fragment alone (RFC 791, 3.1).
void blank_uncopied_options(MutableBytes options) {
  constexpr uint8_t kEnd = 0;
  constexpr uint8_t kNoOperation = 1;
  while (!options.empty() && options[0] != kEnd) {
    const size_t size = options[0] == kNoOperation || options.size() < 2 ? 1 : options[1];
    const MutableBytes option = options.first(std::clamp<size_t>(size, 1, options.size()));
    if ((option[0] & 0x80) == 0) std::ranges::fill(option, kNoOperation);
    options = options.subspan(option.size());
  }
}

void write_fragment(MutableBytes room, const IpPacket& packet, size_t offset, Bytes piece) {
  Writer out(room);
  out.bytes(packet.bytes.first(packet.bytes.size() - packet.payload.size()));
  const MutableBytes header = out.written();
  out.bytes(piece);
  if (offset > 0) blank_uncopied_options(header.subspan(kIpv4HeaderBytes));
  const bool more = offset + piece.size() < packet.payload.size();
  header[1] = packet.traffic_class;
  store_be(&header[2], static_cast<uint16_t>(room.size()));
  store_be(&header[6],
           static_cast<uint16_t>((packet.fragmentation + offset / 8) | (more ? kMoreFragments : 0)));
  header[8] = packet.ttl;
  store_be<uint16_t>(&header[10], 0);
  store_be(&header[10], checksum(header));
}

}  // namespace

bool may_fragment(const IpPacket& packet, size_t mtu) {
  const size_t end = size_t{8} * (packet.fragmentation & kFragmentOffsetMask) + packet.bytes.size();
  return packet.family() == Family::ipv4 && (packet.fragmentation & kDontFragment) == 0 &&
         end <= UINT16_MAX && mtu >= 68;  // RFC 791, 3.2
}

void write_fragments(const IpPacket& packet, size_t mtu, absl::FunctionRef<MutableBytes(size_t)> room_for) {
  const size_t header_size = packet.bytes.size() - packet.payload.size();
  const size_t step = (mtu - header_size) / 8 * 8;
  for (size_t offset = 0; offset < packet.payload.size(); offset += step) {
    const Bytes piece = packet.payload.subspan(offset, std::min(step, packet.payload.size() - offset));
    write_fragment(room_for(header_size + piece.size()), packet, offset, piece);
  }
}

// RFC 1812, 4.3.2.7; RFC 4443, 2.4 (e).
bool deserves_error(const IpPacket& packet) {
  const auto transport = find_transport(packet);
  if (!transport) return false;
  if (!transport->has_header) return packet.family() == Family::ipv6;
  if (transport->protocol != icmp_protocol(packet.family())) return true;
  return !transport->bytes.empty() && !is_icmp_error(packet.family(), transport->bytes[0]);
}

// RFC 1812, 4.3.2.3; RFC 4443, 2.4 (c).
IcmpMessage error_for(const IpPacket& packet, const IcmpMeaning& meaning, size_t mtu) {
  const Family family = packet.family();
  const size_t room = (family == Family::ipv4 ? 576 : 1280) - ip_header_bytes(family) - kIcmpHeaderBytes;
  return {meaning.in(family), static_cast<uint32_t>(mtu),
          packet.bytes.first(std::min(room, packet.bytes.size()))};
}

}  // namespace perch::wire
