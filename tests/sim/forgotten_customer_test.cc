#include "seats_fixture.h"

namespace perch::sim {
namespace {

class FormerCustomer : public SeatsTest {
 protected:
  static bool keeps(const Machine& node, int customers) {
    return node.metrics().find(fmt::format("former_customers{{node=\"{}\"}} {}\n", node.name(), customers)) !=
           std::string::npos;
  }
};

TEST_F(FormerCustomer, IsKeptAfterAMoveAndFreedEverywhereAfterItsDeletion) {
  start_customers();
  for (const char* seat : {"gate", "owner"}) {
    const Machine& former = holder_of(seat);
    call("POST", "drain", {{"nodes", {former.name()}}});
    timeline.run_for(8s);
    EXPECT_TRUE(keeps(former, 1)) << seat;
  }
  call("DELETE", customer);
  timeline.run_for(15s);
  for (const Site::Machines& nodes : {site.io_nodes(), site.hosts()}) {
    for (const Machine* node : nodes) EXPECT_TRUE(keeps(*node, 0)) << node->name();
  }
}

}  // namespace
}  // namespace perch::sim
