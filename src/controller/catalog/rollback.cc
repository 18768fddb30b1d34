#include "controller/catalog/rollback.h"

#include "config/subnets.h"

namespace perch::controller {
namespace {

std::optional<Vni> vni_of_session(const config::Customer& customer, const config::Neighbour& neighbour) {
  const auto subnet = config::Subnets(customer.circuits).of_session(neighbour);
  return subnet ? std::optional(subnet->circuit->vni) : std::nullopt;
}

// A disable follows the circuit's name too. An enable stays with the VNI: the operator has vouched for
// whoever is behind that one, and for no other.
void keep_switch(const Switched& switched, const config::Customer& present, config::Customer& former) {
  if (present.identity != former.identity) return;  // another customer of that name, as after a sale
  if (!switched.peer) {
    const auto now = std::ranges::find(present.circuits, switched.circuit, &config::Circuit::name);
    if (now == present.circuits.end()) return;
    for (config::Circuit& each : former.circuits) {
      if (each.vni == now->vni || (each.name == now->name && now->shutdown)) each.shutdown = now->shutdown;
    }
    return;
  }
  for (const config::Neighbour& now : present.neighbours) {
    if (now.address != switched.peer || now.circuit != switched.circuit) continue;
    for (config::Neighbour& each : former.neighbours) {
      const bool is_elsewhere = !each.circuit.empty() && !now.circuit.empty() && each.circuit != now.circuit;
      if (each.address != now.address || is_elsewhere) continue;
      if (!now.shutdown && vni_of_session(former, each) != vni_of_session(present, now)) continue;
      each.shutdown = now.shutdown;
      each.shutdown_message = now.shutdown_message;
    }
  }
}

void keep_switch(const Switched& switched, const config::Customer& border, const config::Site& present,
                 config::Site& former) {
  if (!present.borders || !former.borders) return;
  const config::BorderId id = present.border_at(border.identity.address.value()).value();
  const auto is_it = [&](const config::BorderPeer& peer) {
    return IpAddress::from(peer.address) == switched.peer && peer.is_peer_of(id);
  };
  const auto now = std::ranges::find_if(present.borders->peers, is_it);
  const auto then = std::ranges::find_if(former.borders->peers, is_it);
  if (now != present.borders->peers.end() && then != former.borders->peers.end())
    then->shutdown = now->shutdown;
}

void keep_switch(const Switched& switched, const Cell& cell, UndoRecord& undo) {
  const auto& ids = config::is_border_name(switched.customer) ? cell.border_ids : cell.ids;
  if (!ids.contains(switched.customer)) return;
  const Customer* present = &cell.customers.at(ids.at(switched.customer));
  if (present->is_border()) {
    if (undo.site) keep_switch(switched, present->config(), *cell.site, *undo.site);
  } else if (const auto former = undo.customers.find(switched.customer);
             former != undo.customers.end() && former->second) {
    keep_switch(switched, present->config(), former->second->config);
  }
}

// Of the config just before `undone`, as much as the rollback is judged by. If that is no longer kept, only
// today's config can excuse a problem.
UndoRecord config_before(const History& history, const RevisionRecord& undone, const Extent& extent) {
  std::optional<Extent> wider;
  if (!extent.has_site) wider = Extent{extent.customers, true};
  auto undo = history.undo_to(Revision{raw(undone.revision) - 1}, wider);
  return undo ? *std::move(undo) : UndoRecord{};
}

}  // namespace

Edit edit_that_brings_back(UndoRecord undo) {
  Edit edit{.deletes_site = undo.has_site && !undo.site, .is_rollback = true};
  config::Document document{.site = std::move(undo.site), .backup = config::Backup{}};
  for (auto& [name, record] : undo.customers) {
    if (record) {
      document.customers.push_back(std::move(record->config));
      document.backup->own_targets.push_back(record->own_target);
    } else {
      edit.deletions.push_back(name);
    }
  }
  edit.document = std::make_shared<config::Document>(std::move(document));
  return edit;
}

config::Problem with_customers_name(const Edit& edit, config::Problem problem) {
  size_t index = 0;
  if (std::sscanf(problem.path.c_str(), "customers[%zu]", &index) == 1)
    problem.path.replace(0, problem.path.find(']') + 1, edit.document->customers.at(index).name);
  return problem;
}

std::vector<const RevisionRecord*> undone_by_rollback(const History& history, Revision revision,
                                                      const std::optional<Extent>& extent) {
  std::vector<const RevisionRecord*> undone;
  Extent on_trial;  // where only disables and enables can have followed
  const auto& revisions = history.revisions();
  for (auto later = revisions.upper_bound(revision); later != revisions.end(); ++later) {
    const RevisionRecord& record = later->second;
    if (extent && (!extent->meets(record) || on_trial.meets(record))) continue;
    undone.push_back(&record);
    if (!extent || record.trial != Trial::open) continue;
    Extent changed = Extent::of(record);
    on_trial.customers.merge(changed.customers);
    on_trial.has_site |= changed.has_site;
  }
  return undone;
}

const RevisionRecord* last_change_of(const History& history, const std::string& customer) {
  const auto changes = undone_by_rollback(history, Revision{}, Extent{{customer}});
  return changes.empty() ? nullptr : changes.back();
}

Result<Edit> rollback_to(const Cell& cell, const History& history, Revision revision,
                         const std::optional<Extent>& extent) {
  auto undo = history.undo_to(revision, extent);
  if (!undo) return undo.error();
  const std::vector<const RevisionRecord*> undone = undone_by_rollback(history, revision, extent);
  std::set<Revision> trials;
  for (const RevisionRecord* record : undone) {
    const auto trial = history.trials().find(record->revision);
    if (trial == history.trials().end()) continue;
    trials.insert(trial->first);
    if (!extent) continue;
    if (!extent->covers(Extent::of(*record))) {
      return fail("revision {0} is on trial as a whole, and has changed more; run: perch rollback --only {0}",
                  raw(trial->first));
    }
    for (const Switched& switched : trial->second.switched) keep_switch(switched, cell, *undo);
  }
  Edit edit = edit_that_brings_back(*std::move(undo));
  edit.names = history.names_at(revision);
  std::erase_if(edit.names,
                [&](const auto& name) { return extent && !extent->tenants.contains(name.first); });
  edit.is_partial = extent.has_value();
  edit.only_ends_trials = undone.size() == 1 && trials.size() == 1;
  // A trial and the latest revision can always be undone, even if they replaced one customer by another.
  edit.replaces = undone.size() == 1 && raw(undone[0]->revision) == raw(revision) + 1 &&
                  (edit.only_ends_trials || undone[0]->revision == history.revisions().rbegin()->first);
  edit.replaces |= edit.only_ends_trials && edit.is_partial;
  if (extent && !edit.only_ends_trials) {
    edit.former = std::make_shared<UndoRecord>(undone.empty() ? UndoRecord{}
                                                              : config_before(history, *undone[0], *extent));
  }
  edit.keeps_tokens = edit.only_ends_trials && undone[0]->keeps_tokens;
  edit.ends_trials = std::move(trials);
  return edit;
}

void end_lapsed_trials(const Cell& cell, Catalog& catalog, int64_t unix_time_s) {
  History& history = catalog.history();
  for (const Revision trial : history.tick()) {
    const LongStep step(cell.ledger);
    const Time began_at = cell.now();
    auto edit = rollback_to(cell, history, Revision{raw(trial) - 1}, Extent::of(*history.find(trial)));
    if (!edit) {
      history.note_obstacle(trial, edit.error().message, 0s);
      continue;
    }
    edit->may_change_site = true;
    edit->signature = {.action = "rollback",
                       .author = "perch",
                       .unix_time_s = unix_time_s,
                       .comment = fmt::format("revision {} was not confirmed", raw(trial))};
    // No later change may stand in its way, so it can fail only for a gate that has yet to let go; then it is
    // tried again, but not so soon that a large one would leave the leader time for nothing else.
    if (const auto applied = catalog.apply(*edit); !applied)
      history.note_obstacle(trial, applied.error().problem.message, 4 * (cell.now() - began_at));
  }
}

}  // namespace perch::controller
