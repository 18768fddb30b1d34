#include "controller/catalog/history.h"

namespace perch::controller {
namespace {

constexpr Duration kCountInterval = 1s;
constexpr size_t kUndoPieceBytes = 1 << 20;  // under one key

template <class T>
std::shared_ptr<const T> shared(std::optional<T>& value) {
  return value ? std::make_shared<T>(std::move(*value)) : nullptr;
}

// Is stored as an UndoRecord is, and needs no copy of the config.
struct SharedUndo {
  bool has_site = false;
  std::shared_ptr<const config::Site> site;
  std::vector<std::pair<std::string, std::shared_ptr<const CustomerRecord>>> customers;
};

std::string encode_undo(const Changes& changes) {
  SharedUndo undo{changes.site.before || changes.site.after, changes.site.before};
  for (const auto& [before, after] : changes.customers)
    undo.customers.emplace_back((before ? before : after)->config.name, before);
  return encode(undo);
}

void for_each_name(const RevisionRecord& record, const auto& visit) {
  for (const auto* names : {&record.created, &record.changed, &record.deleted}) {
    for (const std::string& name : *names) visit(name);
  }
}

bool changes_site(const RevisionRecord& record) { return record.site != "unchanged"; }

// What one revision did. It replaced what its own undo has, by what the next to touch each thing replaced.
struct Retrospect {
  std::shared_ptr<const std::string> own;
  std::vector<std::shared_ptr<const std::string>> later;  // the earliest first
  std::vector<std::string> names;
  std::map<std::string, std::shared_ptr<const CustomerRecord>> after;  // of those that no later undo has
  std::shared_ptr<const config::Site> present_site;
  Changes::Pair<config::TenantNames> tenant_names;

