#pragma once

#include <optional>
#include <vector>

#include "base/address.h"
#include "routing/trie.h"

namespace perch::routing {

// Where each family starts in the order of prefixes: at its default route.
inline Prefix first_prefix(Family family) { return {IpAddress{family}, 0}; }

// An ordered map from prefixes of both families to values other than zero. Host bits are ignored.
class PrefixMap {
 public:
  [[nodiscard]] size_t size() const { return ipv4_.size() + ipv6_.size(); }
  [[nodiscard]] size_t size(Family family) const {
    return family == Family::ipv4 ? ipv4_.size() : ipv6_.size();
  }
  [[nodiscard]] bool empty() const { return size() == 0; }
  [[nodiscard]] size_t allocated_bytes() const { return ipv4_.allocated_bytes() + ipv6_.allocated_bytes(); }

  // Pointers and references last until the next insertion or erasure.
  [[nodiscard]] uint64_t* find(const Prefix& prefix) const {
    return is_ipv4(prefix) ? ipv4_.find(key<uint32_t>(prefix)) : ipv6_.find(key<Wide>(prefix));
  }
  [[nodiscard]] uint64_t get(const Prefix& prefix) const {
    const uint64_t* value = find(prefix);
    return value != nullptr ? *value : 0;
  }

  // Zero for a new prefix, which the caller must then set or erase.
  uint64_t& insert(const Prefix& prefix) {
    return is_ipv4(prefix) ? ipv4_.insert(key<uint32_t>(prefix)) : ipv6_.insert(key<Wide>(prefix));
  }
  void erase(const Prefix& prefix) {
    is_ipv4(prefix) ? ipv4_.erase(key<uint32_t>(prefix)) : ipv6_.erase(key<Wide>(prefix));
  }

  void prefetch(const Prefix& prefix) const {
    is_ipv4(prefix) ? ipv4_.prefetch(key<uint32_t>(prefix)) : ipv6_.prefetch(key<Wide>(prefix));
  }

  // Looks only at values that have one of the `wanted` bits. Zero if there is none.
  [[nodiscard]] uint64_t longest_match(const IpAddress& address, uint64_t wanted = ~uint64_t{0}) const {
    return address.family == Family::ipv4 ? ipv4_.longest_match(bits<uint32_t>(address), wanted)
                                          : ipv6_.longest_match(bits<Wide>(address), wanted);
  }

  // See Trie::visit_matches().
  void visit_matches(const IpAddress& address, auto&& visitor) const {
    address.family == Family::ipv4 ? ipv4_.visit_matches(bits<uint32_t>(address), visitor)
                                   : ipv6_.visit_matches(bits<Wide>(address), visitor);
  }

  static constexpr size_t kMostAtOnce = 32;

  struct Query {
    const PrefixMap* map;
    const IpAddress* address;
    uint64_t value;  // the answer
  };

  // The same for several addresses, each in a map of its own.
  static void longest_match(std::span<Query> queries, uint64_t wanted) {
    PERCH_CHECK(queries.size() <= kMostAtOnce);
    match_family(queries, Family::ipv4, &PrefixMap::ipv4_, wanted);
    match_family(queries, Family::ipv6, &PrefixMap::ipv6_, wanted);
  }

  // Calls `visitor(prefix, value)` in order from `from` on, until it returns false. Returns the prefix that
  // it refused, from which a later walk can go on. The visitor must not change the map.
  std::optional<Prefix> visit(const Prefix& from, auto&& visitor) const {
    std::optional<Prefix> refused;
    const auto step = [&](auto key, uint64_t value) {
      const Prefix prefix{address(key.bits), key.length};
      if (visitor(prefix, value)) return true;
      refused = prefix;
      return false;
    };
    if (!is_ipv4(from)) {
      ipv6_.visit(key<Wide>(from), step);
    } else if (ipv4_.visit(key<uint32_t>(from), step)) {
      ipv6_.visit({}, step);
    }
    return refused;
  }

  struct Slice {
    std::vector<std::pair<Prefix, uint64_t>> items;
    std::optional<Prefix> end;  // the items are all that there is from the start up to here
  };

  // At most `limit` items from `from` up to, but not including, `end`.
  [[nodiscard]] Slice read(const Prefix& from, const std::optional<Prefix>& end, size_t limit) const {
    Slice slice{.end = end};
    slice.items.reserve(std::min(limit, size()));
    visit(from, [&](const Prefix& prefix, uint64_t value) {
      if (end && !(prefix < *end)) return false;
      if (slice.items.size() == limit) {
        slice.end = prefix;
        return false;
      }
      slice.items.emplace_back(prefix, value);
      return true;
    });
    return slice;
  }

  // Frees allocations while the budget lasts; true when none is left. Only for a map that will not be used
  // again.
  static constexpr size_t kDismantleBudget = 1024;  // for a slice
  bool dismantle(size_t& budget) { return ipv4_.dismantle(budget) && ipv6_.dismantle(budget); }

 private:
  using Wide = __uint128_t;

  static bool is_ipv4(const Prefix& prefix) { return prefix.family() == Family::ipv4; }

  // A level at a time for all, so that no search waits for its node before the others have asked for theirs.
  template <class Word>
  static void match_family(std::span<Query> queries, Family family, Trie<Word> PrefixMap::*trie,
                           uint64_t wanted) {
    std::array<typename Trie<Word>::Search, kMostAtOnce> searches;
    std::array<uint8_t, kMostAtOnce> all;
    size_t count = 0;
    for (size_t i = 0; i < queries.size(); ++i) {
      if (queries[i].address->family != family) continue;
      searches[i].start(queries[i].map->*trie, bits<Word>(*queries[i].address));
      all[count++] = static_cast<uint8_t>(i);
    }
    auto unfinished = all;
    for (size_t left = count; left > 0;) {
      const auto level = std::span(unfinished).first(std::exchange(left, 0));
      for (const uint8_t i : level) searches[i].prefetch();
      for (const uint8_t i : level) {
        unfinished[left] = i;
        left += searches[i].can_descend() ? 1 : 0;
      }
      for (const uint8_t i : level.first(left)) searches[i].descend();
    }
    for (const uint8_t i : std::span(all).first(count)) queries[i].value = searches[i].longest_match(wanted);
  }

  template <class Word>
  static Word bits(const IpAddress& address) {
    const uint8_t* octets = address.octets.data();
    if constexpr (std::same_as<Word, Wide>) {
      return Wide{load_be<uint64_t>(octets)} << 64 | load_be<uint64_t>(octets + 8);
    } else {
      return load_be<uint32_t>(octets);
    }
  }

  template <class Word>
  static typename Trie<Word>::Key key(const Prefix& prefix) {
    return {bits<Word>(prefix.address) & Trie<Word>::mask(prefix.length), prefix.length};
  }

  static IpAddress address(uint32_t bits) { return IpAddress::from(Ipv4Address{bits}); }
  static IpAddress address(Wide bits) {
    IpAddress address{Family::ipv6};
    store_be(address.octets.data(), static_cast<uint64_t>(bits >> 64));
    store_be(address.octets.data() + 8, static_cast<uint64_t>(bits));
    return address;
  }

  Trie<uint32_t> ipv4_;
  Trie<Wide> ipv6_;
};

}  // namespace perch::routing
