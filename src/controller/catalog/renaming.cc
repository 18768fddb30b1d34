#include "controller/catalog/renaming.h"

#include "config/text.h"

namespace perch::controller {

namespace {

// A list that has both names bridges the time in which another site still has the old one.
void rename(std::vector<std::string>& tenants, const std::string& from, const std::string& to) {
  if (std::ranges::count(tenants, to) == 0) std::ranges::replace(tenants, from, to);
}

void rename(std::vector<config::Policy>& policies, const std::string& from, const std::string& to) {
  for (config::Policy& policy : policies) {
    for (config::Term& term : policy.terms) rename(term.match.tenants, from, to);
  }
}

bool names(const std::vector<config::Policy>& policies, const std::string& tenant) {
  const auto names_it = [&](const config::Term& term) {
    return std::ranges::count(term.match.tenants, tenant) != 0;
  };
  return std::ranges::any_of(policies,
                             [&](const auto& policy) { return std::ranges::any_of(policy.terms, names_it); });
}

}  // namespace

Result<Edit> renaming_of(const Cell& cell, const std::string& from, const std::string& to) {
  const auto names_it = [&](const config::SharedTarget& shared) {
    return std::ranges::count(shared.with, from) != 0;
  };
  config::Document document;
  bool is_known = cell.site && names(cell.site->shared.policies, from);
  if (is_known) rename(document.site.emplace(*cell.site).shared.policies, from, to);
  for (const auto& [name, id] : cell.ids) {
    const config::Customer& stored = cell.customers.at(id).config();
    const bool is_its_own = stored.tenant_or_name() == from;
    if (!is_its_own && std::ranges::none_of(stored.vpn.shared_targets, names_it) &&
        !names(stored.policies, from))
      continue;
    is_known = true;
    if (from == to) continue;
    config::Customer& customer = document.customers.emplace_back(stored);
    if (is_its_own) customer.tenant = to;
    for (config::SharedTarget& shared : customer.vpn.shared_targets) rename(shared.with, from, to);
    rename(customer.policies, from, to);
  }
  if (!is_known) return fail("no customer has the tenant {}, or names it", config::abridged(from));
  return Edit{.document = std::make_shared<config::Document>(std::move(document)), .renames_tenant = true};
}

}  // namespace perch::controller
