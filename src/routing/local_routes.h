#pragma once

#include "routing/state.h"

namespace perch::routing {

// Makes the table's connected and static routes those of the config, touching only what differs.
void set_local_routes(TableState& table, const config::Customer& customer);

}  // namespace perch::routing
