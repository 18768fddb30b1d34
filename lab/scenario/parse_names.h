#pragma once

// Reads the names of nodes and customers, and rejects those that the scenario's fleet and groups do not have.

#include "lab/scenario/scenario.h"
#include "lab/scenario/yaml.h"

namespace perch::lab {

Selector parse_selector(const Value& value, const Scenario& scenario);
NodeName parse_host(const Value& value, const Scenario& scenario);
CustomerName parse_customer(const Value& value, const Scenario& scenario);
uint32_t parse_group_reference(const Value& value, const Scenario& scenario);  // indexes Scenario::groups
Role parse_perchd_role(const Value& value);

}  // namespace perch::lab
