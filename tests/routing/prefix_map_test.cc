#include "routing/prefix_map.h"

#include <gtest/gtest.h>

#include "base/prefix_codec.h"
#include "dice.h"
#include "fixtures.h"

namespace perch::routing::testing {
namespace {

using Obvious = std::map<Prefix, uint64_t>;
using Items = std::vector<std::pair<Prefix, uint64_t>>;

uint64_t longest_match(const Obvious& obvious, const IpAddress& address, uint64_t wanted) {
  for (int length = address_bits(address.family); length >= 0; --length) {
    const auto found = obvious.find(Prefix{address, static_cast<uint8_t>(length)}.network());
    if (found != obvious.end() && (found->second & wanted) != 0) return found->second;
  }
  return 0;
}

void compare(Dice& dice, const PrefixMap& map, const Obvious& obvious) {
  ASSERT_EQ(map.size(), obvious.size());
  const IpAddress address = dice.address(dice.family());
  const uint64_t wanted = dice.one_of<uint64_t>({1, ~uint64_t{0}});
  ASSERT_EQ(map.longest_match(address, wanted), longest_match(obvious, address, wanted))
      << to_string(address);

  Items matches;
  Items visited;
  for (int length = address_bits(address.family); length >= 0; --length) {
    const auto found = obvious.find(Prefix{address, static_cast<uint8_t>(length)}.network());
    if (found != obvious.end()) matches.push_back(*found);
  }
  map.visit_matches(address, [&](uint8_t length, uint64_t value) {
    visited.emplace_back(Prefix{address, length}.network(), value);
    return true;
  });
  ASSERT_EQ(visited, matches) << to_string(address);

  const Prefix from = dice.prefix(dice.family());
  auto next = obvious.lower_bound(from);
  ASSERT_EQ(map.get(from), obvious.contains(from) ? next->second : 0);
  Items items;
  while (next != obvious.end() && items.size() < 20) items.push_back(*next++);
  const PrefixMap::Slice slice = map.read(from, std::nullopt, 20);
  ASSERT_EQ(slice.items, items) << to_string(from);
  ASSERT_EQ(slice.end, next != obvious.end() ? std::optional(next->first) : std::nullopt);
}

TEST(PrefixMap, AgreesWithAnOrderedMapAsItGrowsAndShrinks) {
  for (const size_t size : {5, 50, 500, 30'000}) {
    Dice dice(size);
    PrefixMap map;
    Obvious obvious;
    std::vector<Prefix> added;
    while (added.size() < size && !HasFailure()) {
      const Prefix& prefix = added.emplace_back(dice.prefix(dice.family()));
      map.insert(prefix) = obvious[prefix] = dice.next() | 2;
      compare(dice, map, obvious);
    }
    EXPECT_EQ(map.read({}, std::nullopt, SIZE_MAX).items, Items(obvious.begin(), obvious.end()));
    for (size_t i = 0; i < size && !HasFailure(); ++i) {
      for (const Prefix& prefix : {added[i], dice.prefix(dice.family())}) {
        map.erase(prefix);
        obvious.erase(prefix);
      }
      compare(dice, map, obvious);
    }
    EXPECT_TRUE(map.empty());
  }
}

TEST(PrefixMap, HoldsEveryPrefixOfTheLastOctets) {
  PrefixMap map;
  Obvious obvious;
  for (const char* base : {"255.255.255.0", "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ff00"}) {
    IpAddress host = address(base);
    for (unsigned i = 0; i < 256 * 10; ++i) {
      host.octets[address_bytes(host.family) - 1] = i / 10;
      const Prefix prefix = Prefix{host, static_cast<uint8_t>(address_bits(host.family) - i % 10)}.network();
      map.insert(prefix) = obvious[prefix] = i + 1;
    }
    EXPECT_EQ(map.longest_match(host), longest_match(obvious, host, ~uint64_t{0}));
  }
  EXPECT_EQ(map.read({}, std::nullopt, SIZE_MAX).items, Items(obvious.begin(), obvious.end()));
}

TEST(PrefixCodec, ReadsWhatItWroteInOrderOrNot) {
  Dice dice(1);
  std::vector<Prefix> prefixes(4000);
  for (Prefix& prefix : prefixes) prefix = dice.prefix(dice.family());
  std::sort(prefixes.begin(), prefixes.begin() + 2000);

  Buffer room(prefixes.size() * PrefixCodec::kMostBytes);
  Writer out(room);
  PrefixCodec writer;
  for (const Prefix& prefix : prefixes) writer.write(out, prefix);
  Reader in(out.written());
  PrefixCodec reader;
  for (const Prefix& prefix : prefixes) {
    Prefix read;
    reader.read(in, read);
    ASSERT_EQ(read, prefix);
  }
  EXPECT_TRUE(in.ok() && in.empty());
}

}  // namespace
}  // namespace perch::routing::testing
