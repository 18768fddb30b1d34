#include "cli/configuring/first_names.h"

#include "config/route_targets.h"
#include "config/tenant_lists.h"

namespace perch::cli {
namespace {

using Names = std::set<std::string>;

// By first name.
Names tenants_with_customers(const Json& identities) {
  Names tenants;
  const auto customers = identities.find("customers");
  if (customers == identities.end() || !customers->is_array()) return tenants;
  for (const Json& customer : *customers)
    tenants.insert(customer.value("tenant", customer.value("name", "")));
  return tenants;
}

// A backup has first names, and brings the present ones itself.
Names tenants_named_in(const config::Document& document) {
  Names named;
  if (document.backup) return named;
  if (document.site) config::add_tenants_named(document.site->shared, named);
  for (const config::Customer& customer : document.customers) config::add_tenants_named(customer, named);
  named.erase("*");
  named.erase("");
  return named;
}

// As one may that was written past `perch`, or before the renaming.
void find_lists_that_miss(const std::string& first, const std::string& present, const Identities& fleet,
                          std::set<std::string>& found) {
  for (const auto& [site, identities] : fleet) {
    const auto lists = identities.find("tenant_lists");
    if (lists == identities.end()) continue;
    for (const std::vector<std::string> list : *lists) {
      if (!config::names_customer(list, present) || config::names_customer(list, first)) continue;
      found.insert(
          fmt::format("a `with` or `tenants` in {0} misses tenant {1}, whose routes carry the name {2}; add "
                      "{2} to it",
                      site, present, first));
    }
  }
}

}  // namespace

config::TenantNames names_in(const Json& identities) {
  return config::TenantNames(identities.value("tenant_names", config::TenantNames::Table()));
}

bool names_a_newcomer(const config::Document& document, const Json& identities) {
  if (document.backup || !identities.contains("tenant_lists")) return false;
  const config::TenantNames names = names_in(identities);
  const auto stored = names.stored(document);
  if (!stored) return false;  // the site will say what is wrong
  const Names own = tenants_with_customers(identities);
  const auto is_foreign = [&](const std::string& name) {
    return !name.empty() && name != "*" && !own.contains(name) && !names.table().contains(name);
  };
  config::TenantLists lists;
  if (stored->site) config::add_tenant_lists(stored->site->shared, lists);
  for (const config::Customer& customer : stored->customers) {
    // One that is its own tenant is compared as soon as it has a target or a prefix.
    if (is_foreign(customer.tenant)) return true;
    config::add_tenant_lists(customer, lists);
  }
  // A list that only loses a name counts too, as that may be the one which a tenant's routes carry.
  const config::TenantLists known = identities.at("tenant_lists");
  return std::ranges::any_of(lists, [&](const std::vector<std::string>& list) {
    return !known.contains(list) && std::ranges::any_of(list, is_foreign);
  });
}

config::TenantNames::Table renamings_for(const config::Document& document, const std::string& site,
                                         const Identities& fleet) {
  const Names named = tenants_named_in(document);
  const Names own = tenants_with_customers(fleet.at(site));
  const config::TenantNames known = names_in(fleet.at(site));
  config::TenantNames::Table needed;
  for (const auto& [other, identities] : fleet) {
    const config::TenantNames theirs = names_in(identities);
    if (other == site || theirs.empty()) continue;
    for (const std::string& first : tenants_with_customers(identities)) {
      const std::string& present = theirs.present(first);
      if (present == first || known.present(first) == present || own.contains(known.first(present))) continue;
      const auto tells_them_apart = [&](const std::string& name) {
        return config::names_customer({name}, present) && !config::names_customer({name}, first);
      };
      // The site then refuses it: a newcomer under the former name would be taken for that tenant.
      const auto takes_former_name = [&](const config::Customer& customer) {
        return !document.backup && customer.tenant_or_name() == first && !own.contains(first);
      };
      if (std::ranges::any_of(named, tells_them_apart) ||
          std::ranges::any_of(document.customers, takes_former_name))
        needed[first] = present;
    }
  }
  return needed;
}

std::optional<std::string> first_name_elsewhere(const std::string& name, const std::string& site,
                                                const Identities& fleet) {
  std::optional<std::string> found;
  for (const auto& [other, identities] : fleet) {
    const config::TenantNames theirs = names_in(identities);
    const std::string& first = theirs.first(name);
    if (other == site || theirs.present(first) != name || !tenants_with_customers(identities).contains(first))
      continue;
    // If they disagree, one that has been renamed is the older tenant.
    if (!found || first != name) found = first;
  }
  return found;
}

std::optional<std::string> find_site_that_misses_merger(const std::string& from, const std::string& to,
                                                        const std::string& site, const Identities& fleet) {
  const config::TenantNames names = names_in(fleet.at(site));
  const Names own = tenants_with_customers(fleet.at(site));
  const std::string& tenant = names.first(from);
  std::optional<std::string> bearer = first_name_elsewhere(to, site, fleet);
  if (!bearer && own.contains(names.first(to))) bearer = names.first(to);
  if (!bearer || !own.contains(tenant)) return std::nullopt;
  for (const auto& [other, identities] : fleet) {
    if (other == site) continue;
    for (const std::vector<std::string>& list : identities.value("tenant_lists", config::TenantLists())) {
      if (config::names_customer(list, tenant) && !config::names_customer(list, *bearer)) return other;
    }
  }
  return std::nullopt;
}

std::string first_names_argument(const config::TenantNames::Table& table) {
  std::string text;
  for (const auto& [first, present] : table)
    text += fmt::format("{}{}:{}", text.empty() ? "" : ",", present, first);
  return text;
}

void find_namesakes(const Identities& fleet, std::set<std::string>& found) {
  std::map<std::string, std::pair<std::string, std::string>> bearers;  // a site and a first name, by name
  config::TenantNames::Table renamed;
  for (const auto& [site, identities] : fleet) {
    const config::TenantNames names = names_in(identities);
    for (const std::string& first : tenants_with_customers(identities)) {
      const std::string& name = names.present(first);
      if (name != first) renamed[first] = name;
      const auto& [other, others_first] = bearers.try_emplace(name, site, first).first->second;
      if (others_first == first) continue;
      found.insert(
          fmt::format("tenant {0} was first called {1} in {2}, but {3} in {4}; if they are one party, run: "
                      "perch --site {5} "
                      "rename-tenant {0} {0}",
                      name, others_first, other, first, site, first == name ? site : other));
    }
  }
  for (const auto& [first, present] : renamed) find_lists_that_miss(first, present, fleet, found);
}

}  // namespace perch::cli
