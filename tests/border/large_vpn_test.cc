// The members of a large VPN find a dead one by their borders' roll call.

#include "sites.h"

namespace perch::test {
namespace {

// Each member has a table of each family. The first two both lead to 9.0.0.0/24.
class ManyMembers : public Sites {
 protected:
  void SetUp() override {
    Sites::SetUp();
    for (int number = 0; number < 135; ++number) {
      std::vector<config::StaticRoute> routes{{prefix(fmt::format("9.0.{}.0/24", number < 2 ? 0 : number))},
                                              {prefix(fmt::format("2001:db8:{}::/48", number))}};
      members.push_back(&add_sandbox(
          0, {.name = fmt::format("member-{}", number),
              .vpn = {.import_targets = {border::target(3)}, .export_targets = {border::target(3)}},
              .static_routes = std::move(routes),
              .tenant = "tenant-3"}));
    }
    run_for(15s);
  }

  static Ipv4Address address_of(const Router* router) { return *router->config().customer.identity.address; }

  size_t probes_of_last_member(Duration time) {
    size_t probes = 0;
    tap = [&](const Sent& frame) {
      const auto packet = wire::parse_ip(frame.ethernet());
      probes += packet && packet->protocol == wire::Protocol::icmp && packet->payload[0] == 42 &&
                packet->source == IpAddress::from(address_of(members.back()));
    };
    run_for(time);
    tap = nullptr;
    return probes;
  }

  bool last_member_uses(const Router* member) {
    const std::string fib = members.back()->show(now, "fib", {{"prefix", "9.0.0.1"}}).dump();
    return fib.find(fmt::format("\"{}\"", to_string(address_of(member)))) != std::string::npos;
  }

  std::vector<Router*> members;
};

TEST_F(ManyMembers, ProbeNobodyAndYetLeaveADeadOneWithinTenSeconds) {
  EXPECT_EQ(probes_of_last_member(35s), 0);
  ASSERT_TRUE(last_member_uses(members[0]));
  members[0]->crash();
  EXPECT_LT(probes_of_last_member(10s), 30);
  EXPECT_FALSE(last_member_uses(members[0]));
  EXPECT_TRUE(last_member_uses(members[1]));
}

TEST_F(ManyMembers, ProbeEachOtherAgainOnlyIfBothBordersStayAway) {
  borders[0]->crash();
  EXPECT_EQ(probes_of_last_member(45s), 0);
  borders[1]->crash();
  EXPECT_GT(probes_of_last_member(33s), 130);
}

}  // namespace
}  // namespace perch::test
