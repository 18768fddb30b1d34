#include <gtest/gtest.h>

#include "config/checker.h"
#include "config/secrets.h"

namespace perch::config {
namespace {

constexpr Ipv4Address kSpine{0xc0000214};

std::string faulty_key(const Evpn& evpn) {
  Checker check;
  check_evpn(check, evpn);
  return check.problem() ? check.problem()->path : "";
}

TEST(EvpnConfig, NamesTheKeyAtFault) {
  const EvpnPeer spine{kSpine, 65000};
  EXPECT_EQ(faulty_key({65100, {{kSpine, 65001, "r1"}, {kSpine, 65002, "r2"}}}), "");
  EXPECT_EQ(faulty_key({65100, {{kSpine, 65001, "r1"}, spine}}), "peers[1].address");
  EXPECT_EQ(faulty_key({65100}), "peers");
  EXPECT_EQ(faulty_key({0, {spine}}), "asn");
  EXPECT_EQ(faulty_key({65100, {spine}, {{.first_vni = 9, .last_vni = 8}}}), "route_targets[0].last_vni");
  EXPECT_EQ(faulty_key({65100, {spine}, {{.target = ExtendedCommunity{}, .asn = 1}}}),
            "route_targets[0].target");
}

TEST(EvpnConfig, HidesPasswordsAndGivesNoneToAnotherPeer) {
  Site stored;
  stored.evpn = Evpn{65100, {{kSpine, 65000, "", "secret"}}};
  Site shown = redacted(stored);
  EXPECT_EQ(shown.evpn->peers[0].md5_password, kRedacted);
  Site edited = shown;
  EXPECT_FALSE(restore_secrets(shown, &stored));
  EXPECT_TRUE(shown == stored);
  ++edited.evpn->peers[0].address.value;
  EXPECT_TRUE(restore_secrets(edited, &stored));
}

}  // namespace
}  // namespace perch::config
