#pragma once

// Rule 10, as a host or a standby keeps it for one customer. It grants a term's gate a lease when asked, and
// revokes the grant before its word can let another gate start.

#include <map>

#include "ownership/signal_port.h"

namespace perch::ownership {

class GivenGrants {
 public:
  // Returns whether it has granted the lease.
  bool on_request(const SignalPort& port, const Process& gate, const LeaseRequest& request);

  // The gate of `term` gets no further lease from this node. Returns when the last will have run out.
  Time revoke(const SignalPort& port, Epoch term);

  // The same for a LeaveAck to `receiver`, and returns its `granted`. A gate does not wait for its own lease.
  Duration revoke_for(Time now, const SignalPort& port, Epoch term, const Process& receiver);

  // The gate of `term` has left it, and forwards until `ends_at` at most. So nothing needs to be revoked,
  // which would make it ask again for all its other customers.
  void note_end(Epoch term, Time ends_at);

  // The term `started` has started, so the leases of all before it are over.
  void forget_below(Epoch started);

 private:
  struct Grant {
    Incarnation gate{};
    uint32_t generation = 0;
    Time ends_at = kNever;
  };

  std::map<Epoch, Grant> grants_;
  Epoch started_{};
};

}  // namespace perch::ownership
