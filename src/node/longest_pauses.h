#pragma once

// Enough of the pauses that handovers have caused to tell the longest since any moment: those that no later
// one has exceeded. They are few, as each is shorter than the one before.

#include <span>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace perch::node {

class LongestPauses {
 public:
  static constexpr size_t kMost = 64;

  struct Pause {
    CustomerId customer{};
    Duration length{};
    Time ended_at{};
  };

  void add(const Pause& pause);  // in any order

  [[nodiscard]] std::span<const Pause> all() const { return pauses_; }  // the oldest and longest first

 private:
  std::vector<Pause> pauses_;
};

}  // namespace perch::node
