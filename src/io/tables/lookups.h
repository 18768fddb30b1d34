#pragma once

// A replacement lacks the last routes. So while the gate has any, it tells the owner what its table says of
// each packet that the owner is to handle; see forwarding/gate_routes.h.

#include "io/customer.h"

namespace perch::io {

inline bool owes_lookups(const Customer& customer) {
  const ReceivedTable& table = customer.table;
  return table.is_overlaid && table.stream->takes_lookups && table.stream->epoch == customer.gate.epoch() &&
         customer.vrf && customer.vrf->is_usable();
}

// For a data frame that is about to be punted.
void send_lookups(Time now, node::Fabric& fabric, const Customer& customer, const wire::Frame& frame);

// A packet from the backbone is taken to come from the PE by which its source is reached.
void send_lookups(Time now, node::Fabric& fabric, const Customer& customer,
                  const fib::LookupRequest& request);

}  // namespace perch::io
