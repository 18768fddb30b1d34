// The part of Catalog that lets other changes pass a revision on trial, but keeps its way back open.
//
// Whatever rule could refuse a rollback is tried: an edit must be valid both in the config as it stands, and
// in the config as it would be if every trial lapsed. Each rule is about two customers, or a customer and the
// site, so any of the trials can then lapse in any order. See journal/one-customers-rollback.md.

#include "controller/catalog/catalog.h"
#include "controller/catalog/rollback.h"
#include "controller/site/border_pairs.h"

namespace perch::controller {
namespace {

// Whether it speaks of anything that `revision` changed. A restore speaks of everything, and a prune of every
// customer.
bool overlaps(const Edit& edit, const RevisionRecord& revision) {
  if (edit.document->backup && !edit.is_rollback) return true;
  Extent named{{edit.deletions.begin(), edit.deletions.end()}, edit.document->site || edit.deletes_site};
  for (const config::Customer& customer : edit.document->customers) named.customers.insert(customer.name);
  for (const auto& [tenant, name] : edit.names) named.tenants.insert(tenant);
  return named.meets(revision) || (edit.prunes && !Extent::of(revision).customers.empty());
}

// The customers that take a route target, or show theirs to other PEs, as if they were new.
std::vector<CustomerEdit> takers_among(const std::vector<CustomerEdit>& edits) {
  std::vector<CustomerEdit> takers;
  for (const auto& [before, after] : edits) {
    if (after != nullptr && (before == nullptr || before->vpn.external != after->vpn.external ||
                             config::targets_used_by(*before) != config::targets_used_by(*after)))
      takers.push_back({nullptr, after});
  }
  return takers;
}

// Once a merger has lapsed, its customers have their former tenant again, which such a term would let pass.
std::optional<config::Problem> find_term_that_forgets(const std::vector<config::Policy>& policies,
                                                      const RevisionRecord& trial) {
  for (const config::Policy& policy : policies) {
    for (const config::Term& term : policy.terms) {
      for (const Renaming& merged : trial.renamings) {
        if (term.action == config::Action::reject && config::names_customer(term.match.tenants, merged.to) &&
            !config::names_customer(term.match.tenants, merged.from)) {
          return config::Problem{"", fmt::format("policy {} rejects {}, but would not reject {}", policy.name,
                                                 merged.to, merged.from)};
        }
      }
    }
  }
  return std::nullopt;
}

}  // namespace

// Only a final rollback may end a trial: one that lapsed would bring the unconfirmed config back for good. An
// edit that changes nothing is refused too if the trial's rollback would undo what it asks for.
std::optional<Rejection> Catalog::check_trials(const Edit& edit, const Plan& plan) {
  if (edit.only_compares) return std::nullopt;
  const auto refuse = [&](Revision trial, const std::string& consequence) {
    return Rejection{
        {"", fmt::format("revision {0} by {1} awaits `perch confirm {0}` or `perch rollback --only {0}`; {2}",
                         raw(trial), history_.find(trial)->signature.author, consequence)},
        Rejection::Kind::conflict};
  };
  std::vector<Revision> staying;
  bool overtakes = !plan.empty();
  for (const auto& [trial, open] : history_.trials()) {
    const bool ends = edit.ends_trials.contains(trial);
    const bool is_touched = !ends && overlaps(edit, *history_.find(trial));
    if (ends && edit.confirm_within) return refuse(trial, "its rollback cannot await confirmation too");
    if (plan.empty() && !edit.switched && (is_touched || (edit.is_rollback && !edit.is_partial)))
      return refuse(trial, "what this asks for is stored, but only on that trial");
    if (is_touched && !edit.switched)
      return refuse(trial, "what it has changed cannot change again until then");
    overtakes |= is_touched;
    if (!ends) staying.push_back(trial);
  }
  if (staying.empty() || !overtakes) return std::nullopt;
  // Those that answer are a majority, so every later majority has one that can lead.
  if (const Result<> read = cell_.check_controllers_read(kPairsFormat, /*must_all_answer=*/false);
      !read && !history_.has_overtaken_trial())
    return refuse(staying.back(), "nothing else can change until then, as " + read.error().message);
  if (edit.switched || edit.only_ends_trials) return std::nullopt;
  const auto problem = check_way_back(staying, plan);
  if (!problem) return std::nullopt;
  // Only to name it.
  while (staying.size() > 1) {
    const std::vector<Revision> half(staying.begin(), staying.begin() + std::ssize(staying) / 2);
    if (check_way_back(half, plan)) {
      staying = half;
    } else {
      staying.erase(staying.begin(), staying.begin() + std::ssize(half));
    }
  }
  return refuse(staying.front(), "after this change, its rollback would fail with: " + to_string(*problem));
}

std::optional<config::Problem> Catalog::check_way_back(const std::vector<Revision>& trials,
                                                       const Plan& plan) {
  const LongStep step(cell_.ledger);
  UndoRecord all;
  for (const Revision trial : trials) {
    auto undo = history_.undo_to(Revision{raw(trial) - 1}, Extent::of(*history_.find(trial)));
    if (!undo) return config::Problem{"", undo.error().message};
    if (undo->has_site) all.site = std::move(undo->site);
    all.has_site |= undo->has_site;
    all.customers.merge(undo->customers);
  }
  // The way back as it stands is the precedent: the edit may add no problem to it.
  const std::optional<config::Site> former_site = all.site;
  Precedent precedent{!all.has_site ? cell_.site.get() : former_site ? &*former_site : nullptr};
  std::set<std::string> on_trial;
  for (const auto& [name, record] : all.customers)
    precedent.customers[*on_trial.insert(name).first] = nullptr;
  if (plan.changes_site) all.site = plan.site ? std::optional(*plan.site) : std::nullopt;
  all.has_site |= plan.changes_site;
  for (const Customer* deleted : plan.deletions) {
    if (!deleted->is_border()) all.customers[deleted->name()].reset();
  }
  for (const Change& change : plan.changes) {
    if (change.index != Change::kBorder) all.customers[change.record->config.name] = *change.record;
  }
  Edit back = edit_that_brings_back(std::move(all));
  back.replaces = true;
  for (const NewName& name : plan.new_names) back.names[name.tenant] = name.to;
  for (const Revision trial : trials) {
    for (const NewName& name : history_.find(trial)->new_names) back.names[name.tenant] = name.from;
  }
  for (const config::Customer& customer : back.document->customers) {
    if (on_trial.contains(customer.name)) precedent.customers[customer.name] = &customer;
  }
  const auto rehearsed = plan_for(back);
  auto problem = rehearsed ? find_problem(*rehearsed, std::span(&precedent, 1)) : rehearsed.error();
  if (!problem) {
    if (const auto growth = size_.check(rehearsed->customer_edits()); !growth) problem = growth.error();
  }
  if (problem) return with_customers_name(back, *problem);
  if (const auto conflict = rehearsed->changes_site
                                ? vacated_.retired_targets().check(takers_among(plan.customer_edits()), cell_,
                                                                   rehearsed->site.get())
                                : std::nullopt)
    return conflict->problem.under(conflict->customer->name);
  for (const Revision trial : trials) {
    const RevisionRecord& record = *history_.find(trial);
    if (plan.changes_site && plan.site) problem = find_term_that_forgets(plan.site->shared.policies, record);
    for (const Change& change : plan.changes) {
      if (!problem) problem = find_term_that_forgets(change.record->config.policies, record);
    }
    if (problem) return problem;
  }
  return std::nullopt;
}

PairNumber Catalog::pairs_that_outlast_trials(const Plan& plan) const {
  for (const auto& [trial, open] : history_.trials()) {
    if (history_.find(trial)->site != "changed") continue;
    const auto undo = history_.undo_to(Revision{raw(trial) - 1}, Extent{.has_site = true});
    if (undo && undo->site) return std::min(pair_count(&*undo->site), pair_count(plan.site.get()));
  }
  return pair_count(plan.site.get());
}

void Catalog::update_trials(const Edit& edit) {
  if (edit.dry_run) return;
  for (const Revision trial : edit.ends_trials) history_.end_trial(trial, Trial::rolled_back);
  if (!edit.switched) return;
  for (const auto& [trial, open] : history_.trials()) {
    if (overlaps(edit, *history_.find(trial))) history_.note_switch(trial, *edit.switched);
  }
}

}  // namespace perch::controller
