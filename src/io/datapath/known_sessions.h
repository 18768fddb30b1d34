#pragma once

// The BGP and BFD sessions of a customer, as its gate knows them. A neighbour's address is easy to forge, so
// only packets that also have a session's TCP ports or BFD discriminator are policed as that session's.
//
// A new gate knows them before any switch sends to it: an owner that takes over lists its BGP sessions and
// sends on each BFD session at once.

#include <absl/container/flat_hash_map.h>

#include "io/datapath/attachment.h"
#include "wire/ip.h"

namespace perch::io {

class KnownSessions {
 public:
  // Takes the payload of the owner's `sessions` record.
  void set_bgp_sessions(Bytes digests);

  // Learns the sandbox's discriminator, if the frame is a BFD packet.
  void note_sent(const Attachment& attachment, const wire::Frame& frame);

  [[nodiscard]] bool has_segment(Vni circuit, const wire::IpPacket& packet) const;
  [[nodiscard]] bool has_bfd_packet(const wire::IpPacket& packet) const;

 private:
  std::vector<uint32_t> bgp_;                                // sorted
  absl::flat_hash_map<IpAddress, uint32_t> discriminators_;  // by neighbour
};

}  // namespace perch::io
