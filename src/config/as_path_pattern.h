#pragma once

#include <string_view>
#include <vector>

#include "base/cost.h"
#include "base/result.h"

namespace perch::config {

// A Match::as_path, compiled to a deterministic automaton in advance. A search therefore takes one table
// lookup for each character and allocates nothing, whatever the pattern and the path.
class AsPathPattern {
 public:
  // Fails if the pattern is malformed, or if its automaton would be large.
  static Result<AsPathPattern> compile(std::string_view pattern);

  // `path` is as in "64500 64501 {1,2}".
  [[nodiscard]] bool is_found_in(std::string_view path) const;

  [[nodiscard]] Cost compile_cost() const { return compile_cost_; }
  [[nodiscard]] size_t allocated_bytes() const { return allocated_size_of(next_); }

 private:
  class Builder;

  // A row for each state, with a column for each character and one for the end. A state is its row's offset.
  std::vector<uint16_t> next_;
  uint16_t start_ = 0;
  Cost compile_cost_ = 0;
};

}  // namespace perch::config
