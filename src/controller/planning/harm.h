#pragma once

// Finds that a customer is down or has lost a spare member, and has that recorded in an incident.

#include "controller/site/cell.h"

namespace perch::controller {

void note_harm(Cell& cell, Customer& customer, bool is_served);

// A copy of the incidents that also has the customers whose gate and owner are silent, if there are any. That
// is shown but not recorded, as the two may be serving beyond a partition.
std::optional<Incidents> with_presumed_outages(const Cell& cell);

// `next` has the members of a term that is being proposed, if any.
void note_lost_spares(Cell& cell, Customer& customer, const Members* next);

}  // namespace perch::controller
