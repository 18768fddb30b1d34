#pragma once

// A route source is a part of a config that lets routes into the table, with the conditions on which it does.
// A config that has all the sources of another forbids no route that the other allowed.

#include "config/site.h"
#include "io/tables/received_table.h"

namespace perch::io {

// For each new config of the customer's. Sets `narrowed_in` if a source is gone or has changed.
void note_route_sources(ReceivedTable& table, const config::Router& config);

}  // namespace perch::io
