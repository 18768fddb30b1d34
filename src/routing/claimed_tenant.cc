#include "routing/claimed_tenant.h"

#include "config/asbrs.h"

namespace perch::routing {

Policy::Terms narrow_import(const Policy& policy, Family family, const Attributes& attributes,
                            std::optional<config::Validity> validity, const Via& via, Protocol learned_by) {
  const std::string& tenant = via.tenant_mark->tenant;
  Policy::Terms as_claimed = policy.narrow(family, attributes, validity, tenant, learned_by);
  if (tenant.empty() || !config::is_from_asbr(via.rd)) return as_claimed;

  const Policy::Terms as_nobody = policy.narrow(family, attributes, validity, {}, learned_by);
  Policy::Terms terms;
  std::ranges::set_union(as_claimed, as_nobody, std::back_inserter(terms));
  // A list ends at a term that decides for every prefix, and if that accepts, objects to no later one.
  const auto allows = [&](const Policy::Terms& narrowed, uint16_t term) {
    return std::ranges::binary_search(narrowed, term) ||
           (policy.accepts(narrowed) && term > narrowed.back() &&
            !policy.depends_on_prefix({narrowed.back()}));
  };
  const auto grants_by_one_name = [&](uint16_t term) {
    return !policy.rejecting_term({term}) && !(allows(as_claimed, term) && allows(as_nobody, term));
  };
  terms.erase(std::remove_if(terms.begin(), terms.end(), grants_by_one_name), terms.end());
  return terms;
}

}  // namespace perch::routing
