#pragma once

// What is known neither to work nor to be broken. A router that is switched off leaves the same lack of
// evidence as a faulty switch, so this changes no verdict and holds no drain up.

#include "controller/api/views.h"
#include "controller/site/well_customers.h"

namespace perch::controller {

void add_untested(const LeaderState& leader, const WellCustomers& well, Json& status);

// For the drain of an I/O node: the switches that may still send to it.
Json untested_switches_view(const LeaderState& leader, const Node& drained);

}  // namespace perch::controller
