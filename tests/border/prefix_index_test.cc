#include "border/prefix_index.h"

#include <map>

#include <gtest/gtest.h>

#include "base/random.h"
#include "base/tagged_archive.h"

namespace perch::border {
namespace {

using Plain = std::map<Buffer, Buffer>;

// Of 3, 4, 7, 8 and 9 bytes.
Buffer random_prefix(Random& random) {
  constexpr std::array<uint8_t, 8> kLengths{16, 22, 24, 24, 24, 48, 56, 64};
  const uint8_t length = kLengths[random.below(kLengths.size())];
  Buffer key{length};
  while (8 * (key.size() - 1) < length) key.push_back(static_cast<uint8_t>(random.next()));
  return key;
}

Plain contents(const PrefixIndex& index, Bytes from = {}) {
  Plain plain;
  index.visit(from, [&](Bytes key, Bytes value) {
    EXPECT_TRUE(plain.empty() || plain.rbegin()->first < copy_of(key));
    plain.emplace_hint(plain.end(), copy_of(key), copy_of(value));
    return true;
  });
  return plain;
}

class Twins {
 public:
  void add_new(size_t count) {
    for (const size_t wanted = plain.size() + count; plain.size() < wanted;) {
      std::vector<Buffer> keys(1 + random.below(11));
      for (Buffer& key : keys) {
        for (key = random_prefix(random); plain.contains(key);) key = random_prefix(random);
      }
      edit(keys, /*removes=*/false);
    }
  }

  void change_one(bool removes) {
    const auto next = plain.lower_bound(random_prefix(random));
    edit({next != plain.end() ? next->first : plain.begin()->first}, removes);
  }

  void edit(const std::vector<Buffer>& keys, bool removes) {
    Buffer value;
    size_t calls = 0;
    index.update(std::vector<Bytes>(keys.begin(), keys.end()), may_open,
                 [&](Bytes key, PrefixIndex::Value before) -> PrefixIndex::Value {
                   EXPECT_EQ(copy_of(key), keys.at(calls++));
                   const auto known = plain.find(copy_of(key));
                   EXPECT_TRUE(known == plain.end() ? !before : before && copy_of(*before) == known->second);
                   plain.erase(copy_of(key));
                   if (removes) return std::nullopt;
                   value.assign(1 + random.below(random.chance(0.001) ? 20 : 4), random.next() & 0xff);
                   plain[copy_of(key)] = value;
                   return value;
                 });
    EXPECT_EQ(calls, keys.size());
  }

  Random random{1};
  PrefixIndex index;
  Plain plain;
  bool may_open = true;
};

TEST(PrefixIndex, AgreesWithAPlainMapWhileItsRangesOpenAndClose) {
  Twins twins;
  for (int round = 0; round < 12; ++round) {
    twins.add_new(8000);
    ASSERT_TRUE(twins.index.is_open());
    ASSERT_EQ(contents(twins.index), twins.plain);
    const Buffer from = random_prefix(twins.random);
    ASSERT_EQ(contents(twins.index, from), Plain(twins.plain.lower_bound(from), twins.plain.end()));
    for (const auto& [key, value] : twins.plain) ASSERT_EQ(copy_of(twins.index.find(key).value()), value);
    for (int changes = round % 4 * 10; changes > 0; --changes) twins.change_one(changes % 2 == 0);
  }
  twins.add_new(8000);
  while (!twins.plain.empty()) twins.change_one(/*removes=*/true);
  EXPECT_TRUE(twins.index.empty());
  EXPECT_EQ(twins.index.memory_bytes(), 0);
}

TEST(PrefixIndex, TakesPrefixesThatComeInOrder) {
  Twins twins;
  for (uint32_t number = 0; number < 50'000; ++number)
    twins.edit({{24, 10, static_cast<uint8_t>(number >> 8), static_cast<uint8_t>(number)}}, false);
  while (twins.index.is_open()) twins.index.close_a_range();
  EXPECT_EQ(contents(twins.index), twins.plain);
  EXPECT_LT(twins.index.memory_bytes(), 8 * twins.plain.size());
}

TEST(PrefixIndex, ACopyOfAnOpenOneGoesOnAlikeAndLeavesItAlone) {
  Twins owner;
  owner.add_new(20'000);
  const Twins set_aside = owner;
  Twins loaded = owner;
  loaded.index = load_tagged<PrefixIndex>(save_tagged(owner.index, TaggedSaver::Fields::critical)).value();
  owner.add_new(20'000);
  loaded.add_new(20'000);
  EXPECT_EQ(save_tagged(loaded.index), save_tagged(owner.index));
  EXPECT_EQ(contents(set_aside.index), set_aside.plain);
}

TEST(PrefixIndex, AnEarlierReleaseReadsAClosedOneAndRefusesAnOpenOne) {
  Twins twins;
  const auto as_map = [&] {
    return load_tagged<PackedMap>(save_tagged(twins.index, TaggedSaver::Fields::critical));
  };
  twins.add_new(20'000);
  EXPECT_FALSE(as_map());
  twins.may_open = false;
  while (twins.index.is_open()) twins.index.close_a_range();
  twins.add_new(20'000);
  const PackedMap map = as_map().value();
  for (const auto& [key, value] : twins.plain) ASSERT_EQ(copy_of(map.find(key).value()), value);
}

}  // namespace
}  // namespace perch::border
