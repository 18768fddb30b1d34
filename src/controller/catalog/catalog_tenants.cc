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
  if (before.tenant_or_name() == after.tenant_or_name() || edit.renames_tenant) return true;
  return edit.document->backup && before.identity == after.identity &&
         history_.was_renamed({before.name, after.tenant_or_name(), before.tenant_or_name()},
                              /*exists=*/true);
}

// A deleted customer that returns under an earlier name of its tenant undoes a renaming too.
std::optional<Renaming> Catalog::renaming_in(const Edit& edit, const Change& change) const {
  const config::Customer& next = change.record->config;
  const std::string& tenant = next.tenant_or_name();
  if (change.before != nullptr) {
    const std::string& former = change.before->config().tenant_or_name();
    return former != tenant ? std::optional(Renaming{next.name, former, tenant}) : std::nullopt;
  }
  const auto former = edit.document->backup ? vacated_.tenant_of_deleted(next) : std::nullopt;
  if (!former || *former == tenant || !history_.was_renamed({next.name, tenant, *former}, /*exists=*/false))
    return std::nullopt;
  return Renaming{next.name, *former, tenant};
}

// The holds bear the names that tenants have before the edit, so new customers are compared under those.
Catalog::Plan Catalog::with_names_of_holds(Plan plan, const std::vector<Renaming>& renamings) {
  std::map<std::string_view, std::string> tenants;  // by customer
  std::set<std::pair<std::string, std::string>> names;
  for (const auto& [customer, from, to] : renamings) {
    tenants[customer] = from;
    names.emplace(from, to);
  }
  for (Change& change : plan.changes) {
    if (change.before != nullptr || renamings.empty()) continue;
    change.record = std::make_shared<CustomerRecord>(*change.record);
    config::Customer& customer = change.record->config;
    if (const auto own = tenants.find(customer.name); own != tenants.end()) customer.tenant = own->second;
    for (config::SharedTarget& shared : customer.vpn.shared_targets) {
      for (const auto& [from, to] : names) {
        if (config::names_customer(shared.with, to)) shared.with.push_back(from);
      }
    }
  }
  return plan;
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

// What a tenant's deleted customers have given up follows its name, unless that is still in use, as when a
// merger is undone.
void Catalog::rename_holds(const std::vector<Renaming>& renamings) {
  if (renamings.empty()) return;
  std::map<std::string, std::string> ended;
  for (const auto& [customer, from, to] : renamings) {
    vacated_.rename(customer, from, to);
    ended.emplace(from, to);
  }
  for (const auto& [name, id] : cell_.ids) ended.erase(cell_.customers.at(id).config().tenant_or_name());
  vacated_.rename(ended);
  vacated_.review_heirs();
}

}  // namespace perch::controller
