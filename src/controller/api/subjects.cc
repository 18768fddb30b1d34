#include "controller/api/subjects.h"

#include <absl/strings/str_split.h>

#include "controller/api/handlers.h"

namespace perch::controller {
namespace {

constexpr char kAllConfig[] = "the whole config";
constexpr char kSomeConfig[] = "the config";
constexpr char kSite[] = "the site";
constexpr char kEveryCustomer[] = "every customer";
constexpr char kConfirmation[] = "a confirmation";

std::string customer(const std::string& name) { return "customer " + name; }

Scope of_config(Subjects named, Subjects crossed_by) {
  Subjects listed{kSomeConfig};
  listed.insert(listed.end(), named.begin(), named.end());
  return {std::move(named), {kSomeConfig}, std::move(crossed_by), {}, std::move(listed)};
}

Scope of_site() { return of_config({kSite}, {kAllConfig}); }
Scope of_customers(Subjects named) { return of_config(std::move(named), {kAllConfig, kEveryCustomer}); }

// Its peers are in the site's config, but a receipt of 0.2.0 names it as a customer.
Scope of_border(const std::string& name) {
  Scope scope = of_config({customer(name)}, {kAllConfig});
  scope.named.emplace_back(kSite);
  return scope;
}

Scope of_apply(const Request& request) {
  if (!request.parsed->document) return {};  // it will be refused
  const config::Document& document = *request.parsed->document;
  if (document.customers.empty()) return document.site ? of_site() : Scope{.listed = {kSomeConfig}};
  Scope scope = of_customers(document.site ? Subjects{kSite} : Subjects{});
  const auto prune = request.query.find("prune");
  const bool prunes = prune != request.query.end() && prune->second == "true";
  for (const config::Customer& each : document.customers) {
    (prunes ? scope.noted : scope.named).push_back(customer(each.name));
    scope.listed.push_back(customer(each.name));
  }
  if (prunes) {
    scope.named.emplace_back(kEveryCustomer);
    scope.crossed_by.emplace_back(kSomeConfig);
  }
  return scope;
}

// From a body that may be anything: its handler has not seen it yet.
Scope named_in(const Request& request, const char* key, const std::string& kind) {
  const auto body = object_in(request);
  std::set<std::string> subjects;  // each once, or a few requests could push out all other receipts
  for (const Json& name : body ? body->value(key, Json()) : Json()) {
    if (name.is_string()) subjects.insert(kind + " " + name.get<std::string>());
  }
  return {.named = {subjects.begin(), subjects.end()}, .listed = {subjects.begin(), subjects.end()}};
}

Scope only(const std::string& subject) { return {.named = {subject}, .listed = {subject}}; }

}  // namespace

// Only the differences from `listed` are stored, since an apply may name every customer.
void Scope::write_to(ReceiptRecord& receipt, bool changed_config) const {
  std::set<std::string> overtaking(named.begin(), named.end());
  overtaking.insert(noted.begin(), noted.end());
  if (changed_config) overtaking.insert(if_changed.begin(), if_changed.end());
  const std::set<std::string> sorted(listed.begin(), listed.end());
  receipt.subjects = listed;
  std::ranges::set_difference(overtaking, sorted, std::back_inserter(receipt.further_subjects));
  std::ranges::set_difference(sorted, overtaking, std::back_inserter(receipt.spared_subjects));
}

Subjects overtaking_subjects(const ReceiptRecord& receipt) {
  Subjects subjects = receipt.subjects;
  for (const std::string& spared : receipt.spared_subjects) std::erase(subjects, spared);
  subjects.insert(subjects.end(), receipt.further_subjects.begin(), receipt.further_subjects.end());
  // It is taken from the answer, so that the receipts of earlier releases have it too.
  if (receipt.answer.find("awaited") == std::string::npos) return subjects;
  const Json answer = Json::parse(receipt.answer, nullptr, /*allow_exceptions=*/false);
  if (answer.contains("confirmation") && answer.contains("revision") &&
      answer["revision"].is_number_unsigned())
    subjects.push_back(trial_subject(Revision{answer["revision"].get<uint64_t>()}));
  return subjects;
}

Scope scope_of(const Request& request) {
  std::vector<std::string> parts = absl::StrSplit(request.path, '/');
  parts.resize(5);  // "", "v1", and up to three more
  const std::string& kind = parts[2];
  const std::string& name = parts[3];
  const std::string& verb = parts[4];
  if (kind == "apply") return of_apply(request);
  if (kind == "rollback") {
    if (Subjects named = named_in(request, "customer", "customer").named; !named.empty())
      return of_customers(std::move(named));
    // It is about what that revision has changed, which only its handler knows.
    if (const auto body = object_in(request); body && body->contains("only"))
      return {.if_changed = {kSomeConfig}, .crossed_by = {kAllConfig}, .listed = {kAllConfig, kSomeConfig}};
  }
  if (kind == "rollback" || kind == "restore" || kind == "tenants" || kind == "borders") {
    return {.named = {kAllConfig},
            .if_changed = {kSomeConfig},
            .crossed_by = {kSomeConfig, kConfirmation},
            .listed = {kAllConfig, kSomeConfig}};
  }
  // A late confirmation can undo nothing. Its handler sees to it that it keeps no later trial.
  if (kind == "confirm")
    return {.if_changed = {kSomeConfig}, .noted = {kConfirmation}, .listed = {kAllConfig, kSomeConfig}};
  if (kind == "site") return of_site();
  if (kind == "customers" && (verb.empty() || verb == "disable" || verb == "enable"))
    return config::is_border_name(name) ? of_border(name) : of_customers({customer(name)});
  if (kind == "customers" && verb == "clear") return named_in(request, "peer", name + "'s peer");
  if (kind == "customers" && (verb == "move" || verb == "pardon"))
    return only(fmt::format("the {} of {}", verb, name));
  if (kind == "nodes") return only("node " + name);
  if (kind == "tokens") return name.empty() ? named_in(request, "name", "token") : only("token " + name);
  if (kind == "patch") return only("the patch");
  if (kind == "drain" || kind == "undrain" || kind == "refill" || kind == "fence")
    return named_in(request, "nodes", "node");
  return only(kEverything);
}

Subjects subjects_of(const RevisionRecord& revision) {
  Subjects subjects;
  for (const auto* names : {&revision.created, &revision.changed, &revision.deleted})
    std::ranges::transform(*names, std::back_inserter(subjects), customer);
  if (revision.site != "unchanged") subjects.emplace_back(kSite);
  return subjects;
}

std::string trial_subject(Revision trial) { return fmt::format("the trial of revision {}", raw(trial)); }

Subjects undone_by(const RevisionRecord& revision) {
  Subjects subjects = subjects_of(revision);
  if (!subjects.empty() && subjects.front() != kSite) subjects.emplace_back(kEveryCustomer);
  return subjects;
}

}  // namespace perch::controller
