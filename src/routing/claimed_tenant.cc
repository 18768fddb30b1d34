#include "routing/claimed_tenant.h"

#include "config/asbrs.h"
#include "routing/joined_terms.h"

namespace perch::routing {

bool is_mere_claim(const ImportRules& rules, const Via& via) {
  if (via.tenant_mark->tenant.empty() || rules.sandbox_pools.empty()) return false;
  const auto holds_next_hop = [&](const Prefix& pool) { return pool.contains(via.next_hop.address); };
  return config::is_from_asbr(via.rd) || std::ranges::none_of(rules.sandbox_pools, holds_next_hop);
}

Policy::Terms narrow_import(const ImportRules& rules, Family family, const Attributes& attributes,
                            std::optional<config::Validity> validity, const Via& via, Protocol learned_by) {
  const Policy& policy = rules.policy;
  const std::string& tenant = via.tenant_mark->tenant;
  Policy::Terms terms = policy.narrow(family, attributes, validity, tenant, learned_by);
  if (!is_mere_claim(rules, via)) return terms;

  const Policy::Terms as_nobody = policy.narrow(family, attributes, validity, {}, learned_by);
  if (as_nobody == terms) return terms;
  terms.push_back(kAndThen);
  terms.insert(terms.end(), as_nobody.begin(), as_nobody.end());
  return terms;
}

}  // namespace perch::routing
