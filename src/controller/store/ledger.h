#pragma once

// The leader's writes to etcd, in order.
//
// One transaction is in flight at a time, and whatever is written meanwhile goes into the next. Each rewrites
// the leader key, and holds only if that key is as the one before left it. So every write is also a
// heartbeat, a deposed leader can write nothing, and a transaction of unknown outcome can no longer take
// effect once anybody has taken over. The first that does not commit breaks the ledger for good.

#include <deque>
#include <memory>

#include "base/metrics.h"
#include "base/time.h"
#include "controller/store/records.h"

namespace perch::controller {

class Ledger {
 public:
  static constexpr Duration kHeartbeat = 200ms;

  // `elected` is the revision at which `leader` was written.
  Ledger(Store& store, const LeaderRecord& leader, StoreRevision elected, Time now);

  void write(std::string key, std::optional<std::string> value);
  void put(std::string key, const auto& record) { write(std::move(key), encode(record)); }
  void erase(std::string key) { write(std::move(key), std::nullopt); }

  // Makes the writes that follow, up to these sizes, one transaction. Fails if they can never be one.
  Result<> begin_atomic(size_t writes, size_t bytes);

  // Runs `done` with the outcome of the last write so far, in order. If that write is in flight already, one
  // more transaction is made, so `committed` also proves that we still led after this call.
  void then(std::function<void(Outcome)> done);

  Time poll(Time now);

  // Ends with a transaction that leaves this in the leader key, and is then broken.
  void resign(const LeaderRecord& vacancy);

  // Tells everyone who waits that nothing more will be written.
  void abandon();

  [[nodiscard]] const std::optional<std::string>& broken() const { return broken_; }
  [[nodiscard]] bool is_resigning() const { return resigning_; }
  [[nodiscard]] bool idle() const { return queue_.empty() && !in_flight_; }
  [[nodiscard]] bool congested() const;
  [[nodiscard]] const Histogram& commit_times() const { return commit_times_; }
  [[nodiscard]] Time confirmed_at() const { return confirmed_at_; }  // we are known to have led since

 private:
  struct Batch {
    std::map<std::string, std::optional<std::string>> writes;
    size_t bytes = 0;
    std::vector<std::function<void(Outcome)>> waiters;
  };

  Batch& batch_with_room(size_t writes, size_t bytes);
  void send(Time now);
  void on_commit(const Commit& commit);

  Store& store_;
  std::string leader_;
  bool resigning_ = false;
  StoreRevision revision_;
  Time sent_at_;
  Time confirmed_at_;
  bool timing_ = false;  // the latest transaction has yet to be counted
  Histogram commit_times_;
  std::deque<Batch> queue_;
  std::optional<Batch> in_flight_;
  std::optional<std::string> broken_;
  std::shared_ptr<Ledger*> self_ = std::make_shared<Ledger*>(this);  // store callbacks may outlive us
};

}  // namespace perch::controller
