#include <gtest/gtest.h>

#include "net/vpn.h"

namespace perch::test {
namespace {

// What happens to a customer, whether or not it moves.
void stir(Vpn& vpn, Random& events) {
  if (events.chance(0.2)) {
    vpn.inject(vpn.packet(events.below(2), events.below(3), kFamilies[events.below(2)]));
  }
  if (!events.chance(0.01)) return;
  const auto value = static_cast<uint32_t>(events.below(4));
  const std::array<std::function<void(config::Customer&)>, 7> edits{
      [&](auto& customer) {
        customer.policies[0].terms[0].set.add_communities.standard = {config::Community{value + 0x10000}};
      },
      [&](auto& customer) { customer.policies[1].terms[0].set.med = value; },
      [&](auto& customer) {
        customer.policies[0].terms[0].match.prefixes = {
            {prefix("0.0.0.0/0"), 0, uint8_t(value == 0 ? 24 : 32)}};
      },
      [&](auto& customer) {
        customer.neighbours[0].bfd = value == 0 ? std::nullopt : std::optional(config::Bfd{100 * value, 5});
      },
      [&](auto& customer) { customer.neighbours[2].shutdown = value == 0; },
      [&](auto& customer) {
        customer.neighbours.resize(3);
        if (value != 0)
          customer.neighbours.push_back(Vpn::provider_edge(1, vpn.shape).customer.neighbours[3]);
      },
      [&](auto& customer) { customer.circuits[0].rate_kbps = value * 30; },
  };
  if (events.chance(0.1)) vpn.west.announce(vpn.now);
  vpn.west.configure(vpn.now, edits[events.below(edits.size())]);
}

struct History {
  std::vector<std::pair<Time, Sent>> frames;
  nlohmann::json shown;
  size_t moves = 0;
  uint64_t most_routes = 0;
};

History live(uint64_t seed, bool moving) {
  History history;
  Vpn vpn({.routes = 3000});
  vpn.random = {seed};
  vpn.loss = 0.02 * static_cast<double>(seed % 3);
  vpn.jitter_rounds = seed % 4;
  vpn.tap = [&](const Sent& frame) { history.frames.emplace_back(vpn.now, frame); };
  Random events{mix(seed)};
  Random moves{mix(seed + 1000)};
  std::vector<Router*> movers;
  if (moving) movers = {&vpn.west, &vpn.east, &vpn.branch(1)};
  for (Router* router : movers) router->start_shadow(1000);
  for (int round = 0; round < 4000; ++round) {
    stir(vpn, events);
    vpn.run_round();
    history.most_routes = std::max(history.most_routes, vpn.west.owner().summary().routes);
    for (Router* router : movers) {
      if (!router->has_shadow() || !moves.chance(round < 300 ? 0.3 : 0.02)) continue;
      router->hand_over(vpn.now);
      router->start_shadow(size_t{500} << moves.below(10));
      ++history.moves;
    }
  }
  for (const char* what : {"peers", "routes", "fib", "circuits", "neighbours"})
    history.shown[what] = vpn.west.show(vpn.now, what);
  return history;
}

class Move : public testing::TestWithParam<uint64_t> {};

TEST_P(Move, AtAnyMomentChangesNotOneByteThatPeersSee) {
  const History still = live(GetParam(), false);
  const History moved = live(GetParam(), true);
  ASSERT_GT(moved.moves, 30u);
  ASSERT_GT(still.frames.size(), 1000u);
  ASSERT_GT(still.most_routes, 3000u) << "packets alone could make the frames, with no BGP to move";
  const auto differs = std::ranges::mismatch(still.frames, moved.frames).in1;
  ASSERT_TRUE(differs == still.frames.end()) << "frame " << differs - still.frames.begin();
  EXPECT_EQ(still.frames.size(), moved.frames.size());
  EXPECT_EQ(still.shown, moved.shown);
}

INSTANTIATE_TEST_SUITE_P(Seed, Move, testing::Range<uint64_t>(0, 6));

}  // namespace
}  // namespace perch::test
