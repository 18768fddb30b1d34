#pragma once

// What the packet path changes. None of it is journalled, and nothing that is journalled may depend on it;
// followers are sent it whole from time to time.

#include <vector>

#include <boost/container/flat_map.hpp>

#include "base/token_bucket.h"
#include "forwarding/drop.h"

namespace perch::forwarding {

struct Traffic {
  uint64_t packets = 0;
  uint64_t bytes = 0;  // of Ethernet frames

  void count(size_t size) {
    ++packets;
    bytes += size;
  }
};

using DropCounts = boost::container::flat_map<Drop, uint64_t>;

// What a circuit may ask of the control plane.
struct ControlBuckets {
  TokenBucket frames;
  TokenBucket strangers;    // frames from senders that the config does not name
  TokenBucket resolutions;  // of neighbours on the circuit
};

struct CircuitMeters {
  Traffic received;
  Traffic sent;
  TokenBucket policer;
  DropCounts drops;        // of what it received
  ControlBuckets control;  // its guaranteed share
};

struct Meters {
  std::vector<CircuitMeters> circuits;  // beside Interfaces::all()
  uint64_t forwarded = 0;
  DropCounts drops;  // of all circuits, past ones too

  TokenBucket data;

  // What the customer's circuits borrow from. The core circuit has a whole limit to itself.
  ControlBuckets control;

  // Path MTU discovery keeps working while other errors are being limited.
  TokenBucket errors;
  TokenBucket too_big_errors;
  TokenBucket echoes;
  TokenBucket probes;  // from other PEs
};

}  // namespace perch::forwarding
