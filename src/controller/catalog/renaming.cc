#include "controller/catalog/renaming.h"

#include "config/route_targets.h"

namespace perch::controller {
namespace {

bool names(const auto& holder, const std::string& tenant) {
  std::set<std::string> named;
  config::add_tenants_named(holder, named);
  return named.contains(tenant);
}

bool has_customer(const Cell& cell, const std::string& tenant) {
  return std::ranges::any_of(cell.ids, [&](const auto& entry) {
    return cell.customers.at(entry.second).config().tenant_or_name() == tenant;
  });
}

// The customers whose config shows that tenant.
config::Document those_that_name(const Cell& cell, const std::string& tenant) {
  config::Document document;
  for (const auto& [name, id] : cell.ids) {
    const config::Customer& stored = cell.customers.at(id).config();
    if (names(stored, tenant)) document.customers.push_back(stored);
  }
  return document;
}

// Routes of both tenants are about while the merger or its rollback takes effect, so no rewriting of a term
// would be right for all of them. Returns whose term would lose sight of the party: of the present config, or
// of what a trial would bring back.
std::optional<std::string> find_term_that_misses(const Cell& cell, const History& history,
                                                 const std::string& from, const std::string& to) {
  std::optional<std::string> found;
  const auto search = [&](const std::vector<config::Policy>& policies, const std::string& owner) {
    for (const config::Policy& policy : policies) {
      for (const config::Term& term : policy.terms) {
        const std::vector<std::string>& tenants = term.match.tenants;
        if (!found && config::names_customer(tenants, from) && !config::names_customer(tenants, to))
          found = fmt::format("policy {} of {}", policy.name, owner);
      }
    }
  };
  search(cell.site->shared.policies, "site.shared");
  for (const auto& [name, id] : cell.ids) search(cell.customers.at(id).config().policies, name);
  for (const auto& [trial, open] : history.trials()) {
    const auto undo = history.undo_to(Revision{raw(trial) - 1}, Extent::of(*history.find(trial)));
    if (!undo) continue;
    const std::string when = fmt::format(", as it was before the trial of revision {},", raw(trial));
    if (undo->site) search(undo->site->shared.policies, "site.shared" + when);
    for (const auto& [name, record] : undo->customers) {
      if (record) search(record->config.policies, name + when);
    }
  }
  return found;
}

// As in a sale, what the former tenant has given up stays its own. But its customers keep their sessions, and
// need not wait for their own targets.
Edit merger_of(const Cell& cell, const std::string& from, const std::string& to) {
  config::Document document = those_that_name(cell, from);
  for (config::Customer& customer : document.customers) {
    if (customer.tenant_or_name() == from) customer.tenant = to;
    for (config::SharedTarget& shared : customer.vpn.shared_targets) {
      if (std::ranges::count(shared.with, to) == 0) std::ranges::replace(shared.with, from, to);
    }
  }
  return {.document = std::make_shared<config::Document>(std::move(document)), .merges_tenants = true};
}

}  // namespace

Result<config::TenantNames::Table> names_to_adopt(const config::TenantNames& names,
                                                  const FirstNames& elsewhere) {
  config::TenantNames::Table adopted;
  for (const auto& [present, first] : elsewhere) {
    if (names.first(present) == first && names.present(first) == present) continue;
    if (names.first(present) != present)
      return fail("{} is here the tenant that was first called {}, and elsewhere {}", present,
                  names.first(present), first);
    if (names.present(first) != first)
      return fail("the tenant that is elsewhere called {} is here called {}; rename it here too", present,
                  names.present(first));
    adopted[first] = present;
  }
  return adopted;
}

bool knows_tenant(const Cell& cell, const std::string& name) {
  const config::TenantNames& table = *cell.tenant_names;
  const std::string& tenant = table.first(name);
  if (!cell.site || table.present(tenant) != name) return false;
  return tenant != name || names(cell.site->shared, tenant) ||
         std::ranges::any_of(cell.ids, [&](const auto& entry) {
           return names(cell.customers.at(entry.second).config(), tenant);
         });
}

Result<Edit> renaming_of(const Cell& cell, const History& history, const std::string& from,
                         const std::string& to, const FirstNames& elsewhere) {
  const config::TenantNames& table = *cell.tenant_names;
  const std::string& tenant = table.first(from);
  const auto known = elsewhere.find(to);
  const std::string& bearer = known != elsewhere.end() ? known->second : table.first(to);
  const bool is_borne = known != elsewhere.end() || bearer != to || has_customer(cell, to);
  // The catalog refuses the first name of a tenant that is called otherwise by now.
  if (bearer == tenant || !is_borne || table.present(to) != to) {
    return Edit{.document = std::make_shared<config::Document>(those_that_name(cell, tenant)),
                .names = {{tenant, to}}};
  }
  auto adopted = names_to_adopt(table, {{to, bearer}});
  if (!adopted) return adopted.error();
  if (const auto policy = find_term_that_misses(cell, history, tenant, bearer)) {
    return fail(
        "{1} is another tenant's name, so the two would merge, but {2} matches {0} and not {1}; have it "
        "name both first",
        from, to, *policy);
  }
  Edit edit = merger_of(cell, tenant, bearer);
  edit.names = *std::move(adopted);
  return edit;
}

}  // namespace perch::controller
