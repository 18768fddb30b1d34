#include "host/follower.h"

#include <gtest/gtest.h>

#include "../node/wiretap.h"

namespace perch::host {
namespace {

config::Router empty_router() {
  config::Router router;
  router.customer.identity = {Ipv4Address{0x64400005}, MacAddress{}, config::RouteDistinguisher{},
                              config::Label{16}};
  return router;
}

TEST(Follower, CountsACopyThatCannotReplayItsJournal) {
  node::Wiretap network;
  const node::Settings settings;
  node::Fabric fabric(settings.self, settings.bundle_bytes, network, nullptr);
  Channels channels(settings.self.incarnation, network, [](runtime::StreamId) {});
  Surroundings host{fabric,          channels,        kFormats.newest, kFormats,
                    Pacer(settings), Pacer(settings), Room(settings)};
  constexpr CustomerId kCustomer{7};
  constexpr Epoch kEpoch{2};
  const Time now = network.now();
  Holding holding(kCustomer, host);
  holding.replace(std::make_unique<sandbox::Sandbox>(now, empty_router(), 1), {kEpoch, 1});
  Follower follower(kCustomer, holding, host);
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
