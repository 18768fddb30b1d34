#pragma once

// The BGP and BFD sessions of a customer, as its gate knows them. A neighbour's address is easy to forge, so
// only packets that also have a session's TCP ports or BFD discriminator are policed as that session's.
//
// A new gate knows them before any switch sends to it: an owner that takes over lists its BGP sessions and
// sends on each BFD session at once.
//
// The gate also notes which neighbours the sandbox has asked for, and lets one reply to each request pass
// unpoliced. A reply that the gate dropped would count against a next hop that is alive.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "io/datapath/attachment.h"
#include "wire/ethernet.h"
#include "wire/ip.h"

namespace perch::io {

class KnownSessions {
 public:
  // Takes the payload of the owner's `sessions` record.
  void set_bgp_sessions(Bytes digests);

  // Learns the sandbox's discriminator from a BFD packet, and notes an ARP request or neighbour solicitation.
  // Returns whether it is a BFD packet.
  bool note_sent(const Attachment& attachment, const wire::Frame& frame);

  // A border has too many clients to list. It sends data only to those that have signed their segments, so
  // the gate learns their sessions from that.
  void note_border_segment(const wire::Frame& frame);

  void prefetch() const { prefetch_start(bgp_); }
  [[nodiscard]] bool has_segment(Vni circuit, const wire::IpPacket& packet) const;
  [[nodiscard]] bool has_bfd_packet(Vni circuit, const wire::IpPacket& packet) const;

  // Whether the frame is the first reply to a request of the sandbox's.
  [[nodiscard]] bool take_reply(Vni circuit, const wire::EthernetFrame& frame);

 private:
  absl::flat_hash_set<uint32_t> requests_;  // the digests of those that await a reply
  std::vector<uint32_t> bgp_;               // sorted
  // Both by scope_of() the session. The first tells which of the second a new one replaces.
  absl::flat_hash_map<std::pair<Vni, IpAddress>, uint32_t> discriminator_of_;
  absl::flat_hash_set<std::pair<Vni, uint32_t>> discriminators_;
  absl::flat_hash_map<IpAddress, uint32_t> clients_;  // of a border, each with the digest of its session
};

}  // namespace perch::io
