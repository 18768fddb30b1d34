#pragma once

#include <bitset>

#include "config/policy.h"
#include "routing/prefix_map.h"
#include "routing/route.h"

namespace perch::routing {

// A prefix list, compiled so that a test is one longest match however long the list is.
class PrefixSet {
 public:
  explicit PrefixSet(const std::vector<config::PrefixRange>& ranges);

  [[nodiscard]] bool contains(const Prefix& prefix) const {
    return prefix.length < length_limit(prefix.family()) &&
           lengths_[index_.longest_match(prefix.address)][prefix.length];
  }

  // It contains no prefix of this length or longer.
  [[nodiscard]] uint8_t length_limit(Family family) const { return length_limit_[family]; }
  [[nodiscard]] size_t allocated_bytes() const {
    return index_.allocated_bytes() + allocated_size_of(lengths_);
  }

 private:
  PrefixMap index_;                        // into lengths_
  std::vector<std::bitset<129>> lengths_;  // those allowed by an entry and by all the entries that cover it
  ByFamily<uint8_t> length_limit_;
};

}  // namespace perch::routing
