#pragma once

// The leader's lease to each I/O node, under which a gate forwards when its hosts cannot vouch for it (rule
// 12 of docs/ownership.md).
//
// A renewal says: of the customers that this stream has assigned to you, none has a later term than you have
// been sent. So the next gate has to wait only for the renewals that were sent before its term was committed.

#include "controller/site/cell.h"

namespace perch::controller {

// Adds a renewal to `lead`, if the node may have one.
void renew_lease(Cell& cell, const std::string& io_node, runtime::StreamId stream, proto::Lead& lead);

// The customer's record has been committed. An I/O node that lacks its term gets no renewal meanwhile.
void suspend_leases(Cell& cell, const Customer& customer);

void add_earlier_leases(const Cell& cell, const Term& term, proto::Assign& assign);

}  // namespace perch::controller
