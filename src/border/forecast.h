#pragma once

// The routes that are about to be read, from a glance at UPDATEs that have not been checked. It serves only
// to fetch their memory together, so it may be wrong, and copies need not agree on it.

#include "border/subscription.h"

namespace perch::border {

class Forecast {
 public:
  // The first of some prefixes of one table, in one UPDATE.
  struct Run {
    TableKey table;
    size_t first = 0;
  };

  // Of about as many as can be read for that cost.
  explicit Forecast(Cost allowance) : left_(allowance) {}

  // Returns whether there was room for them all.
  bool add(Bytes messages);

  [[nodiscard]] std::span<const Run> runs() const { return runs_; }
  // Packed, as PackedMap::head_of() gives them.
  [[nodiscard]] std::span<const uint64_t> prefixes_of(const Run& run) const {
    const size_t end = &run == &runs_.back() ? prefixes_.size() : (&run)[1].first;
    return std::span(prefixes_).subspan(run.first, end - run.first);
  }

 private:
  void add(const bgp::Attribute& attribute);

  Cost left_;
  absl::InlinedVector<Run, 64> runs_;
  absl::InlinedVector<uint64_t, 256> prefixes_;
};

}  // namespace perch::border
