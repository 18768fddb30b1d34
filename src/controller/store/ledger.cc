#include "controller/store/ledger.h"

namespace perch::controller {
namespace {

constexpr size_t kMaxQueuedBytes = 64 << 20;
constexpr size_t kMaxQueuedWaiters = 100'000;

}  // namespace

Ledger::Ledger(Store& store, const LeaderRecord& leader, StoreRevision elected, Time now)
    : store_(store), record_(leader), revision_(elected), sent_at_(now), confirmed_at_(now) {}

void Ledger::write(std::string key, std::optional<std::string> value) {
  Batch& batch = open_batch();
  batch.bytes += key.size() + (value ? value->size() : 0);
  batch.writes.insert_or_assign(std::move(key), std::move(value));
}

Ledger::Batch& Ledger::open_batch() { return open_ ? *open_ : open_.emplace(Batch{}); }

void Ledger::finish(std::vector<Writes> transactions) {
  for (Writes& writes : transactions) queue_.push_back({std::move(writes)});
}

void Ledger::then(std::function<void(Outcome)> done) { open_batch().waiters.push_back(std::move(done)); }

bool Ledger::congested() const {
  return open_ && (open_->bytes > kMaxQueuedBytes || open_->waiters.size() > kMaxQueuedWaiters);
}

Time Ledger::poll(Time now) {
  if (!in_flight_ && std::exchange(timing_, false)) commit_times_.observe(now - sent_at_);
  if (in_flight_ || broken_) return kNever;
  if (idle() && now < sent_at_ + kHeartbeat) return sent_at_ + kHeartbeat;
  send(now);
  return kNever;
}

void Ledger::close_batch() {
  const LongStep step(*this);
  Batch batch = std::exchange(open_, std::nullopt).value_or(Batch{});
  Staged staged = stage(std::move(batch.writes));
  for (Writes& writes : staged.before) queue_.push_back({std::move(writes)});
  queue_.push_back({.writes = std::move(staged.deciding), .waiters = std::move(batch.waiters)});
  for (Writes& writes : staged.after) queue_.push_back({std::move(writes)});
}

void Ledger::send(Time now) {
  timing_ = true;
  if (queue_.empty()) close_batch();
  in_flight_ = std::move(queue_.front());
  queue_.pop_front();
  sent_at_ = now;

  // The revision alone is not enough: after etcd is restored the same ones are used again.
  Transaction transaction{.compares = {{keys::kLeader, revision_, leader_}}};
  if (digest_) {
    for (const auto& [key, value] : in_flight_->writes) digest_->write(key, value);
    record_.state_digest = digest_->value();
  }
  leader_ = encode(record_);
  const LongStep step(*this);  // which tells the store's pulse the new value
  transaction.puts.push_back({keys::kLeader, leader_});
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
  const LongStep step(*this);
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
  record_ = {vacancy.generation, vacancy.process, record_.state_digest};
  then([this](Outcome outcome) {
    if (outcome == Outcome::committed) broken_ = "this controller has resigned";
  });
}

void Ledger::abandon() {
  if (in_flight_) on_commit({.outcome = Outcome::unknown, .reason = "abandoned"});
  if (open_) queue_.push_back(*std::exchange(open_, std::nullopt));
  for (const Batch& batch : std::exchange(queue_, {})) {
    for (const auto& waiter : batch.waiters) waiter(Outcome::refused);
  }
}

}  // namespace perch::controller
