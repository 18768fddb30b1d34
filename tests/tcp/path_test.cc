// A connection finds a size and a way that work.

#include <numeric>

#include <gtest/gtest.h>

#include "link.h"

namespace perch::tcp::testing {
namespace {

constexpr uint64_t kMegabyte = 1'000'000;

class Path : public ::testing::TestWithParam<bool> {
 protected:
  Path() {
    link.reload = true;
    link.client.settings.mss = link.server.settings.mss = 8960;
    if (!GetParam()) link.rewrite = [](Header& header) { header.sack_permitted = false; };
    link.drop = [this](const Packet& packet) {
      const size_t size = packet.segment().payload.size();
      if (size > width) return true;
      longest = std::max(longest, size);
      return false;
    };
    EXPECT_TRUE(link.establish());
  }

  // Returns the longest segment that passed.
  size_t send(uint64_t bytes, Duration limit) {
    longest = 0;
    link.client.to_write += bytes;
    EXPECT_TRUE(link.transfer(limit)) << link.server.read;
    EXPECT_EQ(link.server.wrong_bytes, 0);
    return longest;
  }

  Link link;
  size_t width = SIZE_MAX;
  size_t longest = 0;
};

TEST_P(Path, ThatNarrowsDelaysAnUpdateByLessThanASecond) {
  width = 536;
  send(6000, 1s);
}

TEST_P(Path, ThatNarrowsIsFoundThoughShortSegmentsPassBothWays) {
  width = 1436;
  link.client.to_write = 6000;
  for (int step = 0; step < 50; ++step) {
    link.run_for(20ms);
    link.client.to_write += 19;
    link.server.to_write += 19;
  }
  EXPECT_GT(link.server.read, 6000);
}

TEST_P(Path, IsUsedToItsWidthAndAgainInFullOnceItWidens) {
  width = 1436;
  send(5 * kMegabyte, 3s);
  const uint64_t before = link.client.segments_sent;
  send(5 * kMegabyte, 1s);
  EXPECT_LT(link.client.segments_sent - before, 5 * kMegabyte / 1350);
  width = SIZE_MAX;
  EXPECT_EQ(send(kMegabyte, 1s), 8960);
}

TEST_P(Path, IsNotTakenForNarrowAfterAnOutage) {
  link.faults.loss = 1;
  link.client.to_write = kMegabyte;
  link.run_for(5s);
  link.faults.loss = 0;
  std::vector<size_t> sizes;
  link.drop = [&](const Packet& packet) {
    if (packet.tuple == client_tuple()) sizes.push_back(packet.segment().payload.size());
    return false;
  };
  send(0, 1100ms);
  // Only the oldest segment was cut up during the outage. The very next one is whole.
  const auto first_whole = std::ranges::find(sizes, 8960);
  ASSERT_NE(first_whole, sizes.end());
  EXPECT_EQ(sizes.front(), 512);
  EXPECT_EQ(std::accumulate(sizes.begin(), first_whole, size_t{0}), 8960) << ::testing::PrintToString(sizes);
}

TEST_P(Path, IsNotTakenForNarrowForGoodAfterHeavyLoss) {
  for (int round = 0; round < 10; ++round) {
    link.faults.loss = 0.3;
    send(100'000, 10min);
    link.faults.loss = 0;
    EXPECT_EQ(send(kMegabyte, 1s), 8960);
  }
}

TEST_P(Path, IsNeverProbedBeyondALimit) {
  width = 1436;
  send(kMegabyte, 2s);
  link.client.tcp.limit_mss(4000);
  width = SIZE_MAX;
  EXPECT_EQ(send(kMegabyte, 1s), 4000);
}

INSTANTIATE_TEST_SUITE_P(Sack, Path, ::testing::Bool());

// Each end has several ways, of which one works, and both have something to say.
TEST(Detours, FindTheOneWayOfEachEndWithinTheDefaultHoldTime) {
  for (const int ways : {2, 3}) {
    for (int start = 0; start < ways * ways * 3; ++start) {
      SCOPED_TRACE(start);
      Link link;
      ASSERT_TRUE(link.establish());
      link.drop = [&](const Packet& packet) {
        return packet.tuple == client_tuple() ? link.client.tcp.detours() % ways != start % ways
                                              : link.server.tcp.detours() % ways != start / ways % ways;
      };
      link.client.to_write = 19;
      if (const int delay = start / ways / ways; delay != 0) {
        link.run_for((delay - 1) * 150ms);
        link.server.to_write = 19;
      }
      EXPECT_TRUE(link.transfer(ways == 2 ? 3s : 6s)) << ways;
    }
  }
}

TEST(Detours, AreNotTakenOnAWayThatWorks) {
  Link link;
  link.client.to_write = link.server.to_write = kMegabyte;
  link.connect();
  ASSERT_TRUE(link.transfer());
  EXPECT_EQ(link.client.tcp.detours() + link.server.tcp.detours(), 0);
}

}  // namespace
}  // namespace perch::tcp::testing
