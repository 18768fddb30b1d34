#pragma once

// The route changes that a reflector has given a border, on their way to one sandbox. That the border has
// read a change says nothing of the sandbox, so the rule of unread_changes.h is applied to their session too.
//
// That session's UPDATEs are not decoded. A change is taken to lie just behind what the border had sent when
// it had both the change and room in the sandbox's window. So only a sandbox that has yet to read those bytes
// gains time, and a border that keeps a change to itself gains none. Bytes that the sandbox does not
// acknowledge excuse it for a hold time at most, after which a session to the reflector would have ended.

#include <deque>

#include "lab/speakers/unread_changes.h"
#include "tcp/segment.h"

namespace perch::lab {

class RelayedChanges {
 public:
  explicit RelayedChanges(Duration hold_time) : hold_time_(hold_time) {}

  void add(Time sent, RouteIndex route) { at_border_.push_back({route, sent}); }
  // For one from another site, which is in what the border has sent already.
  void add_relayed(Time now, Time sent, RouteIndex route) { pass_on(now, {route, sent}); }
  void clear() {
    at_border_.clear();
    undelivered_.clear();
    unread_.clear();
  }

  // These two take places in the reflector's stream.
  void on_all_written(uint64_t end) {
    for (auto it = at_border_.rbegin(); it != at_border_.rend() && it->end == kUnwritten; ++it) it->end = end;
  }

  void on_read_by_border(Time now, uint64_t end) {
    const size_t waiting = static_cast<size_t>(sent_ - acknowledged_) + largest_window_ - window_;
    for (; !at_border_.empty() && at_border_.front().end <= end; at_border_.pop_front())
      pass_on(now, at_border_.front());
    unread_.on_written(0, /*with_all=*/waiting < largest_window_ / 2);
  }

  // These two take only segments of the sandbox's latest connection.
  void on_border_segment(const tcp::Segment& segment) {
    const tcp::Sequence end = segment.header.sequence + segment.length();
    if (segment.header.has(tcp::kSyn)) end_ = end;
    if (end <= end_) return;
    const auto bytes = static_cast<uint32_t>(end - std::exchange(end_, end));
    sent_ += bytes;
    unread_.on_written(bytes, /*with_all=*/false);
  }

  void on_client_segment(const tcp::Segment& segment) {
    if (segment.opens()) {
      *this = RelayedChanges(hold_time_);
      window_scale_ = segment.header.window_scale.value_or(0);
    }
    if (!segment.header.has(tcp::kAck) || segment.header.ack > end_) return;
    const auto unacknowledged = static_cast<uint32_t>(end_ - segment.header.ack);
    if (unacknowledged > sent_ - acknowledged_) return;
    acknowledged_ = sent_ - unacknowledged;
    window_ = size_t{segment.header.window} << window_scale_;
    largest_window_ = std::max(largest_window_, window_);
  }

  // As UnreadChanges::look().
  std::optional<RouteIndex> look(Time now, Routes& routes) {
    while (!undelivered_.empty() && undelivered_.front().end <= acknowledged_) undelivered_.pop_front();
    if (!undelivered_.empty() && now >= put_off_at_ + UnreadChanges::kPutOffGap) {
      put_off_at_ = now;
      for (const Change& change : undelivered_) {
        if (now + kUnobserved <= change.due) routes.note_unread(now, change.route);
      }
    }
    return unread_.look(now, sent_ - acknowledged_, largest_window_ - window_, routes);
  }

 private:
  static constexpr uint64_t kUnwritten = UINT64_MAX;

  struct Change {
    RouteIndex route = 0;
    Time sent{};
    uint64_t end = kUnwritten;  // in the reflector's stream, and then in the border's
    Time due = kNever;          // even if it is still undelivered
  };

  void pass_on(Time now, Change change) {
    unread_.add(change.sent, change.route);
    change.end = sent_;
    change.due = std::min(now + hold_time_, change.sent + UnreadChanges::kLongestExcuse);
    undelivered_.push_back(change);
  }

  Duration hold_time_;
  std::deque<Change> at_border_;
  std::deque<Change> undelivered_;  // behind bytes that the sandbox has not acknowledged
  UnreadChanges unread_;
  Time put_off_at_ = Time::min();

  // The border's stream to the sandbox.
  tcp::Sequence end_;
  uint64_t sent_ = 0;
  uint64_t acknowledged_ = 0;
  size_t window_ = 0;
  size_t largest_window_ = 0;
  uint8_t window_scale_ = 0;
};

}  // namespace perch::lab
