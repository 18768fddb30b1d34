#pragma once

// What a gate keeps of an import policy: enough to tell for which prefixes the next one may decide otherwise.

#include <optional>
#include <vector>

#include "config/policy.h"

namespace perch::io {

// A gate has thousands of customers, and looks through the changed ranges for each last route.
inline constexpr size_t kMostRangesKept = 256;

struct TermOutline {
  size_t digest = 0;  // of all that it matches and does, but `ranges`
  // It matches no prefix outside these. Nothing if it names none, or too many to keep.
  std::optional<std::vector<config::PrefixRange>> ranges;

  bool operator==(const TermOutline&) const = default;
};

using PolicyOutline = std::vector<TermOutline>;

// The two treat every route alike whose prefix is outside the result. Nothing if any prefix may differ.
std::optional<std::vector<config::PrefixRange>> changed_ranges(const PolicyOutline& before,
                                                               const PolicyOutline& after);

}  // namespace perch::io
