#include "controller/catalog/renaming.h"

#include "config/route_targets.h"
#include "config/text.h"

namespace perch::controller {

namespace {

// A list that has both names bridges the time in which another site still has the old one.
void rename(std::vector<std::string>& tenants, const std::string& from, const std::string& to) {
  if (std::ranges::count(tenants, to) == 0) std::ranges::replace(tenants, from, to);
}

// Whether the term would cease to match that party.
bool misses(const config::Term& term, const std::string& from, const std::string& to) {
  return config::names_customer(term.match.tenants, from) && !config::names_customer(term.match.tenants, to);
}

// A pattern stands for others too, so it stays, and the new name joins it.
void rename(std::vector<config::Policy>& policies, const std::string& from, const std::string& to) {
  for (config::Policy& policy : policies) {
    for (config::Term& term : policy.terms) {
      rename(term.match.tenants, from, to);
      if (misses(term, from, to)) term.match.tenants.push_back(to);
    }
  }
}

bool has_term(const std::vector<config::Policy>& policies, const auto& holds) {
  return std::ranges::any_of(policies,
                             [&](const auto& policy) { return std::ranges::any_of(policy.terms, holds); });
}

bool names(const std::vector<config::Policy>& policies, const std::string& tenant) {
  return has_term(policies, [&](const config::Term& term) {
    return std::ranges::count(term.match.tenants, tenant) != 0;
  });
}

}  // namespace

Result<Edit> renaming_of(const Cell& cell, const std::string& from, const std::string& to) {
  const auto names_it = [&](const config::SharedTarget& shared) {
    return std::ranges::count(shared.with, from) != 0;
  };
  const auto misses_it = [&](const config::Term& term) { return misses(term, from, to); };
  config::Document document;
  bool is_known = cell.site && names(cell.site->shared.policies, from);
  if (is_known || (cell.site && has_term(cell.site->shared.policies, misses_it)))
    rename(document.site.emplace(*cell.site).shared.policies, from, to);
  for (const auto& [name, id] : cell.ids) {
    const config::Customer& stored = cell.customers.at(id).config();
    const bool is_its_own = stored.tenant_or_name() == from;
    const bool has_name = is_its_own || std::ranges::any_of(stored.vpn.shared_targets, names_it) ||
                          names(stored.policies, from);
    is_known |= has_name;
    if (from == to || (!has_name && !has_term(stored.policies, misses_it))) continue;
    config::Customer& customer = document.customers.emplace_back(stored);
    if (is_its_own) customer.tenant = to;
    for (config::SharedTarget& shared : customer.vpn.shared_targets) rename(shared.with, from, to);
    rename(customer.policies, from, to);
  }
  if (!is_known) return fail("no customer has the tenant {}, or names it", config::abridged(from));
  return Edit{.document = std::make_shared<config::Document>(std::move(document)), .renames_tenant = true};
}

}  // namespace perch::controller
