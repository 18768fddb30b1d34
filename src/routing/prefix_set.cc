#include "routing/prefix_set.h"

namespace perch::routing {

PrefixSet::PrefixSet(std::vector<config::PrefixRange> ranges) : lengths_(1) {
  // Shortest first, so that each entry finds those that cover it in place.
  std::ranges::sort(ranges, {}, [](const config::PrefixRange& range) { return range.prefix.length; });
  for (const auto& [prefix, min_length, max_length] : ranges) {
    const uint8_t shortest = std::max(min_length, prefix.length);
    const uint8_t longest = std::min(max_length, address_bits(prefix.family()));
    if (shortest > longest) continue;

    std::bitset<129> lengths = lengths_[index_.longest_match(prefix.address)];
    for (unsigned length = shortest; length <= longest; ++length) lengths.set(length);
    if (lengths != lengths_.back()) lengths_.push_back(lengths);
    index_.insert(prefix) = lengths_.size() - 1;
    length_limit_[prefix.family()] = std::max<uint8_t>(length_limit_[prefix.family()], longest + 1);
  }
}

}  // namespace perch::routing
