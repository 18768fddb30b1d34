#include <gtest/gtest.h>

#include "link.h"

namespace perch::tcp::testing {
namespace {

constexpr Faults kHostile{.loss = 0.05, .duplication = 0.05, .reordering = 0.05};
constexpr uint64_t kMegabyte = 1'000'000;

void without_options(Header& header) {
  header.sack_permitted = false;
  header.window_scale.reset();
}

// Drops the data segments with these numbers, counting retransmissions too.
auto drop_data(std::vector<int> numbers) {
  return [numbers, seen = 0](const Packet& packet) mutable {
    return !packet.segment().payload.empty() && std::ranges::count(numbers, ++seen) != 0;
  };
}

void expect_intact(Link& link, Duration limit) {
  EXPECT_TRUE(link.transfer(limit)) << "read " << link.server.read << " and " << link.client.read;
  EXPECT_EQ(link.client.wrong_bytes + link.server.wrong_bytes, 0);
}

TEST(Transfer, SendsFullSegmentsAndFewAcksOnACleanLink) {
  Link link;
  link.client.to_write = 13 * kMegabyte;
  link.connect();
  expect_intact(link, 300ms);
  EXPECT_EQ(link.client.tcp.retransmissions(), 0);
  EXPECT_LT(link.client.segments_sent, 13 * kMegabyte / 1400);
  EXPECT_LT(link.server.segments_sent, link.client.segments_sent / 20);
}

TEST(Transfer, PushesEachSegmentOfAShortBurstButNotOfALongOne) {
  for (const uint64_t bytes : {5000, 50'000}) {
    Link link;
    ASSERT_TRUE(link.establish());
    int unpushed = 0;
    link.drop = [&](const Packet& packet) {
      const Segment segment = packet.segment();
      unpushed += !segment.payload.empty() && (segment.header.flags & kPsh) == 0 ? 1 : 0;
      return false;
    };
    link.client.to_write = bytes;
    expect_intact(link, 1s);
    EXPECT_EQ(unpushed == 0, bytes == 5000);
  }
}

TEST(Transfer, WaitsLongerForTheAckOfALoneKeepalive) {
  for (const uint64_t bytes : {19, 20}) {
    Link link;
    link.client.to_write = 1;
    link.connect();
    expect_intact(link, 1s);
    link.faults.delay = 75ms;
    link.client.to_write += bytes;
    expect_intact(link, 1s);
    EXPECT_EQ(link.client.tcp.retransmissions(), bytes == 19 ? 0 : 1);
  }
}

TEST(Transfer, GoesOnInSmallerSegmentsWhenTheMtuFallsUnderThoseInFlight) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Link link(seed);
    link.faults = kHostile;
    link.reload = true;
    link.client.settings.mss = link.server.settings.mss = 8960;
    link.client.to_write = kMegabyte;
    link.connect();
    ASSERT_FALSE(link.transfer(static_cast<int>(seed) * 500us));
    link.drop = [](const Packet& packet) { return packet.segment().payload.size() > 1460; };
    link.client.tcp.limit_mss(1460);
    expect_intact(link, 20s);
  }
}

TEST(Transfer, StaysQuickUnderLossReorderingAndDuplication) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Link link(seed);
    link.faults = kHostile;
    link.client.to_write = kMegabyte;
    link.server.to_write = seed % 2 == 0 ? kMegabyte : 0;
    link.connect(seed % 3 == 0 ? Family::ipv6 : Family::ipv4);
    expect_intact(link, 2s);
  }
}

TEST(Transfer, ArrivesIntactWithAnyBuffersAndOptionsOnAnyLink) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    SCOPED_TRACE(seed);
    Random random{seed};
    Link link(seed);
    for (End* end : {&link.client, &link.server}) {
      end->settings = {.mss = static_cast<uint16_t>(100 + random.below(9000)),
                       .receive_buffer_bytes = 500U << random.below(11),
                       .send_buffer_bytes = 500U << random.below(11)};
      end->to_write = random.below(100'000);
    }
    if (seed % 2 == 0) link.rewrite = without_options;
    ASSERT_TRUE(link.establish());
    link.faults = {random.unit() / 4, random.unit() / 4, random.unit() / 2, 100us * (1 << random.below(8))};
    expect_intact(link, 10min);
  }
}

