// The requests that read and change config, its history and its backups.

#include <absl/strings/str_split.h>

#include "config/one_line.h"
#include "config/secrets.h"
#include "config/tenant_lists.h"
#include "config/text.h"
#include "controller/api/backup.h"
#include "controller/api/handlers.h"
#include "controller/api/history_views.h"
#include "controller/api/trial_meant.h"
#include "controller/api/views.h"
#include "controller/catalog/renaming.h"
#include "controller/catalog/rollback.h"
#include "controller/catalog/spreading.h"
#include "security/identity.h"

namespace perch::controller {
namespace {

// Long enough for a healthy gate to let go of a customer that was deleted just before.
constexpr Duration kWaitUntilFree = 2s;

constexpr uint64_t kMaxConfirmWithinS = 24 * 3600;
constexpr size_t kMaxNoteBytes = 200;

Signature signature_of(const Call& call, const char* action) {
  Signature signature{action, call.request.caller.name, call.leader.options.wall_clock(),
                      call.argument("comment"), call.argument("request_id")};
  if (!signature.request_id.empty())
    signature.request_digest =
        digest_of(call.request, {"ticket", "dry_run", "diff", "comment", "force", "compared"});
  return signature;
}

// As in "zenith:bank,florist:florist". Nothing if it is malformed.
std::optional<FirstNames> first_names_in(const Call& call) {
  FirstNames names;
  const std::string text = call.argument("first_names");
  for (const auto pair : absl::StrSplit(text, ',', absl::SkipEmpty())) {
    const std::vector<std::string> both = absl::StrSplit(pair, ':');
    if (both.size() != 2 || !security::is_name(both[0]) || !security::is_name(both[1])) return std::nullopt;
    names[both[0]] = both[1];
  }
  return names;
}

using Flags = std::initializer_list<std::string_view>;

// A misspelt dry_run must not be taken for a real one.
std::optional<Response> check_arguments(const Call& call, Flags own_flags = {}) {
  for (const auto& [key, value] : call.request.query) {
    if (key == "compared" && parse_ticket(value)) continue;  // a reservation
    if (key == "first_names" && std::ranges::count(own_flags, key) != 0) {
      if (!first_names_in(call))
        return invalid({key, "must be tenants' names, as in PRESENT:FIRST,PRESENT:FIRST"});
    } else if (key == "dry_run" || key == "diff" || key == "keep_tokens" || key == "compared" ||
               std::ranges::count(own_flags, key) != 0) {
      if (value != "true" && value != "false") return invalid({key, "must be true or false"});
    } else if (key == "comment" || key == "request_id") {
      if (!config::is_one_line(value, kMaxNoteBytes))
        return invalid({key, config::one_line_rule(kMaxNoteBytes) + ", in UTF-8"});
    } else if (key == "confirm_within_s") {
      if (config::parse_number(value, kMaxConfirmWithinS).value_or(0) == 0)
        return invalid({key, fmt::format("must be a whole number from 1 to {}", kMaxConfirmWithinS)});
    } else if (key != "ticket") {
      return invalid({config::abridged(key), "is not an argument of this request"});
    }
  }
  return std::nullopt;
}

// Finding the line means reading the document again.
Response invalid_in(std::string document, config::Problem problem) {
  return {.status = 400, .render = [document = std::move(document), problem = std::move(problem)] {
            return invalid({problem.path, problem.message, config::line_of(document, problem.path)}).body;
          }};
}

Response conflict_by_name(const Edit& edit, config::Problem problem) {
  problem = with_customers_name(edit, std::move(problem));
  if (edit.is_rollback) problem.message += "; if this undoes several, roll back one revision at a time";
  return conflict(to_string(problem));
}

// The catalog knows a tenant only by its first name.
void explain_first_names(std::string& message, const config::TenantNames& names) {
  const std::set<std::string> words = absl::StrSplit(message, absl::ByAnyChar(" ,;"));
  for (const std::string& word : words) {
    if (!words.contains(names.present(word)))
      message += fmt::format(" (tenant {} is now called {})", word, names.present(word));
  }
}

Answer submit(const Call& call, Edit edit, const char* action,
              const std::function<void(Applied&)>& once_stored = {}) {
  edit.dry_run |= call.flag("dry_run");
  edit.keeps_tokens |= call.flag("keep_tokens");
  if (const auto within = config::parse_number(call.argument("confirm_within_s"), kMaxConfirmWithinS)) {
    edit.confirm_within = std::chrono::seconds(*within);
  }
  edit.only_compares = call.flag("dry_run") && call.flag("diff") && !edit.confirm_within;
  // What a trial has given up is among the site's identities still, so its way back stays open.
  if (!edit.only_compares && !edit.merges_tenants && !edit.only_ends_trials) {
    const auto claims =
        call.leader.public_claims.check(*edit.document, call.request, call.cell().now() - call.waited);
    if (!claims) return std::nullopt;
    if (!*claims) return claims->error();
  }
  auto applied = store_edit(call, edit, action);
  if (applied) {
    if (once_stored && !edit.dry_run) once_stored(*applied);
    const auto done = std::make_shared<const Applied>(std::move(*applied));
    Response response{.render = [done, with_diff = call.flag("diff")] {
      const Json view = outcome_view(done->record);
      return with_diff ? text_with_diff(view, done->changes) : to_text(view);
    }};
    response.brief = [done] { return to_text(outcome_view(done->record)); };
    response.summary = summary_of(done->record);
    return response;
  }
  auto [problem, kind] = applied.error();
  explain_first_names(problem.message, *call.cell().tenant_names);
  if (kind == Rejection::Kind::not_free_yet && call.waited < kWaitUntilFree) return std::nullopt;
  if (kind == Rejection::Kind::forbidden) return forbidden(to_string(problem));
  if (kind == Rejection::Kind::overtaken) return overtaken(problem.message);
  if (kind != Rejection::Kind::invalid) return conflict(to_string(problem));
  if (problem.path == "request_id") return invalid(problem);
  return edit.is_rollback || std::string_view(action) == "rename-tenant"
             ? conflict_by_name(edit, problem)
             : invalid_in(call.request.body, problem);
}

Answer submit_deletion(const Call& call, Edit edit) {
  if (awaits_restore(call.cell())) return config_is_lost();
  const auto applied = store_edit(call, std::move(edit), "delete");
  if (!applied) return conflict(to_string(applied.error().problem));
  return ok({{"deleted", !applied->record.deleted.empty() || applied->record.site == "deleted"}});
}

Result<Edit, Response> edit_in(const Call& call, Flags own_flags) {
  if (auto refusal = check_arguments(call, own_flags)) return *refusal;
  const auto& parsed = call.request.parsed;
  if (!parsed->document) return invalid(parsed->document.error());
  return Edit{.document = {parsed, &*parsed->document}};
}

Result<std::optional<Revision>, Response> revision_in(const Json& body, const char* key) {
  if (!body.contains(key)) return std::optional<Revision>();
  if (!body.at(key).is_number_unsigned()) return invalid({key, "must be the number of a revision"});
  return std::optional(Revision{body.at(key).get<uint64_t>()});
}

Result<std::optional<std::string>, Response> customer_in(const Json& body) {
  if (!body.contains("customer")) return std::optional<std::string>();
  if (!body.at("customer").is_string() || !security::is_name(body.at("customer").get<std::string>()))
    return invalid({"customer", "must be the name of a customer"});
  return std::optional(body.at("customer").get<std::string>());
}

struct WayBack {
  Revision to{};
  std::optional<Extent> extent;
};

Result<WayBack, Response> way_back_from_revision(const Call& call, Revision only) {
  const History& history = call.leader.catalog.history();
  const RevisionRecord* record = history.find(only);
  if (record == nullptr) return not_found(fmt::format("revision {} is not in the history", raw(only)));
  call.found_subjects = subjects_of(*record);
  const WayBack way{Revision{raw(only) - 1}, Extent::of(*record)};
  if (const auto undone = undone_by_rollback(history, way.to, way.extent); undone.size() > 1) {
    return conflict(
        fmt::format("revision {0} by {1} has changed some of the same since; see `perch history {0}`",
                    raw(undone[1]->revision), undone[1]->signature.author));
  }
  return way;
}

// Unless it is told how far, it undoes only a change of the caller's, and no rollback, so a repeat does no
// harm.
Result<WayBack, Response> way_back_for_customer(const Call& call, const std::string& name,
                                                std::optional<Revision> to) {
  const RevisionRecord* last = last_change_of(call.leader.catalog.history(), name);
  if (last == nullptr && call.cell().find(name) == nullptr) return no_such_customer(call.cell(), name);
  if (to) return WayBack{*to, Extent{{name}}};
  if (last == nullptr) return conflict(fmt::format("no revision that is still kept has changed {}", name));
  const Signature& signature = last->signature;
  const uint64_t before = raw(last->revision) - 1;
  const bool is_rollback = signature.action == "rollback" && last->trial != Trial::open;
  if (!is_rollback && signature.author == call.request.caller.name) {
    // A name is the whole tenant's, so a renaming cannot be undone for one customer.
    if (signature.action == "rename-tenant" && last->renamings.empty())
      return way_back_from_revision(call, last->revision);
    const bool is_on_trial = last->trial == Trial::open;
    return WayBack{Revision{before},
                   Extent{.customers = {name},
                          .tenants = is_on_trial ? Extent::of(*last).tenants : std::set<std::string>()}};
  }
  return conflict(
      fmt::format("the last change of {0}, revision {1}, is {2}by {3}, and nothing was changed; to undo it "
                  "all the same, {3} "
                  "or an admin can run: perch rollback {4} --customer {0}",
                  name, before + 1, is_rollback ? "already a rollback, " : "", signature.author, before));
}

Result<WayBack, Response> way_back_in(const Call& call, const Json& body) {
  const auto to = revision_in(body, "to");
  const auto only = revision_in(body, "only");
  const auto customer = customer_in(body);
  if (!to || !only || !customer) return !to ? to.error() : !only ? only.error() : customer.error();
  if (*only && (*to || *customer)) return invalid({"only", "cannot go with `to` or `customer`"});
  if (*only) return way_back_from_revision(call, **only);
  if (*customer) return way_back_for_customer(call, **customer, *to);
  if (!*to) return invalid({"to", "is required"});
  return WayBack{**to};
}

// By name. They never change, so another thread may read them.
std::vector<SharedCustomer> stored_customers(const Cell& cell) {
  std::vector<SharedCustomer> customers;
  for (const auto& [name, id] : cell.ids) customers.push_back({id, cell.customers.at(id).stored});
  return customers;
}

std::optional<config::Site> site_of(const Cell& cell) {
  return cell.site ? std::optional(*cell.site) : std::nullopt;
}

// All that a backup is made from, but for the customers.
Stored state_for_backup(const LeaderState& leader) {
  Stored stored{.catalog = {leader.catalog.revision(),
                            leader.catalog.last_id(),
                            site_of(leader.cell),
                            {},
                            leader.cell.tenant_names->table()},
                .fenced = leader.cell.fleet.fenced(),
                .vacated = leader.catalog.vacated().stored_records(),
                .tokens = leader.tokens.all(),
                .audit = leader.audit.records(),
                .era = leader.cell.era};
  for (const auto& [name, node] : leader.cell.fleet.nodes()) stored.nodes[name] = node.record;
  for (const auto& [name, id] : leader.cell.border_ids)
    stored.customers[id] = *leader.cell.customers.at(id).stored;
  for (const CustomerId id : leader.cell.isolated) stored.terms[id] = leader.cell.customers.at(id).record;
  leader.catalog.history().copy_to(stored);
  return stored;
}

// Once the backup's config is stored. A site that was not blank keeps its own records.
void restore_records(LeaderState& leader, const config::Document& document, Stored records, bool was_blank) {
  leader.tokens.revoke_hashes(document.backup->revoked_tokens);
  if (!was_blank) return;
  leader.eras.compare_gates_with(*document.backup);
  leader.tokens.restore(records.tokens);
  leader.audit.restore(records.audit);
  for (const auto& [name, node] : records.nodes)
    leader.drains.mark(leader.cell.fleet.recall(node, leader.cell.now()), node.drain);
  leader.fences.restore(records.fenced);
  leader.quarantine.restore(records.terms);
  leader.catalog.history().restore(std::move(records), Revision{*document.based_on});
}

bool is_backup(const config::Document& document) {
  if (!document.site || !document.backup || !document.based_on) return false;
  const config::Backup& backup = *document.backup;
  const size_t customers = document.customers.size();
  const auto was_given_out = [&](uint32_t id) { return id > 0 && id <= backup.last_id; };
  const auto may_be_held = [&](uint32_t id) { return was_given_out(id) || id == raw(Vacated::kUnknown); };
  std::set ids(backup.ids.begin(), backup.ids.end());
  ids.insert(backup.border_ids.begin(), backup.border_ids.end());
  const size_t borders = document.site->borders ? document.site->borders->count() : 0;
  return std::ranges::all_of(ids, was_given_out) && backup.border_ids.size() == borders &&
         has_valid_io_nodes(backup) && std::ranges::all_of(backup.holds, may_be_held, &config::Hold::id) &&
         *document.based_on > 0 && backup.own_targets.size() == customers && backup.ids.size() == customers &&
         ids.size() == customers + borders && Tokens::are_hashes(backup.revoked_tokens) &&
         backup.last_id <= raw(kMaxCustomerId) && *document.based_on / kRevisionsPerEra < kLastEra;
}

Answer apply_document(const Call& call) {
  auto edit = edit_in(call, {"force", "prune", "first_names"});
  if (!edit) return edit.error();
  const config::Document& document = *edit->document;
  if (document.backup) return invalid({"backup", "this is a backup; give it to `perch restore`"});
  if (document.based_on && !call.flag("force")) edit->based_on = Revision{*document.based_on};
  if (call.flag("prune")) {
    // A generator that fails tends to leave an empty list.
    if (document.customers.empty())
      return invalid({"customers", "is empty, so pruning would delete every customer"});
    edit->prunes = true;
  }
  edit->may_change_site = call.request.caller.access == Access::admin;
  auto adopted = names_to_adopt(*call.cell().tenant_names, first_names_in(call).value());
  if (!adopted) return conflict(adopted.error().message);
  edit->names = *std::move(adopted);
  if (const config::TenantNames names = call.cell().tenant_names->with(edit->names); !names.empty()) {
    auto stored = names.stored(document);
    if (!stored) return conflict(to_string(stored.error()));
    edit->document = std::make_shared<config::Document>(*std::move(stored));
  }
  return submit(call, std::move(*edit), "apply");
}

}  // namespace

Result<Applied, Rejection> store_edit(const Call& call, Edit edit, const char* action, std::string comment) {
  edit.signature = signature_of(call, action);
  if (!comment.empty()) edit.signature.comment = std::move(comment);
  if (const auto ticket = parse_ticket(call.argument("ticket")); ticket && !call.flag("dry_run")) {
    edit.check_order = [&call, ticket](const RevisionRecord& revision) {
      return call.leader.receipts.check_order(*ticket, undone_by(revision));
    };
  }
  return call.leader.catalog.apply(edit);
}

Answer unless_config_is_lost(const Call& call, Answer (*handler)(const Call&)) {
  const Cell& cell = call.cell();
  // A restore can come sooner than the gates, which know the epochs of its customers.
  const auto is_unheard = [&](const auto& entry) { return may_run_unheard(entry.second, cell); };
  if (cell.era.is_gathering && call.request.method == "GET" &&
      cell.now() < cell.leads_since + kNodesCallWithin && std::ranges::any_of(cell.customers, is_unheard))
    return std::nullopt;
  if (!cell.is_blank()) return handler(call);
  if (awaits_restore(cell)) return config_is_lost();
  // Only its nodes can tell a leader on empty disks that its site is not new.
  if (cell.now() < cell.leads_since + kNodesCallWithin) return std::nullopt;
  for (const Process& gate : cell.era.awaited_gates) {
    if (reporting_at(cell.fleet, gate)) continue;
    return conflict(fmt::format(
        "etcd has no config, and {} has yet to say whether it serves customers; see `perch status`",
        gate.node));
  }
  return handler(call);
}

// A blank site's first config ends whatever else its nodes serve.
Answer apply(const Call& call) {
  const bool may_be_lost = awaits_restore(call.cell()) || call.cell().era.is_gathering;
  if (!may_be_lost || call.flag("prune") || call.flag("force")) return apply_document(call);
  return unless_config_is_lost(call, apply_document);
}

Answer get_config(const Call& call) {
  const config::Document head{.based_on = raw(call.leader.catalog.revision()), .site = site_of(call.cell())};
  return Response{
      .render = [head, customers = stored_customers(call.cell()),
                 names = call.cell().tenant_names] { return redacted_text(head, customers, *names); },
      .is_bulky = true};
}

// All that must differ from other sites', which only a client can compare.
Answer list_identities(const Call& call) {
  const Catalog& catalog = call.leader.catalog;
  Json held = Json::array();
  for (const auto& [id, record] : catalog.vacated().records()) {
    for (const config::Tenure& tenure : all_tenures_of(record)) {
      if (tenure.targets.empty() && tenure.public_prefixes.empty()) continue;
      held.push_back(
          {{"name", record.customer}, {"tenant", tenure.tenant}, {"targets", targets_view(tenure.targets)}});
      for (const Prefix& prefix : tenure.public_prefixes)
        held.back()["public_prefixes"].push_back(to_string(prefix));
    }
  }
  std::vector<std::function<std::optional<Changes>()>> on_trial;
  for (const auto& [trial, open] : catalog.history().trials())
    on_trial.push_back(catalog.history().changes_in(*catalog.history().find(trial)));
  Response response =
      deferred([site = call.cell().site, records = stored_customers(call.cell()),
                names = call.cell().tenant_names, held = std::move(held), on_trial = std::move(on_trial),
                reserved = call.leader.public_claims.list_reservations()] {
        Json view{{"customers", Json::array()}, {"held", held}, {"has_tenants", true}};
        if (!reserved.empty()) view["reserved"] = reserved;
        if (site) view["numbering"] = numbering_view(*site);
        config::TenantLists lists;
        if (site) config::add_tenant_lists(site->shared, lists);
        for (const auto& [id, record] : records) {
          view["customers"].push_back(identity_view(record->config));
          config::add_tenant_lists(record->config, lists);
        }
        view.update({{"tenant_lists", lists}, {"tenant_names", names->table()}});
        for (const auto& find_changes : on_trial) {
          const Changes changes = find_changes().value_or(Changes{});
          if (changes.site.before) view["held_numbering"] = numbering_view(*changes.site.before);
          for (const auto& change : changes.customers) {
            if (change.before) view["held"].push_back(identity_view(change.before->config));
          }
        }
        return view;
      });
  response.is_bulky = !catalog.history().trials().empty();
  return response;
}

Answer get_site(const Call& call) {
  const Cell& cell = call.cell();
  if (awaits_restore(cell)) return config_is_lost();
  if (!cell.site) return not_found("no site is stored yet");
  const auto behind = std::ranges::count_if(cell.customers, [&](const auto& entry) {
    return !entry.second.deleted && entry.second.revision_in_effect() < cell.site_revision;
  });
  return ok({{"revision", raw(cell.site_revision)},
             {"customers_behind", behind},
             {"config", config::to_json(cell.tenant_names->shown(config::redacted(*cell.site)))}});
}

Answer delete_site(const Call& call) {
  return submit_deletion(call, {.deletes_site = true, .may_change_site = true});
}
Answer delete_customer(const Call& call) { return submit_deletion(call, {.deletions = {call.names[0]}}); }

Answer list_revisions(const Call& call) {
  const History& history = call.leader.catalog.history();
  const std::string customer = call.argument("customer");
  Json revisions = Json::array();
  for (const auto& [revision, record] : history.revisions()) {
    if (!customer.empty() && !Extent{{customer}}.meets(record)) continue;
    Json view = revision_view(history, record);
    // The names could be megabytes.
    for (const char* key : {"created", "changed", "deleted"}) view[key] = view[key].size();
    revisions.push_back(std::move(view));
  }
  Json answer{{"revision", raw(call.leader.catalog.revision())}, {"revisions", std::move(revisions)}};
  if (!customer.empty()) {
    // A deletion is known for much longer than its revision is kept.
    const std::map<std::string, Revision> deleted = history.deleted_after(Revision{});
    if (deleted.contains(customer)) answer["deleted_in"] = raw(deleted.at(customer));
  }
  return ok(answer);
}

Answer get_revision(const Call& call) {
  const History& history = call.leader.catalog.history();
  const RevisionRecord* record =
      history.find(Revision{config::parse_number(call.names[0], UINT64_MAX).value_or(0)});
  if (!record)
    return not_found(fmt::format("revision {} is not in the history", config::abridged(call.names[0])));
  const auto render = [view = revision_view(history, *record), find_changes = history.changes_in(*record)] {
    const auto changes = find_changes();
    return changes ? text_with_diff(view, *changes) : to_text(view);
  };
  return Response{.render = render, .is_bulky = true};
}

Answer rollback(const Call& call) {
  if (auto refusal = check_arguments(call)) return refusal;
  const auto body = object_in(call.request, {"to", "based_on", "customer", "only"});
  if (!body) return body.error();
  const auto based_on = revision_in(*body, "based_on");
  if (!based_on) return based_on.error();

  const Catalog& catalog = call.leader.catalog;
  const Signature signature = signature_of(call, "rollback");
  if (const RevisionRecord* done = catalog.history().made_by(signature)) return ok(outcome_view(*done));
  const auto way = way_back_in(call, *body);
  if (!way) return way.error();
  if (*based_on && **based_on != catalog.revision()) {
    return conflict(fmt::format("the latest revision is now {}, not {}; see `perch history`",
                                raw(catalog.revision()), raw(**based_on)));
  }
  const Principal& caller = call.request.caller;
  for (const RevisionRecord* undone : undone_by_rollback(catalog.history(), way->to, way->extent)) {
    if (caller.access == Access::admin || undone->signature.author == caller.name) continue;
    return forbidden(fmt::format("token {} may undo only its own changes, and revision {} is by {}{}",
                                 caller.name, raw(undone->revision), undone->signature.author,
                                 way->extent ? "" : "; try --customer or --only"));
  }
  auto edit = rollback_to(call.cell(), catalog.history(), way->to, way->extent);
  if (!edit) return conflict(edit.error().message);
  edit->may_change_site = caller.access == Access::admin;
  return submit(call, std::move(*edit), "rollback");
}

Answer rename_tenant(const Call& call) {
  if (auto refusal = check_arguments(call, {"first_names"})) return refusal;
  const auto body = object_in(call.request, {"to"});
  if (!body) return body.error();
  const Json to = body->value("to", Json());
  if (!to.is_string() || !security::is_name(to.get<std::string>()))
    return invalid({"to", fmt::format("must be {}", security::kNameRule)});
  if (const RevisionRecord* done = call.leader.catalog.history().made_by(signature_of(call, "rename-tenant")))
    return ok(outcome_view(*done));
  if (awaits_restore(call.cell())) return config_is_lost();
  const std::string& from = call.names[0];
  if (!knows_tenant(call.cell(), from))
    return not_found(fmt::format("no customer has the tenant {}, or names it", config::abridged(from)));
  auto edit = renaming_of(call.cell(), call.leader.catalog.history(), from, to, first_names_in(call).value());
  return edit ? submit(call, std::move(*edit), "rename-tenant") : conflict(edit.error().message);
}

Answer spread_customers(const Call& call) {
  if (auto refusal = check_arguments(call)) return refusal;
  const auto body = object_in(call.request, {"pairs"});
  if (!body) return body.error();
  if (const RevisionRecord* done = call.leader.catalog.history().made_by(signature_of(call, "spread")))
    return ok(outcome_view(*done));
  if (awaits_restore(call.cell())) return config_is_lost();
  if (call.cell().border_ids.empty()) return conflict("the site has no borders");
  const PairNumber most = pair_count(call.cell().site.get());
  const Json pairs = body->value("pairs", Json(most));
  if (!pairs.is_number_unsigned() || pairs < 1 || pairs > most)
    return invalid(
        {"pairs", fmt::format("must be a whole number from 1 to site.borders.pairs, which is {}", most)});
  auto edit = next_step_of_spreading(call.cell(), pairs.get<PairNumber>());
  return edit ? submit(call, std::move(*edit), "spread") : conflict(edit.error().message);
}

Answer confirm(const Call& call) {
  const auto body = object_in(call.request, {"revision", "customer"});
  if (!body) return body.error();
  const auto named = revision_in(*body, "revision");
  const auto customer = customer_in(*body);
  if (!named || !customer) return named ? customer.error() : named.error();
  if (*named && *customer) return invalid({"customer", "cannot go with `revision`"});

  History& history = call.leader.catalog.history();
  const Principal& caller = call.request.caller;
  const auto meant = trial_meant(history, caller, *named, *customer);
  if (!meant) return conflict(meant.error().message);
  const RevisionRecord* trial = *meant;
  const Revision revision = trial->revision;
  if (const auto ticket = parse_ticket(call.argument("ticket")); ticket && !*named) {
    if (const Result<> in_order = call.leader.receipts.check_order(*ticket, {trial_subject(revision)});
        !in_order)
      return overtaken(in_order.error().message);
  }
  call.found_subjects = subjects_of(*trial);
  if (caller.access != Access::admin && trial->signature.author != caller.name)
    return forbidden(fmt::format("token {} may confirm only its own revisions", caller.name));
  if (history.trials().contains(revision)) {
    history.end_trial(revision, Trial::confirmed);
  } else if (trial->trial != Trial::confirmed) {
    return conflict(fmt::format("revision {} has been rolled back; apply it again", raw(revision)));
  }
  return ok({{"revision", raw(revision)}});
}

Answer get_backup(const Call& call) {
  if (!call.cell().site) return not_found("no site is stored yet");
  auto render = [rest = std::make_shared<const Stored>(state_for_backup(call.leader)),
                 customers = stored_customers(call.cell())] {
    auto text = backup_text(*rest, customers);
    return text ? *std::move(text) : conflict(text.error().message).body;
  };
  return Response{.render = std::move(render), .summary = "with passwords", .is_bulky = true};
}

Answer restore(const Call& call) {
  auto edit = edit_in(call, {"replace"});
  if (!edit) return edit.error();
  const config::Document& document = *edit->document;
  if (!is_backup(document)) return invalid({"backup", "this is not what `perch backup` wrote"});
  auto records = records_in(*document.backup, call.request.parsed->backup_digest);
  if (!records) return invalid({"backup.records", records.error().message});
  const Cell& cell = call.cell();
  if (cell.site && cell.site->name != document.site->name) {
    return conflict(
        fmt::format("this is a backup of site {}, not of {}", document.site->name, cell.site->name));
  }
  const bool is_repeat = call.leader.catalog.history().made_by(signature_of(call, "restore")) != nullptr;
  if (!cell.ids.empty() && !call.flag("replace") && !call.flag("dry_run") && !is_repeat) {
    return conflict(
        fmt::format("the site has {} customers; with --replace, those that the backup lacks are deleted",
                    cell.ids.size()));
  }
  edit->prunes = true;
  edit->replaces = true;
  edit->names = records->catalog.tenant_names;
  for (const auto& [first, present] : cell.tenant_names->table()) edit->names.try_emplace(first, first);
  edit->may_change_site = true;
  // A backup from a later revision shows that etcd has lost writes, unless it cannot be this site's at all.
  if (const Revision based_on{*document.based_on};
      based_on > call.leader.catalog.revision() && !call.flag("dry_run")) {
    Edit rehearsal = *edit;
    rehearsal.dry_run = true;
    if (Answer rehearsed = submit(call, rehearsal, "restore"); !rehearsed || rehearsed->status != 200)
      return rehearsed;
    call.leader.eras.end_for_backup(based_on);
  }
  if (cell.ledger.is_resigning()) return std::nullopt;  // the next leader gets the client's next try

  const bool was_blank = cell.is_blank();
  return submit(call, std::move(*edit), "restore", [&](Applied& applied) {
    restore_records(call.leader, document, *std::move(records), was_blank);
    if (was_blank && call.leader.catalog.history().trials().contains(applied.record.revision))
      applied.record.trial = Trial::open;
  });
}

}  // namespace perch::controller
