// A shadow acknowledges batches that it has yet to replay; see spec/replay.pml.

#include <gtest/gtest.h>

#include "../node/wiretap.h"
#include "host/follower.h"
#include "sandbox/control_plane.h"

namespace perch::host {
namespace {

constexpr CustomerId kCustomer{7};
constexpr Epoch kEpoch{2};

config::Router empty_router() {
  config::Router router;
  router.customer.identity = {Ipv4Address{0x64400005}, MacAddress{}, config::RouteDistinguisher{},
                              config::Label{16}};
  return router;
}

// A shadow in step, and the sandbox that it follows.
struct Pair {
  Pair(node::Wiretap& wiretap, Surroundings& host)
      : network(wiretap), holding(kCustomer, host), follower(kCustomer, holding, host) {
    holding.replace(std::make_unique<sandbox::Sandbox>(network.time, empty_router(), 1), {kEpoch, 1});
    poll();
    stream = runtime::StreamId{network.streams};
    follower.on_message(network.time, stream,
                        {kCustomer, Following{.request = host.last_request, .head = 1}});
    poll();
  }

  Time poll(bool may_store = true) {
    return follower.poll(network.time, kEpoch, {.incarnation = Incarnation{2}}, may_store);
  }

  // Returns whether the shadow has acknowledged it at once.
  bool send(Cost cost = 0, Revision revision = {}, bool is_damaged = false) {
    sandbox::Discard nowhere;
    owner.announce(network.time, {nowhere, nowhere});
    Buffer bytes = owner.take_journal(network.time, /*with_counters=*/false);
    if (is_damaged) bytes.back() ^= 1;
    const Position previous = std::exchange(head, {kEpoch, head.index + 1});
    network.messages.clear();
    follower.on_message(network.time, stream,
                        {kCustomer, Batch{previous, head, 0, bytes, cost == 0, false, 0, cost, revision}});
    return !network.messages.empty() &&
           std::get<Applied>(load<Message>(network.messages.back())->body).position == head;
  }

  [[nodiscard]] uint64_t unreplayed() const { return head.index - holding.journal().head().index; }

  node::Wiretap& network;
  sandbox::Sandbox owner{network.time, empty_router(), 1};
  Position head{kEpoch, 1};
  Holding holding;
  Follower follower;
  runtime::StreamId stream{};
};

class StoredBatches : public testing::Test {
 protected:
  node::Wiretap network;
  const node::Settings settings;
  node::Fabric fabric{settings.self, settings.bundle_bytes, network, nullptr};
  Channels channels{settings.self.incarnation, network, [](runtime::StreamId) {}};
  Surroundings host{network,  fabric,          channels,        kFormats.newest,
                    kFormats, Pacer(settings), Pacer(settings), Room(settings)};
  Pair pair{network, host};
};

TEST_F(StoredBatches, AreAcknowledgedAtOnceAndReplayedTogether) {
  for (int i = 0; i < 5; ++i) EXPECT_TRUE(pair.send());
  const Time due = pair.poll();
  EXPECT_EQ(pair.unreplayed(), 5);
  EXPECT_EQ(pair.follower.acknowledged(), pair.head);
  EXPECT_LT(due, network.time + 3s);
  network.time = due;
  EXPECT_EQ(pair.poll(), kNever);
  EXPECT_EQ(pair.unreplayed(), 0);
}

TEST_F(StoredBatches, AreReplayedBeforeAPromotion) {
  ASSERT_TRUE(pair.send() && pair.send());
  pair.follower.finish(network.time);
  EXPECT_EQ(pair.holding.journal().head(), pair.head);
}

TEST_F(StoredBatches, AreCheckedBeforeAPromotion) {
  ASSERT_TRUE(pair.send() && pair.send(0, {}, /*is_damaged=*/true) && pair.send());
  pair.follower.finish(network.time);
  EXPECT_FALSE(pair.holding.journal().has_history());
}

TEST_F(StoredBatches, OutliveTheirStream) {
  ASSERT_TRUE(pair.send());
  pair.follower.on_closed(network.time, pair.stream);
  pair.poll();
  EXPECT_EQ(pair.holding.journal().head(), pair.head);
}

TEST_F(StoredBatches, LeaveTheShadowsClockAsIfItHadReplayedAtOnce) {
  ASSERT_TRUE(pair.send());
  network.time += 700ms;
  pair.follower.finish(network.time);
  EXPECT_EQ(pair.holding.sandbox()->clock(network.time), pair.owner.clock(network.time));
}

TEST_F(StoredBatches, HaveNoNewConfigAndNoLongWork) {
  EXPECT_FALSE(pair.send(0, Revision{9}));
  pair.poll();
  EXPECT_EQ(pair.unreplayed(), 0);
  EXPECT_FALSE(pair.send(ReplayBudget::kLargestPart));
  EXPECT_FALSE(pair.send());  // behind one that is not acknowledged
}

TEST_F(StoredBatches, AreNotForTheTargetOfAMove) {
  ASSERT_TRUE(pair.send());
  pair.poll(/*may_store=*/false);
  EXPECT_EQ(pair.unreplayed(), 0);
  EXPECT_FALSE(pair.send());
}

TEST_F(StoredBatches, OfAllShadowsTogetherTakeABoundedTimeAsTheHostMeasuresIt) {
  constexpr Cost kCost = 100 * kMicrosecond;
  for (const int slowness : {2, 40, 4}) {
    for (int i = 0; i < 2000; ++i) host.replay_budget.note(kCost, Duration(kCost) * slowness);
    std::list<Pair> pairs;
    Duration stored{};
    for (int i = 0; i < 80; ++i) {
      for (Pair& each = pairs.emplace_back(network, host); each.send(kCost);)
        stored += Duration(kCost) * slowness;
    }
    EXPECT_LE(stored, ReplayBudget::kLongest);
    EXPECT_GT(stored, ReplayBudget::kLongest * 3 / 4);
  }
}

}  // namespace
}  // namespace perch::host
