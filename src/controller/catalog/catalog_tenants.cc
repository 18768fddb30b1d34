// The part of Catalog that keeps one party's customer, label and tokens from the next.

#include "config/internet.h"
#include "controller/catalog/catalog.h"

namespace perch::controller {
namespace {

// A circuit that is shut down may have been prepared for the next party, so it counts only if all are.
bool keeps_a_circuit(const config::Customer& before, const config::Customer& after) {
  const bool are_all_down = std::ranges::all_of(before.circuits, &config::Circuit::shutdown);
  std::set<Vni> own;
  for (const config::Circuit& circuit : before.circuits) {
    if (are_all_down || !circuit.shutdown) own.insert(circuit.vni);
  }
  return own.empty() ||
         std::ranges::any_of(after.circuits, [&](const auto& circuit) { return own.contains(circuit.vni); });
}

}  // namespace

bool Catalog::Change::is_sale() const {
  return replaced != nullptr && replaced->config().tenant_or_name() != record->config.tenant_or_name();
}

// Whether the packets that are still sent to the other tenant would come there.
bool Catalog::Change::meets_replaced(Ipv4Address address, config::Label label) const {
  if (!is_sale()) return false;
  const config::Identity& former = replaced->config().identity;
  return former.address == address && (former.label == label || former.label == config::public_label(label));
}

bool Catalog::is_same_party(const Edit& edit, const config::Customer& before,
                            const config::Customer& after) const {
  if (before.tenant_or_name() == after.tenant_or_name() || edit.merges_tenants) return true;
  return edit.document->backup && before.identity == after.identity &&
         history_.has_merged({before.name, after.tenant_or_name(), before.tenant_or_name()});
}

void Catalog::plan_names(const Edit& edit, Plan& plan) const {
  plan.names = cell_.tenant_names;
  for (const auto& [tenant, name] : edit.names) {
    const std::string& former = cell_.tenant_names->present(tenant);
    if (former != name) plan.new_names.push_back({tenant, former, name});
  }
  if (!plan.new_names.empty())
    plan.names = std::make_shared<config::TenantNames>(plan.names->with(edit.names));
}

std::optional<config::Problem> Catalog::check_names(const Plan& plan) const {
  const config::TenantNames& names = *plan.names;
  const bool has_news = !plan.new_names.empty();
  if (auto problem = has_news ? names.check() : std::nullopt) return problem;
  if (auto problem = has_news || plan.changes_site ? names.check(plan.site->shared) : std::nullopt)
    return problem->under("site.shared");
  for (const Change& change : plan.changes) {
    if (const auto problem = names.check(change.record->config)) return change.locate(*problem);
  }
  if (!has_news) return std::nullopt;
  const std::set<const Customer*> edited = plan.edited();
  for (const auto& [name, id] : cell_.ids) {
    const Customer& customer = cell_.customers.at(id);
    if (const auto problem = edited.contains(&customer) ? std::nullopt : names.check(customer.config()))
      return config::Problem{"", to_string(problem->under(name))};
  }
  return std::nullopt;
}

// Nobody can edit what a rollback or a restore brings back, so there the new customer is given another label.
std::optional<config::Problem> Catalog::part_labels(Change& change, bool returns) {
  config::Identity& identity = change.record->config.identity;
  if (!identity.address || !identity.label || !change.meets_replaced(*identity.address, *identity.label))
    return std::nullopt;
  if (!returns)
    return config::Problem{"identity.label", "goes to no other tenant; give another label, or none"};
  identity.label.reset();
  return std::nullopt;
}

std::vector<std::string> Catalog::revoke_tokens(const Edit& edit, const Plan& plan) {
  std::set<CustomerId> vacated;
  for (const Change& change : plan.changes) {
    if (change.before != nullptr && !keeps_a_circuit(change.before->config(), change.record->config))
      vacated.insert(change.id);
  }
  std::set<CustomerId> deleted;
  for (const Customer* customer : plan.deletions) deleted.insert(customer->id);
  if (!deleted.empty()) revoke_tokens_(deleted, edit.dry_run);
  std::vector<std::string> names;
  if (vacated.empty() || edit.keeps_tokens) return names;
  for (const CustomerId id : revoke_tokens_(vacated, edit.dry_run))
    names.push_back(cell_.customers.at(id).name());
  return names;
}

}  // namespace perch::controller
