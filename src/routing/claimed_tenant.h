#pragma once

// Other vendors' PEs and ASBRs pass on the communities of their customers' routers, so any such router can
// write a tenant's name, and a sandbox's mark too. It cannot choose the next hop. So a name is believed only
// if that is in a pool of sandboxes. Any other is a claim: it can keep a route out, but lets none in that
// would not get in without it.

#include "routing/import_rules.h"

namespace perch::routing {

// False if the route has no name, or the policy heeds none.
bool is_mere_claim(const ImportRules& rules, const Via& via);

// Policy::narrow() for an import policy.
Policy::Terms narrow_import(const ImportRules& rules, Family family, const Attributes& attributes,
                            std::optional<config::Validity> validity, const Via& via, Protocol learned_by);

}  // namespace perch::routing
