#pragma once

// The probes that sandboxes send to other PEs: Extended Echo Requests (RFC 8335).

#include "wire/icmp.h"
#include "wire/ip_frame.h"

namespace perch::wire {

// It is the probe's identifier. A sandbox answers both, and a gate that has no host only the second.
enum class ProbeFor : uint16_t { routing, forwarding };

// Of a probe or its reply.
inline ProbeFor purpose_of(const IcmpMessage& message) { return ProbeFor(message.parameter >> 16); }

// Other vendors' routers answer a plain Echo Request. This identifier and sequence number tell ours from
// those of `perch ping`.
inline constexpr uint32_t kPingOfPe = 0;

class PeProbe {
 public:
  explicit PeProbe(Ipv4Address pe);
  [[nodiscard]] IcmpMessage message(ProbeFor purpose) const;  // which points into this

 private:
  std::array<uint8_t, 16> body_{0x20, 0, 0, 0, 0, 12, 3, 3, 0, 1, 4, 0};
};

// The answer to a probe, if that is what `message` is and it asks for `own`.
std::optional<IcmpMessage> reply_to_probe(const IcmpMessage& message, Ipv4Address own);

// A backbone that drops ICMP must still pass MPLS in UDP. A reply goes as its probe came.
enum class ProbeBy : uint8_t { icmp, tunnel, label };  // the last is for an ASBR
inline constexpr uint32_t kLabelOfProbes = 0;          // IPv4 Explicit NULL (RFC 3032), which is no VPN's

void add_probe_frame(FrameSink& out, const Hop& hop, Ipv4Address from, Ipv4Address to,
                     const IcmpMessage& message, ProbeBy by = ProbeBy::icmp);

// The probe or reply that a packet carries, if it is a tunnel with one between its own ends.
std::optional<IpPacket> probe_in_tunnel(const IpPacket& packet);

}  // namespace perch::wire
