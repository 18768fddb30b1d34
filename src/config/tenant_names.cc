#include "config/tenant_names.h"

#include <fmt/format.h>

#include "config/route_targets.h"

namespace perch::config {
namespace {

// Calls visit(list, key) for each list of tenants in a Customer or a Shared. key() makes its path.
void for_each_list(auto& holder, const auto& visit) {
  if constexpr (requires { holder.vpn; }) {
    for (size_t i = 0; i < holder.vpn.shared_targets.size(); ++i)
      visit(holder.vpn.shared_targets[i].with, [&] { return fmt::format("vpn.shared_targets[{}].with", i); });
  }
  for (size_t i = 0; i < holder.policies.size(); ++i) {
    auto& terms = holder.policies[i].terms;
    for (size_t j = 0; j < terms.size(); ++j)
      visit(terms[j].match.tenants,
            [&] { return fmt::format("policies[{}].terms[{}].match.tenants", i, j); });
  }
}

const std::string& look_up(const TenantNames::Table& table, const std::string& name) {
  const auto found = table.find(name);
  return found == table.end() ? name : found->second;
}

// A list that has both of a tenant's names stays so, as a site of an earlier release may have changed the
// name in its routes.
void translate(std::vector<std::string>& list, const TenantNames::Table& table) {
  for (std::string& name : list) {
    const auto found = table.find(name);
    if (found != table.end() && std::ranges::count(list, found->second) == 0) name = found->second;
  }
}

void add_lists(const auto& holder, std::set<std::string>& names) {
  for_each_list(holder, [&](const auto& list, const auto&) { names.insert(list.begin(), list.end()); });
}

}  // namespace

TenantNames::TenantNames(const Table& table) {
  for (const auto& [first, present] : table) {
    if (first == present) continue;
    present_[first] = present;
    first_[present] = first;
  }
}

const std::string& TenantNames::present(const std::string& first) const { return look_up(present_, first); }
const std::string& TenantNames::first(const std::string& present) const { return look_up(first_, present); }

TenantNames TenantNames::with(const Table& changes) const {
  Table table = changes;
  table.insert(present_.begin(), present_.end());
  return TenantNames(table);
}

std::optional<Problem> TenantNames::check() const {
  if (present_.size() > kMost) {
    return Problem{
        "", fmt::format("a site can have {} renamed tenants; give one that has left its first name again",
                        kMost)};
  }
  for (const auto& [first, present] : present_) {
    if (first_.at(present) != first)
      return Problem{"", fmt::format("two tenants would be called {}", present)};
    if (present_.contains(present)) {
      return Problem{"", fmt::format("{} goes to no other tenant, as the routes of {} still carry that name",
                                     present, present_.at(present))};
    }
  }
  return std::nullopt;
}

Customer TenantNames::shown(Customer customer) const {
  if (present_.contains(customer.tenant_or_name())) customer.tenant = present(customer.tenant_or_name());
  for_each_list(customer, [&](List& list, const auto&) { translate(list, present_); });
  return customer;
}

Site TenantNames::shown(Site site) const {
  for_each_list(site.shared, [&](List& list, const auto&) { translate(list, present_); });
  return site;
}

bool TenantNames::is_shown_alike(const Customer& customer, const TenantNames& other) const {
  if (this == &other) return true;
  std::set<std::string> names;
  add_tenants_named(customer, names);
  return std::ranges::all_of(names, [&](const auto& name) { return present(name) == other.present(name); });
}

Result<Document, Problem> TenantNames::stored(Document document) const {
  const auto store = [&](List& list, const auto&) {
    translate(list, first_);
    for (std::string& first : missed_by(list)) list.push_back(std::move(first));
  };
  if (document.site) for_each_list(document.site->shared, store);
  for (size_t index = 0; Customer & customer : document.customers) {
    const std::string tenant = customer.tenant_or_name();
    if (present_.contains(tenant)) {
      return Problem{
          fmt::format("customers[{}].tenant", index),
          fmt::format("{0} has been renamed; write {1}, or for another party another tenant, as the "
                      "routes of {1} still carry the name {0}",
                      tenant, present(tenant))};
    }
    if (first_.contains(tenant)) customer.tenant = first(tenant);
    for_each_list(customer, store);
    ++index;
  }
  return document;
}

// The first names of those that the list covers only by their present ones.
TenantNames::List TenantNames::missed_by(const List& list) const {
  List missed;
  if (std::ranges::count(list, "*") != 0) return missed;
  for (const std::string& entry : list) {
    const bool is_pattern = entry.ends_with('*');
    const std::string stem = entry.substr(0, entry.size() - (is_pattern ? 1 : 0));
    for (auto each = first_.lower_bound(stem); each != first_.end(); ++each) {
      const auto& [present, first] = *each;
      if (is_pattern ? !present.starts_with(stem) : present != stem) break;
      if (!names_customer(list, first) && std::ranges::count(missed, first) == 0) missed.push_back(first);
    }
  }
  return missed;
}

std::optional<Problem> TenantNames::check_lists(const auto& holder) const {
  std::optional<Problem> problem;
  if (empty()) return problem;
  for_each_list(holder, [&](const List& list, const auto& key) {
    const List missed = problem ? List() : missed_by(list);
    if (missed.empty()) return;
    problem =
        Problem{key(), fmt::format("covers the name {0} but not {1}, which would be one tenant; have it name "
                                   "both, or call that tenant something else",
                                   present(missed.front()), missed.front())};
  });
  return problem;
}

std::optional<Problem> TenantNames::check(const Customer& customer) const {
  if (const auto taken = first_.find(customer.tenant_or_name()); taken != first_.end()) {
    return Problem{"tenant", fmt::format("{} would also be the name of the tenant that was first called {}",
                                         taken->first, taken->second)};
  }
  return check_lists(customer);
}

std::optional<Problem> TenantNames::check(const Shared& shared) const { return check_lists(shared); }

void add_tenants_named(const Customer& customer, std::set<std::string>& names) {
  names.insert(customer.tenant_or_name());
  add_lists(customer, names);
}

void add_tenants_named(const Shared& shared, std::set<std::string>& names) { add_lists(shared, names); }

}  // namespace perch::config
