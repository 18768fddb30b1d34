#include "sandbox/urgency.h"

#include "bgp/message.h"
#include "tcp/segment.h"
#include "wire/ip_frame.h"

namespace perch::sandbox {

Urgency urgency_of(Bytes frame) {
  const auto ethernet = wire::parse_ethernet(frame);
  const auto packet = ethernet ? wire::parse_ip(*ethernet) : std::nullopt;
  if (!packet || packet->protocol != wire::Protocol::tcp) return Urgency::other;
  const auto [flags, bytes] = tcp::glance_at(packet->payload);
  if (flags == tcp::kAck && bytes == 0) return Urgency::acknowledgement;
  if (bytes == bgp::kHeaderBytes && (flags | tcp::kPsh) == (tcp::kAck | tcp::kPsh)) return Urgency::keepalive;
  // A sender pushes when it has nothing left to send (RFC 9293, 3.9.1.2).
  return flags == (tcp::kAck | tcp::kPsh) ? Urgency::change : Urgency::exchange;
}

}  // namespace perch::sandbox
