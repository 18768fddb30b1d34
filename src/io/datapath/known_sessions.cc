#include "io/datapath/known_sessions.h"

#include "wire/bfd.h"
#include "wire/neighbour_reply.h"
#include "wire/session_digest.h"
#include "wire/udp.h"

namespace perch::io {
namespace {

constexpr size_t kLongestFrameBytes = 86;  // of BFD over IPv6, and of neighbour discovery

// Requests that are never answered, as in a scan of a subnet, are forgotten when there are this many.
constexpr size_t kMostRequests = 1 << 16;

constexpr size_t kMostClients = 1 << 16;  // more than a site can have; it bounds what a host can make us keep

// No forwarded packet has the TTL of single-hop BFD. It may look like multihop BFD, so that must come from
// the sandbox's own address.
std::optional<wire::BfdPacket> bfd_in(const wire::IpPacket& packet, bool may_be_multihop) {
  const auto single_hop = wire::parse_bfd(packet);
  return single_hop || !may_be_multihop ? single_hop : wire::parse_bfd(packet, wire::kMultihopBfdPort);
}

// A neighbour may have a session of each kind. The multihop one can use any circuit.
Vni scope_of(Vni circuit, const wire::IpPacket& bfd) {
  const bool is_single_hop = wire::parse_udp(bfd.payload).value().destination_port == wire::kBfdPort;
  return is_single_hop ? circuit : Vni{};
}

}  // namespace

void KnownSessions::set_bgp_sessions(Bytes digests) {
  bgp_.clear();
  for (Reader in(digests); in.remaining() >= sizeof(uint32_t);) bgp_.push_back(in.u32());
  std::ranges::sort(bgp_);
}

bool KnownSessions::note_sent(const Attachment& attachment, const wire::Frame& frame) {
  if (frame.bytes.size() > kLongestFrameBytes) return false;
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  if (const auto target = ethernet ? wire::target_of_request(*ethernet) : std::nullopt) {
    if (requests_.size() == kMostRequests) requests_.clear();
    requests_.insert(wire::session_digest(frame.port.vni, *target, 0, 0));
  }
  const auto packet = ethernet ? wire::parse_ip(*ethernet) : std::nullopt;
  const auto bfd =
      packet ? bfd_in(*packet, attachment.is_border() || attachment.is_multihop_address(packet->source))
             : std::nullopt;
  if (!bfd || !attachment.is_peer(packet->destination)) return false;
  const Vni scope = scope_of(frame.port.vni, *packet);
  const uint32_t former =
      std::exchange(discriminator_of_[{scope, packet->destination}], bfd->my_discriminator);
  if (former != bfd->my_discriminator) discriminators_.erase({scope, former});
  discriminators_.insert({scope, bfd->my_discriminator});
  return true;
}

void KnownSessions::note_border_segment(const wire::Frame& frame) {
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  const auto packet = ethernet ? wire::parse_ip(*ethernet) : std::nullopt;
  if (!packet) return;
  Reader header(packet->payload);
  const uint16_t own_port = header.u16();
  const uint16_t client_port = header.u16();
  header.skip(8);
  const size_t header_bytes = size_t{header.u8()} / 16 * 4;
  if (clients_.size() == kMostClients) clients_.clear();
  if (header.ok() && packet->payload.size() > header_bytes)
    clients_[packet->destination] =
        wire::session_digest(frame.port.vni, packet->destination, client_port, own_port);
}

bool KnownSessions::take_reply(Vni circuit, const wire::EthernetFrame& frame) {
  if (wire::kEthernetHeaderBytes + frame.payload.size() > kLongestFrameBytes) return false;
  const std::optional<IpAddress> sender = wire::sender_of_reply(frame);
  return sender && requests_.erase(wire::session_digest(circuit, *sender, 0, 0)) > 0;
}

bool KnownSessions::has_segment(Vni circuit, const wire::IpPacket& packet) const {
  Reader ports(packet.payload);
  const uint16_t source = ports.u16();
  const uint16_t destination = ports.u16();
  const uint32_t digest = wire::session_digest(circuit, packet.source, source, destination);
  if (std::ranges::binary_search(bgp_, digest)) return true;
  const auto client = clients_.find(packet.source);
  return client != clients_.end() && client->second == digest;
}

bool KnownSessions::has_bfd_packet(Vni circuit, const wire::IpPacket& packet) const {
  const auto bfd = bfd_in(packet, /*may_be_multihop=*/true);
  return bfd && discriminators_.contains({scope_of(circuit, packet), bfd->your_discriminator});
}

}  // namespace perch::io
