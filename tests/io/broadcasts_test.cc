#include "io/datapath/broadcasts.h"

#include <algorithm>
#include <array>
#include <set>
#include <vector>

#include <gtest/gtest.h>

#include "../known_bug.h"

namespace perch::io {
namespace {

// A customer, and the circuits that have heard of its new gate.
struct Mover {
  uint32_t circuits = 0;
  size_t switches = 0;
  std::set<Vni> announced{};
};

// Announces them all at the times at which a sandbox does, and lets out what a gate would.
void announce(std::vector<Mover>& movers, Duration how_long, uint8_t addresses = 1) {
  constexpr std::array<Duration, 6> kRepeats{0ms, 5ms, 25ms, 125ms, 525ms, 2025ms};
  constexpr Duration kPermitLasts = 750ms;
  Broadcasts broadcasts;
  for (Duration passed{}; passed < how_long; passed += 1ms) {
    const Time now = Time{} + 1s + passed;
    if (std::ranges::count(kRepeats, passed) != 0) {
      for (Mover& mover : movers) {
        auto* customer = reinterpret_cast<Customer*>(&mover);  // which is only a key to the queue
        for (uint8_t address = 0; address < addresses; ++address) {
          for (uint32_t vni = 1; vni <= mover.circuits; ++vni)
            broadcasts.add({customer, Vni{vni}, Buffer{address}, {.expires_at = now + kPermitLasts}},
                           mover.switches);
        }
      }
    }
    for (Customer* prompted : broadcasts.take_due_prompts(now))
      broadcasts.renew(prompted, {.expires_at = now + kPermitLasts});
    while (const auto due = broadcasts.take_due(now)) {
      if (now > due->permit.expires_at) {
        if (due->is_first) broadcasts.suspend(now, *due);
        continue;
      }
      Mover& mover = *reinterpret_cast<Mover*>(due->customer);
      broadcasts.charge(now, mover.switches);
      mover.announced.insert(due->circuit);
    }
  }
}

TEST(Broadcasts, CustomersTakeTurnsByCopies) {
  std::vector<Mover> movers(4, {.circuits = 160, .switches = 250});
  movers.push_back({.circuits = 600, .switches = 5});
  announce(movers, 100ms);
  EXPECT_EQ(movers.back().announced.size(), 600u);
  EXPECT_GE(movers.front().announced.size() * 250, 600u * 5);
}

TEST(Broadcasts, TheLastRepeatGoesFirstToTheCircuitsThatMissedTheOthers) {
  std::vector<Mover> movers(4, {.circuits = 380, .switches = 250});
  announce(movers, 3s);
  for (const Mover& mover : movers) EXPECT_EQ(mover.announced.size(), mover.circuits);
}

TEST(Broadcasts, ALargeCustomerIsAnnouncedAtOnceBesideOthers) {
  const KnownBug bug("B55", "announced");
  std::vector<Mover> movers(43, {.circuits = 250, .switches = 4});
  movers.push_back({.circuits = 1000, .switches = 4});
  announce(movers, 50ms);
  EXPECT_EQ(movers.back().announced.size(), 1000u);
}

// 47,000 copies take 235 ms at the gate's pace.
TEST(Broadcasts, NoRepeatDelaysTheFirstAnnouncementOfAnyCircuit) {
  std::vector<Mover> movers(43, {.circuits = 250, .switches = 4});
  movers.push_back({.circuits = 1000, .switches = 4});
  announce(movers, 236ms, /*addresses=*/4);
  for (const Mover& mover : movers) EXPECT_EQ(mover.announced.size(), mover.circuits);
}

TEST(Broadcasts, EveryCircuitIsAnnouncedAmongHalfAMillionCopies) {
  std::vector<Mover> movers(4, {.circuits = 500, .switches = 250});
  announce(movers, 3s);
  for (const Mover& mover : movers) EXPECT_EQ(mover.announced.size(), mover.circuits);
}

}  // namespace
}  // namespace perch::io
