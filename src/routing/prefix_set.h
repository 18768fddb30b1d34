#pragma once

#include <bitset>

#include "base/cost.h"
#include "config/policy.h"
#include "routing/route.h"

namespace perch::routing {

// A prefix list, compiled so that a test is one binary search.
class PrefixSet {
 public:
  explicit PrefixSet(const std::vector<config::PrefixRange>& ranges);

  [[nodiscard]] bool contains(const Prefix& prefix) const {
    if (prefix.length >= length_limit(prefix.family())) return false;
    const bool is_ipv4 = prefix.family() == Family::ipv4;
    return lengths_[is_ipv4 ? ipv4_.at(prefix.address) : ipv6_.at(prefix.address)][prefix.length];
  }

  // It contains no prefix of this length or longer.
  [[nodiscard]] uint8_t length_limit(Family family) const { return length_limit_[family]; }
  // Of contains(), which may miss the cache several times unless the set is very small.
  [[nodiscard]] Cost lookup_cost() const {
    return 40 * (1 + (prefixes_ > 8 ? std::max(length_limit_.ipv4, length_limit_.ipv6) / 8 : 0));
  }
  [[nodiscard]] size_t allocated_bytes() const {
    return ipv4_.allocated_bytes() + ipv6_.allocated_bytes() + allocated_size_of(lengths_);
  }

 private:
  // A family's addresses, cut wherever a prefix of the list begins or ends.
  template <class Word>
  struct Intervals {
    std::vector<Word> starts;
    std::vector<uint32_t> values;  // beside them: in lengths_, of the longest prefix that covers each

    static Word word_of(const IpAddress& address) {
      if constexpr (sizeof(Word) == sizeof(uint32_t)) {
        return address.v4().value;
      } else {
        return Word{load_be<uint64_t>(&address.octets[0])} << 64 | load_be<uint64_t>(&address.octets[8]);
      }
    }

    [[nodiscard]] uint32_t at(const IpAddress& address) const {
      const auto above = std::ranges::upper_bound(starts, word_of(address));
      return above == starts.begin() ? 0 : values[above - starts.begin() - 1];
    }

    // Starts must not go down.
    void cut(Word start, uint32_t value);
    [[nodiscard]] size_t allocated_bytes() const {
      return allocated_size_of(starts) + allocated_size_of(values);
    }
  };

  template <class Word>
  void compile(Family family, const std::vector<config::PrefixRange>& ranges, Intervals<Word>& intervals);

  Intervals<uint32_t> ipv4_;
  Intervals<__uint128_t> ipv6_;
  uint32_t prefixes_ = 0;                  // distinct ones
  std::vector<std::bitset<129>> lengths_;  // those allowed by an entry and by all the entries that cover it
  ByFamily<uint8_t> length_limit_;
};

}  // namespace perch::routing
