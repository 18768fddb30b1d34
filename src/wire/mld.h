#pragma once

// The listener's side of multicast listener discovery (RFC 2710 and 3810).

#include "wire/ip_frame.h"

namespace perch::wire {

struct MldQuery {
  IpAddress group{Family::ipv6};  // unspecified if it asks for all
  bool is_version_1 = false;
};

std::optional<MldQuery> parse_mld_query(const IpPacket& packet);

// Version 1 takes a frame for each group.
void add_mld_reports(FrameSink& sink, Port port, const MacAddress& from, std::span<const IpAddress> groups,
                     bool in_version_1 = false);

}  // namespace perch::wire
