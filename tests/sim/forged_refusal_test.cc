// Someone on the underlay cuts a gate and an owner off from the other nodes, and resets every connection that
// those try to make to them. The pair still serves its customer, and the controllers still hear it.

#include "site_fixture.h"

namespace perch::sim {
namespace {

class ForgedRefusals : public SiteTest {
 protected:
  void set_apart(const std::set<std::string>& names) {
    Site::Machines nodes = site.hosts();
    nodes.insert(nodes.end(), site.io_nodes().begin(), site.io_nodes().end());
    for (const Machine* from : nodes) {
      for (const Machine* to : nodes) {
        if (names.contains(from->name()) == names.contains(to->name())) continue;
        underlay.cut(from->address(), to->address(), Underlay::Cut::rejects);
      }
    }
  }
};

TEST_F(ForgedRefusals, StartNoTermBehindTheBackOfAPairThatTheLeaderHears) {
  start_customers();
  const Json before = call("GET", customer);
  set_apart({before["gate"], before["owner"]});
  for (int looks = 0; looks < 50; ++looks) {
    timeline.run_for(100ms);
    const Json now = call("GET", customer);
    ASSERT_EQ(now["gate"], before["gate"]) << now;
    ASSERT_EQ(now["owner"], before["owner"]) << now;
  }
}

}  // namespace
}  // namespace perch::sim
