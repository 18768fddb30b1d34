#pragma once

// The distinct lists in `with` and `tenants`. By them `perch` tells whether a file says anything new of
// tenants.

#include <set>

#include "config/site.h"

namespace perch::config {

using TenantLists = std::set<std::vector<std::string>>;

void add_tenant_lists(const Customer& customer, TenantLists& lists);
void add_tenant_lists(const Shared& shared, TenantLists& lists);

}  // namespace perch::config
