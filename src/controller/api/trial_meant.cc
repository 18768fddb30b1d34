#include "controller/api/trial_meant.h"

#include <fmt/ranges.h>

#include "controller/catalog/rollback.h"

namespace perch::controller {
namespace {

template <class Predicate>
const RevisionRecord* latest_trial(const History& history, Predicate is_wanted) {
  const RevisionRecord* latest = nullptr;
  for (const auto& [revision, record] : history.revisions()) {
    if (record.trial != Trial::none && is_wanted(record)) latest = &record;
  }
  return latest;
}

// The revision by which the leader has undone the trial, if it has. Its author may not know of that yet.
std::optional<Revision> lapse_of(const History& history, const RevisionRecord& trial) {
  if (trial.trial != Trial::rolled_back) return std::nullopt;
  const Extent extent = Extent::of(trial);
  const auto& revisions = history.revisions();
  const auto end =
      std::find_if(revisions.upper_bound(trial.revision), revisions.end(), [&](const auto& later) {
        return later.second.signature.action == "rollback" && extent.meets(later.second);
      });
  const bool has_lapsed = end != revisions.end() && end->second.signature.author == "perch";
  return has_lapsed ? std::optional(end->first) : std::nullopt;
}

Result<const RevisionRecord*> if_trial(const RevisionRecord* record) {
  if (record != nullptr && record->trial != Trial::none) return record;
  return fail("no such revision awaits confirmation; see `perch history`");
}

// An admin may confirm another's trial, but only by its number. Its own may have ended, and left the history,
// without its knowing, so another's must never stand in for that.
Result<const RevisionRecord*> unless_anothers(const RevisionRecord* record, const Principal& caller) {
  const auto trial = if_trial(record);
  if (!trial || caller.access != Access::admin || record->signature.author == caller.name) return trial;
  return fail(
      "no such revision of yours awaits confirmation; revision {} is by {}, so give its number to keep that",
      raw(record->revision), record->signature.author);
}

}  // namespace

Result<const RevisionRecord*> trial_meant(const History& history, const Principal& caller,
                                          std::optional<Revision> revision,
                                          const std::optional<std::string>& customer) {
  if (revision) return if_trial(history.find(*revision));
  if (customer) return unless_anothers(last_change_of(history, *customer), caller);
  const auto is_own = [&](const RevisionRecord& record) { return record.signature.author == caller.name; };
  const RevisionRecord* own = latest_trial(history, is_own);
  const auto is_open = [](const RevisionRecord& record) { return record.trial == Trial::open; };
  if (own == nullptr) return unless_anothers(latest_trial(history, is_open), caller);

  std::vector<uint64_t> rivals;
  for (const auto& [number, record] : history.revisions()) {
    // An admin whose own trial was rolled back is told just that.
    const bool is_rival = is_own(record)
                              ? record.trial == Trial::open || lapse_of(history, record) > own->revision
                              : record.trial == Trial::open && caller.access == Access::admin &&
                                    own->trial != Trial::rolled_back;
    if (is_rival && &record != own) rivals.push_back(raw(number));
  }
  if (rivals.empty()) return own;
  return fail("this could mean revision {} or {}; give its number, or --customer", fmt::join(rivals, ", "),
              raw(own->revision));
}

}  // namespace perch::controller
