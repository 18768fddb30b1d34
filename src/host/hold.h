#pragma once

// What an owner knows of the time for which its gate holds the customer's frames: from a Marker until a Serve
// settles that attempt. The gate holds them whether or not the owner knows the next term, and so stops.

#include "ownership/signals.h"
#include "ownership/timing.h"

namespace perch::host {

class Hold {
 public:
  // A gate that has not ended a hold by then has failed.
  static constexpr Duration kLongest = 2 * ownership::kLongestHandover;

  // False for a late one.
  bool on_marker(Time now, ownership::Attempt attempt) {
    if (attempt <= settled_) return false;
    attempt_ = std::max(attempt_, attempt);
    since_ = since_.value_or(now);
    return true;
  }

  void on_serve(ownership::Attempt settled) { settled_ = std::max(settled_, settled); }

  [[nodiscard]] bool has_begun() const { return since_.has_value(); }

  // Only once it has begun.
  [[nodiscard]] Time ends_by() const { return settled_ >= attempt_ ? *since_ : *since_ + kLongest; }
  Duration end(Time now) { return std::min(now - *std::exchange(since_, std::nullopt), kLongest); }

 private:
  std::optional<Time> since_;
  ownership::Attempt attempt_{};
  ownership::Attempt settled_{};
};

}  // namespace perch::host
