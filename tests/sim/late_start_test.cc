#include "base/archive.h"
#include "bundles.h"
#include "ownership/signals.h"
#include "site_fixture.h"

namespace perch::sim {
namespace {

bool has_serve(const Datagram& datagram) {
  bool found = false;
  for_each_record(datagram.bytes, [&](const wire::FabricHeader& /*header*/, const wire::Record& record) {
    if (record.header.kind != wire::RecordKind::signal) return;
    found |= std::holds_alternative<ownership::Serve>(load<ownership::Signal>(record.payload).value());
  });
  return found;
}

class LateStart : public SiteTest {
 protected:
  LateStart() : SiteTest(one_customer()) {}

  static lab::Scenario one_customer() {
    lab::Scenario scenario{.name = "late-start", .seed = 1};
    scenario.groups.push_back({.name = "c"});
    return scenario;
  }

  void pause_when_told_to_serve(Machine& host) {
    for (Machine* gate : site.io_nodes()) {
      gate->set_tap([this, &host](const Machine& /*gate*/, runtime::Socket socket, bool sent,
                                  const Datagram& datagram) {
        if (has_paused_ || !sent || socket != runtime::Socket::fabric || !has_serve(datagram)) return;
        has_paused_ = true;
        host.pause();
      });
    }
  }

 private:
  bool has_paused_ = false;
};

TEST_F(LateStart, AReplacementCountsTheTimeForWhichItsOrderWaited) {
  start_customers();
  for (Machine* host : site.hosts()) host->kill();
  for (const Machine* gate : site.io_nodes())
    underlay.cut(switch_address(lab::SwitchRole::customers), gate->address());
  timeline.run_for(1s);
  Machine& replacement = *site.hosts().front();
  pause_when_told_to_serve(replacement);
  replacement.start();
  timeline.run_for(60s);
  ASSERT_TRUE(replacement.is_paused());

  replacement.resume();
  timeline.run_for(90s);
  const Duration stale = outside.shard().finish(timeline.now()).total().longest_stale;
  EXPECT_GT(stale, 60s);
  EXPECT_LT(stale, 120s);
}

}  // namespace
}  // namespace perch::sim
