// However peers flap, their events take bounded room in etcd, and the next leader knows which it lacks.

#include "controller/site/event_store.h"

#include <gtest/gtest.h>

#include "test_site.h"

namespace perch::controller::test {
namespace {

// Only the parts of a leader that keep events.
struct Keeper {
  explicit Keeper(TestSite& site)
      : site(site),
        store(
            site.etcd, [](const support::Task& task) { task(); }, [] { return true; }),
        stored(*decode_state(site.etcd.list(keys::kState))),
        ledger(store, {}, site.etcd.apply({.puts = {{keys::kLeader, encode(LeaderRecord{})}}}).revision,
               Time{}),
        cell(site.machine("host-0"), ledger, stored),
        events(cell, options, stored) {}

  void commit() {
    events.flush();
    ledger.poll(cell.now());
    site.run_for(10ms);
  }

  // Returns whether it was news.
  bool report(uint64_t id, bool is_repeated, Duration age = {}) {
    proto::SessionEvents reported;
    proto::SessionEvents::Event& event = *reported.add_events();
    event.set_id(id);
    event.set_peers(1);
    event.set_is_repeated(is_repeated);
    event.set_age_ms(age / 1ms);
    const auto taken = cell.events.take_report(cell.now(), cell.customers.begin()->second, reported);
    return !taken.empty() && taken.front().is_news;
  }

  TestSite& site;
  Options options;
  support::MemoryStore store;
  Stored stored;
  Ledger ledger;
  Cell cell;
  EventStore events;
};

TEST(StoredEvents, OfSessionsTakeBoundedRoomAndPushOutNoneOfTheSites) {
  TestSite site({.controllers = 1});
  site.provision("acme", 1);
  site.power_off("controller-0");
  site.run_for(1s);
  uint64_t id = 0;
  uint64_t last = 0;
  for (int leaders = 0; leaders < 3; ++leaders) {
    Keeper leader(site);
    if (leaders > 0) {
      EXPECT_EQ(leader.cell.events.last(), last);
      EXPECT_NEAR(leader.cell.events.recent().size(), Events::kKept, 64);
      EXPECT_FALSE(leader.report(id, true)) << "it was listed";
      EXPECT_FALSE(leader.report(1, true, 1h)) << "it may have been";
      EXPECT_TRUE(leader.report(++id, true)) << "it was sent to a dead leader";
    }
    for (const int flaps : {1, 63, 1, 5'000, 20'000, 100, 3}) {
      for (int n = 0; n < 3'000; ++n) leader.cell.log({.kind = "patch"});
      for (int n = 0; n < flaps; ++n) {
        leader.report(++id, false);
        if (n % 1000 == 999) leader.commit();
      }
      leader.commit();
    }
    last = leader.cell.events.last();
    const Stored stored = *decode_state(site.etcd.list(keys::kState));
    EXPECT_LE(stored.events.size(), 313 + 128 + 17);
    EXPECT_LT(stored.events.rbegin()->first - stored.events.begin()->first, 500);
  }
}

TEST(StoredEvents, OfNodesAndLeadersOutlastTheMovesOfALargePatch) {
  TestSite site({.controllers = 1});
  site.provision("acme", 1);
  site.power_off("controller-0");
  site.run_for(1s);
  {
    Keeper leader(site);
    leader.cell.log({.kind = "fenced", .message = "host-9"});
    for (size_t n = 0; n < 2 * Events::kKept; ++n) {
      leader.cell.events.add(leader.cell.now(), {.kind = "moved", .customer = "acme-0"});
      if (n % 1000 == 999) leader.commit();
    }
  }
  site.start("controller-0");
  ASSERT_TRUE(site.settles());
  EXPECT_EQ(site.get("/v1/events?kind=fenced")["events"].size(), 1);
  EXPECT_EQ(site.get("/v1/events?kind=leading")["events"].size(), 2);
}

}  // namespace
}  // namespace perch::controller::test
