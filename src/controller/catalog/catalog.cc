#include "controller/catalog/catalog.h"

#include "config/secrets.h"
#include "config/shared.h"
#include "config/text.h"
#include "controller/catalog/eras.h"
#include "controller/site/dispatch.h"
#include "controller/site/usage.h"

namespace perch::controller {
namespace {

using config::Problem;

std::string path_of(size_t index) {
  return index == SIZE_MAX ? "site.borders" : fmt::format("customers[{}]", index);
}

std::optional<Problem> inherit_identity(config::Identity& identity, const config::Identity& stored) {
  std::optional<Problem> problem;
  const auto inherit = [&](auto& field, const auto& kept, const char* key) {
    if (field && field != kept) problem = Problem{key, "cannot change; delete the customer first"};
    field = kept;
  };
  inherit(identity.label, stored.label, "identity.label");
  inherit(identity.rd, stored.rd, "identity.rd");
  inherit(identity.mac, stored.mac, "identity.mac");
  inherit(identity.address, stored.address, "identity.address");
  return problem;
}

std::vector<std::string> customers_not_in(const config::Document& document, const Cell& cell) {
  std::map<std::string, CustomerId> others = cell.ids;
  for (const config::Customer& customer : document.customers) others.erase(customer.name);
  std::vector<std::string> names;
  for (const auto& [name, id] : others) names.push_back(name);
  return names;
}

// Fills in everything that a document may leave out, but for a new customer's identity.
std::optional<Problem> inherit(CustomerRecord& record, const Customer* before, bool is_backup) {
  config::Customer& config = record.config;
  if (config.vpn.import_targets.empty() && config.vpn.export_targets.empty()) {
    config.vpn.import_targets = config.vpn.export_targets = {record.own_target};
  }
  if (config.internet == config::Internet::gateway &&
      std::ranges::any_of(config.vpn.import_targets, [&](auto each) { return each != record.own_target; }))
    return Problem{"vpn.import_targets", "`internet: gateway` cannot be in a VPN; remove its route targets"};
  // A backup or a rollback is complete, so there a list that is left out is an empty one.
  const bool keeps_extranets = before && !is_backup && !config.vpn.extranet_targets;
  const auto& extranets = (keeps_extranets ? before->config() : config).vpn.extranet_targets;
  if (extranets) config::set_extranet_targets(config, *extranets);
  if (before && !is_backup && !config.border_pair) config.border_pair = before->config().border_pair;
  if (config.border_pair == 1) config.border_pair.reset();
  if (auto problem = config::restore_secrets(config, before ? &before->config() : nullptr)) return problem;
  return before ? inherit_identity(config.identity, before->config().identity) : std::nullopt;
}

bool shows_any(const config::Shared& shared, const std::vector<NewName>& names) {
  if (names.empty()) return false;
  std::set<std::string> named;
  config::add_tenants_named(shared, named);
  return std::ranges::any_of(names, [&](const NewName& name) { return named.contains(name.tenant); });
}

// For those that the edit does not list, as when they were written between a renaming and its rollback.
void revise_those_shown_anew(Cell& cell, const config::TenantNames& former, Revision revision) {
  for (const auto& [name, id] : cell.ids) {
    Customer& customer = cell.customers.at(id);
    if (customer.stored->revision == revision || cell.tenant_names->is_shown_alike(customer.config(), former))
      continue;
    const auto record = std::make_shared<CustomerRecord>(*customer.stored);
    record->revision = revision;
    customer.stored = record;
    cell.ledger.put(keys::customer(id), *record);
    cell.publish(customer);
  }
}

}  // namespace

Catalog::Catalog(Cell& cell, const Stored& stored, RevokeTokens revoke_tokens,
                 std::function<int64_t()> wall_clock_ms)
    : cell_(cell),
      revoke_tokens_(std::move(revoke_tokens)),
      revision_(stored.catalog.revision),
      last_id_(stored.catalog.last_id),
      vacated_(cell, stored.vacated),
      last_counts_(cell, vacated_, stored, std::move(wall_clock_ms)),
      history_(cell, stored) {
  for (const auto& [id, record] : stored.customers) {
    claims_.add(record.config);
    target_users_.add(record.config);
  }
  vacated_.hold_back_heirs();
}

std::vector<CustomerEdit> Catalog::Plan::customer_edits() const {
  std::vector<CustomerEdit> edits;
  for (const Change& change : changes) {
    if (change.index != Change::kBorder)
      edits.push_back({change.before ? &change.before->config() : nullptr, &change.record->config});
  }
  for (const Customer* customer : deletions) {
    if (!customer->is_border()) edits.push_back({&customer->config(), nullptr});
  }
  return edits;
}

// Of a border's sandbox, only the address is the operator's to choose.
Problem Catalog::Change::locate(Problem problem) const {
  if (index == kBorder) problem.path = "addresses";
  if (is_sale()) {
    problem.message += fmt::format(
        " (another tenant makes {} a new customer; if {} has only changed its name, use `perch "
        "rename-tenant`)",
        replaced->name(), replaced->config().tenant_or_name());
  }
  return problem.under(path_of(index));
}

Problem Catalog::Plan::locate(const TargetConflict& conflict) const {
  const auto is_it = [&](const Change& change) { return &change.record->config == conflict.customer; };
  const auto change = std::ranges::find_if(changes, is_it);
  if (change != changes.end()) return change->locate(conflict.problem);
  return {"site",
          fmt::format("does not suit customer {}: {}", conflict.customer->name, conflict.problem.message)};
}

Result<Applied, Rejection> Catalog::apply(const Edit& edit) {
  // Otherwise the answer would tell whether a password had been guessed.
  if (const auto& site = edit.document->site;
      site && !edit.may_change_site && *site != config::redacted(*site)) {
    return Rejection{
        {"site", fmt::format("only an admin may give its passwords; write {} for each, or leave the site out",
                             config::kRedacted)},
        Rejection::Kind::forbidden};
  }
  if (const RevisionRecord* first = history_.with_request_id(edit.signature)) return repeat(edit, *first);
  auto plan = plan_for(edit);
  if (!plan) return Rejection{plan.error()};
  if (auto problem = find_problem(*plan, precedents_of(edit, *plan))) return Rejection{*problem};
  if (auto problem = check_fixed_keys(edit, *plan)) return Rejection{*problem};
  if (plan->changes_site && !edit.may_change_site)
    return Rejection{{"site", "differs from the stored one, and only an admin may change it"},
                     Rejection::Kind::forbidden};
  Applied applied = describe(edit, *plan);
  if (auto rejection = check_trials(edit, *plan)) return *rejection;
  if (plan->empty()) return update_trials(edit), applied;
  if (const Result<> in_order = edit.check_order ? edit.check_order(applied.record) : Ok{}; !in_order)
    return Rejection{{"", in_order.error().message}, Rejection::Kind::overtaken};
  if (auto rejection = check_turn(edit, *plan)) return *rejection;
  // A disable or an enable takes nothing, even for a customer that still waits for what it has taken.
  if (auto rejection = edit.switched ? std::nullopt : check_free(edit, *plan)) return *rejection;
  if (auto rejection = edit.only_compares ? std::nullopt : check_change_of_pairs(edit, *plan))
    return *rejection;
  if (auto rejection = edit.only_compares ? std::nullopt : check_format(edit, *plan)) return *rejection;
  const auto growth = size_.check(plan->customer_edits());
  if (!growth) return Rejection{growth.error()};
  applied.record.lost_tokens = revoke_tokens(edit, *plan);
  if (edit.dry_run) return applied;

  size_.store(*growth);
  store(edit, *plan);
  applied.record.revision = revision_;
  applied.record.trial = edit.confirm_within ? Trial::open : Trial::none;
  update_trials(edit);
  history_.add(applied.record, applied.changes, edit.confirm_within.value_or(0s));
  return applied;
}

Result<Applied, Rejection> Catalog::repeat(const Edit& edit, const RevisionRecord& first) {
  if (history_.made_by(edit.signature)) return Applied{first};
  // A revision with no digest may be this request's. Its answer is true at least if all of this is stored.
  if (first.signature.request_digest.empty() && first.signature.action == edit.signature.action) {
    if (const auto plan = plan_for(edit); plan && plan->empty()) return Applied{first};
  }
  return Rejection{
      {"request_id", fmt::format("has been used for another change, revision {}; give each change its own",
                                 raw(first.revision))}};
}

// ---- What would change

Result<Catalog::Plan, Problem> Catalog::plan_for(const Edit& edit) {
  const config::Document& document = *edit.document;
  Plan plan{.site = edit.deletes_site ? nullptr : cell_.site, .heirs_wait = edit.replaces};
  plan_names(edit, plan);
  if (document.site) {
    auto site = complete_site(edit);
    if (!site) return site.error();
    if (!cell_.site || *cell_.site != *site) plan.site = std::make_shared<config::Site>(*std::move(site));
  }
  plan.changes_site = plan.site != cell_.site;
  for (const std::string& name : edit.prunes ? customers_not_in(document, cell_) : edit.deletions) {
    if (config::is_border_name(name))
      return Problem{"", name + " is no customer; it goes with the site's config"};
    if (Customer* customer = cell_.find(name)) plan.deletions.push_back(customer);
  }
  if (!plan.site && !document.customers.empty()) {
    return Problem{"site", "is not stored yet; give it before the customers, or with them"};
  }
  if (!plan.site) {
    std::ignore = plan_borders(edit, plan);  // deleting them cannot fail
    return plan;
  }
  const Plan without_changes = plan;
  if (auto problem = find_changes(edit, {}, plan)) return *problem;
  const auto heirs = edit.replaces ? find_heirs(plan) : std::set<std::string>();
  if (auto problem = heirs.empty() ? std::nullopt : find_changes(edit, heirs, plan = without_changes))
    return *problem;
  if (auto problem = plan_borders(edit, plan)) return *problem;
  choose_pairs(edit, plan);
  // With no customers, only a border can be in the way: the one that a new one replaces.
  if (auto problem = edit.replaces || cell_.ids.empty() ? claim_in_place_of_the_present(plan)
                                                        : claim(plan.changes, *plan.site))
    return *problem;
  // A customer that comes back has the identity that it had, as one that stays does.
  if (auto problem = document.backup ? std::nullopt : check_new_identities(plan)) return *problem;
  return plan;
}

// `heirs` take route targets or public prefixes from others, and so are made anew.
std::optional<Problem> Catalog::find_changes(const Edit& edit, const std::set<std::string>& heirs,
                                             Plan& plan) const {
  const config::Document& document = *edit.document;
  const std::optional<config::Backup>& backup = document.backup;
  CustomerId last_id = last_id_before(document);
  // The nodes of a blank site may still be serving the backup's customers, whether or not we have heard so.
  plan.keeps_ids = cell_.is_blank() && backup && !(backup->ids.empty() && backup->border_ids.empty());
  for (size_t i = 0; i < document.customers.size(); ++i) {
    Customer* before = cell_.find(document.customers[i].name);
    const Customer* replaced = nullptr;
    const config::Customer& wanted = document.customers[i];
    if (before &&
        (!is_same_party(edit, before->config(), wanted) ||
         (edit.replaces && (heirs.contains(wanted.name) || wanted.identity != before->config().identity ||
                            claims_.check(wanted, *plan.site)))))
      replaced = plan.deletions.emplace_back(std::exchange(before, nullptr));
    CustomerId id = before ? before->id : CustomerId{plan.keeps_ids ? backup->ids.at(i) : 0};
    if (id == CustomerId{}) {
      do {
        if (last_id >= kMaxCustomerId) return Problem{path_of(i), "the site has run out of customer ids"};
        id = last_id = CustomerId{raw(last_id) + 1};
      } while (target_users_.is_used(own_target(id, *plan.site)));
    }
    const auto record =
        std::make_shared<CustomerRecord>(CustomerRecord{.revision = Revision{raw(revision_) + 1},
                                                        .own_target = backup   ? backup->own_targets.at(i)
                                                                      : before ? before->stored->own_target
                                                                               : own_target(id, *plan.site),
                                                        .config = wanted});
    Change change{id, i, before, record, replaced};
    if (const auto problem = inherit(*record, before, backup.has_value())) return change.locate(*problem);
    if (const auto problem = part_labels(change, backup.has_value())) return change.locate(*problem);
    config::fill_templates(record->config, plan.site->shared);
    // A renamed tenant is always written out, though it may be stored as the customer's own name.
    if (before && plan.names->table().contains(wanted.tenant) &&
        before->config().tenant_or_name() == wanted.tenant)
      record->config.tenant = before->config().tenant;
    // One that only shows a new name is stored again too, so that a file from before that is a conflict.
    if (before && record->config == with_templates(before->stored, *plan.site)->config &&
        plan.names->is_shown_alike(record->config, *cell_.tenant_names))
      continue;
    plan.changes.push_back(std::move(change));
  }
  return std::nullopt;
}

// The era of a backup may have gone on giving out ids.
CustomerId Catalog::last_id_before(const config::Document& document) const {
  if (!document.backup) return last_id_;
  const uint64_t era = std::min(document.based_on.value_or(0) / kRevisionsPerEra, cell_.era.number);
  return std::max(last_id_, id_after_eras(CustomerId{document.backup->last_id}, cell_.era.number - era));
}

std::optional<Problem> Catalog::check_fixed_keys(const Edit& edit, const Plan& plan) const {
  if (!plan.changes_site || !plan.site || !cell_.site) return std::nullopt;
  // With a new core VNI, a gate that had not heard would put the backbone's frames on one that a customer
  // could then be given.
  const char* fixed = cell_.site->number != plan.site->number       ? "site.number"
                      : cell_.site->core.vni != plan.site->core.vni ? "site.core.vni"
                                                                    : nullptr;
  if (fixed && edit.confirm_within)
    return Problem{fixed, "cannot be rolled back, so it cannot await confirmation"};
  if (fixed && !cell_.ids.empty()) return Problem{fixed, "cannot change while the site has customers"};
  return std::nullopt;
}

Applied Catalog::describe(const Edit& edit, const Plan& plan) const {
  Applied applied{
      {.revision = revision_, .signature = edit.signature, .unchanged = edit.document->customers.size()}};
  RevisionRecord& record = applied.record;
  record.keeps_tokens = edit.keeps_tokens;
  record.new_names = plan.new_names;
  applied.changes.names = {cell_.tenant_names, plan.names};
  if (plan.changes_site) {
    record.site = !plan.site ? "deleted" : cell_.site ? "changed" : "created";
    applied.changes.site = {cell_.site, plan.site};
  }
  std::set<const Customer*> replaced;
  for (const Change& change : plan.changes) {
    if (change.index == Change::kBorder) continue;
    --record.unchanged;
    (change.before ? record.changed : record.created).push_back(change.record->config.name);
    const Customer* earlier = change.before ? change.before : change.replaced;
    applied.changes.customers.push_back({earlier ? earlier->stored : nullptr, change.record});
    replaced.insert(change.replaced);
    const config::Customer& next = change.record->config;
    if (change.before && change.before->config().tenant_or_name() != next.tenant_or_name())
      record.renamings.push_back(
          {next.name, change.before->config().tenant_or_name(), next.tenant_or_name()});
  }
  for (const Customer* customer : plan.deletions) {
    if (customer->is_border()) continue;
    record.deleted.push_back(customer->name());
    if (!replaced.contains(customer)) applied.changes.customers.push_back({customer->stored, nullptr});
  }
  return applied;
}

// ---- Whether it may

std::optional<Rejection> Catalog::check_turn(const Edit& edit, const Plan& plan) const {
  const auto conflict = [](std::string message) {
    return Rejection{{"", std::move(message)}, Rejection::Kind::conflict};
  };
  if (!plan.site && cell_.ids.size() + cell_.border_ids.size() != plan.deletions.size()) {
    return conflict(fmt::format("the site still has {} customers", cell_.ids.size()));
  }
  if (!edit.based_on) return std::nullopt;
  const Revision base = *edit.based_on;
  const auto overtaken = [&](const std::string& what, Revision by) {
    const RevisionRecord* record = history_.find(by);
    return conflict(
        fmt::format("{} in revision {}{}, and this is based on revision {}; get it again and redo the edit",
                    what, raw(by), record ? " by " + record->signature.author : "", raw(base)));
  };
  // A revision that we have not reached is another site's, and vouches for nothing here.
  const auto is_later = [&](Revision revision) { return revision > base || base > revision_; };
  if (plan.changes_site && cell_.site && is_later(cell_.site_revision)) {
    return overtaken("the site was changed", cell_.site_revision);
  }
  if (plan.changes_site && !cell_.site && cell_.site_revision > base) {
    return overtaken("the site was deleted", cell_.site_revision);
  }
  for (const Customer* pruned : plan.deletions) {
    if (!pruned->is_border() && is_later(pruned->stored->revision))
      return overtaken(fmt::format("customer {} would be deleted, but was stored", pruned->name()),
                       pruned->stored->revision);
  }
  const std::map<std::string, Revision> deleted = history_.deleted_after(base);
  for (const Change& change : plan.changes) {
    const std::string& name = change.record->config.name;
    if (change.before && is_later(change.before->stored->revision)) {
      return overtaken(fmt::format("customer {} was changed", name), change.before->stored->revision);
    }
    if (change.before || change.replaced) continue;
    if (deleted.contains(name))
      return overtaken(fmt::format("customer {} was deleted", name), deleted.at(name));
    if (base < history_.deletions_since()) {
      return conflict(fmt::format(
          "customer {} may have been deleted since revision {}, on which this is based; if it is new, leave "
          "out based_on",
          name, raw(base)));
    }
  }
  return std::nullopt;
}

// Whether the gates and the reflectors have let go of all that the edit takes.
std::optional<Rejection> Catalog::check_free(const Edit& edit, const Plan& plan) const {
  if (plan.site && (!cell_.site || cell_.site->core.vni != plan.site->core.vni) && vacated_.awaited_gate()) {
    const std::string& gate = vacated_.awaited_gate()->node;
    return Rejection{
        {"site.core.vni", fmt::format("cannot change until {} has confirmed letting its customers go", gate)},
        Rejection::Kind::not_free_yet};
  }
  // A customer may take back the targets that it gave up in the latest revision or on trial, as no stranger
  // can have had them since, unless writes were lost.
  const bool undoes_latest = edit.is_rollback && edit.replaces && history_.find(revision_);
  std::vector<CustomerEdit> takers;
  for (const Change& change : plan.changes) {
    const config::Customer& next = change.record->config;
    if (undoes_latest && change.before && vacated_.takes_only_its_own(*change.before, next)) continue;
    if (undoes_latest && !change.before && vacated_.returns_at_once(next, Revision{raw(revision_) + 1}))
      continue;
    takers.push_back({change.before ? &change.before->config() : nullptr, &next});
  }
  const bool returns = edit.document->backup.has_value();
  if (const auto conflict = vacated_.former_users().check_as_former(takers))
    return Rejection{while_routes_may_live(plan.locate(*conflict)), Rejection::Kind::conflict};
  // Targets are retired for the sake of a customer that returns, so that one is not held to it. But a site
  // that returns alone must not expose those who have come since. A trial's has been rehearsed.
  if (returns) takers.clear();
  const bool may_expose = plan.changes_site && (!returns || edit.former);
  for (const auto& [customer, next] : may_expose ? givers_in(plan) : std::vector<Giver>()) {
    if (next == &customer->config() || (next != nullptr && !returns))
      takers.push_back({&customer->config(), next});
  }
  if (const auto conflict = vacated_.retired_targets().check(takers, cell_, plan.site.get()))
    return Rejection{plan.locate(*conflict), Rejection::Kind::conflict};
  if (auto rejection = check_internet_is_free(edit, plan)) return rejection;
  for (const Change& change : plan.changes) {
    if (const auto problem =
            change.before ? std::nullopt : vacated_.check_label(change.record->config, returns))
      return Rejection{change.locate(*problem), Rejection::Kind::conflict};
    if (const auto free = vacated_.check(change.record->config, change.id); !free) {
      return Rejection{change.locate({"", free.error().message}), Rejection::Kind::not_free_yet};
    }
    // One that comes back is held back instead.
    const CustomerEdit configs{change.before ? &change.before->config() : nullptr, &change.record->config};
    if (const auto free = edit.replaces && !change.before ? Ok{} : vacated_.check_address(configs); !free)
      return Rejection{change.locate({"", free.error().message}), Rejection::Kind::conflict};
    if (!change.before && hears_no_awaited_gate(cell_) && !plan.keeps_ids) {
      return Rejection{{path_of(change.index),
                        "etcd has lost writes, so no customer can be created until an I/O node has reported "
                        "or is fenced; see `perch status`"},
                       Rejection::Kind::not_free_yet};
    }
    if (change.before && cell_.era.is_gathering && adds_vni(change.before->config(), change.record->config)) {
      return Rejection{
          {path_of(change.index), fmt::format("no VNI is free yet, as {}", cell_.era.obstacle())},
          Rejection::Kind::not_free_yet};
    }
  }
  return std::nullopt;
}

std::optional<Problem> Catalog::claim_in_place_of_the_present(Plan& plan) {
  std::vector<const config::Customer*> present;
  for (const auto& [before, after] : plan.customer_edits()) {
    if (before) claims_.remove(*present.emplace_back(before));
  }
  for (const Customer* deleted : plan.deletions) {
    if (deleted->is_border()) claims_.remove(*present.emplace_back(&deleted->config()));
  }
  auto problem = claim(plan.changes, *plan.site);
  for (const config::Customer* customer : present) claims_.add(*customer);
  return problem;
}

// Tries the changes' claims on, beside all that are stored, and takes them off again. Whatever the document
// spells out is claimed before anything is handed out.
std::optional<Problem> Catalog::claim(std::vector<Change>& changes, const config::Site& site) {
  std::optional<Problem> problem;
  size_t claimed = 0;
  for (; claimed < changes.size(); ++claimed) {
    const Change& change = changes[claimed];
    if ((problem = claims_.check(change.record->config, site))) {
      problem = change.locate(*problem);
      break;
    }
    claims_.add(change.record->config);
  }
  for (Change& change : changes) {
    if (problem || change.before) continue;
    problem = claims_.complete(
        change.record->config.identity, change.id, site, [&](Ipv4Address address, config::Label label) {
          return vacated_.has_label(address, label) || change.meets_replaced(address, label);
        });
    if (problem) problem = change.locate(*problem);
    claims_.add(change.record->config);
  }
  for (const Change& change : std::span(changes).first(claimed)) {
    claims_.remove(change.record->config);
    if (const Customer* stored = change.before ? change.before : change.replaced)
      claims_.add(stored->config());
  }
  return problem;
}

// ---- Storing

void Catalog::store(const Edit& edit, Plan& plan) {
  revision_ = Revision{raw(revision_) + 1};
  last_id_ = last_id_before(*edit.document);
  if (edit.document->backup && cell_.is_blank()) vacated_.restore(edit.document->backup->holds);
  if (edit.document->backup && !edit.is_rollback) note_restore(cell_, *edit.document, last_id_);
  for (const auto& [customer, next] : givers_in(plan))
    vacated_.note(*customer, next, plan.site.get(), revision_);
  cell_.site = plan.site;
  const auto former_names = std::exchange(cell_.tenant_names, plan.names);
  // Whatever shows a name that has changed gets this revision, so that a file from before is a conflict.
  const bool revises_site = plan.changes_site || (plan.site && shows_any(plan.site->shared, plan.new_names));
  if (revises_site) cell_.site_revision = revision_;
  for (const Change& change : plan.changes) last_id_ = std::max(last_id_, change.id);
  for (Customer* customer : plan.deletions) remove(*customer);
  for (Change& change : plan.changes) store(change);
  if (plan.changes_site) refill_templates();
  if (!plan.new_names.empty()) revise_those_shown_anew(cell_, *former_names, revision_);
  store_catalog(revises_site);
  const bool has_heirs = edit.replaces || std::ranges::any_of(plan.changes, &Change::replaced);
  has_heirs || vacated_.holds_unknown() ? vacated_.hold_back_heirs() : vacated_.review_heirs();
}

void Catalog::skip_to(Revision revision, CustomerId last_id) {
  const bool changes_site = revision > revision_ && !cell_.is_blank();
  revision_ = std::max(revision_, revision);
  last_id_ = std::max(last_id_, last_id);
  if (changes_site) cell_.site_revision = revision_;
  store_catalog(changes_site);
}

void Catalog::store_catalog(bool changes_site) {
  const auto site = cell_.site ? std::optional(*cell_.site) : std::nullopt;
  cell_.ledger.put(keys::kCatalog, CatalogRecord{revision_, last_id_, site, cell_.site_revision,
                                                 cell_.tenant_names->table()});
  cell_.ledger.then([this, committed = Cell::Committed{revision_, cell_.site}](Outcome outcome) {
    if (outcome == Outcome::committed) cell_.committed = committed;
  });
  if (!changes_site) return;
  cell_.switches.set_site(cell_.site.get());
  for (auto& [id, customer] : cell_.customers) {
    if (!customer.deleted) cell_.publish(customer);
  }
}

void Catalog::store(Change& change) {
  const config::Customer& config = change.record->config;
  Customer& customer = cell_.customers[change.id];
  const bool prefers_anew = change.before && config.preferred_host != customer.config().preferred_host;
  if (change.before) {
    claims_.remove(customer.config());
    target_users_.remove(customer.config());
  } else if (change.id > cell_.era.last_earlier_id) {
    // No outage of a new customer is older than the customer. One that kept its id in a restore is not new.
    customer.healthy_at = cell_.now();
  }
  claims_.add(config);
  target_users_.add(config);
  cell_.index_for(config.name)[config.name] = customer.id = change.id;
  customer.stored = change.record;
  customer.format = format_needed(config);
  cell_.switches.set_customer(change.id, config);
  cell_.ledger.put(keys::customer(change.id), *change.record);
  if (prefers_anew) customer.record.left_preferred = false;
  prefers_anew ? cell_.save(customer) : cell_.publish(customer);
  cell_.to_plan.insert(change.id);
}

void Catalog::remove(Customer& customer) {
  claims_.remove(customer.config());
  target_users_.remove(customer.config());
  cell_.index_for(customer.name()).erase(customer.name());
  customer.deleted = true;
  // A restore to a blank site brings a customer back under its id, so it can be deleted a second time.
  if (last_counts_.has(customer.id) && last_id_ < kMaxCustomerId) {
    last_id_ = CustomerId{raw(last_id_) + 1};
    last_counts_.set_aside(customer.id, last_id_, revision_);
  }
  last_counts_.on_deletion(customer);
  cell_.unsettle(customer);
  cell_.switches.remove_customer(customer.id);
  cell_.ledger.erase(keys::customer(customer.id));
  cell_.ledger.erase(keys::term(customer.id));

  cell_.moving.erase(customer.id);
  cell_.recovering.erase(customer.id);
  cell_.starting.erase(customer.id);
  cell_.ledger.then([this, id = customer.id](Outcome outcome) {
    if (outcome == Outcome::committed) forget(id);
  });
}

void Catalog::forget(CustomerId id) {
  cell_.events.forget_sessions_of(id);
  Customer& customer = cell_.customers.at(id);
  cell_.log({.kind = "deleted", .customer = customer.name()});
  discharge(customer);
  charge_switches(customer, cell_.fleet);
  for (const auto& [name, link] : customer.links) {
    Node* node = cell_.fleet.find(name);
    if (!node || node->process() != link.process) continue;
    if (link.replica || link.gate) node->strays.insert(id);
    send_deletion(cell_, *node, id);
  }
  cell_.bypasses.forget(id);
  cell_.unsettled.erase(id);
  cell_.unwell.erase(id);
  cell_.isolated.erase(id);
  cell_.customers.erase(id);
}

}  // namespace perch::controller
