#pragma once

// An owner's latest checkpoints, for its followers of other builds. They cannot replay its journal, so this
// log stands in for that: each entry covers all the batches between two positions.

#include <deque>

#include "base/ids.h"
#include "sandbox/checkpoint.h"

namespace perch::host {

// A snapshot takes as long however little has changed. All of a host's customers share this pace, so that
// snapshots take a small part of its time, and the rest is left for packets and routes.
class SnapshotPacer {
 public:
  // When the customer whose snapshot has just taken so long may have its next.
  Time after(Time now, Cost cost);

 private:
  Time free_at_{};
};

class CheckpointLog {
 public:
  struct Entry {
    Position previous;
    Position position;
    Time at;
    Buffer bytes;
    bool is_quick = false;  // no route has changed
  };

  // For the sake of other customers. Below Linux's shortest retransmission timeout, as ACKs wait for it.
  static constexpr Duration kLongestPause = 100ms;

  // The source stands at `head`.
  CheckpointLog(Time now, sandbox::Sandbox& source, Position head, const Format& format,
                SnapshotPacer& pacer);

  // Adds the entry that leads to `head`, where the source stands. If there can be none, the log starts again
  // from there, and its followers need new copies.
  void append(Time now, Position head);

  // The same, and then a follower that has had none of the entries can go on from `head`.
  void admit_follower(Time now, Position head);

  // Each entry is written and applied in one step, which must stay short.
  [[nodiscard]] bool is_overdue() const;

  [[nodiscard]] Position head() const { return head_; }
  [[nodiscard]] Time appended_at() const { return appended_at_; }
  [[nodiscard]] bool leads_on_from(Position position) const;
  [[nodiscard]] const Entry* find_after(uint64_t index) const;

  // The routing that the source has done since the last entry.
  [[nodiscard]] Cost unlogged_cost() const { return source_.spent() - spent_; }

  // An entry before then would take more than its share of the hosts' time. Routing that has taken longer
  // than a snapshot will is not kept waiting, or a full table would pass at one TCP window for each pause.
  [[nodiscard]] Time paced_until() const { return unlogged_cost() > snapshot_cost_ ? Time{} : paced_until_; }

  // As in Journal.
  void trim_below(uint64_t index, Time keep_since);
  [[nodiscard]] bool empty() const { return entries_.empty(); }

 private:
  void pop();

  sandbox::Sandbox& source_;
  const Format& format_;
  SnapshotPacer& pacer_;
  std::optional<sandbox::CheckpointWriter> writer_;
  std::deque<Entry> entries_;
  size_t bytes_ = 0;
  Position head_;
  Cost spent_;
  Cost snapshot_cost_ = 0;  // of the last
  bool is_border_;
  Time appended_at_;
  Time paced_until_{};
};

}  // namespace perch::host
