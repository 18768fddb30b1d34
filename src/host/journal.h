#pragma once

#include <utility>

#include <boost/circular_buffer.hpp>

#include "base/bytes.h"
#include "base/cost.h"
#include "base/ids.h"
#include "base/time.h"
#include "host/checkpoint_log.h"

namespace perch::host {

// Where a copy stands in its customer's history, and the last few batches that led there. Followers keep a
// tail too, as one that takes over must bring the others up to date.
class Journal {
 public:
  struct Entry {
    Position previous;
    Position position;
    Time at;
    Buffer bytes;
    Cost spent = 0;  // by this copy of the sandbox, up to and including this batch
    Cost cost = 0;   // of this batch alone
    Revision revision{};
  };

  static constexpr size_t kUsualBytes = 32 << 20;

  [[nodiscard]] Position head() const { return head_; }

  // False for a copy that started from config, or that has strayed from the owner's history.
  [[nodiscard]] bool has_history() const { return head_ != Position{}; }

  void reset(Position head) {
    trim_below(head_.index + 1);
    head_ = head;
    end_checkpoints();
  }

  // Null unless the copy is an owner's, and has followers of other builds.
  [[nodiscard]] CheckpointLog* checkpoints() const { return checkpoints_.get(); }
  void end_checkpoints() { checkpoints_.reset(); }

  // A copy of another build that stands at the head will be able to follow from there.
  void admit_other_build(Time now, sandbox::Sandbox& source, const Format& format, SnapshotPacer& pacer) {
    if (checkpoints_) return checkpoints_->admit_follower(now, head_);
    checkpoints_ = std::make_unique<CheckpointLog>(now, source, head_, format, pacer);
  }

  void append(Time now, Position position, Buffer bytes, Cost spent = 0, size_t max_bytes = kUsualBytes,
              Revision revision = {}) {
    bytes_ += bytes.size();
    if (entries_.full()) entries_.set_capacity(std::max<size_t>(2 * entries_.size(), 2));
    entries_.push_back({std::exchange(head_, position), position, now, std::move(bytes), spent,
                        spent - std::min(spent, std::exchange(spent_, spent)), revision});
    while (bytes_ > max_bytes) pop();
  }

  // Each epoch has one writer, so equal positions mean equal histories.
  [[nodiscard]] bool leads_on_from(Position position) const {
    const Entry* next = find(position.index + 1);
    return position != Position{} && (position == head_ || (next != nullptr && next->previous == position));
  }

  [[nodiscard]] uint64_t first_index() const { return head_.index + 1 - entries_.size(); }

  [[nodiscard]] const Entry* find(uint64_t index) const {
    return index >= first_index() && index <= head_.index ? &entries_[index - first_index()] : nullptr;
  }

  // About what it takes to replay the batches after `from`, up to and including `to`.
  [[nodiscard]] Cost cost_between(uint64_t from, uint64_t to) const {
    const Entry* first = find(from);
    const Entry* last = find(to);
    return first != nullptr && last != nullptr ? last->spent - std::min(first->spent, last->spent) : 0;
  }
  [[nodiscard]] size_t bytes() const { return bytes_; }

  // Drops the batches below `index`, but none written at `keep_since` or later.
  void trim_below(uint64_t index, Time keep_since = kNever) {
    while (!entries_.empty() && first_index() < index && entries_.front().at < keep_since) pop();
  }

 private:
  void pop() {
    bytes_ -= entries_.front().bytes.size();
    entries_.pop_front();
    if (entries_.capacity() > 4 * entries_.size() + 2) entries_.set_capacity(entries_.capacity() / 2);
  }

  Position head_;
  boost::circular_buffer<Entry> entries_;  // grows and shrinks by halves
  size_t bytes_ = 0;
  Cost spent_ = 0;
  std::unique_ptr<CheckpointLog> checkpoints_;
};

}  // namespace perch::host
