#pragma once

#include "routing/state.h"

namespace perch::routing {

// Makes the table's connected and static routes those of the config, touching only what differs.
// It writes one slice of them. While any are left in `unwritten_routes`, write_local_routes() does the next.
void set_local_routes(TableState& table, const config::Customer& customer);
void write_local_routes(TableState& table);

}  // namespace perch::routing
