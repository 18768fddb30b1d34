#pragma once

// The messages of the BGP Monitoring Protocol (RFC 7854). Each function appends one.

#include "bgp/session.h"

namespace perch::bgp::bmp {

// What the per-peer header says (4.2). It has no timestamp, as a sandbox does not know the date.
struct PeerHeader {
  std::optional<config::RouteDistinguisher> instance;  // nothing for a peer of the backbone
  IpAddress address;
  config::Asn asn = 0;
  Ipv4Address router_id;
};

void encode_initiation(Buffer& out, std::string_view name, std::string_view description);
void encode_termination(Buffer& out);

void encode_peer_up(Buffer& out, const PeerHeader& peer, const Channel& channel);
// Without an ending, the session may well be up, but is monitored no longer.
void encode_peer_down(Buffer& out, const PeerHeader& peer, const Ending* ending);

void encode_statistics(Buffer& out, const PeerHeader& peer, uint64_t routes);

// One message for each of the UPDATEs, whose AS numbers have four bytes.
void encode_route_monitoring(Buffer& out, const PeerHeader& peer, Bytes updates);

}  // namespace perch::bgp::bmp
