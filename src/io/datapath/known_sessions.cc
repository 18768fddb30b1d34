#include "io/datapath/known_sessions.h"

#include "wire/bfd.h"
#include "wire/session_digest.h"

namespace perch::io {

void KnownSessions::set_bgp_sessions(Bytes digests) {
  bgp_.clear();
  for (Reader in(digests); in.remaining() >= sizeof(uint32_t);) bgp_.push_back(in.u32());
  std::ranges::sort(bgp_);
}

void KnownSessions::note_sent(const Attachment& attachment, const wire::Frame& frame) {
  constexpr size_t kLongestBfdFrameBytes = 86;  // over IPv6
  if (frame.bytes.size() > kLongestBfdFrameBytes) return;
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  const auto packet = ethernet ? wire::parse_ip(*ethernet) : std::nullopt;
  const auto bfd =
      packet ? wire::parse_bfd(*packet) : std::nullopt;  // no forwarded packet has its TTL of 255
  if (bfd && attachment.is_peer(packet->destination))
    discriminators_[packet->destination] = bfd->my_discriminator;
}

bool KnownSessions::has_segment(Vni circuit, const wire::IpPacket& packet) const {
  Reader ports(packet.payload);
  const uint16_t source = ports.u16();
  const uint16_t destination = ports.u16();
  return std::ranges::binary_search(bgp_, wire::session_digest(circuit, packet.source, source, destination));
}

bool KnownSessions::has_bfd_packet(const wire::IpPacket& packet) const {
  const auto bfd = wire::parse_bfd(packet);
  const auto known = discriminators_.find(packet.source);
  return bfd && known != discriminators_.end() && known->second == bfd->your_discriminator;
}

}  // namespace perch::io
