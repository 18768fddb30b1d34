#pragma once

// How long customers' packets waited at this gate, or went to a host that was not there.

#include "base/metrics.h"
#include "node/fabric.h"
#include "ownership/gate_fsm.h"

namespace perch::io {

class Interruptions {
 public:
  // What was last seen of one customer's steering.
  struct Seen {
    std::optional<Time> held_since;
    Incarnation owner{};
    Incarnation forwarder{};  // the owner, or its stand-in
    bool has_stand_in = false;
  };

  // Call while the fabric still watches the hosts in `seen`.
  void note(Time now, CustomerId customer, const ownership::Steering& steering, const node::Fabric& fabric,
            Seen& seen);

  [[nodiscard]] uint64_t stand_ins() const { return stand_ins_; }
  void measure(Metrics& metrics) const;

 private:
  void note_stand_in(Time now, CustomerId customer, const ownership::Steering& steering);

  Histogram pauses_;
  Histogram until_forwarding_;
  Histogram until_routing_;
  uint64_t stand_ins_ = 0;
  Time next_log_at_{};
};

}  // namespace perch::io
