#pragma once

// The latest revisions of the config: who made each, what it replaced, and whether it awaits confirmation.
// Each is written in the transaction that makes it. journal/revisions.md gives the reasons.

#include "controller/site/cell.h"

namespace perch::controller {

// Before and after; null for what does not exist.
struct Changes {
  template <class T>
  struct Pair {
    std::shared_ptr<const T> before;
    std::shared_ptr<const T> after;
  };

  Pair<config::Site> site;
  std::vector<Pair<CustomerRecord>> customers;
  Pair<config::TenantNames> names;  // of all tenants; neither is null
};

// Some customers by name, perhaps the site's own config, and what some tenants are called.
struct Extent {
  std::set<std::string> customers;
  bool has_site = false;
  std::set<std::string> tenants;  // by first name

  static Extent of(const RevisionRecord& record);  // all that it has changed
  [[nodiscard]] bool meets(const RevisionRecord& record) const;
  [[nodiscard]] bool covers(const Extent& other) const;
};

// A revision that awaits confirmation. No two have changed the same thing.
struct OpenTrial {
  Time ends_at;
  std::vector<Switched> switched;
  std::string obstacle;       // to its rollback
  Time try_at = Time::min();  // no sooner
};

class History {
 public:
  static constexpr size_t kMaxRevisions = 100;
  static constexpr size_t kMaxUndoBytes = 9 << 20;    // but the latest revision can always be undone
  static constexpr size_t kMaxDeletedNames = 20'000;  // beside those in the revisions that are kept

  History(Cell& cell, const Stored& stored);

  // A revision on trial is kept until that ends, however many follow it.
  void add(const RevisionRecord& record, const Changes& changes, Duration confirm_within);

  // For a backup.
  void copy_to(Stored& stored) const;

  // Puts a backup's history, which ends at `based_on`, before the revision that has restored it to a blank
  // site. If that awaits confirmation, no rollback goes past it until it is confirmed.
  void restore(Stored earlier, Revision based_on);

  [[nodiscard]] const std::map<Revision, RevisionRecord>& revisions() const { return revisions_; }
  [[nodiscard]] const RevisionRecord* find(Revision revision) const;
  [[nodiscard]] bool can_undo(Revision revision) const;

  // The revision that has this author and request id.
  [[nodiscard]] const RevisionRecord* with_request_id(const Signature& signature) const;

  // That revision, if an earlier try of the very same request made it.
  [[nodiscard]] const RevisionRecord* made_by(const Signature& signature) const;

  // Whether a customer has come from the one tenant to the other in place.
  [[nodiscard]] bool has_merged(const Renaming& whole) const;

  // What the tenants that have been renamed since `revision` were called then.
  [[nodiscard]] config::TenantNames::Table names_at(Revision revision) const;

  // It may lack deletions up to revision deletions_since().
  [[nodiscard]] std::map<std::string, Revision> deleted_after(Revision revision) const;
  [[nodiscard]] Revision deletions_since() const;

  // All that has changed since `revision`, or all within `extent`, as it was then.
  [[nodiscard]] Result<UndoRecord> undo_to(Revision revision, const std::optional<Extent>& extent) const;

  // Finds out what a revision did, if that is still kept. The function is slow, and safe on any thread.
  [[nodiscard]] std::function<std::optional<Changes>()> changes_in(const RevisionRecord& record) const;

  // The customer's config before each revision after `revision` that touched it; null if there was none, or
  // it is no longer kept. The function is slow, and safe on any thread.
  using Versions = std::map<Revision, std::shared_ptr<const CustomerRecord>>;
  [[nodiscard]] std::function<Versions()> replaced_after(Revision revision,
                                                         const std::string& customer) const;

  [[nodiscard]] const std::map<Revision, OpenTrial>& trials() const { return trials_; }
  [[nodiscard]] Duration left(const OpenTrial& trial) const;
  void end_trial(Revision revision, Trial verdict);
  void note_switch(Revision trial, const Switched& switched);

  // Whether a later change has overtaken any of them, which release 0.2.1 could not bear.
  [[nodiscard]] bool has_overtaken_trial() const;

  // Counts the trials down in etcd, so that the next leader goes on from there without comparing clocks.
  // Returns each about once a second when its time has run out.
  std::vector<Revision> tick();

  // The trial's rollback has failed, and is to be tried again no sooner than after `rest`.
  void note_obstacle(Revision trial, std::string obstacle, Duration rest);

 private:
  void store_undo(Revision revision, std::string undo);
  void erase_undo(Revision revision);
  void store_trials();
  [[nodiscard]] TrialsRecord trials_record() const;
  void join_restore_to_backup(Revision restore);
  void resume_trial(const RevisionRecord& trial, Duration left);
  [[nodiscard]] bool precedes_unconfirmed_restore(Revision revision) const;
  [[nodiscard]] Revision unbroken_since() const;
  void trim();
  void remember_deletions(RevisionRecord record);

  Cell& cell_;
  std::map<Revision, RevisionRecord> revisions_;
  std::map<Revision, std::shared_ptr<const std::string>> undos_;
  std::map<Revision, std::vector<std::string>> deleted_;  // by revisions that have been trimmed
  size_t deleted_names_ = 0;
  std::optional<Revision> deletions_since_;
  std::map<Revision, OpenTrial> trials_;
  bool are_trials_stored_ = false;  // under keys::kTrials
  Time count_at_ = Time::min();
};

}  // namespace perch::controller
