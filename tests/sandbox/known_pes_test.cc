// Every copy of a sandbox lets in the same PEs.

#include <gtest/gtest.h>

#include "net/vpn.h"

namespace perch::test {
namespace {

constexpr auto kEastPe = "100.64.1.1";
constexpr auto kStranger = "100.64.9.9";

class KnownPes : public testing::Test {
 protected:
  KnownPes() {
    EXPECT_TRUE(vpn.run_until([&] { return vpn.converged(); }));
  }

  static Sent tunnel_from(std::string_view pe) {
    return frame_of({{Vni{1}}, mac(1), mac(2)},
                    labelled(pe, "100.64.2.1", 102, udp({"20.0.0.1", "21.0.0.1"})));
  }

  bool is_let_in(std::string_view pe) {
    const uint64_t before = vpn.arrived(1);
    vpn.inject(tunnel_from(pe));
    vpn.run_for(10ms);
    return vpn.arrived(1) > before;
  }

  void start_shadow() {
    vpn.west.start_shadow(1 << 20);
    ASSERT_TRUE(vpn.run_until([&] { return vpn.west.has_shadow(); }));
  }

  // The east is the west's reflector too. Afterwards it is neither that nor the next hop of a route.
  void remove_reflector() {
    config::Router config = vpn.west.config();
    config.site.reflectors.clear();
    Capture lost;
    vpn.west.owner().configure(vpn.now, config, {lost, lost});
  }

  Vpn vpn{{.routes = 1, .west_branches = 1, .every_feature = false}};
};

TEST_F(KnownPes, ExpireOnTimeThroughAMoveAndAPromotion) {
  start_shadow();
  remove_reflector();
  vpn.run_for(40s);
  vpn.west.hand_over(vpn.now);  // to a shadow that replayed the withdrawal
  EXPECT_TRUE(is_let_in(kEastPe));
  EXPECT_FALSE(is_let_in(kStranger));

  start_shadow();  // which never saw the route
  vpn.west.crash();
  vpn.west.resume_shadow(vpn.now);
  vpn.run_for(79s);
  EXPECT_TRUE(is_let_in(kEastPe));
  vpn.run_for(2s);
  EXPECT_FALSE(is_let_in(kEastPe));
}

TEST_F(KnownPes, OutlastARestartFromACopy) {
  remove_reflector();
  vpn.run_for(1s);
  start_shadow();
  vpn.west.crash();
  vpn.west.restart_shadow(vpn.now, 1s);
  EXPECT_TRUE(is_let_in(kEastPe));
  EXPECT_FALSE(is_let_in(kStranger));
}

TEST_F(KnownPes, BindAReplacementThatHasNoRoutesOfTheBackbone) {
  vpn.east.crash();
  vpn.west.crash();
  vpn.west.start_replacement(vpn.now, 1s);
  EXPECT_TRUE(vpn.run_until([&] { return is_let_in(kEastPe); }));
  EXPECT_FALSE(is_let_in(kStranger));
}

}  // namespace
}  // namespace perch::test
