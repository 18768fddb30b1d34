#include "routing/prefix_set.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

namespace perch::routing {
namespace {

template <class Word>
struct Range {
  Word first;
  uint8_t length;
  uint8_t shortest;
  uint8_t longest;
};

template <class Word>
Word host_bits(uint8_t length) {
  return length == 8 * sizeof(Word) ? 0 : ~Word{0} >> length;
}

// A prefix comes before those that it covers.
template <class Word>
void sort(std::vector<Range<Word>>& ranges) {
  boost::sort::pdqsort_branchless(ranges.begin(), ranges.end(),
                                  [](const auto& a, const auto& b) { return a.first < b.first; });
  for (auto start = ranges.begin(); start != ranges.end();) {
    const auto end =
        std::find_if(start, ranges.end(), [&](const auto& each) { return each.first != start->first; });
    if (end - start > 1) std::ranges::sort(start, end, {}, &Range<Word>::length);
    start = end;
  }
}

}  // namespace

PrefixSet::PrefixSet(const std::vector<config::PrefixRange>& ranges) : lengths_(1) {
  compile(Family::ipv4, ranges, ipv4_);
  compile(Family::ipv6, ranges, ipv6_);
}

template <class Word>
void PrefixSet::compile(Family family, const std::vector<config::PrefixRange>& ranges,
                        Intervals<Word>& intervals) {
  std::vector<Range<Word>> sorted;
  sorted.reserve(ranges.size());
  for (const auto& [prefix, min_length, max_length] : ranges) {
    const uint8_t shortest = std::max(min_length, prefix.length);
    const uint8_t longest = std::min(max_length, address_bits(family));
    if (prefix.family() != family || shortest > longest) continue;
    sorted.push_back({intervals.word_of(prefix.address) & ~host_bits<Word>(prefix.length), prefix.length,
                      shortest, longest});
    length_limit_[family] = std::max<uint8_t>(length_limit_[family], longest + 1);
  }
  sort(sorted);
  intervals.starts.reserve(2 * sorted.size());
  intervals.values.reserve(2 * sorted.size());

  struct Open {
    Word last;
    uint8_t length;
    uint32_t value;
  };
  std::vector<Open> open;  // the prefixes that cover the one in hand, the longest last
  const auto covering_value = [&] { return open.empty() ? 0 : open.back().value; };
  const auto close = [&] {
    const Word next = open.back().last + 1;
    open.pop_back();
    if (next != 0) intervals.cut(next, covering_value());
  };
  for (const auto& [first, length, shortest, longest] : sorted) {
    while (!open.empty() && open.back().last < first) close();
    const auto lengths = lengths_[covering_value()] | ~std::bitset<129>() >> (128 - longest + shortest)
                                                                                 << shortest;
    if (lengths != lengths_.back()) lengths_.push_back(lengths);
    if (open.empty() || open.back().length != length) {
      open.push_back({first | host_bits<Word>(length), length});
      ++prefixes_;
    }
    open.back().value = static_cast<uint32_t>(lengths_.size() - 1);
    intervals.cut(first, open.back().value);
  }
  while (!open.empty()) close();
}

template <class Word>
void PrefixSet::Intervals<Word>::cut(Word start, uint32_t value) {
  if (!starts.empty() && starts.back() == start) {
    values.back() = value;
  } else {
    starts.push_back(start);
    values.push_back(value);
  }
}

}  // namespace perch::routing
