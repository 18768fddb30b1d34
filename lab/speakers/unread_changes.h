#pragma once

// The route changes that a peer has written, and that may still lie in the sandbox's receive buffer. TCP
// acknowledges them when they arrive, which on a slow host is long before BGP reads them. The window of each
// acknowledgement says how much is unread, and no packet need follow a change that is, as long as the
// sandbox goes on reading. Nothing excuses a dead route for longer than promise 4 does after a crash.

#include <vector>

#include "lab/model/routes.h"

namespace perch::lab {

class UnreadChanges {
 public:
  static constexpr Duration kPutOffGap = 100ms;
  static constexpr Duration kLongestExcuse = 120s;

  void add(Time now, RouteIndex route) { changes_.push_back({route, now}); }
  void clear() { changes_.clear(); }

  // `with_all` if these bytes end with the last change that was added.
  void on_written(size_t bytes, bool with_all) {
    written_ += bytes;
    for (auto it = changes_.rbegin(); with_all && it != changes_.rend() && it->end == kUnwritten; ++it)
      it->end = written_;
  }

  // Returns the oldest change that is overdue only because it is unread, if it has just put any off.
  std::optional<RouteIndex> look(Time now, size_t unacknowledged, size_t unread, Routes& routes) {
    const int64_t acknowledged = written_ - static_cast<int64_t>(unacknowledged);
    // Only a fresh acknowledgement says how things stand now.
    if (std::exchange(acknowledged_, acknowledged) >= acknowledged) return std::nullopt;
    const int64_t read = acknowledged - static_cast<int64_t>(unread) + kWindowRounding;
    const bool has_read_on = read > read_ + kWindowRounding || !is_behind_;
    if (has_read_on) std::tie(read_, read_at_) = std::pair(read, now);
    const auto first_unread =
        std::ranges::find_if(changes_, [read](const Change& change) { return change.end > read; });
    for (auto it = changes_.begin(); it != first_unread; ++it)
      routes.note_read(now, it->route, it->added, it->is_suspended);
    changes_.erase(changes_.begin(), first_unread);
    is_behind_ = !changes_.empty();
    if (!is_behind_ || now < put_off_at_ + kPutOffGap || now > read_at_ + kStuckAfter) return std::nullopt;
    put_off_at_ = now;
    // A sandbox that is far behind has not caught up merely because no acknowledgement has come since.
    const bool is_far_behind = now > changes_.front().added + kUnobserved;
    for (Change& change : changes_) {
      const Time latest = change.added + kLongestExcuse - kUnobserved;
      if (now > latest) continue;
      routes.note_unread(now, change.route);
      if (!is_far_behind) continue;
      routes.suspend(std::min(read_at_ + kStuckAfter, latest), change.route,
                     !std::exchange(change.is_suspended, true));
    }
    const RouteIndex oldest = changes_.front().route;
    return now > routes.last_change(oldest)->sent + kUnobserved ? std::optional(oldest) : std::nullopt;
  }

 private:
  static constexpr int64_t kUnwritten = INT64_MAX;
  static constexpr int64_t kWindowRounding = 16;  // less than any message
  static constexpr Duration kStuckAfter = 9s;     // the usual hold time

  struct Change {
    RouteIndex route = 0;
    Time added{};
    int64_t end = kUnwritten;  // in the stream
    bool is_suspended = false;
  };

  std::vector<Change> changes_;
  int64_t written_ = 0;
  int64_t acknowledged_ = 0;
  int64_t read_ = 0;
  Time read_at_{};
  bool is_behind_ = false;
  Time put_off_at_ = Time::min();
};

}  // namespace perch::lab
