#pragma once

#include "controller/api/responses.h"

namespace perch::controller {

// Adds the gate's counters, which are a serialized proto::Counts, to the owner's page of circuits.
Json circuits_view(const std::string& owners_page, const std::string& gates_counts);

}  // namespace perch::controller
