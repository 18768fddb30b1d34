#pragma once

// Finds that a customer is down or has lost a spare member, and has that recorded in an incident.

#include "controller/site/cell.h"

namespace perch::controller {

void note_harm(Cell& cell, Customer& customer, bool is_served);

// If its gate and owner are silent, and `incident` is that of their silence. This is shown, but not recorded.
std::optional<Time> presumed_down_since(const Cell& cell, const Customer& customer, const Incident& incident);

// `next` has the members of a term that is being proposed, if any.
void note_lost_spares(Cell& cell, Customer& customer, const Members* next);

}  // namespace perch::controller
