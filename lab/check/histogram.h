#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"

namespace perch::lab {

// Durations in buckets that are at most 1/16 as wide as their lower edge, from one microsecond up.
struct Histogram {
  std::vector<uint64_t> buckets;
  Duration max{};

  void add(Duration sample);
  void prefetch(Duration sample) const;  // for add()
  void merge(const Histogram& other);

  [[nodiscard]] uint64_t count() const;
  // Rounded up to its bucket's upper edge, so that it never flatters. Zero if there are no samples.
  [[nodiscard]] Duration quantile(double share) const;
};

}  // namespace perch::lab
