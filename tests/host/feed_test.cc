#include "host/feed.h"

#include <gtest/gtest.h>

#include "../node/wiretap.h"

namespace perch::host {
namespace {

constexpr Epoch kEpoch{2};
constexpr Incarnation kShadow{2};
constexpr runtime::StreamId kStream{1};

// The batches that an owner with endless work writes in ten seconds, at one a millisecond unless it must
// wait, when its shadow applies one every `interval`.
uint64_t batches_written(Duration interval) {
  node::Wiretap network;
  Channels channels(Incarnation{1}, network, [](runtime::StreamId) {});
  Journal journal;
  journal.reset({kEpoch, 1});
  Feed feed(CustomerId{1}, journal, channels);
  feed.on_follow(kStream, kShadow, {.epoch = kEpoch, .have = journal.head()});

  uint64_t applied = 1;
  for (Duration since{}; since < 10s; since += 1ms) {
    const Time now = Time{1h} + since;
    if (!feed.is_crowded(now)) journal.append(now, {kEpoch, journal.head().index + 1}, {});
    feed.poll(now, kEpoch, kShadow);
    if (since % interval == 0s) feed.on_applied(now, kStream, {kEpoch, ++applied});
  }
  return journal.head().index;
}

TEST(Feed, WaitsForAShadowThatIsBusyButNotForOneThatCrawlsOrHasStopped) {
  EXPECT_NEAR(batches_written(2ms), 5000, 100);
  EXPECT_GT(batches_written(200ms), 7900);
  EXPECT_GT(batches_written(1h), 9700);
}

TEST(Feed, WaitsSoonerForAShadowWhoseBatchesTakeLong) {
  node::Wiretap network;
  Channels channels(Incarnation{1}, network, [](runtime::StreamId) {});
  Journal journal;
  journal.reset({kEpoch, 1});
  Feed feed(CustomerId{1}, journal, channels);
  feed.on_follow(kStream, kShadow, {.epoch = kEpoch, .have = journal.head()});
  const Time now{1h};
  feed.poll(now, kEpoch, kShadow);
  const auto write = [&] {
    const uint64_t index = journal.head().index + 1;
    journal.append(now, {kEpoch, index}, {}, index * 4 * kMillisecond);
  };
  while (!feed.is_crowded(now)) write();
  EXPECT_LT(journal.head().index, 16u);

  // A promoted shadow replays all that it was sent in one step. It cannot acknowledge what it was not sent.
  while (journal.head().index < 200) write();
  feed.poll(now, kEpoch, kShadow);
  feed.on_applied(now, kStream, {kEpoch, 30});
  EXPECT_EQ(feed.status_of(kShadow).applied, 1u);
  feed.on_applied(now, kStream, {kEpoch, 20});
  EXPECT_EQ(feed.status_of(kShadow).applied, 20u);
}

constexpr Incarnation kTarget{3};

TEST(Feed, KeepsNoneOfABordersBatchesForALongCopyAndTakesNoneForAcknowledged) {
  node::Wiretap network;
  Channels channels(Incarnation{1}, network, [](runtime::StreamId) {});
  Journal journal;
  journal.reset({kEpoch, 1});
  Feed feed(CustomerId{1}, journal, channels, /*is_border=*/true);
  const runtime::StreamId stream = channels.open({.incarnation = kTarget}, Lane::journal);
  feed.on_follow(stream, kTarget, {.epoch = kEpoch});
  Time now{1h};
  for (uint64_t index = 2; index <= 1001; ++index, now += 100ms) {
    journal.append(now, {kEpoch, index}, Buffer(100));
    feed.poll(now, kEpoch, {});
  }
  const auto is_batch = [](Bytes sent) { return std::holds_alternative<Batch>(load<Message>(sent)->body); };
  EXPECT_EQ(std::ranges::count_if(network.messages, is_batch), 1000);
  EXPECT_LT(journal.bytes(), 40 * 100);

  feed.on_follow(stream, kTarget, {.epoch = kEpoch, .have = journal.head(), .replayed = 1});
  feed.poll(now, kEpoch, {});
  EXPECT_EQ(feed.status_of(kTarget).progress, Feed::Progress::following);
  EXPECT_EQ(feed.status_of(kTarget).applied, 1);
}

// An owner with endless work, which writes a batch each millisecond or, while it waits, its least share of
// that. The target of a move joins it three seconds behind.
class FeedWithTarget : public testing::Test {
 protected:
  static constexpr uint64_t kFirstLag = 3000;

  FeedWithTarget() {
    journal.reset({kEpoch, applied});
    while (lag() < kFirstLag) write();
    feed.set_targets({kTarget});
  }

  void write() { journal.append(now, {kEpoch, journal.head().index + 1}, {}); }
  [[nodiscard]] uint64_t lag() const { return journal.head().index - applied; }
  void ask() { feed.on_follow(kStream, kTarget, {.epoch = kEpoch, .have = Position{kEpoch, applied}}); }

  // Until the target is close, or for a minute. Returns how long the owner has waited.
  Duration run(double replays_a_millisecond) {
    ask();
    Duration waited{};
    double replayed = 0;
    for (int tick = 0; tick < 60'000 && lag() > 256; ++tick, now += 1ms) {
      feed.poll(now, kEpoch, {});
      const bool waits = feed.is_crowded(now) || feed.is_target_late(now);
      waited += waits ? 1ms : 0ms;
      if (!waits || tick % CatchUp::kLeastShare == 0) write();
      for (replayed += replays_a_millisecond; replayed >= 1; --replayed)
        feed.on_applied(now, kStream, {kEpoch, ++applied});
    }
    return waited;
  }

  node::Wiretap network;
  Channels channels{Incarnation{1}, network, [](runtime::StreamId) {}};
  Journal journal;
  Feed feed{CustomerId{1}, journal, channels};
  Time now{1h};
  uint64_t applied = 1;
};

TEST_F(FeedWithTarget, ATargetThatIsSlowerThanItsOwnerArrives) {
  run(0.5);
  EXPECT_LE(lag(), 256u);
  EXPECT_LE(applied, 4 * kFirstLag);
}

TEST_F(FeedWithTarget, ATargetThatGainsByItselfCostsNoWait) {
  EXPECT_LT(run(1.5), 5ms);
  EXPECT_LE(lag(), 256u);
}

TEST_F(FeedWithTarget, ATargetThatCrawlsIsWaitedForTwoSeconds) { EXPECT_LE(run(0.02), 2s); }

TEST_F(FeedWithTarget, ANewOwnerKeepsItsTailUntilTheTargetHasAsked) {
  feed.poll(now += 10s, kEpoch, {});
  ask();
  feed.poll(now, kEpoch, {});
  EXPECT_EQ(feed.status_of(kTarget).progress, Feed::Progress::following);
}

}  // namespace
}  // namespace perch::host
