#include "node/settings.h"
#include "site_fixture.h"

namespace perch::sim {
namespace {

// A feed that has an index sends each set of attributes once. One without goes in the order of prefixes, and
// so the bytes that leave the gates show which it was.
class Feeding : public SiteTest {
 protected:
  Feeding() : SiteTest(one_large_customer()) {
    for (Machine* gate : site.io_nodes()) {
      gate->set_tap(
          [this](const Machine& /*machine*/, runtime::Socket socket, bool sent, const Datagram& datagram) {
            if (sent && socket != runtime::Socket::fabric) bytes_sent_ += datagram.bytes.size();
          });
    }
  }

  static lab::Scenario one_large_customer() {
    lab::Scenario scenario{.name = "feeding", .seed = 1};
    scenario.groups.push_back(
        {.name = "c", .routes = {20'000, 20'000}, .sessions = {3, 3}, .from_backbone = 0});
    return scenario;
  }

  size_t bytes_to_feed_a_restarted_reflector() {
    constexpr lab::NodeName kReflector{.role = lab::Role::reflector};
    outside.shard().set_running(timeline.now(), kReflector, lab::Running::killed);
    timeline.run_for(3s);
    bytes_sent_ = 0;
    outside.shard().set_running(timeline.now(), kReflector, lab::Running::yes);
    timeline.run_for(10s);
    EXPECT_TRUE(outside.shard().progress().converged());
    return bytes_sent_;
  }

 private:
  size_t bytes_sent_ = 0;
};

TEST_F(Feeding, AnOwnerBuildsNoIndexWhileItsShadowHasNoRoomForOne) {
  start_customers();
  const size_t with_index = bytes_to_feed_a_restarted_reflector();
  const std::string shadow = call("GET", customer)["shadow"];

  site.set_resident_bytes(shadow, node::Settings().memory_bytes / 10 * 7);
  EXPECT_GT(bytes_to_feed_a_restarted_reflector(), with_index * 3 / 2);

  site.set_resident_bytes(shadow, 0);
  EXPECT_LT(bytes_to_feed_a_restarted_reflector(), with_index * 11 / 10);
  EXPECT_EQ(call("GET", customer)["shadow"], shadow);
}

}  // namespace
}  // namespace perch::sim
