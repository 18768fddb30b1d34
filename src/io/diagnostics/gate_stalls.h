#pragma once

// The times for which this I/O node forwarded nothing because it did not run. Nobody else can know them: to
// the leader, a stall looks like a partition beyond which customers were served.

#include <functional>

#include "base/ids.h"
#include "base/time.h"
#include "proto/control.pb.h"

namespace perch::io {

class GateStalls {
 public:
  // The customers whose gate the node has been since that time.
  using GatesSince = std::function<std::vector<CustomerId>(Time)>;

  // For each round of work. Packets have been forwarded until `served_until`. Returns whether there is news.
  bool note(Time now, Time served_until, const GatesSince& gates_since);

  // Adds those that have not been reported.
  void report(Time now, proto::Report& report);

 private:
  struct Stall {
    Time from{};
    Time to{};
    std::vector<CustomerId> customers;
  };

  std::vector<Stall> unreported_;
};

}  // namespace perch::io
