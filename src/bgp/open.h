#pragma once

#include "bgp/message.h"
#include "config/identifiers.h"

namespace perch::bgp {

// RFC 4724, 3.
struct GracefulRestart {
  bool restarted = false;     // R: do not wait for my End-of-RIB
  bool notification = false;  // N: keep routes through a NOTIFICATION too (RFC 8538)
  uint16_t restart_s = 0;
  AfiSafiSet families;
  AfiSafiSet forwarding;  // F

  bool operator==(const GracefulRestart&) const = default;
};

// RFC 9494, 3.1.
struct LongLivedRestart {
  AfiSafiSet families;
  AfiSafiSet forwarding;
  uint32_t stale_s = 0;  // the shortest of the families'

  bool operator==(const LongLivedRestart&) const = default;
};

// An OPEN with the capabilities (RFC 5492) that Perch knows.
struct Open {
  config::Asn asn = 0;
  uint16_t hold_s = 0;
  Ipv4Address router_id;
  AfiSafiSet families;  // IPv4 unicast, from a speaker that names none
  bool four_byte_as = false;
  bool route_refresh = false;
  std::optional<GracefulRestart> graceful_restart;
  std::optional<LongLivedRestart> long_lived;

  bool operator==(const Open&) const = default;
};

Decoded<Open> decode_open(Bytes body);
void encode_open(Buffer& out, const Open& open);

// The capabilities for `families` alone, as the data of a NOTIFICATION about them (RFC 5492, 5).
Buffer encode_family_capabilities(AfiSafiSet families);

}  // namespace perch::bgp
