#include "controller/catalog/rollback.h"

namespace perch::controller {

Result<Edit> rollback_to(const History& history, Revision revision) {
  auto undo = history.undo_to(revision);
  if (!undo) return undo.error();
  config::Document document{.site = undo->site, .backup = config::Backup{}};
  Edit edit{.deletes_site = undo->has_site && !undo->site, .is_rollback = true};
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

void end_lapsed_trial(Catalog& catalog, int64_t unix_time_s) {
  History& history = catalog.history();
  if (!history.tick()) return;
  const RevisionRecord* trial = history.open_trial();

  auto edit = rollback_to(history, Revision{raw(trial->revision) - 1});
  if (!edit) return;
  edit->signature = {.action = "rollback",
                     .author = "perch",
                     .unix_time_s = unix_time_s,
                     .comment = fmt::format("revision {} was not confirmed", raw(trial->revision))};
  // Nothing else has changed since, so it can fail only for a gate that has yet to let go; then it is tried
  // again.
  static_cast<void>(catalog.apply(*edit));
}

}  // namespace perch::controller
