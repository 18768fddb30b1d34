#include "host/follower.h"

#include <gtest/gtest.h>

#include "../node/wiretap.h"
#include "sandbox/control_plane.h"

namespace perch::host {
namespace {

config::Router empty_router() {
  config::Router router;
  router.customer.identity = {Ipv4Address{0x64400005}, MacAddress{}, config::RouteDistinguisher{},
                              config::Label{16}};
  return router;
}

class FollowerTest : public testing::Test {
 protected:
  static constexpr CustomerId kCustomer{7};
  static constexpr Epoch kEpoch{2};

  node::Wiretap network;
  const node::Settings settings;
  node::Fabric fabric{settings.self, settings.bundle_bytes, network, nullptr};
  Channels channels{settings.self.incarnation, network, [](runtime::StreamId) {}};
  Surroundings host{network,  fabric,          channels,        kFormats.newest,
                    kFormats, Pacer(settings), Pacer(settings), Room(settings)};
  const Time now = network.now();
  Holding holding{kCustomer, host};
  Follower follower{kCustomer, holding, host};
};

TEST_F(FollowerTest, TakesChunksOnlyFromTheHostThatItAsked) {
  follower.poll(now, kEpoch, {.incarnation = Incarnation{2}});
  follower.on_message(now, runtime::StreamId{network.streams}, {kCustomer, CopyFirst{host.last_request}});
  const Buffer bytes(16, 0xff);
  const Message chunk{kCustomer, Chunk{.request = host.last_request, .bytes = bytes}};
  follower.on_message(now, runtime::StreamId{network.streams + 1}, chunk);
  EXPECT_EQ(follower.bytes_copied(), 0);
  follower.on_message(now, runtime::StreamId{network.streams}, chunk);
  EXPECT_EQ(follower.bytes_copied(), bytes.size());
}

TEST_F(FollowerTest, AChunkWaitsForInputsThatAreNotYetInTheJournal) {
  holding.replace(std::make_unique<sandbox::Sandbox>(now, empty_router(), 1), {kEpoch, 1});
  holding.on_fetch(now, runtime::StreamId{1}, {host.next_request(), /*first=*/true});
  sandbox::Discard nowhere;
  holding.sandbox()->announce(now, {nowhere, nowhere});
  holding.upload(now);
  EXPECT_EQ(holding.upload_due_at(), kNever);

  holding.append(now, {kEpoch, 2}, holding.sandbox()->take_journal(now, /*with_counters=*/false));
  EXPECT_LE(holding.upload_due_at(), now);
}

TEST_F(FollowerTest, ABordersJournalMayGrowByTheBordersSize) {
  const auto kept_by = [&](const config::Router& router) {
    holding.replace(std::make_unique<sandbox::Sandbox>(now, router, 1), {kEpoch, 1});
    holding.append(now, {kEpoch, 2}, Buffer(Journal::kUsualBytes));
    for (uint64_t index = 3; index < 10; ++index) holding.append(now, {kEpoch, index}, Buffer(10));
    return holding.journal().leads_on_from({kEpoch, 1});
  };
  config::Router router = empty_router();
  EXPECT_FALSE(kept_by(router));
  router.customer.name = config::name_of(config::BorderId::a);
  router.site.borders.emplace();
  EXPECT_TRUE(kept_by(router));
}

TEST_F(FollowerTest, CountsACopyThatCannotReplayItsJournal) {
  holding.replace(std::make_unique<sandbox::Sandbox>(now, empty_router(), 1), {kEpoch, 1});
  follower.poll(now, kEpoch, {.incarnation = Incarnation{2}});
  const runtime::StreamId stream{network.streams};
  follower.on_message(now, stream, {kCustomer, Following{.request = host.last_request, .head = 1}});
  ASSERT_TRUE(follower.is_in_step());

  const Buffer garbled(16, 0xff);
  follower.on_message(now, stream,
                      {kCustomer, Batch{.previous = {kEpoch, 1}, .position = {kEpoch, 2}, .bytes = garbled}});
  follower.work(now);
  EXPECT_FALSE(follower.is_in_step());
  EXPECT_EQ(host.tally.copies_diverged, 1);
  EXPECT_EQ(host.tally.last_diverged, kCustomer);
}

}  // namespace
}  // namespace perch::host
