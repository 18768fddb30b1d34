// A revision takes the west out of its VPN, and gives it another branch.

#include <gtest/gtest.h>

#include "net/vpn.h"

namespace perch::test {
namespace {

class NewCircuit : public testing::Test {
 protected:
  NewCircuit() {
    EXPECT_TRUE(vpn.run_until([&] { return vpn.converged(); }));
    vpn.west.configure(vpn.now, [](config::Customer& customer) {
      customer.circuits.pop_back();
      customer.neighbours.pop_back();
    });
    vpn.run_for(1s);
  }

  void add_circuit(bool leaves_vpn) {
    vpn.west.configure(vpn.now, [&](config::Customer& customer) {
      customer = Vpn::provider_edge(1, vpn.shape).customer;
      if (leaves_vpn) customer.vpn.import_targets = {config::ExtendedCommunity{0x0002fbf400000002}};
    });
  }

  // For a packet from one branch of the west.
  size_t frames_sent(uint8_t from, uint8_t to, sandbox::Sandbox& by) {
    Capture out;
    by.on_frame(vpn.now, vpn.packet(from, to).frame(), {out, out});
    return std::ranges::count_if(out.take(),
                                 [&](const Sent& sent) { return sent.port.vni != Vni{100U + from}; });
  }

  Vpn vpn{{.routes = 5000, .west_branches = 2, .every_feature = false}};
};

TEST_F(NewCircuit, IsDarkUntilTheRoutesOfTheFormerVpnAreGoneAndNoOtherIs) {
  add_circuit(/*leaves_vpn=*/true);
  EXPECT_EQ(frames_sent(1, 0, vpn.west.owner()), 1U) << "the walk has yet to begin";
  for (int round = 0; round < 1000; ++round) {
    ASSERT_EQ(frames_sent(2, 0, vpn.west.owner()), 0U) << round;
    vpn.run_round();
  }
  EXPECT_EQ(frames_sent(2, 1, vpn.west.owner()), 1U);
}

TEST_F(NewCircuit, IsDarkInAShadowToo) {
  vpn.west.start_shadow(1 << 20);
  ASSERT_TRUE(vpn.run_until([&] { return vpn.west.has_shadow(); }));
  add_circuit(/*leaves_vpn=*/true);
  vpn.run_round();
  EXPECT_EQ(frames_sent(2, 1, vpn.west.shadow()), 0U);
  vpn.run_for(1s);
  EXPECT_EQ(frames_sent(2, 1, vpn.west.shadow()), 1U);
}

TEST_F(NewCircuit, ForwardsAtOnceIfNothingWasTakenAway) {
  add_circuit(/*leaves_vpn=*/false);
  EXPECT_EQ(frames_sent(2, 0, vpn.west.owner()), 1U);
}

}  // namespace
}  // namespace perch::test
