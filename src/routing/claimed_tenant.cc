#include "routing/claimed_tenant.h"

#include "config/asbrs.h"
#include "routing/joined_terms.h"

namespace perch::routing {

Policy::Terms narrow_import(const Policy& policy, Family family, const Attributes& attributes,
                            std::optional<config::Validity> validity, const Via& via, Protocol learned_by) {
  const std::string& tenant = via.tenant_mark->tenant;
  Policy::Terms terms = policy.narrow(family, attributes, validity, tenant, learned_by);
  if (tenant.empty() || !config::is_from_asbr(via.rd)) return terms;

  const Policy::Terms as_nobody = policy.narrow(family, attributes, validity, {}, learned_by);
  if (as_nobody == terms) return terms;
  terms.push_back(kAndThen);
  terms.insert(terms.end(), as_nobody.begin(), as_nobody.end());
  return terms;
}

}  // namespace perch::routing
