#pragma once

// `perch rename-tenant`. It changes only what a tenant is called (config/tenant_names.h), unless the new name
// is another tenant's: then the customers pass to that one.

#include "controller/catalog/catalog.h"

namespace perch::controller {

// By present name, the first name that a tenant has in the other sites. Only a client can know.
using FirstNames = std::map<std::string, std::string>;

// What the site must come to call its tenants, to agree with those. Fails if it has one of the names for
// another tenant already.
Result<config::TenantNames::Table> names_to_adopt(const config::TenantNames& names,
                                                  const FirstNames& elsewhere);

// Whether the tenant has a customer, or is named in a list.
bool knows_tenant(const Cell& cell, const std::string& name);

Result<Edit> renaming_of(const Cell& cell, const History& history, const std::string& from,
                         const std::string& to, const FirstNames& elsewhere);

}  // namespace perch::controller
