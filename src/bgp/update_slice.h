#pragma once

#include <span>

#include "routing/table.h"

namespace perch::bgp {

// The part of one UPDATE that fits a slice. Its prefixes are counted in the order in which they are applied.
template <class Rib>
class BasicUpdateSlice {
 public:
  // Starts after the `done` prefixes of earlier slices, and ends when the table has spent `until`.
  BasicUpdateSlice(const Rib& table, size_t done, Cost until)
      : table_(table), to_skip_(done), until_(until) {}

  // For each run of prefixes. `apply(prefixes, allowance)` returns how many it took. Returns those.
  std::span<const Prefix> take(std::span<const Prefix> prefixes, auto&& apply) {
    const size_t skipped = std::min(to_skip_, prefixes.size());
    to_skip_ -= skipped;
    prefixes = prefixes.subspan(skipped);
    if (prefixes.empty() || is_cut_short_) return {};
    const Cost allowance = until_ - std::min(until_, table_.spent());
    const size_t taken = allowance == 0 && taken_ > 0 ? 0 : apply(prefixes, allowance);
    taken_ += taken;
    is_cut_short_ = taken < prefixes.size();
    return prefixes.first(taken);
  }

  [[nodiscard]] size_t taken() const { return taken_; }
  [[nodiscard]] bool is_cut_short() const { return is_cut_short_; }

 private:
  const Rib& table_;
  size_t to_skip_;
  Cost until_;
  size_t taken_ = 0;
  bool is_cut_short_ = false;
};

using UpdateSlice = BasicUpdateSlice<routing::Table>;

}  // namespace perch::bgp
