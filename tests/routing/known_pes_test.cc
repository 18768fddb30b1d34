#include "routing/known_pes.h"

#include <map>

#include <gtest/gtest.h>

#include "base/archive.h"

namespace perch::routing {
namespace {

TEST(KnownPes, AgreeWithAMapThroughGrowthExpiryAndCopies) {
  constexpr uint64_t kAddresses = 500;
  Random random{1};
  const auto any_address = [&] { return Ipv4Address{static_cast<uint32_t>(random.below(kAddresses))}; };
  KnownPes pes;
  std::map<Ipv4Address, Time> expiries;
  for (Time now{1h}; now < Time{6h}; now += 1s) {
    pes.set_time(now);
    const Ipv4Address changed = any_address();
    const bool is_growing = now.time_since_epoch() % 2h >= 1h;
    if (is_growing && random.chance(0.7)) {
      pes.add(changed);
      expiries[changed] = kNever;
    } else if (expiries[changed] == kNever) {
      pes.withdraw(changed);
      expiries[changed] = now + 120s;
    }
    if (random.chance(0.01)) pes = load<KnownPes>(save(pes)).value();
    for (const Ipv4Address asked : {changed, any_address()})
      ASSERT_EQ(pes.contains(now, asked), now < expiries[asked]);
  }
}

TEST(KnownPes, FreeTheirMemoryOnceTheyHaveExpired) {
  KnownPes pes;
  for (uint32_t address = 1; address <= 1000; ++address) {
    pes.add({address});
    pes.withdraw({address});
  }
  pes.set_time(Time{120s});
  EXPECT_EQ(pes.allocated_bytes(), KnownPes().allocated_bytes());
}

}  // namespace
}  // namespace perch::routing
