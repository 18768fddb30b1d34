#pragma once

#include "routing/state.h"

namespace perch::routing {

// Makes the table's connected and static routes those of the config, touching only what differs.
// It writes one slice of them. While any are left in `unwritten_routes`, write_local_routes() does the next.
void set_local_routes(TableState& table, const config::Customer& customer);
void write_local_routes(TableState& table);

// The way to an address by those routes alone, so that no BGP route can come to depend on itself.
std::optional<NextHop> resolve(const TableState& table, const IpAddress& address);

// Brings the next hop of a multihop peer's route up to date. Returns whether it has changed.
bool resolve_indirect(const TableState& table, Via& via);

void settle_aggregates(TableState& table);  // a slice

}  // namespace perch::routing
