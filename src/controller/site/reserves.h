#pragma once

// Finds each customer a third host, which keeps its routes in case owner and shadow are lost together; see
// host/reserves.h. A reserve is no seat: it is not stored or charged, and no drain or move waits for it.

#include "controller/site/cell.h"

namespace perch::controller {

// Null unless the host that was chosen says that it has one. A new leader takes that for the one that it
// would choose.
const Node* reserve_holder(const Customer& customer, const Fleet& fleet);

// The customer, which is served, would be given one if a host had the room and the time.
bool lacks_reserve(const Cell& cell, const Customer& customer);

// Chooses or withdraws the reserve, and tells the hosts.
void dispatch_reserve(Cell& cell, Customer& customer);

}  // namespace perch::controller
