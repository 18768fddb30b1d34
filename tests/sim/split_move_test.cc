// The site splits between the members of a running term and those of the term that is to replace it.

#include <map>

#include "base/archive.h"
#include "fence_check.h"
#include "ownership/signals.h"
#include "site_fixture.h"

namespace perch::sim {
namespace {

lab::Scenario one_customer() {
  lab::Scenario scenario{.name = "split-move", .seed = 1};
  scenario.groups.push_back({.name = "c"});
  scenario.load = {.pps = 300, .size_bytes = 128};
  return scenario;
}

class SplitMove : public SiteTest {
 protected:
  SplitMove() : SiteTest(one_customer(), {.io_nodes = 4, .hosts = 3}) {
    for (Machine* gate : site.io_nodes()) gate->set_tap(std::bind_front(&FenceCheck::observe, &fence));
    for (Machine* host : site.hosts()) host->set_tap(std::bind_front(&SplitMove::observe_host, this));
  }

  Machine* holder_of(const char* role) {
    return *std::ranges::find(site.all(), call("GET", customer)[role].get<std::string>(), &Machine::name);
  }

  // From each of `side` to each of `others` that is not of that side, and back.
  void cut(const Site::Machines& side, const Site::Machines& others) {
    for (const Machine* outer : others) {
      if (std::ranges::count(side, outer) != 0) continue;
      for (const Machine* inner : side) {
        underlay.cut(inner->address(), outer->address());
        underlay.cut(outer->address(), inner->address());
        cuts_.emplace(inner, std::pair(inner->address(), outer->address()));
      }
    }
  }

  void mend(const Machine* inner) {
    while (const auto entry = cuts_.extract(inner)) {
      const auto [one, other] = entry.mapped();
      underlay.mend(one, other);
      underlay.mend(other, one);
    }
  }

  // One term has both moves only if both are ready at once. So each is held up, the gate's by its path to a
  // switch, until the leader has ceased to hear the present gate and commits nothing.
  void move_in_one_term(Machine* next_gate, Machine* next_owner) {
    Machine* gate = holder_of("gate");
    const std::string owner = holder_of("owner")->name();
    const Ipv4Address its_switch = switch_address(lab::SwitchRole::customers);
    underlay.cut(next_gate->address(), its_switch);
    timeline.run_for(200ms);  // a node probes slowly where it is no gate
    cut({gate}, site.controllers());
    cut({next_owner}, site.hosts());
    timeline.run_for(250ms);
    call("POST", "drain", {{"nodes", {owner}}});
    call("POST", customer + "/move", {{"to", next_gate->name()}});
    timeline.run_for(200ms);
    underlay.mend(next_gate->address(), its_switch);
    mend(next_owner);
    timeline.run_for(1500ms);
    mend(gate);
  }

  FenceCheck fence{[](const std::string& what) { ADD_FAILURE() << what; }};
  std::function<void(const Machine& gate)> on_ready;

 private:
  void observe_host(const Machine& /*host*/, runtime::Socket /*socket*/, bool sent,
                    const Datagram& datagram) {
    if (!sent || !on_ready) return;
    for_each_record(datagram.bytes, [&](const wire::FabricHeader& /*header*/, const wire::Record& record) {
      if (record.header.kind == wire::RecordKind::signal &&
          std::holds_alternative<ownership::Ready>(load<ownership::Signal>(record.payload).value()))
        on_ready(*site.at(datagram.peer.address));
    });
  }

  std::multimap<const Machine*, std::pair<Ipv4Address, Ipv4Address>> cuts_;
};

// The gate and both hosts serve on. The standby's restart proves the standby term dead, and leaves its mark
// unknown. That says nothing of the running term, so the next gate must still wait.
TEST_F(SplitMove, StartsNoSecondOwnerWhenTheStandbyRestarts) {
  start_customers();
  const Site::Machines serving{holder_of("gate"), holder_of("owner"), holder_of("shadow")};
  Machine* standby = holder_of("standby");
  const auto is_spare = [&](const Machine* node) {
    return node != standby && std::ranges::count(serving, node) == 0;
  };
  Machine* next_gate = *std::ranges::find_if(site.io_nodes(), is_spare);
  Machine* next_owner = *std::ranges::find_if(site.hosts(), is_spare);
  move_in_one_term(next_gate, next_owner);

  bool is_split = false;
  on_ready = [&](const Machine& gate) {
    if (&gate != next_gate || std::exchange(is_split, true)) return;
    cut(serving, site.all());
    standby->kill();
    standby->start();
  };
  timeline.run_for(10s);
  ASSERT_TRUE(is_split);
  EXPECT_EQ(fence.terms(), 1u);

  for (const Machine* member : serving) mend(member);
  // Which of the two other hosts ends as the owner depends on the order in which the leader hears them again.
  EXPECT_TRUE(becomes("nodes/" + serving[1]->name(), "/drain/state", "done"));
  EXPECT_THAT((std::array{holder_of("owner"), holder_of("shadow")}),
              testing::UnorderedElementsAre(next_owner, serving[2]));
  EXPECT_TRUE(settles()) << admin.complaint();
  expect_that_nobody_noticed();
}

}  // namespace
}  // namespace perch::sim
