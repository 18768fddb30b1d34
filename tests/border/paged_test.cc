#include "border/paged.h"

#include <map>

#include <gtest/gtest.h>

#include "base/random.h"
#include "base/tagged_archive.h"
#include "border/pour.h"

namespace perch::border {
namespace {

using Paged = PagedMap<uint64_t, PagedSet<uint64_t>>;
using Plain = std::map<uint64_t, std::set<uint64_t>>;

// One set is far larger than the others.
void change_both(Random& random, Paged& paged, Plain& plain, double growth) {
  for (int change = 0; change < 3000; ++change) {
    const uint64_t key = random.chance(0.5) ? 700 : random.below(1500);
    const uint64_t member = random.below(1500);
    if (random.chance(growth)) {
      ASSERT_EQ(paged[key].insert(member), plain[key].insert(member).second);
    } else if (key == 700) {
      ASSERT_EQ(paged[key].erase(member), plain[key].erase(member) != 0);
    } else {
      ASSERT_EQ(paged.erase(key), plain.erase(key) != 0);
    }
  }
}

TEST(Paged, IsSavedAsAPlainMapIsAndItsCopiesStayAsTheyWere) {
  Random random{1};
  Paged paged;
  Plain plain;
  std::vector<std::pair<Paged, Plain>> copies;
  for (const double growth : {0.9, 0.5, 0.0, 0.0, 0.0, 0.0, 0.0, 0.7}) {
    change_both(random, paged, plain, growth);
    copies.emplace_back(paged, plain);
  }
  for (const auto& [copy, expected] : copies) {
    EXPECT_EQ(save_tagged(copy), save_tagged(expected));
    EXPECT_EQ(save(load_tagged<Paged>(save_tagged(expected)).value()), save(expected));
  }
}

TEST(Paged, ALargeMapFindsEachValueAndNoneThatIsErased) {
  constexpr uint64_t kKeys = 20'000;
  PagedMap<uint64_t, PagedSet<uint64_t>> map;
  for (uint64_t key = 0; key < kKeys; ++key) map[key].insert(key);
  for (uint64_t key = 0; key < kKeys; ++key) ASSERT_TRUE(map.at(key).contains(key));
  for (uint64_t key = 0; key < kKeys; key += 2) map.erase(key);
  for (uint64_t key = 0; key < kKeys; ++key) ASSERT_EQ(map.find(key) != nullptr, key % 2 == 1);
}

TEST(Paged, SmallSlicesMakeTheWholeAgain) {
  Random random{2};
  Paged paged;
  Plain plain;
  change_both(random, paged, plain, 1);
  Paged left = paged;
  Paged whole;
  for (bool is_last = false; !is_last;) {
    Paged slice;
    is_last = Pourer(10 * kMicrosecond).pour(left, slice);
    ASSERT_LT(save(slice).size(), 200);
    ASSERT_TRUE(Pourer(kUnlimited).pour(slice, whole));
  }
  EXPECT_EQ(save(whole), save(plain));
  EXPECT_EQ(save(paged), save(plain));
}

}  // namespace
}  // namespace perch::border
