#include "config/tenant_lists.h"

namespace perch::config {
namespace {

void add_those_of(const std::vector<Policy>& policies, TenantLists& lists) {
  for (const Policy& policy : policies) {
    for (const Term& term : policy.terms) {
      if (!term.match.tenants.empty()) lists.insert(term.match.tenants);
    }
  }
}

}  // namespace

void add_tenant_lists(const Customer& customer, TenantLists& lists) {
  for (const SharedTarget& shared : customer.vpn.shared_targets) lists.insert(shared.with);
  add_those_of(customer.policies, lists);
}

void add_tenant_lists(const Shared& shared, TenantLists& lists) { add_those_of(shared.policies, lists); }

}  // namespace perch::config
