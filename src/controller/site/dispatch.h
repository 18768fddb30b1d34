#pragma once

// Tells the nodes what has been committed.

#include "controller/site/cell.h"

namespace perch::controller {

void send(Cell& cell, runtime::StreamId stream, const proto::FromController& message);

// Assigns the customer to every member and learner whose orders have changed, and releases every other node
// that holds it. False if some node's stream is too full; then call again later.
[[nodiscard]] bool dispatch(Cell& cell, Customer& customer);

// For a customer whose deletion has been committed.
// To each I/O node that lacks the present list.
void send_switches(Cell& cell);

void send_deletion(Cell& cell, const Node& node, CustomerId id);

}  // namespace perch::controller
