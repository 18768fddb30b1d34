#pragma once

// While a customer has no host, its gate amends the table itself: it removes the routes that the config has
// taken away, and resolves neighbours. No owner can go on from an amended table. A replacement overlays it as
// it would have anyway, and a host that returns sends a whole one.

#include "io/customer.h"

namespace perch::io {

// A host that is only silent may return, and its whole table would lack any last routes.
inline bool may_amend_table(const Customer& customer) {
  const ReceivedTable& table = customer.table;
  if (!table.stream || !customer.vrf || !customer.vrf->is_usable()) return false;
  if (table.is_overlaid && !table.stream->is_amended)
    return customer.gate.all_hosts_are(ownership::Liveness::refused);
  return (table.is_overlaid || table.is_complete()) &&
         customer.gate.all_hosts_are(ownership::Liveness::long_down);
}

// Before each amendment.
inline void mark_table_amended(Customer& customer) {
  ReceivedTable& table = customer.table;
  if (std::exchange(table.stream->is_amended, true)) return;
  table.stream->waiting.clear();
  table.may_be_resumed = false;
  table.is_overlaid = true;
  table.last_routes_checked = {};
  customer.vrf->begin_overlay();
}

}  // namespace perch::io
