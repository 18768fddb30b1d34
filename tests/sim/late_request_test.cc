#include "controller/store/records.h"
#include "site_fixture.h"

namespace perch::sim {
namespace {

class LateRequest : public SiteTest {
 protected:
  Revision stored_revision() {
    using namespace controller;
    return decode<CatalogRecord>(*site.etcd().find(keys::kCatalog))->revision;
  }
};

// The controller wakes with many tries in its sockets, all of which their senders have given up.
TEST_F(LateRequest, ThatWaitedInAPausedFollowerUndoesNoLaterConfig) {
  timeline.run_for(2s);
  admin.apply_all();
  ASSERT_TRUE(timeline.run_until(
      20s, [&] { return admin.is_content() && outside.has_recovered(); }, 100ms));
  outside.shard().start_load(timeline.now());

  const bool first_leads = call("GET", "status")["leader"] == "controller-0";
  Machine& paused = *site.controllers()[first_leads ? 1 : 0];
  // A follower forwards only with fresh news of the leader, so a read of etcd must be under way at the pause.
  const Duration latency = std::exchange(site.etcd().latency, 250ms);
  timeline.run_for(1s);
  paused.pause();
  site.etcd().latency = latency;
  admin.start({.mean_gap = 100ms, .gate_moves = 0});
  timeline.run_for(20s);
  admin.stop();
  timeline.run_for(20s);
  const Revision acknowledged = stored_revision();
  ASSERT_GT(raw(acknowledged), 5u);
  paused.resume();

  ASSERT_TRUE(settles()) << admin.complaint();
  EXPECT_EQ(raw(stored_revision()), raw(acknowledged));
  EXPECT_EQ(expect_that_nobody_noticed().config_lost, 0u);
}

}  // namespace
}  // namespace perch::sim
