#include "border/packed_map.h"

#include <map>

#include <gtest/gtest.h>

#include "base/random.h"
#include "base/tagged_archive.h"

namespace perch::border {
namespace {

using Plain = std::map<Buffer, Buffer>;

// From a small alphabet, so that keys share starts and are starts of one another.
Buffer random_key(Random& random) {
  Buffer key(1 + random.below(random.chance(0.1) ? PackedMap::kMaxKeyBytes : 7));
  for (uint8_t& byte : key) byte = static_cast<uint8_t>(random.below(4) * 85);
  return key;
}

Buffer random_value(Random& random) {
  return Buffer(random.below(random.chance(0.01) ? 4000 : 9), static_cast<uint8_t>(random.next()));
}

Plain contents(const PackedMap& map, Bytes from = {}) {
  Plain plain;
  map.visit(from, [&](Bytes key, Bytes value) {
    EXPECT_TRUE(plain.empty() || plain.rbegin()->first < copy_of(key));
    plain.emplace(copy_of(key), copy_of(value));
    return true;
  });
  return plain;
}

void change_both(Random& random, double share_of_puts, PackedMap& map, Plain& plain) {
  Buffer key = random_key(random);
  const auto found = map.find(key);
  ASSERT_EQ(found.has_value(), plain.contains(key));
  ASSERT_TRUE(!found || copy_of(*found) == plain.at(key));
  if (random.chance(share_of_puts)) return map.put(key, plain[key] = random_value(random));
  if (const auto next = plain.lower_bound(key); next != plain.end() && random.chance(0.8)) key = next->first;
  map.update(key, [](PackedMap::Value /*old*/) { return std::nullopt; });
  plain.erase(key);
}

TEST(PackedMap, AgreesWithAPlainMapAsItGrowsAndShrinks) {
  Random random{1};
  PackedMap map;
  Plain plain;
  for (const double share_of_puts : {0.9, 0.5, 0.1, 0.9, 0.0, 0.0}) {
    for (int i = 0; i < 30'000; ++i) ASSERT_NO_FATAL_FAILURE(change_both(random, share_of_puts, map, plain));
    ASSERT_EQ(contents(map), plain);
    const Buffer from = random_key(random);
    ASSERT_EQ(contents(map, from), Plain(plain.lower_bound(from), plain.end()));
  }
  EXPECT_TRUE(map.empty());
  EXPECT_EQ(map.memory_bytes(), 0);
}

TEST(PackedMap, NoPageGrowsLongWhenKeysComeInOrder) {
  Random random{2};
  PackedMap map;
  for (uint32_t number = 0; number < 5000; ++number) {
    std::array<uint8_t, sizeof(number)> key{};
    store_be(key.data(), number);
    map.put(key, Buffer(random.chance(0.5) ? 2000 : random.below(200)));
  }
  Buffer saved;
  Attachments pages;
  TaggedSaver saver(saved);
  saver.collect_attachments(pages);
  saver(map);
  for (const SharedBytes& page : pages) ASSERT_LT(page.bytes().size(), 3500);
}

TEST(PackedMap, ASnapshotSharesItsPagesAndMissesLaterChanges) {
  Random random{3};
  PackedMap map;
  Plain plain;
  for (int i = 0; i < 20'000; ++i) change_both(random, 0.9, map, plain);
  Buffer saved;
  Attachments pages;
  TaggedSaver saver(saved);
  saver.collect_attachments(pages);
  saver(map);
  EXPECT_LT(saved.size(), map.memory_bytes() / 100);

  const Plain at_snapshot = plain;
  for (int i = 0; i < 20'000; ++i) change_both(random, 0.5, map, plain);
  TaggedLoader loader(saved, &pages);
  EXPECT_EQ(contents(loader.get<PackedMap>()), at_snapshot);
  EXPECT_EQ(contents(map), plain);
}

}  // namespace
}  // namespace perch::border
