#include "routing/prefix_set.h"

#include <numeric>

namespace perch::routing {

namespace {

// A counting sort.
std::vector<uint32_t> shortest_first(const std::vector<config::PrefixRange>& ranges) {
  std::array<uint32_t, 130> starts{};
  for (const config::PrefixRange& range : ranges) {
    PERCH_CHECK(range.prefix.length <= address_bits(range.prefix.family()));
    ++starts[range.prefix.length + 1];
  }
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  std::vector<uint32_t> order(ranges.size());
  for (uint32_t index = 0; index < ranges.size(); ++index)
    order[starts[ranges[index].prefix.length]++] = index;
  return order;
}

}  // namespace

PrefixSet::PrefixSet(const std::vector<config::PrefixRange>& ranges) : lengths_(1) {
  // In this order each entry finds those that cover it in place.
  for (const uint32_t index : shortest_first(ranges)) {
    const auto& [prefix, min_length, max_length] = ranges[index];
    const uint8_t shortest = std::max(min_length, prefix.length);
    const uint8_t longest = std::min(max_length, address_bits(prefix.family()));
    if (shortest > longest) continue;

    std::bitset<129> lengths = lengths_[index_.longest_match(prefix.address)];
    lengths |= ~std::bitset<129>() >> (128 - longest + shortest) << shortest;
    if (lengths != lengths_.back()) lengths_.push_back(lengths);
    index_.insert(prefix) = lengths_.size() - 1;
    length_limit_[prefix.family()] = std::max<uint8_t>(length_limit_[prefix.family()], longest + 1);
  }
}

}  // namespace perch::routing
