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
constexpr char kNoChange[] = "no change";  // comes last

std::string customer(const std::string& name) { return "customer " + name; }

Scope of_site() { return {{kSite}, {kSomeConfig}, {kAllConfig}}; }
Scope of_customers(Subjects named) { return {std::move(named), {kSomeConfig}, {kAllConfig, kEveryCustomer}}; }

Scope of_apply(const Request& request) {
  if (!request.parsed->document) return {};  // it will be refused
  const config::Document& document = *request.parsed->document;
  if (document.customers.empty()) return document.site ? of_site() : Scope{};
  Scope scope = of_customers(document.site ? Subjects{kSite} : Subjects{});
  const auto prune = request.query.find("prune");
  const bool prunes = prune != request.query.end() && prune->second == "true";
  for (const config::Customer& each : document.customers)
    (prunes ? scope.noted : scope.named).push_back(customer(each.name));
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
  return {.named = {subjects.begin(), subjects.end()}};
}

Scope only(std::string subject) { return {.named = {std::move(subject)}}; }

}  // namespace

// The next leader may be of the last release, which looks only for the names and for kSomeConfig.
Subjects Scope::in_receipt(bool changed_config) const {
  Subjects subjects = changed_config ? if_changed : Subjects{};
  subjects.insert(subjects.end(), named.begin(), named.end());
  subjects.insert(subjects.end(), noted.begin(), noted.end());
  if (!changed_config && !if_changed.empty()) subjects.insert(subjects.end(), {kSomeConfig, kNoChange});
  return subjects;
}

bool overtakes_by(const Subjects& of_receipt, const std::string& subject) {
  return subject != kNoChange && (subject != kSomeConfig || of_receipt.back() != kNoChange);
}

Scope scope_of(const Request& request) {
  std::vector<std::string> parts = absl::StrSplit(request.path, '/');
  parts.resize(5);  // "", "v1", and up to three more
  const std::string& kind = parts[2];
  const std::string& name = parts[3];
  const std::string& verb = parts[4];
  if (kind == "apply") return of_apply(request);
  if (kind == "rollback" || kind == "restore")
    return {.named = {kAllConfig}, .if_changed = {kSomeConfig}, .crossed_by = {kSomeConfig, kConfirmation}};
  if (kind == "confirm")
    return {.if_changed = {kAllConfig, kSomeConfig}, .crossed_by = {kSomeConfig}, .noted = {kConfirmation}};
  if (kind == "site") return of_site();
  if (kind == "customers" && (verb.empty() || verb == "disable" || verb == "enable"))
    return config::is_border_name(name) ? of_site() : of_customers({customer(name)});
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

Subjects undone_by(const RevisionRecord& revision) {
  Subjects subjects;
  for (const auto* names : {&revision.created, &revision.changed, &revision.deleted})
    std::ranges::transform(*names, std::back_inserter(subjects), customer);
  if (!subjects.empty()) subjects.emplace_back(kEveryCustomer);
  if (revision.site != "unchanged") subjects.emplace_back(kSite);
  return subjects;
}

}  // namespace perch::controller
