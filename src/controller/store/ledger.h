#pragma once

// The leader's writes to etcd, in order.
//
// One transaction is in flight at a time, and whatever is written meanwhile goes into the next. Each rewrites
// the leader key, and holds only if that key is as the one before left it. So every write is also a
// heartbeat, a deposed leader can write nothing, and a transaction of unknown outcome can no longer take
// effect once anybody has taken over. The first that does not commit breaks the ledger for good.
//
// All that is written between two polls is stored as a whole or not at all, however large: see staging.h.

#include <deque>
#include <memory>

#include "base/metrics.h"
#include "base/time.h"
#include "controller/store/log_position.h"
#include "controller/store/records.h"
#include "controller/store/staging.h"
#include "controller/store/state_digest.h"

namespace perch::controller {

class Ledger {
 public:
  static constexpr Duration kHeartbeat = 200ms;

  // `elected` is the revision at which `leader` was written.
  Ledger(Store& store, const LeaderRecord& leader, StoreRevision elected, Time now);

  // Takes the digest of the state as it was read after the election, and keeps it up from then on.
  void start_from(StateDigest digest) { digest_ = std::move(digest); }

  void write(std::string key, std::optional<std::string> value);
  void put(std::string key, const auto& record) { write(std::move(key), encode(record)); }
  void erase(std::string key) { write(std::move(key), std::nullopt); }

  // What the last leader left of a staged write. It goes before anything else.
  void finish(std::vector<Writes> transactions);

  // Runs `done` with the outcome of the last write so far, in order. If that write is in flight already, one
  // more transaction is made, so `committed` also proves that we still led after this call.
  void then(std::function<void(Outcome)> done);

  Time poll(Time now);

  void locate_by(LocateInLog locate) { locate_ = std::move(locate); }
  bool locate_last_commit(proto::LogPosition& position) const {
    return locate_ && locate_(raw(revision_), position);
  }

  // Ends with a transaction that leaves this in the leader key, and is then broken.
  void resign(const LeaderRecord& vacancy);

  // Tells everyone who waits that nothing more will be written.
  void abandon();

  [[nodiscard]] const std::optional<std::string>& broken() const { return broken_; }
  [[nodiscard]] bool is_resigning() const { return resigning_; }
  [[nodiscard]] bool idle() const { return !open_ && queue_.empty() && !in_flight_; }
  // The next poll() makes a transaction of what has been written by then.
  [[nodiscard]] bool is_due(Time now) const {
    return !in_flight_ && !broken_ && queue_.empty() && (open_ || now >= sent_at_ + kHeartbeat);
  }
  [[nodiscard]] bool congested() const;
  [[nodiscard]] const Histogram& commit_times() const { return commit_times_; }
  [[nodiscard]] Time confirmed_at() const { return confirmed_at_; }  // we are known to have led since

 private:
  friend class LongStep;

  struct Batch {
    Writes writes;
    size_t bytes = 0;
    std::vector<std::function<void(Outcome)>> waiters;
  };

  Batch& open_batch();
  void close_batch();
  void send(Time now);
  void on_commit(const Commit& commit);

  Store& store_;
  LocateInLog locate_;
  LeaderRecord record_;                   // for the next transaction
  std::string leader_ = encode(record_);  // the leader key's value, as last sent
  std::optional<StateDigest> digest_;
  bool resigning_ = false;
  StoreRevision revision_;
  Time sent_at_;
  Time confirmed_at_;
  bool timing_ = false;  // the latest transaction has yet to be counted
  Histogram commit_times_;
  std::optional<Batch> open_;  // takes the writes
  std::deque<Batch> queue_;    // each is a transaction, and goes before `open_`
  std::optional<Batch> in_flight_;
  std::optional<std::string> broken_;
  std::shared_ptr<Ledger*> self_ = std::make_shared<Ledger*>(this);  // store callbacks may outlive us
};

// Work that grows with the config or its history can keep the leader from its ledger for seconds. While one
// of these lives, the store writes keys::kPulse from another thread, which the other controllers take for a
// heartbeat. It does so only while the leader's thread is using its core, and only for as long as the largest
// site can need (daemon/etcd/pulse.h), so a leader that hangs still loses the lead.
class LongStep {
 public:
  explicit LongStep(const Ledger& ledger) : store_(ledger.store_) { store_.begin_long_step(ledger.leader_); }
  LongStep(const LongStep&) = delete;
  LongStep& operator=(const LongStep&) = delete;
  ~LongStep() { store_.end_long_step(); }

 private:
  Store& store_;
};

}  // namespace perch::controller
