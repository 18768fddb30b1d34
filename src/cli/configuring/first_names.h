#pragma once

// Routes carry a tenant's first name (config/tenant_names.h), so every site must know a renamed tenant by the
// same one. Sites share no store, and `perch` tells each what it lacks.

#include "cli/configuring/collisions.h"
#include "config/tenant_names.h"

namespace perch::cli {

// Of one site, from what GET /v1/identities gives.
config::TenantNames names_in(const Json& identities);

// Whether the document says something new of a tenant that has no customer in the site, and so may have been
// renamed in another.
bool names_a_newcomer(const config::Document& document, const Json& identities);

// The other sites' renamings that `site` must know to read the document as they would.
config::TenantNames::Table renamings_for(const config::Document& document, const std::string& site,
                                         const Identities& fleet);

// The first name of the tenant that has customers under `name` in another site.
std::optional<std::string> first_name_elsewhere(const std::string& name, const std::string& site,
                                                const Identities& fleet);

// If `to` is another tenant's name: another site with a list that covers `from` and not that tenant.
std::optional<std::string> find_site_that_misses_merger(const std::string& from, const std::string& to,
                                                        const std::string& site, const Identities& fleet);

// As the API's argument `first_names`.
std::string first_names_argument(const config::TenantNames::Table& table);

// Adds a sentence for each name that is another tenant's in one site than in another, or that a list there
// takes for one.
void find_namesakes(const Identities& fleet, std::set<std::string>& found);

}  // namespace perch::cli
