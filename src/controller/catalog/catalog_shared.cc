// The catalog's part in `site.shared`: every customer must suit it, and has its templates filled in.

#include "config/shared.h"
#include "controller/catalog/catalog.h"
#include "controller/catalog/partners_prefixes.h"

namespace perch::controller {

std::optional<config::Problem> Catalog::check_shared(const Plan& plan) const {
  config::SharedChecker checker(plan.site->shared);
  std::set<const Customer*> edited(plan.deletions.begin(), plan.deletions.end());
  for (const Change& change : plan.changes) {
    if (const auto problem = checker.check(change.record->config)) return change.locate(*problem);
    edited.insert(change.before);
  }
  if (!plan.changes_site) return std::nullopt;
  for (const auto& [name, id] : cell_.ids) {
    const Customer& customer = cell_.customers.at(id);
    if (edited.contains(&customer)) continue;
    if (const auto problem = checker.check(with_templates(customer.stored, *plan.site)->config))
      return config::Problem{"site.shared",
                             fmt::format("does not suit customer {}: {}", name, to_string(*problem))};
  }
  return std::nullopt;
}

// A service that is stored, in a backup or in the history may stay as open as it is, and no more. Its policy
// may be the site's.
std::optional<config::Problem> Catalog::check_services(const Edit& edit, const Plan& plan) const {
  if (edit.document->backup || edit.is_rollback) return std::nullopt;
  const auto check = [&](const Customer* before, const config::Customer& after) {
    const Service next{after, plan.site->shared};
    auto problem = check_partners_prefixes(next);
    if (!problem || before == nullptr) return problem;
    const Service stored{before->config(), cell_.site->shared};
    if (!check_partners_prefixes(stored)) return problem;
    return edit.renames_tenant ? std::nullopt : check_opens_no_further(stored, next);
  };
  std::set<const Customer*> edited(plan.deletions.begin(), plan.deletions.end());
  for (const Change& change : plan.changes) {
    if (const auto problem = check(change.before, change.record->config)) return change.locate(*problem);
    edited.insert(change.before);
  }
  if (!plan.changes_site) return std::nullopt;
  for (const auto& [name, id] : cell_.ids) {
    const Customer& customer = cell_.customers.at(id);
    if (const auto problem = edited.contains(&customer) ? std::nullopt : check(&customer, customer.config()))
      return config::Problem{"site.shared",
                             fmt::format("does not suit customer {}: {}", name, to_string(*problem))};
  }
  return std::nullopt;
}

// Only in memory: a new leader fills in what it reads from etcd, so a template's change writes one record.
void Catalog::refill_templates() {
  for (const auto& [name, id] : cell_.ids) {
    Customer& customer = cell_.customers.at(id);
    auto filled = with_templates(customer.stored, *cell_.site);
    if (filled == customer.stored) continue;
    customer.stored = std::move(filled);
    cell_.switches.set_customer(id, customer.config());
    cell_.to_plan.insert(id);
  }
}

Catalog::Record Catalog::with_templates(const Record& stored, const config::Site& site) {
  if (!config::uses_templates(stored->config)) return stored;
  const auto filled = std::make_shared<CustomerRecord>(*stored);
  config::fill_templates(filled->config, site.shared);
  return filled->config == stored->config ? stored : filled;
}

}  // namespace perch::controller
