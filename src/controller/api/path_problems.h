#pragma once

#include "controller/api/views.h"

namespace perch::controller {

// Adds the count of switches to the status, and a problem for each fault of the underlay's paths.
void add_paths(const LeaderState& leader, Json& status);

}  // namespace perch::controller
