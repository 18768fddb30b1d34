#pragma once

// The latest frames of one customer at its gate, for as long as somebody keeps asking for them.
//
// Frames are numbered, and reading removes none: a request can be repeated, and readers do not disturb each
// other. One that falls behind misses the oldest, and is told how many.

#include <deque>

#include <nlohmann/json_fwd.hpp>

#include "base/time.h"
#include "wire/frame.h"

namespace perch::io {

class Capture {
 public:
  enum class Direction : uint8_t { in, out };

  // Numbers start at the time, so that those of a later capture are higher.
  explicit Capture(Time now) : first_(now.time_since_epoch() / 1us), began_with_(first_) { renew(now); }

  void add(Time now, Direction direction, const wire::Frame& frame);

  // A page from that number on or, without one, from now on. Zero is the capture's start. A number of
  // an earlier capture gets the start too, and the page says that there is a gap.
  [[nodiscard]] nlohmann::json read(Time now, std::optional<uint64_t> from) const;

  void renew(Time now) { ends_at_ = now + kLease; }
  [[nodiscard]] Time ends_at() const { return ends_at_; }

 private:
  static constexpr Duration kLease = 10s;  // outlasts a change of leader

  struct Entry {
    Time at;
    Direction direction;
    Vni vni;
    Buffer bytes;
  };

  std::deque<Entry> entries_;
  uint64_t first_;
  uint64_t began_with_;
  size_t bytes_ = 0;
  Time ends_at_{};
};

}  // namespace perch::io
