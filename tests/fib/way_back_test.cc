// Where a gate with no host sends its ICMP error for a packet from the backbone. tests/forwarding has the
// sandbox's answers.

#include <gtest/gtest.h>

#include "fib/oversize.h"
#include "gate.h"

namespace perch::fib {
namespace {

constexpr const char* kNorthPe = "100.64.0.11";  // has 10.11/16
constexpr const char* kSouthPe = "100.64.0.22";  // has 10.22/16
constexpr const char* kOneWayPe = "100.64.0.33";

class WayBack : public testing::Test {
 protected:
  WayBack() {
    config_.customer.vpn.import_targets =
        config_.customer.vpn.export_targets = {config::ExtendedCommunity{1}};
    config_.customer.vpn.tunnel_sources = {test::prefix("100.64.0.33/32")};
    vrf_->begin_overlay();
    EXPECT_TRUE(vrf_->apply({}, table_of(1)));
    for (const char* pe : {kNorthPe, kSouthPe}) {
      EXPECT_TRUE(vrf_->apply(
          {}, {.neighbours = {{Vni{1}, test::ip(pe), Neighbour::State::reachable, test::mac(0xc0), kSwitch}},
               .pes = {{test::ip(pe).v4(), Duration::max(), true}},
               .allows_transit = true}));
    }
    set_route("10.11.0.0/16", {kNorthPe});
    set_route("10.22.0.0/16", {kSouthPe});
    const Grantor owner = fib_.add_grantor();
    fib_.renew(owner, kNever);
    vrf_->set_lease({{{{owner, owner}}}});
    vrf_->set_usable(true);
  }

  void set_route(const char* prefix, const std::vector<const char*>& pes, bool allows_transit = false) {
    Group group{.id = GroupId{++last_group_}, .allows_transit = allows_transit};
    for (const char* pe : pes)
      group.next_hops.push_back({NextHop::Kind::backbone, test::ip(pe), Vni{1}, config::Label{300}});
    EXPECT_TRUE(vrf_->apply({}, {.groups = {group}, .routes = {{test::prefix(prefix), group.id}}}));
  }

  // The PE that is sent the error.
  std::string told_of(const char* pe, const std::string& source) {
    EXPECT_TRUE(vrf_->configure(config_));
    const test::Sent sent =
        test::frame_of({{Vni{1}, kSwitch}, test::mac(0xc0), test::mac(1)},
                       test::labelled(pe, "100.64.1.1", 100,
                                      test::udp({.from = source.c_str(), .to = "10.2.0.1", .size = 1501})));
    const UserFrame frame{sent.bytes};
    Packet packet{.vni = 1, .via = kSwitch.value, .frame_bytes = static_cast<u32>(sent.bytes.size())};
    decide(fib_.memory(), frame, packet);
    EXPECT_EQ(packet.drop, Drop::too_big);
    const std::optional<Packet> error = find_way_back(fib_.memory(), frame, packet);
    return error ? fmt::format("{}", Ipv4Address{error->pe}) : "nobody";
  }

  config::Router config_ = config_of(1);
  Fib fib_;
  std::unique_ptr<Vrf> vrf_ = Vrf::create(fib_, config_);
  uint32_t last_group_ = 10;
};

TEST_F(WayBack, LeadsToNoOtherPartnerThanTheSender) {
  config_.customer.vpn.shared_targets = {{config::ExtendedCommunity{1}, {"*"}}};
  EXPECT_EQ(told_of(kNorthPe, "10.11.0.1"), kNorthPe);
  EXPECT_EQ(told_of(kNorthPe, "10.22.0.1"), "nobody");
  EXPECT_EQ(told_of(kOneWayPe, "10.22.0.1"), "nobody");
}

TEST_F(WayBack, LeadsToAnotherOfSeveralVpnsOnlyIfThePacketCouldHaveGoneThere) {
  config_.customer.vpn.import_targets.push_back(config::ExtendedCommunity{2});
  EXPECT_EQ(told_of(kNorthPe, "10.22.0.1"), "nobody");
  set_route("10.22.0.0/16", {kSouthPe}, /*allows_transit=*/true);
  EXPECT_EQ(told_of(kNorthPe, "10.22.0.1"), kSouthPe);
}

TEST_F(WayBack, FollowsTheRouteWithinOneVpn) {
  EXPECT_EQ(told_of(kNorthPe, "10.22.0.1"), kSouthPe);
  EXPECT_EQ(told_of(kOneWayPe, "10.22.0.1"), kSouthPe);
}

TEST_F(WayBack, IsTheSendersOfSeveralPathsOfEqualCost) {
  set_route("10.33.0.0/16", {kNorthPe, kSouthPe});
  for (int host = 1; host < 20; ++host) {
    for (const char* pe : {kNorthPe, kSouthPe}) EXPECT_EQ(told_of(pe, fmt::format("10.33.0.{}", host)), pe);
  }
}

}  // namespace
}  // namespace perch::fib
