#pragma once

// An owner's latest checkpoints, for its followers of other builds. They cannot replay its journal, so this
// log stands in for that: each entry covers all the batches between two positions.

#include <deque>

#include "base/ids.h"
#include "sandbox/checkpoint.h"

namespace perch::host {

class CheckpointLog {
 public:
  struct Entry {
    Position previous;
    Position position;
    Time at;
    Buffer bytes;
    bool is_quick = false;  // no route has changed
  };

  // The source stands at `head`.
  CheckpointLog(Time now, sandbox::Sandbox& source, Position head, const Format& format);

  // Adds the entry that leads to `head`, where the source stands. If there can be none, the log starts again
  // from there, and its followers need new copies.
  void append(Time now, Position head);

  // The same, and then a follower that has had none of the entries can go on from `head`.
  void admit_follower(Time now, Position head);

  [[nodiscard]] Position head() const { return head_; }
  [[nodiscard]] Time appended_at() const { return appended_at_; }
  [[nodiscard]] bool leads_on_from(Position position) const;
  [[nodiscard]] const Entry* find_after(uint64_t index) const;

  // The routing that the source has done since the last entry.
  [[nodiscard]] Cost unlogged_cost() const { return source_.spent() - spent_; }

  // An entry before then would take more than its share of the hosts' time.
  [[nodiscard]] Time paced_until() const { return paced_until_; }

  // As in Journal.
  void trim_below(uint64_t index, Time keep_since);
  [[nodiscard]] bool empty() const { return entries_.empty(); }

 private:
  void pop();

  sandbox::Sandbox& source_;
  const Format& format_;
  std::optional<sandbox::CheckpointWriter> writer_;
  std::deque<Entry> entries_;
  size_t bytes_ = 0;
  Position head_;
  Cost spent_;
  Time appended_at_;
  Time paced_until_{};
};

}  // namespace perch::host
