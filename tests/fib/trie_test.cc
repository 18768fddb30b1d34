// The trie against a slow, obvious map.

#include <map>

#include <gtest/gtest.h>

#include "base/random.h"
#include "fib/trie_writer.h"

namespace perch::fib {
namespace {

class Trie : public testing::Test {
 protected:
  using Order = decltype(KeyPrefix{}.order());

  // Keys differ in a few places, so that they nest and fork at every depth.
  Key random_key() {
    Key key{0x20010db8'00ff0000, 0x80};
    for (uint64_t changes = random.below(4); changes > 0; --changes)
      (random.chance(0.6) ? key.high : key.low) ^= random.below(8) << random.below(64);
    return key;
  }

  void set(const KeyPrefix& prefix, uint32_t value) {
    ASSERT_EQ(trie.set(prefix, value), std::exchange(model[prefix.order()], value));
    if (value == 0) model.erase(prefix.order());
  }

  static KeyPrefix prefix_of(const Order& order) {
    return {{std::get<0>(order), std::get<1>(order)}, std::get<2>(order)};
  }

  [[nodiscard]] std::pair<uint32_t, uint32_t> slow_match(Key key, uint32_t max_length) const {
    for (uint32_t length = max_length + 1; length-- > 0;) {
      const auto found = model.find(KeyPrefix::of(key, length).order());
      if (found != model.end()) return {found->second, length};
    }
    return {};
  }

  void change(double growth) {
    const KeyPrefix prefix = KeyPrefix::of(random_key(), random.below(kKeyBits + 1));
    const auto present = model.lower_bound(prefix.order());
    if (random.chance(growth)) return set(prefix, 1 + random.below(1000));
    set(present == model.end() || random.chance(0.1) ? prefix : prefix_of(present->first), 0);
  }

  Random random{1};
  Arena arena{16 << 20};
  Account account{arena};
  Ref root = 0;
  TrieWriter trie{account, root};
  std::map<Order, uint32_t> model;
};

TEST_F(Trie, FindsTheLongestMatchWhileItGrowsAndShrinks) {
  for (int step = 0; step < 30'000; ++step) {
    change(step % 6000 < 2500 ? 0.9 : 0.15);
    const Key key = random_key();
    const uint32_t max_length = random.chance(0.5) ? kKeyBits : random.below(kKeyBits);
    const Match match = longest_match(account, root, key, max_length);
    ASSERT_EQ(std::pair(match.value, match.length), slow_match(key, max_length)) << "step " << step;
  }
}

TEST_F(Trie, IsReadInOrderFromAnyPlace) {
  for (int step = 0; step < 2000; ++step) {
    change(0.8);
    const KeyPrefix from = KeyPrefix::of(random_key(), random.below(kKeyBits + 1));
    auto expected = model.lower_bound(from.order());
    const auto entries = trie.read(from, 5);
    for (const auto& [prefix, value] : entries) {
      ASSERT_NE(expected, model.end());
      ASSERT_EQ(prefix.order(), expected->first);
      ASSERT_EQ(value, expected++->second);
    }
    ASSERT_TRUE(entries.size() == 5 || expected == model.end());
  }
}

TEST_F(Trie, TakesLittleForAnyKeysAndGivesItAllBack) {
  while (model.size() < 3000) change(0.8);
  EXPECT_LT(account.bytes(), 100 * model.size());
  while (model.size() > 1000) change(0);
  EXPECT_LT(account.bytes(), 100 * model.size());
  trie.replace(0);
  EXPECT_EQ(account.bytes(), 0U);
  EXPECT_TRUE(arena.has_room(arena.size() - arena.used() - 64));
}

}  // namespace
}  // namespace perch::fib
