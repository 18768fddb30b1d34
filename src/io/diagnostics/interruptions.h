#pragma once

// How long customers' packets waited at this gate, or went to a host that was not there.

#include "base/metrics.h"
#include "node/fabric.h"
#include "node/longest_pauses.h"
#include "ownership/gate_fsm.h"
#include "proto/control.pb.h"

namespace perch::io {

class Interruptions {
 public:
  // What was last seen of one customer's steering.
  struct Seen {
    std::optional<Time> held_since;
    Incarnation owner{};
    bool is_in_doubt = false;
    bool has_table_stepped_in = false;  // during that doubt
  };

  // Call while the fabric still watches the hosts in `seen`.
  void note(Time now, CustomerId customer, const ownership::Steering& steering, bool has_table,
            const node::Fabric& fabric, Seen& seen);

  [[nodiscard]] uint64_t doubts() const { return doubts_; }
  void measure(Metrics& metrics) const;
  void report(Time now, proto::Report& report);

 private:
  Histogram pauses_;
  node::LongestPauses longest_pauses_;
  Time reported_at_{};
  Histogram until_forwarding_;
  Histogram until_routing_;
  uint64_t doubts_ = 0;
};

}  // namespace perch::io
