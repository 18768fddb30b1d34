#pragma once

// The times for which this I/O node forwarded nothing because it did not run, or was cut off from all. Nobody
// else can know them: to the leader, a stall looks like a partition beyond which customers were served.

#include <functional>
#include <map>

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

  // Whenever a customer's state may have changed. `is_cut_off` says that its gate has neither a lease nor an
  // owner.
  bool note(Time now, CustomerId customer, bool is_cut_off);
  void forget(CustomerId customer) { cut_off_since_.erase(customer); }

  // Adds those that have not been reported.
  void report(Time now, proto::Report& report);

 private:
  struct Stall {
    Time from{};
    Time to{};
    std::vector<CustomerId> customers;
    bool was_cut_off = false;
  };

  void add(Stall stall);

  std::map<CustomerId, Time> cut_off_since_;
  std::vector<Stall> unreported_;
};

}  // namespace perch::io
