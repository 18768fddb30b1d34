#include "controller/catalog/rollback.h"

namespace perch::controller {

Result<Edit> rollback_to(const History& history, Revision revision) {
  auto undo = history.undo_to(revision);
  if (!undo) return undo.error();
  config::Document document{.site = undo->site, .backup = config::Backup{}};
  Edit edit{.deletes_site = undo->has_site && !undo->site, .is_rollback = true};
  // The latest revision can always be undone, even if it replaced one customer by another.
  edit.replaces =
      !history.revisions().empty() && raw(history.revisions().rbegin()->first) == raw(revision) + 1;
  if (const RevisionRecord* trial = history.open_trial())
    edit.keeps_tokens = edit.replaces && trial->keeps_tokens;
  for (auto& [name, record] : undo->customers) {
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

void end_lapsed_trial(const Cell& cell, Catalog& catalog, int64_t unix_time_s) {
  History& history = catalog.history();
  if (!history.tick()) return;
  const RevisionRecord* trial = history.open_trial();
  const LongStep step(cell.ledger);
  const Time began_at = cell.now();
  auto edit = rollback_to(history, Revision{raw(trial->revision) - 1});
  if (!edit) return history.note_obstacle(edit.error().message, 0s);
  edit->signature = {.action = "rollback",
                     .author = "perch",
                     .unix_time_s = unix_time_s,
                     .comment = fmt::format("revision {} was not confirmed", raw(trial->revision))};
  // Nothing else has changed since, so it can fail only for a gate that has yet to let go; then it is tried
  // again, but not so soon that a large one would leave the leader time for nothing else.
  if (const auto applied = catalog.apply(*edit); !applied)
    history.note_obstacle(applied.error().problem.message, 4 * (cell.now() - began_at));
}

}  // namespace perch::controller
