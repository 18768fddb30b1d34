#pragma once

#include "wire/fabric.h"

namespace perch::sim {

// Calls `visit` with the header and each record of a datagram that a node has sent on the fabric.
void for_each_record(Bytes datagram, auto visit) {
  Reader in(datagram);
  const wire::FabricHeader header = wire::read_fabric_header(in).value();
  while (header.has_records() && wire::has_entries(in)) visit(header, wire::read_record(in).value());
}

}  // namespace perch::sim
