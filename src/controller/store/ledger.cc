#include "controller/store/ledger.h"

namespace perch::controller {
namespace {

// Room is left for the leader key.
constexpr size_t kMaxWrites = kMaxTransactionOps - 2;
constexpr size_t kMaxBytes = kMaxTransactionBytes - 4096;

constexpr size_t kMaxQueuedWaiters = 100'000;

}  // namespace

Ledger::Ledger(Store& store, const LeaderRecord& leader, StoreRevision elected, Time now)
    : store_(store), leader_(encode(leader)), revision_(elected), sent_at_(now), confirmed_at_(now) {}

void Ledger::write(std::string key, std::optional<std::string> value) {
  const size_t bytes = key.size() + (value ? value->size() : 0);
  Batch& batch = batch_with_room(1, bytes);
  batch.bytes += bytes;
  batch.writes.insert_or_assign(std::move(key), std::move(value));
}

Result<> Ledger::begin_atomic(size_t writes, size_t bytes) {
  if (writes > kMaxWrites || bytes > kMaxBytes) {
    return fail("too large for one transaction ({} keys and {} MB; the limits are {} and {})", writes,
                bytes >> 20, kMaxWrites, kMaxBytes >> 20);
  }
  batch_with_room(writes, bytes);
  return Ok{};
}

Ledger::Batch& Ledger::batch_with_room(size_t writes, size_t bytes) {
  if (queue_.empty() || queue_.back().writes.size() + writes > kMaxWrites ||
      queue_.back().bytes + bytes > kMaxBytes) {
    queue_.emplace_back();
  }
  return queue_.back();
}

void Ledger::then(std::function<void(Outcome)> done) {
  batch_with_room(0, 0).waiters.push_back(std::move(done));
}

bool Ledger::congested() const {
  return queue_.size() > 2 || (!queue_.empty() && queue_.back().waiters.size() > kMaxQueuedWaiters);
}

Time Ledger::poll(Time now) {
  if (!in_flight_ && std::exchange(timing_, false)) commit_times_.observe(now - sent_at_);
  if (in_flight_ || broken_) return kNever;
  if (queue_.empty() && now < sent_at_ + kHeartbeat) return sent_at_ + kHeartbeat;
  send(now);
  return kNever;
}

void Ledger::send(Time now) {
  timing_ = true;
  if (queue_.empty()) queue_.emplace_back();
  in_flight_ = std::move(queue_.front());
  queue_.pop_front();
  sent_at_ = now;

  Transaction transaction{.compares = {{keys::kLeader, revision_}}, .puts = {{keys::kLeader, leader_}}};
  for (auto& [key, value] : in_flight_->writes) {
    if (value) {
      transaction.puts.push_back({key, std::move(*value)});
    } else {
      transaction.deletes.push_back(key);
    }
  }
  store_.commit(std::move(transaction), [weak = std::weak_ptr(self_)](const Commit& commit) {
    if (const auto self = weak.lock()) (*self)->on_commit(commit);
  });
}

void Ledger::on_commit(const Commit& commit) {
  if (!in_flight_) return;  // abandoned
  const Batch batch = *std::exchange(in_flight_, std::nullopt);
  if (commit.outcome == Outcome::committed) {
    revision_ = commit.revision;
    confirmed_at_ = sent_at_;
  } else {
    broken_ = commit.outcome == Outcome::compare_failed ? "another controller has taken over" : commit.reason;
  }
  for (const auto& waiter : batch.waiters) waiter(commit.outcome);
}

void Ledger::resign(const LeaderRecord& vacancy) {
  if (std::exchange(resigning_, true)) return;
  leader_ = encode(vacancy);
  then([this](Outcome outcome) {
    if (outcome == Outcome::committed) broken_ = "this controller has resigned";
  });
}

void Ledger::abandon() {
  if (in_flight_) on_commit({.outcome = Outcome::unknown, .reason = "abandoned"});
  for (const Batch& batch : std::exchange(queue_, {})) {
    for (const auto& waiter : batch.waiters) waiter(Outcome::refused);
  }
}

}  // namespace perch::controller
