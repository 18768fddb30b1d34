#pragma once

#include "controller/api/views.h"

namespace perch::controller {

// Names the hosts that none of the site's RPKI caches serves.
void add_rpki_problems(const Cell& cell, Json& problems);

}  // namespace perch::controller
