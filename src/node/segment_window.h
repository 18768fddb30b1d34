#pragma once

// Whether a gate is behind with the TCP segments that this host has sent it.
//
// It needs both many segments and an old one. So a gate that keeps up sets no limit on the rate, and a host
// that sends little is not held back for the others' sake.

#include <algorithm>
#include <vector>

#include "base/time.h"

namespace perch::node {

class SegmentWindow {
 public:
  // `read_through` is our latest stamp that the gate has echoed.
  void on_sent(Time now, Time read_through) {
    if (++sent_ % kSegmentsInAMark != 0) return;
    marks_.erase(marks_.begin(), std::ranges::upper_bound(marks_, read_through));
    if (marks_.size() == kMostMarks) marks_.pop_back();
    marks_.push_back(now);
  }

  [[nodiscard]] bool is_closed(Time now, Time read_through) const {
    const auto unread = std::ranges::upper_bound(marks_, read_through);
    return marks_.end() - unread > 1 && now - *unread > kLongestWait;
  }

 private:
  static constexpr uint32_t kSegmentsInAMark = 8;
  static constexpr size_t kMostMarks = 256;
  static constexpr Duration kLongestWait = 15ms;  // an echo may wait for the next heartbeat

  std::vector<Time> marks_;
  uint32_t sent_ = 0;
};

}  // namespace perch::node
