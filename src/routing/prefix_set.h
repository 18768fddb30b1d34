#pragma once

#include <bitset>

#include "base/cost.h"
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
  // Of contains(), which may miss the cache at each octet unless the set fits one bucket of the trie.
  [[nodiscard]] Cost lookup_cost() const {
    return 40 * (1 + (index_.size() > 8 ? std::max(length_limit_.ipv4, length_limit_.ipv6) / 8 : 0));
  }
  [[nodiscard]] size_t allocated_bytes() const {
    return index_.allocated_bytes() + allocated_size_of(lengths_);
  }

 private:
  PrefixMap index_;                        // into lengths_
  std::vector<std::bitset<129>> lengths_;  // those allowed by an entry and by all the entries that cover it
  ByFamily<uint8_t> length_limit_;
};

}  // namespace perch::routing
