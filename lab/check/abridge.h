#pragma once

#include "lab/check/record.h"

namespace perch::lab {

// Gives one customer of each group and site the samples of all the others' histograms; each keeps its
// maximum. Quantiles stay exact for groups, sites and steps.
void pool_histograms(Record& record, const Plan& plan);

// Shortens the evidence, and leaves every counter as it is. Of one customer's losses and resets that follow
// each other within `resolution`, only the first and the last keep their times. A loss window may grow, and
// what straddles the edge of an excuse counts as outside. But a reset between two excused ones is not judged.
void abridge(Record& record, Duration resolution);

}  // namespace perch::lab
