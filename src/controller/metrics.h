#pragma once

#include "base/metrics.h"
#include "controller/leader.h"

namespace perch::controller {

// The figures of the whole site, which only its leader has.
void measure_site(const Leader& leader, Metrics& metrics);

}  // namespace perch::controller
