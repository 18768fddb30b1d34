#pragma once

// Sessions that are down through no one customer's doing.

#include "controller/api/views.h"
#include "controller/site/well_customers.h"

namespace perch::controller {

struct SessionFault {
  std::string_view kind;
  std::string message;
  std::set<std::string> nodes;
  std::vector<std::string> customers;
};

// One for each reflector to which customers lack a session, for each gate or switch behind which most
// customers have lost all their routers, for the customers that no gateway of the core answers, for those
// whose host had no memory for a session, for those that refuse routes for their tenant, for those whose
// sessions flap, and for those whose tunnels a PE refuses.
std::vector<SessionFault> find_session_faults(const Cell& cell, const WellCustomers& well);

// The reflectors and borders to which the sandbox lacks a session; for a border, its peers.
std::vector<Ipv4Address> backbone_sessions_down(const Customer& customer, const Cell& cell);

}  // namespace perch::controller
