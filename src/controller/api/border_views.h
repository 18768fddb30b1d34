#pragma once

// The borders as the API shows them, apart from the customers.

#include "controller/api/session_problems.h"

namespace perch::controller {

// Each is shaped like a customer's view, with its address. `sessions` counts those to routers outside.
Json borders_view(const Cell& cell);

// One for each border that lacks sessions to its peers.
std::vector<SessionFault> find_border_faults(const Cell& cell);

// The addresses of its peers outside the site that are neither up nor disabled.
std::vector<std::string> border_peers_down(const Customer& border, const Cell& cell);

}  // namespace perch::controller
