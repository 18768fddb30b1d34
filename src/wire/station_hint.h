#pragma once

// The frames by which a gate tells a sandbox what an EVPN route says of a station. Unlike the station's own
// frames, they are no sign of life.

#include "wire/ethernet.h"

namespace perch::wire {

// A locally administered group address. It is never on a wire.
inline constexpr MacAddress kHintDestination{{0x0f, 0x50, 0, 0, 0, 0}};

struct StationHint {
  MacAddress mac;
  std::optional<IpAddress> address;
  bool is_certain = false;  // or else the sandbox only asks the station
};

// One that is certain has the form of the station's own announcement. The frame's port names the leaf.
Buffer make_hint(const StationHint& hint);
std::optional<StationHint> parse_hint(const EthernetFrame& frame);

}  // namespace perch::wire
