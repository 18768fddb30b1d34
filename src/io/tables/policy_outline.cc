#include "io/tables/policy_outline.h"

#include <algorithm>
#include <span>

namespace perch::io {

// Terms match a route as it entered the policy, so one that cannot match its prefix has no effect on it.
std::optional<std::vector<config::PrefixRange>> changed_ranges(const PolicyOutline& before,
                                                               const PolicyOutline& after) {
  const auto [first_old, first_new] = std::ranges::mismatch(before, after);
  std::span old_terms(first_old, before.end());
  std::span new_terms(first_new, after.end());
  while (!old_terms.empty() && !new_terms.empty() && old_terms.back() == new_terms.back()) {
    old_terms = old_terms.first(old_terms.size() - 1);
    new_terms = new_terms.first(new_terms.size() - 1);
  }
  const bool only_ranges_differ =
      std::ranges::equal(old_terms, new_terms, {}, &TermOutline::digest, &TermOutline::digest);
  std::vector<config::PrefixRange> changed;
  for (const auto& [terms, others] : {std::pair(old_terms, new_terms), std::pair(new_terms, old_terms)}) {
    for (size_t i = 0; i < terms.size(); ++i) {
      if (only_ranges_differ && terms[i] == others[i]) continue;
      const auto& ranges = terms[i].ranges;
      if (!ranges) return std::nullopt;
      const auto* kept = only_ranges_differ && others[i].ranges ? &others[i].ranges.value() : nullptr;
      for (const config::PrefixRange& range : *ranges) {
        if (kept == nullptr || std::ranges::count(*kept, range) == 0) changed.push_back(range);
      }
    }
  }
  return changed;
}

}  // namespace perch::io
