#include "host/pacer.h"

#include <deque>

#include <gtest/gtest.h>

namespace perch::host {
namespace {

struct Outcome {
  double bytes_per_s = 0;
  Duration longest_queue{};
};

// Copies fill their windows for a second, through one link.
Outcome copy_through(uint64_t link_bytes_per_s, Duration round_trip, size_t copies) {
  constexpr size_t kChunkBytes = 16 << 10;
  const Duration chunk_takes(kChunkBytes * 1'000'000'000 / link_bytes_per_s);
  Pacer pacer(node::Settings{});
  const std::vector<Pacer::Share> shares(copies, pacer.share());
  std::vector<size_t> in_flight(copies);
  std::deque<std::pair<Time, size_t>> answers;
  Outcome outcome;
  Time link_free_at{};
  const auto fill = [&](Time now, size_t copy, size_t window) {
    for (; in_flight[copy] < window; in_flight[copy] += kChunkBytes) {
      outcome.longest_queue = std::max(outcome.longest_queue, link_free_at - now);
      link_free_at = std::max(link_free_at, now) + chunk_takes;
      answers.emplace_back(link_free_at + round_trip, copy);
    }
  };
  const Time start{1h};
  for (size_t copy = 0; copy < copies; ++copy) fill(start, copy, pacer.on_moved(start, 0));
  for (; answers.front().first < start + 1s; answers.pop_front()) {
    const auto [now, copy] = answers.front();
    in_flight[copy] -= kChunkBytes;
    outcome.bytes_per_s += kChunkBytes;
    fill(now, copy, pacer.on_moved(now, kChunkBytes));
  }
  return outcome;
}

TEST(Pacer, FillsALinkOfAnySpeedAndKeepsItsQueueShort) {
  for (const uint64_t link : {75'000'000, 250'000'000, 1'250'000'000}) {
    for (const size_t copies : {1, 2, 14}) {
      const Outcome outcome = copy_through(link, 2ms, copies);
      EXPECT_GT(outcome.bytes_per_s, 0.95 * link) << link << " with " << copies;
      EXPECT_LT(outcome.longest_queue, 10ms) << link << " with " << copies;
    }
  }
}

TEST(Pacer, MovesItsLeastWindowInEachLongRoundTrip) {
  EXPECT_GT(copy_through(1'250'000'000, 16ms, 14).bytes_per_s, 30e6);
}

}  // namespace
}  // namespace perch::host
