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

// As a copy must have it.
config::Router whole_router() {
  config::Site site{.name = "site", .asn = 64500};
  site.core = {.vni = Vni{1},
               .switches = {{Ipv4Address{0xc6336401}, 4789}},
               .subnet = Prefix::parse("100.64.0.0/16").value(),
               .sandbox_addresses = Prefix::parse("100.64.128.0/17").value()};
  site.core.gateways = {Ipv4Address{0x64400010}};
  site.borders = {.addresses = {{0x64400001}, {0x64400002}}, .client_password = "site"};
  config::Customer border = config::border_sandbox(*site.borders, config::BorderId::a);
  border.identity = {Ipv4Address{0x64400001}, MacAddress{{2, 0, 0, 0, 0, 1}}, config::RouteDistinguisher{1},
                     config::Label{16}};
  return {CustomerId{7}, Revision{1}, site, border};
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

// A copy is made after the owner's second batch, while it sends all five ahead.
class FollowerSentAhead : public FollowerTest {
 protected:
  FollowerSentAhead() {
    follower.poll(now, kEpoch, {.incarnation = Incarnation{2}});
    stream = runtime::StreamId{network.streams};
    follower.on_message(now, stream, {kCustomer, CopyFirst{host.last_request}});
    const runtime::StreamId download{network.streams};
    sandbox::Sandbox owner(now, whole_router(), 1);
    sandbox::Discard nowhere;
    std::vector<sandbox::CopySender::Chunk> chunks;
    for (uint64_t index = 1; index <= 5; ++index) {
      owner.announce(now, {nowhere, nowhere});
      const Buffer bytes = owner.take_journal(now, /*with_counters=*/false);
      follower.on_message(
          now, stream,
          {kCustomer, Batch{.previous = {kEpoch, index - 1}, .position = {kEpoch, index}, .bytes = bytes}});
      if (index != 2) continue;
      for (const auto sender = owner.start_copy(); chunks.empty() || !chunks.back().last;)
        chunks.push_back(sender->next(now, 16 << 10));
    }
    for (const auto& [bytes, is_last] : chunks) {
      const auto last = is_last ? std::optional(Position{kEpoch, 2}) : std::nullopt;
      follower.on_message(now, download, {kCustomer, Chunk{host.last_request, last, bytes}});
      follower.add_chunk(now);
    }
    follower.poll(now, kEpoch, {.incarnation = Incarnation{2}});
  }

  template <class Body>
  Body last_sent() {
    std::optional<Body> last;
    for (const Buffer& bytes : network.messages) {
      const Message message = load<Message>(bytes).value();
      if (const auto* body = std::get_if<Body>(&message.body)) last = *body;
    }
    return last.value();
  }

  runtime::StreamId stream{};
};

TEST_F(FollowerSentAhead, AsksOnlyForWhatFollowsAndIsInStepOnceItHasReplayedThem) {
  EXPECT_EQ(last_sent<Follow>().have, (Position{kEpoch, 5}));
  EXPECT_EQ(last_sent<Follow>().replayed, 2);
  follower.work(now);
  network.messages.clear();
  follower.on_message(now, stream, {kCustomer, Following{.request = host.last_request, .head = 5}});
  EXPECT_EQ(last_sent<Applied>().position.index, 3);
  EXPECT_FALSE(follower.is_in_step());
  while (follower.has_batches()) follower.work(now);
  EXPECT_TRUE(follower.is_in_step());
  EXPECT_EQ(follower.divergences(), 0);
}

TEST_F(FollowerSentAhead, DoesNotReplayThemInOneStepIfItIsPromoted) {
  follower.finish(now);
  EXPECT_EQ(follower.acknowledged(), (Position{kEpoch, 2}));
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