  std::optional<Changes> operator()() {
    auto before = decode<UndoRecord>(*own);
    if (!before) return std::nullopt;
    std::optional<std::shared_ptr<const config::Site>> site;
    for (const auto& encoded : later) {
      auto undo = decode<UndoRecord>(*encoded);
      if (!undo) return std::nullopt;
      if (undo->has_site && !site) site = shared(undo->site);
      for (auto& [name, record] : undo->customers) {
        if (before->customers.contains(name) && !after.contains(name)) after[name] = shared(record);
      }
    }
    Changes changes{.names = tenant_names};
    if (before->has_site) changes.site = {shared(before->site), site.value_or(present_site)};
    for (const std::string& name : names)
      changes.customers.push_back({shared(before->customers[name]), after[name]});
    return changes;
  }
};

}  // namespace

Extent Extent::of(const RevisionRecord& record) {
  Extent extent{.has_site = changes_site(record)};
  for_each_name(record, [&](const std::string& name) { extent.customers.insert(name); });
  for (const NewName& name : record.new_names) extent.tenants.insert(name.tenant);
  return extent;
}

bool Extent::meets(const RevisionRecord& record) const {
  bool is_met = has_site && changes_site(record);
  for_each_name(record, [&](const std::string& name) { is_met = is_met || customers.contains(name); });
  return is_met || std::ranges::any_of(record.new_names,
                                       [&](const NewName& name) { return tenants.contains(name.tenant); });
}

bool Extent::covers(const Extent& other) const {
  return (has_site || !other.has_site) && std::ranges::includes(customers, other.customers) &&
         std::ranges::includes(tenants, other.tenants);
}

History::History(Cell& cell, const Stored& stored)
    : cell_(cell),
      revisions_(stored.revisions),
      deleted_(stored.deleted),
      deletions_since_(stored.deletions_since),
      are_trials_stored_(!stored.trials.open.empty()) {
  for (const auto& [revision, undo] : stored.undos) undos_[revision] = std::make_shared<std::string>(undo);
  for (const auto& [revision, names] : deleted_) deleted_names_ += names.size();
  for (auto& [revision, record] : revisions_) {
    if (record.trial != Trial::open) continue;
    record.revision = revision;
    if (const auto found = stored.trials.open.find(revision); found != stored.trials.open.end()) {
      trials_[revision] = {cell.now() + found->second.left_ms * 1ms, found->second.switched};
    } else if (revision == revisions_.rbegin()->first) {
      trials_[revision] = {cell.now() + stored.trial_left_ms * 1ms};
    }
  }
}

void History::add(const RevisionRecord& record, const Changes& changes, Duration confirm_within) {
  cell_.ledger.put(keys::revision(record.revision), revisions_[record.revision] = record);
  store_undo(record.revision, encode_undo(changes));
  if (record.trial == Trial::open) trials_[record.revision] = {cell_.now() + confirm_within};
  store_trials();
  trim();
  const Signature& signature = record.signature;
  cell_.log({.kind = "config",
             .message = fmt::format("revision {}: {} by {}", raw(record.revision), signature.action,
                                    signature.author)});
}

void History::store_undo(Revision revision, std::string undo) {
  for (size_t piece = 0; piece * kUndoPieceBytes < undo.size(); ++piece)
    cell_.ledger.write(keys::undo(revision, piece), undo.substr(piece * kUndoPieceBytes, kUndoPieceBytes));
  undos_[revision] = std::make_shared<std::string>(std::move(undo));
}

void History::erase_undo(Revision revision) {
  for (size_t piece = 0; piece * kUndoPieceBytes < undos_.at(revision)->size(); ++piece)
    cell_.ledger.erase(keys::undo(revision, piece));
  undos_.erase(revision);
}

void History::copy_to(Stored& stored) const {
  stored.revisions = revisions_;
  for (const auto& [revision, undo] : undos_) stored.undos[revision] = *undo;
  stored.deleted = deleted_;
  stored.deletions_since = deletions_since_;
  if (has_overtaken_trial()) {
    stored.trials = trials_record();
  } else if (!trials_.empty()) {
    stored.trial_left_ms = trials_record().open.begin()->second.left_ms;
  }
}

void History::restore(Stored earlier, Revision based_on) {
  if (earlier.revisions.empty() || earlier.revisions.rbegin()->first > based_on) return;

  const RevisionRecord latest = earlier.revisions.rbegin()->second;
  const Revision restored = revisions_.rbegin()->first;
  const bool is_final = trials_.empty();
  bool can_undo_later = true;
  for (auto each = earlier.revisions.rbegin(); each != earlier.revisions.rend(); ++each) {
    auto& [revision, record] = *each;
    record.revision = revision;
    const auto trial = earlier.trials.open.find(revision);
    const bool goes_on = is_final && record.trial == Trial::open && trial != earlier.trials.open.end() &&
                         earlier.undos.contains(revision);
    if (goes_on) trials_[revision] = {cell_.now() + trial->second.left_ms * 1ms, trial->second.switched};
    if (record.trial == Trial::open && !goes_on) record.trial = Trial::confirmed;  // unless it is resumed
    cell_.ledger.put(keys::revision(revision), revisions_[revision] = std::move(record));
    can_undo_later = can_undo_later && earlier.undos.contains(revision);
    if (can_undo_later || goes_on) store_undo(revision, std::move(earlier.undos.at(revision)));
  }
  if (earlier.deletions_since)
    cell_.ledger.put(keys::kDeletionsSince, deletions_since_.emplace(*earlier.deletions_since));
  for (auto& [revision, names] : earlier.deleted)
    remember_deletions({.revision = revision, .deleted = std::move(names)});
  if (is_final) {
    join_restore_to_backup(restored);
    if (trials_.empty() && latest.trial == Trial::open && earlier.trial_left_ms > 0 &&
        undos_.contains(latest.revision))
      resume_trial(latest, earlier.trial_left_ms * 1ms);
  }
  store_trials();
  trim();
}

// The restore takes over what the trial has changed, so that this stays the latest revision.
void History::resume_trial(const RevisionRecord& trial, Duration left) {
  RevisionRecord& restored = revisions_.rbegin()->second;
  RevisionRecord resumed = trial;
  resumed.revision = restored.revision;
  resumed.signature = restored.signature;
  store_undo(restored.revision, *undos_.at(trial.revision));
  cell_.ledger.put(keys::revision(restored.revision), restored = std::move(resumed));
  erase_undo(trial.revision);
  revisions_.erase(trial.revision);
  cell_.ledger.erase(keys::revision(trial.revision));
  trials_[restored.revision] = {cell_.now() + left};
}

// The restore now follows the revision whose config it brought, and so has changed nothing. With its own
// undo, a rollback past it would delete every customer. But an edited backup brings no undos: its restore may
// have changed anything, and cannot be undone either.
void History::join_restore_to_backup(Revision restore) {
  RevisionRecord& restored = revisions_.at(restore);
  std::vector<std::string> names = std::exchange(restored.created, {});
  restored.new_names.clear();
  if (undos_.contains(restore)) erase_undo(restore);
  if (undos_.contains(std::prev(revisions_.find(restore))->first)) {
    restored.site = "unchanged";
    restored.unchanged = names.size();
    store_undo(restored.revision, encode_undo({}));
  } else {
    restored.site = "changed";
    restored.changed = std::move(names);
  }
  cell_.ledger.put(keys::revision(restored.revision), restored);
}

// Only such a restore creates the site after a revision that has not deleted it.
bool History::precedes_unconfirmed_restore(Revision revision) const {
  const auto is_gap = [](const auto& earlier, const auto& later) {
    return earlier.second.site != "deleted" && later.second.site == "created";
  };
  return std::adjacent_find(revisions_.lower_bound(revision), revisions_.end(), is_gap) != revisions_.end();
}

bool History::can_undo(Revision revision) const {
  return undos_.contains(revision) && !precedes_unconfirmed_restore(revision);
}

// Only trials are kept from before this one.
Revision History::unbroken_since() const {
  return revisions_.size() <= kMaxRevisions ? Revision{} : std::prev(revisions_.end(), kMaxRevisions)->first;
}

void History::trim() {
  const Revision first_kept = unbroken_since();
  size_t bytes = 0;
  bool is_full = false;
  for (auto each = revisions_.rbegin(); each != revisions_.rend(); ++each) {
    const auto undo = undos_.find(each->first);
    const bool is_kept = undo != undos_.end();
    if (is_kept) bytes += undo->second->size();
    is_full |= !is_kept || each->first < first_kept || (each != revisions_.rbegin() && bytes > kMaxUndoBytes);
    if (is_full && is_kept && !trials_.contains(each->first)) erase_undo(each->first);
  }
  for (auto next = revisions_.begin(); next != revisions_.end() && next->first < first_kept;) {
    if (trials_.contains(next->first)) {
      ++next;
      continue;
    }
    if (!deletions_since_)
      cell_.ledger.put(keys::kDeletionsSince, deletions_since_.emplace(deletions_since()));
    auto oldest = revisions_.extract(next++);
    cell_.ledger.erase(keys::revision(oldest.key()));
    remember_deletions(std::move(oldest.mapped()));
  }
}

void History::remember_deletions(RevisionRecord record) {
  if (record.deleted.empty()) return;
  deleted_names_ += record.deleted.size();
  cell_.ledger.put(keys::deleted(record.revision), deleted_[record.revision] = std::move(record.deleted));
  while (deleted_names_ > kMaxDeletedNames) {
    const auto oldest = deleted_.extract(deleted_.begin());
    deleted_names_ -= oldest.mapped().size();
    cell_.ledger.erase(keys::deleted(oldest.key()));
    cell_.ledger.put(keys::kDeletionsSince,
                     deletions_since_.emplace(std::max(deletions_since(), oldest.key())));
  }
}

const RevisionRecord* History::find(Revision revision) const {
  const auto found = revisions_.find(revision);
  return found == revisions_.end() ? nullptr : &found->second;
}

const RevisionRecord* History::made_by(const Signature& signature) const {
  const RevisionRecord* record = with_request_id(signature);
  const bool is_same = record && record->signature.action == signature.action &&
                       record->signature.request_digest == signature.request_digest;
  return is_same ? record : nullptr;
}

const RevisionRecord* History::with_request_id(const Signature& signature) const {
  if (signature.request_id.empty()) return nullptr;
  for (const auto& [revision, record] : revisions_) {
    if (record.signature.request_id == signature.request_id && record.signature.author == signature.author)
      return &record;
  }
  return nullptr;
}

bool History::has_merged(const Renaming& whole) const {
  std::set<std::string> tenants{whole.to};
  for (auto each = revisions_.rbegin(); each != revisions_.rend(); ++each) {
    for (const Renaming& step : each->second.renamings) {
      if (step.customer == whole.customer && tenants.contains(step.to)) tenants.insert(step.from);
    }
  }
  return tenants.contains(whole.from);
}

config::TenantNames::Table History::names_at(Revision revision) const {
  config::TenantNames::Table names;
  for (auto later = revisions_.upper_bound(revision); later != revisions_.end(); ++later) {
    for (const NewName& name : later->second.new_names) names.try_emplace(name.tenant, name.from);
  }
  return names;
}

std::map<std::string, Revision> History::deleted_after(Revision revision) const {
  std::map<std::string, Revision> deleted;
  for (auto later = deleted_.upper_bound(revision); later != deleted_.end(); ++later) {
    for (const std::string& name : later->second) deleted[name] = later->first;
  }
  for (auto later = revisions_.upper_bound(revision); later != revisions_.end(); ++later) {
    for (const std::string& name : later->second.deleted) deleted[name] = later->first;
  }
  return deleted;
}

// A history that began with a restore knows nothing of the time before.
Revision History::deletions_since() const {
  return deletions_since_.value_or(Revision{revisions_.empty() ? 0 : raw(revisions_.begin()->first) - 1});
}

Result<UndoRecord> History::undo_to(Revision revision, const std::optional<Extent>& extent) const {
  const Revision latest = revisions_.empty() ? Revision{} : revisions_.rbegin()->first;
  if (revision > latest) return fail("there is no revision {}; the latest is {}", raw(revision), raw(latest));
  if (precedes_unconfirmed_restore(revision))
    return fail("revision {} is of a backup whose restore has not been confirmed", raw(revision));
  UndoRecord all;
  const auto first = revisions_.upper_bound(revision);
  const auto not_kept =
      fail("the config of revision {} is no longer kept; see `perch history`", raw(revision));
  // A gap before the oldest record is what trim() has erased. Any other lies between two eras.
  if (first != revisions_.end() && !find(revision) && raw(first->first) != raw(revision) + 1) {
    if (first == revisions_.begin()) return not_kept;
    return fail("revision {} was never made, or is among the writes that etcd has lost; see `perch history`",
                raw(revision));
  }
  // One of those that have gone since may have been the first to touch something.
  if (first != revisions_.end() && first->first < unbroken_since() &&
      !(extent && raw(first->first) == raw(revision) + 1 && Extent::of(first->second).covers(*extent)))
    return not_kept;
  if (raw(revision) + 1 < raw(unbroken_since()) && first->first == unbroken_since()) return not_kept;
  const auto is_wanted = [&](const std::string& name) { return !extent || extent->customers.contains(name); };
  const bool wants_site = !extent || extent->has_site;
  for (auto next = first; next != revisions_.end(); ++next) {
    const RevisionRecord& record = next->second;
    if (!extent && !undos_.contains(record.revision)) return not_kept;
    // Only the first revision to touch a thing knows what it was, so most undos need not be decoded.
    if (record.deleted.empty()) {  // or one that it created may have replaced another of that name
      for (const std::string& name : record.created) {
        if (is_wanted(name)) all.customers.try_emplace(name);
      }
    }
    bool has_news = wants_site && changes_site(record) && !all.has_site;
    for_each_name(record, [&](const std::string& name) {
      has_news = has_news || (is_wanted(name) && !all.customers.contains(name));
    });
    if (!has_news) continue;
    const LongStep step(cell_.ledger);
    auto undo =
        undos_.contains(record.revision) ? decode<UndoRecord>(*undos_.at(record.revision)) : std::nullopt;
    if (!undo) return not_kept;
    if (wants_site && !all.has_site) {
      all.site = std::move(undo->site);
      all.has_site = undo->has_site;
    }
    std::erase_if(undo->customers, [&](const auto& entry) { return !is_wanted(entry.first); });
    all.customers.merge(undo->customers);  // keeps the earlier
  }
  return all;
}

std::function<std::optional<Changes>()> History::changes_in(const RevisionRecord& record) const {
  if (!can_undo(record.revision)) return [] { return std::nullopt; };
  Retrospect retrospect{.own = undos_.at(record.revision), .present_site = cell_.site};
  const auto after =
      std::make_shared<config::TenantNames>(cell_.tenant_names->with(names_at(record.revision)));
  retrospect.tenant_names = {
      std::make_shared<config::TenantNames>(after->with(names_at(Revision{raw(record.revision) - 1}))),
      after};
  std::set<std::string> untouched;
  for_each_name(record, [&](const std::string& name) {
    if (untouched.insert(name).second) retrospect.names.push_back(name);
  });
  bool is_site_untouched = changes_site(record);
  for (auto later = revisions_.upper_bound(record.revision); later != revisions_.end(); ++later) {
    bool has_news = changes_site(later->second) && std::exchange(is_site_untouched, false);
    for_each_name(later->second, [&](const std::string& name) { has_news |= untouched.erase(name) > 0; });
    if (has_news && undos_.contains(later->first)) retrospect.later.push_back(undos_.at(later->first));
  }
  for (const std::string& name : untouched) {
    if (const Customer* present = cell_.find(name)) retrospect.after[name] = present->stored;
  }
  return retrospect;
}

std::function<History::Versions()> History::replaced_after(Revision revision,
                                                           const std::string& customer) const {
  std::map<Revision, std::shared_ptr<const std::string>> undos;
  for (auto later = revisions_.upper_bound(revision); later != revisions_.end(); ++later) {
    for_each_name(later->second, [&](const std::string& name) {
      if (name == customer)
        undos[later->first] = undos_.contains(later->first) ? undos_.at(later->first) : nullptr;
    });
  }
  return [undos = std::move(undos), customer] {
    Versions versions;
    for (const auto& [later, encoded] : undos) {
      auto& version = versions[later];
      if (!encoded) continue;
      if (auto undo = decode<UndoRecord>(*encoded)) version = shared(undo->customers[customer]);
    }
    return versions;
  };
}

Duration History::left(const OpenTrial& trial) const {
  return std::max<Duration>(trial.ends_at - cell_.now(), 0s);
}

void History::end_trial(Revision revision, Trial verdict) {
  trials_.erase(revision);
  const auto ended = revisions_.find(revision);
  ended->second.trial = verdict;
  cell_.ledger.put(keys::revision(revision), ended->second);
  if (verdict == Trial::confirmed && ended != revisions_.begin() && ended->second.site == "created" &&
      precedes_unconfirmed_restore(std::prev(ended)->first))
    join_restore_to_backup(revision);
  store_trials();
  trim();
}

void History::note_switch(Revision trial, const Switched& switched) {
  std::vector<Switched>& known = trials_.at(trial).switched;
  if (std::ranges::count(known, switched) == 0) known.push_back(switched);
  store_trials();
}

bool History::has_overtaken_trial() const {
  return std::ranges::any_of(trials_, [&](const auto& entry) {
    return entry.first != revisions_.rbegin()->first || !entry.second.switched.empty();
  });
}

TrialsRecord History::trials_record() const {
  TrialsRecord record;
  for (const auto& [revision, trial] : trials_)
    record.open[revision] = {static_cast<uint32_t>(left(trial) / 1ms), trial.switched};
  return record;
}

void History::store_trials() {
  count_at_ = cell_.now() + kCountInterval;
  const bool were_stored = std::exchange(are_trials_stored_, has_overtaken_trial());
  if (are_trials_stored_) return cell_.ledger.put(keys::kTrials, trials_record());
  if (were_stored) cell_.ledger.erase(keys::kTrials);
  if (!trials_.empty()) cell_.ledger.put(keys::kTrial, trials_record().open.begin()->second.left_ms);
}

void History::note_obstacle(Revision trial, std::string obstacle, Duration rest) {
  OpenTrial& open = trials_.at(trial);
  open.obstacle = std::move(obstacle);
  open.try_at = std::max(open.try_at, cell_.now() + rest);
}

std::vector<Revision> History::tick() {
  if (cell_.now() >= count_at_) store_trials();
  std::vector<Revision> lapsed;
  for (auto& [revision, trial] : trials_) {
    if (cell_.now() < std::max(trial.ends_at, trial.try_at)) continue;
    trial.try_at = cell_.now() + kCountInterval;
    lapsed.push_back(revision);
  }
  return lapsed;
}

}  // namespace perch::controller
