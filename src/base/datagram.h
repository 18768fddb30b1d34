#pragma once

#include "base/address.h"

namespace perch {

struct Datagram {
  // Enough to share out a bonded link or the next hops of a route. Each costs a system call for each batch.
  static constexpr size_t kFlowPorts = 16;

  Endpoint peer;  // where it came from, or is going
  Bytes bytes;
  uint8_t traffic_class = 0;  // the DSCP and ECN fields of its IP header

  // From 1 to kFlowPorts: the source port of its flow. It may overtake those of other flows. Zero is the
  // socket's own port, and such a datagram keeps its place among all others.
  uint8_t flow_port = 0;

  static constexpr uint8_t flow_port_for(uint64_t hash) {
    return static_cast<uint8_t>(1 + hash % kFlowPorts);
  }
};

}  // namespace perch
