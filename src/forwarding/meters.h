#pragma once

// What the packet path changes. None of it is journalled, and nothing that is journalled may depend on it;
// followers are sent it whole from time to time. The counts here are for the host's metrics: those of
// `perch show circuits` are kept by the gate (io/datapath/circuit_counters.h).

#include <vector>

#include <boost/container/flat_map.hpp>

#include "base/token_bucket.h"
#include "forwarding/drop.h"
#include "forwarding/policer.h"
#include "wire/frame.h"

namespace perch::forwarding {

using DropCounts = boost::container::flat_map<Drop, uint64_t>;

// What a circuit may ask of the control plane.
struct ControlBuckets {
  TokenBucket frames;
  TokenBucket strangers;    // frames from senders that the config does not name
  TokenBucket resolutions;  // of neighbours on the circuit
};

struct CircuitMeters {
  std::array<Policer, 2> policers;  // by Direction
  ControlBuckets control;           // its guaranteed share
};

struct Meters {
  void count_drop(Vni circuit, Drop reason, wire::FrameSink& gate) {
    ++drops[reason];
    gate.add_verdict(circuit, static_cast<wire::Verdict>(reason));
  }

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
  TokenBucket dhcp_requests;
};

}  // namespace perch::forwarding
