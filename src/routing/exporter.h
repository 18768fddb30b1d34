#pragma once

// Works out what to send a peer. Nothing is stored of what it was sent: that is derived (see Outbound), set
// beside what it should have, and only a difference goes out.
//
// The log comes first. The backlog, a sweep and a feed compare with the table as it is now, so they run only
// when the peer has no change left to read. A peer with a backlog is too slow for the log, and spills all of
// it.

#include "routing/batcher.h"
#include "routing/state.h"

namespace perch::routing {

// Lives for one pull.
class Exporter {
 public:
  Exporter(TableState& table, PeerId peer, Renderer render, BatchSink sink, PullLimit limit);

  void run();
  // The same, for this peer and for any that has its view and its place in the log.
  void run_for_all(Sharer share);

 private:
  // A path through a view.
  struct Sight {
    const Stretch& stretch;
    PathId path;
  };

  class Announcements;

  // The pull has reached its limit; twice its limit.
  [[nodiscard]] bool should_stop() const {
    return table_.spent >= stop_at_ || batcher_.bytes() >= limit_.bytes;
  }
  [[nodiscard]] bool must_stop() const {
    return table_.spent >= must_stop_at_ || batcher_.bytes() >= 2 * limit_.bytes;
  }
  [[nodiscard]] size_t most_prefixes_at_once() const;
  [[nodiscard]] bool is_walking() const { return out_.sweeping() || feed_ != nullptr; }
  [[nodiscard]] bool is_walk_overdue() const;

  void read_log(size_t limit);
  void send_change(const Change& change);
  bool send_whole(const Change& change);
  void send_one_by_one(const Change& change, bool is_from_feed);
  void spill_log();
  void drain_backlog(size_t limit);
  size_t sweep(size_t limit);
  size_t sweep_range(Prefix from, std::optional<Prefix>& end, size_t limit);
  void prefetch(const PrefixMap::Slice& slice, size_t index) const;
  bool awaits_sweep(const Prefix& prefix, PathId path);
  bool awaits_import(const Prefix& prefix, Entry entry);
  void sweep_prefix(const Prefix& prefix, Entry entry);

  // exporter_feed.cc
  [[nodiscard]] bool is_due_a_feed() const;
  void turn_sweep_into_feed();
  void feed(size_t limit);
  [[nodiscard]] bool has_fed_all_buckets() const;
  void send_announcements(std::span<const Change> changes);
  size_t take_bucket(Announcements& into, size_t limit);

  void reconcile(const Prefix& prefix, Sight held, Sight due, bool resend);
  bool count_if_news(Family family, Bytes due, bool resend, uint32_t prefixes);
  std::optional<Bytes> attributes_of_all(PathId path, const Change& change);
  Bytes attributes(Sight sight, const Prefix& prefix);
  [[nodiscard]] const Stretch& stretch_of(const Prefix& prefix) const;

  TableState& table_;
  PeerId id_;
  Outbound& out_;
  const PrefixMap& backlog_;
  Feed* feed_;
  PullLimit limit_;
  uint64_t read_until_;  // in the log
  Cost stop_at_;
  Cost must_stop_at_;
  size_t most_at_once_ = 0;  // prefixes that send_whole() may put through the policy
  Renderer render_;
  Batcher batcher_;
  Buffer held_;  // the attributes that the peer has, of the prefixes in hand
};

}  // namespace perch::routing