TEST(Transfer, CrossesTheSequenceWrap) {
  for (const uint32_t before_wrap : {1U, 2U, 1461U, 100'000U, 0x8000'0000U + 100'000U}) {
    Link link(before_wrap);
    link.faults = kHostile;
    link.client.to_write = link.server.to_write = 300'000;
    link.server_initial = Sequence{} - before_wrap;
    link.connect(Family::ipv4, Sequence{} - before_wrap);
    expect_intact(link, 5s);
  }
}

TEST(Transfer, IsTheSameIfBothEndsAreSavedAndLoadedAtEveryStep) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const auto trace = [seed](bool reload) {
      Link link(seed);
      link.reload = reload;
      link.faults = kHostile;
      if (seed % 3 == 0) link.rewrite = without_options;
      if (seed % 3 == 1) link.client.settings.md5_key = link.server.settings.md5_key = "secret";
      link.client.to_write = link.server.to_write = 300'000;
      link.server.reading = false;
      link.connect();
      link.run_for(2s);
      link.server.reading = true;
      expect_intact(link, 30s);
      link.client.tcp.close(link.now);
      link.server.tcp.close(link.now);
      link.run_for(11s);
      return link.trace;
    };
    EXPECT_EQ(trace(false), trace(true)) << "seed " << seed;
  }
}

TEST(Recovery, ResendsOnlyWhatWasLostWithoutATimeout) {
  const std::vector<std::pair<const char*, std::vector<int>>> cases{
      {"one", {3}}, {"several", {1, 4, 5}}, {"the last", {10}}, {"a retransmission too", {3, 11}}};
  for (const auto& [name, lost] : cases) {
    SCOPED_TRACE(name);
    Link link;
    ASSERT_TRUE(link.establish());
    link.drop = drop_data(lost);
    link.client.to_write = 10 * 1460;
    expect_intact(link, RoundTrip::kMinTimeout / 4);
    EXPECT_EQ(link.client.tcp.retransmissions(), lost.size());
  }
}

TEST(Recovery, UsesDuplicateAcksWhenThePeerHasNoSack) {
  Link link;
  link.rewrite = without_options;
  ASSERT_TRUE(link.establish());
  link.drop = drop_data({2, 5});
  link.client.to_write = 10 * 1460;
  expect_intact(link, 5ms);
  EXPECT_EQ(link.client.tcp.retransmissions(), 2);
}

TEST(Recovery, TriesEverySecondHoweverLongTheOutage) {
  Link link;
  ASSERT_TRUE(link.establish());
  link.faults.loss = 1;
  link.client.to_write = 19;
  link.run_for(60s);
  EXPECT_NEAR(link.client.tcp.retransmissions(), 62, 2);
  link.faults.loss = 0;
  expect_intact(link, 1010ms);
}

TEST(Recovery, ResumesAtOnceWhenToldOfAFailover) {
  Link link;
  ASSERT_TRUE(link.establish());
  link.faults.loss = 1;
  link.client.to_write = 50'000;
  link.run_for(5s);
  link.faults.loss = 0;
  link.client.tcp.retransmit_now();
  expect_intact(link, 5ms);
}

TEST(Recovery, LearnsARoundTripThatIsLongerThanTheFirstTimeout) {
  Link link;
  link.faults.delay = 300ms;
  link.client.to_write = kMegabyte;
  link.connect();
  expect_intact(link, 15s);
  EXPECT_EQ(link.client.tcp.retransmissions(), 0);
}

TEST(FlowControl, StopsAtTheBufferOfAPeerThatDoesNotReadAndOutlivesALostWindowUpdate) {
  Link link;
  link.client.to_write = kMegabyte;
  link.server.reading = false;
  link.connect();
  link.run_for(1h);
  EXPECT_TRUE(link.client.tcp.connected());
  EXPECT_LE(link.server.tcp.buffered_bytes(), link.server.settings.receive_buffer_bytes);
  EXPECT_GT(link.server.tcp.buffered_bytes(), 0xffff) << "the window is scaled";
  EXPECT_EQ(link.client.tcp.writable(), 0);

  link.faults.loss = 1;
  link.server.reading = true;
  link.run_for(10ms);
  link.faults.loss = 0;
  expect_intact(link, 1100ms);
}

TEST(FlowControl, TellsThePeerAsSoonAsTheWindowOpens) {
  Link link;
  link.client.to_write = kMegabyte;
  link.server.reading = false;
  link.connect();
  link.run_for(5s);
  link.server.reading = true;
  expect_intact(link, 30ms);
}

TEST(Idle, HoldsNoBuffersAndNoTimer) {
  Link link;
  link.faults = kHostile;
  link.client.to_write = link.server.to_write = 200'000;
  link.connect();
  expect_intact(link, 5s);
  link.run_for(1s);
  for (const End* end : {&link.client, &link.server}) {
    EXPECT_EQ(end->tcp.buffered_bytes(), 0);
    EXPECT_EQ(end->tcp.next_deadline(), kNever);
    EXPECT_LT(save(end->tcp).size(), 128);
  }
  EXPECT_LE(sizeof(Connection), 200);
}

}  // namespace
}  // namespace perch::tcp::testing
