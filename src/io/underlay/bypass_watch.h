#pragma once

// Finds the switches that send a customer's frames to another I/O node than its gate, as one does that does
// not learn, or that has missed a move.
//
// The node that gets such a stray frame cannot tell it from a flooded copy, and may not know the customer. So
// each node reports a sample of its strays, and the leader passes those on to all nodes. The gate then
// watches that port: if strays go on and no frame reaches the gate itself, the switch is bypassing it.

#include <map>

#include "base/time.h"
#include "proto/control.pb.h"
#include "wire/frame.h"

namespace perch::io {

// Of bounded size, and drawn anew for each report, so that no flood of strays hides another for long.
class StraySample {
 public:
  void note(wire::Port port, const MacAddress& destination);

  // Empties it.
  void report(proto::Report& report);

 private:
  struct Stray {
    wire::Port port;
    MacAddress destination;
  };

  std::array<std::optional<Stray>, 32> slots_;
  uint64_t salt_ = 0;
};

// For one customer, at its gate.
class BypassWatch {
 public:
  // Returns whether that port's switch is bypassing the gate.
  bool on_stray(Time now, wire::Port port);

  // Returns whether the port was being watched.
  bool on_unicast(wire::Port port) { return ports_.erase(port) > 0; }

  // Forgets the ports that have fallen silent. Returns when to call it again, or kNever if no port is left.
  Time poll(Time now);

  [[nodiscard]] std::optional<Ipv4Address> bypassing_switch() const;

 private:
  // Since the gate last had a frame from the port.
  struct Strays {
    Time first{};
    Time last{};

    [[nodiscard]] bool have_lasted() const;
  };

  std::map<wire::Port, Strays> ports_;
};

}  // namespace perch::io
