#include "controller/catalog/history.h"

namespace perch::controller {
namespace {

constexpr Duration kCountInterval = 1s;

template <class T>
std::shared_ptr<const T> shared(std::optional<T>& value) {
  return value ? std::make_shared<T>(std::move(*value)) : nullptr;
}

}  // namespace

History::History(Cell& cell, const Stored& stored)
    : cell_(cell),
      revisions_(stored.revisions),
      undos_(stored.undos),
      trial_ends_at_(cell.now() + stored.trial_left_ms * 1ms) {}

void History::add(const RevisionRecord& record, std::string undo, Duration confirm_within) {
  if (open_trial()) end_trial(Trial::rolled_back);
  cell_.ledger.put(keys::revision(record.revision), revisions_[record.revision] = record);
  cell_.ledger.write(keys::undo(record.revision), undos_[record.revision] = std::move(undo));
  trial_ends_at_ = cell_.now() + confirm_within;
  count_at_ = Time::min();
  tick();
  trim();
  const Signature& signature = record.signature;
  cell_.log({.kind = "config",
             .message = fmt::format("revision {}: {} by {}", raw(record.revision), signature.action,
                                    signature.author)});
}

void History::trim() {
  while (revisions_.size() > kMaxRevisions) {
    cell_.ledger.erase(keys::revision(revisions_.extract(revisions_.begin()).key()));
  }
  size_t bytes = 0;
  for (const auto& [revision, undo] : undos_) bytes += undo.size();
  while (undos_.size() > kMaxRevisions || (undos_.size() > 1 && bytes > kMaxUndoBytes)) {
    const auto oldest = undos_.extract(undos_.begin());
    bytes -= oldest.mapped().size();
    cell_.ledger.erase(keys::undo(oldest.key()));
  }
}

const RevisionRecord* History::find(Revision revision) const {
  const auto found = revisions_.find(revision);
  return found == revisions_.end() ? nullptr : &found->second;
}

const RevisionRecord* History::made_by(const Signature& signature) const {
  if (signature.request_id.empty()) return nullptr;
  for (const auto& [revision, record] : revisions_) {
    if (record.signature.request_id == signature.request_id && record.signature.author == signature.author)
      return &record;
  }
  return nullptr;
}

std::map<std::string, Revision> History::deleted_after(Revision revision) const {
  std::map<std::string, Revision> deleted;
  for (auto later = revisions_.upper_bound(revision); later != revisions_.end(); ++later) {
    for (const std::string& name : later->second.deleted) deleted[name] = later->first;
  }
  return deleted;
}

Result<UndoRecord> History::undo_to(Revision revision) const {
  const Revision latest = revisions_.empty() ? Revision{} : revisions_.rbegin()->first;
  if (revision > latest) return fail("there is no revision {}; the latest is {}", raw(revision), raw(latest));
  UndoRecord all;
  // Numbers are skipped between eras. Otherwise a gap before the oldest record is what trim() has erased.
  const auto first = revisions_.upper_bound(revision);
  const bool is_trimmed =
      first == revisions_.begin() && first != revisions_.end() && raw(first->first) != raw(revision) + 1;
  for (auto next = first; next != revisions_.end(); ++next) {
    const auto found = is_trimmed ? undos_.end() : undos_.find(next->first);
    auto undo = found == undos_.end() ? std::nullopt : decode<UndoRecord>(found->second);
    if (!undo) return fail("the config of revision {} is no longer kept; see `perch history`", raw(revision));
    if (!all.has_site) all.site = std::move(undo->site);
    all.has_site |= undo->has_site;
    all.customers.merge(undo->customers);  // keeps the earlier
  }
  return all;
}

Result<Changes> History::changes_in(Revision revision) const {
  auto before = undo_to(Revision{raw(revision) - 1});
  auto after = undo_to(revision);
  if (!before || !after) return before ? after.error() : before.error();
  const RevisionRecord& record = revisions_.at(revision);
  Changes changes;
  if (record.site != "unchanged")
    changes.site = {shared(before->site), after->has_site ? shared(after->site) : cell_.site};
  for (const auto* names : {&record.created, &record.changed, &record.deleted}) {
    for (const std::string& name : *names) {
      const Customer* present = after->customers.contains(name) ? nullptr : cell_.find(name);
      changes.customers.push_back(
          {shared(before->customers[name]), present ? present->stored : shared(after->customers[name])});
    }
  }
  return changes;
}

const RevisionRecord* History::open_trial() const {
  const RevisionRecord* latest = revisions_.empty() ? nullptr : &revisions_.rbegin()->second;
  return latest && latest->trial == Trial::open ? latest : nullptr;
}

void History::end_trial(Trial verdict) {
  RevisionRecord& record = revisions_.rbegin()->second;
  record.trial = verdict;
  cell_.ledger.put(keys::revision(record.revision), record);
}

bool History::tick() {
  if (!open_trial() || cell_.now() < count_at_) return false;
  const Duration left = std::max<Duration>(trial_left(), 0s);
  count_at_ = cell_.now() + (left == 0s ? kCountInterval : std::min(left, kCountInterval));
  cell_.ledger.put(keys::kTrial, static_cast<uint32_t>(left / 1ms));
  return left == 0s;
}

}  // namespace perch::controller
