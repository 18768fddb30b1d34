// The west validates its branches' routes. Its shadow's host never has RPKI data, and a shadow that diverges
// throws.

#include <gmock/gmock.h>

#include "net/vpn.h"
#include "rpki/source.h"

namespace perch::test {
namespace {

using config::OriginValidation;

constexpr config::Asn kFirstBranch = 65001;
constexpr config::Asn kStranger = 64999;
constexpr uint32_t kRoutes = 3000;  // several slices of a walk

rpki::Snapshot data_of(std::initializer_list<rpki::Vrp> vrps) {
  rpki::VrpTable::Changes changes;
  for (const rpki::Vrp& vrp : vrps) changes.announce(vrp);
  return {std::make_shared<const rpki::VrpTable>(*rpki::VrpTable().with(changes))};
}

// For all the first branch's IPv4 routes, which are /28s.
rpki::Snapshot roa_for(config::Asn asn, uint8_t max_length = 28) {
  return data_of({{prefix("21.0.0.0/8"), max_length, asn}});
}

class Origins : public testing::Test {
 protected:
  void start(rpki::Snapshot data, std::optional<OriginValidation> mode = OriginValidation::reject_invalid) {
    data_ = std::move(data);
    west().owner().use_rpki(data_);
    west().configure_site(vpn_.now, [](config::Site& site) { site.rpki_caches = {{ip("192.0.2.1").v4()}}; });
    configure(west(), [&](config::Customer& customer) {
      for (config::Neighbour& neighbour : customer.neighbours) neighbour.origin_validation = mode;
    });
    west().start_shadow(4096);
    vpn_.run_for(8s);
  }

  void configure(Router& router, const std::function<void(config::Customer&)>& edit) {
    router.configure(vpn_.now, edit);
    vpn_.run_for(500ms);
  }
  void set_data(rpki::Snapshot data, Duration then = 500ms) {
    data_ = std::move(data);
    vpn_.run_for(then);
  }
  void move_to_host_with(rpki::Snapshot data) {
    west().hand_over(vpn_.now);
    west().owner().use_rpki(data_);
    west().start_shadow(4096);
    set_data(std::move(data));
  }
  void announce_with(const config::Set& set) {
    configure(vpn_.branch(1),
              [&](config::Customer& customer) { customer.policies[1].terms = {{.set = set}}; });
  }

  Vpn& vpn() { return vpn_; }
  Router& west() { return vpn_.west; }
  nlohmann::json path(const Prefix& route = Vpn::route(1, kRoutes - 1)) {
    return west().show(vpn_.now, "routes", {{"prefix", to_string(route)}})["routes"][0]["paths"][0];
  }
  // Of the first branch's IPv4 routes, at the east's branch. That has three others.
  uint64_t passed_on() { return vpn_.branch(0).owner().summary().routes - 3; }

 private:
  rpki::Snapshot data_;
  Vpn vpn_{{.routes = kRoutes}};
};

TEST_F(Origins, AreJudgedAgainWhenTheDataChanges) {
  start(roa_for(kStranger));
  EXPECT_EQ(passed_on(), 0);
  EXPECT_EQ(path()["reason"], "RPKI invalid: no ROA allows this origin and length");
  EXPECT_EQ(path(Vpn::route(2, 0))["rpki"], "not_found");
  set_data(roa_for(kFirstBranch));
  EXPECT_EQ(passed_on(), kRoutes);
  EXPECT_EQ(path()["rpki"], "valid");
  set_data(roa_for(kFirstBranch, 27), 3ms);
  EXPECT_TRUE(west().owner().fib_source(vpn().now).table.allows_transit());
  move_to_host_with(roa_for(kFirstBranch, 27));
  EXPECT_EQ(passed_on(), 0);
  EXPECT_EQ(west().owner().resets(), 0);
}

TEST_F(Origins, AreAllRightAfterAChangeThatIsUndoneInMidWalk) {
  start(roa_for(kFirstBranch));
  set_data(roa_for(kStranger), 3ms);
  ASSERT_EQ(path(Vpn::route(1, 0))["rpki"], "invalid");
  ASSERT_EQ(path()["rpki"], "valid");
  set_data(roa_for(kFirstBranch));
  EXPECT_EQ(passed_on(), kRoutes);
}

TEST_F(Origins, KeepTheirVerdictsOnAHostWithNoData) {
  start(data_of({{prefix("21.0.0.0/8"), 28, kStranger}, {Vpn::route(1, 0), 28, kFirstBranch}}));
  move_to_host_with({});
  EXPECT_EQ(passed_on(), 1);
  announce_with({.med = 99});
  configure(west(), [](config::Customer& customer) { customer.policies[0].terms[0].set.local_pref = 150; });
  EXPECT_EQ(passed_on(), 1);
  EXPECT_EQ(path(Vpn::route(1, 0))["rpki"], "valid");

  const Prefix added = Vpn::route(1, kRoutes);
  configure(vpn().branch(1), [&](config::Customer& customer) { customer.static_routes.push_back({added}); });
  EXPECT_EQ(path(added)["rpki"], "unverified");
  EXPECT_EQ(path(added)["reason"], "the sandbox has moved to a host with no RPKI data");
  EXPECT_EQ(passed_on(), 1);
  vpn().run_for(119min);
  EXPECT_EQ(passed_on(), 1);
  vpn().run_for(2min);
  EXPECT_EQ(passed_on(), 2) << "the data would have expired by now";
  set_data(roa_for(kStranger));
  EXPECT_EQ(passed_on(), 0);
}

TEST_F(Origins, ThatTheLastDataForbadeAreNotAcceptedAfreshOnAHostWithNoData) {
  start(roa_for(kStranger));
  move_to_host_with({});
  ASSERT_EQ(passed_on(), 0);
  configure(vpn().branch(1),
            [](config::Customer& customer) { customer.static_routes.push_back({Vpn::route(1, kRoutes)}); });
  EXPECT_EQ(passed_on(), 0) << "an invalid route is passed on";
}

TEST_F(Origins, ThatWereDoubtedAreAcceptedOnceTheSameDataReachesTheNewHost) {
  start(roa_for(kFirstBranch));
  move_to_host_with({});
  configure(vpn().branch(1),
            [](config::Customer& customer) { customer.static_routes.push_back({Vpn::route(1, kRoutes)}); });
  ASSERT_EQ(passed_on(), kRoutes);
  set_data(roa_for(kFirstBranch));
  EXPECT_EQ(passed_on(), kRoutes + 1);
}

TEST_F(Origins, AreAcceptedAsUnverifiedOnceTheDataHasExpired) {
  start(roa_for(kStranger));
  set_data({});
  configure(vpn().branch(1),
            [](config::Customer& customer) { customer.static_routes.push_back({Vpn::route(1, kRoutes)}); });
  EXPECT_EQ(path(Vpn::route(1, kRoutes))["rpki"], "unverified");
  EXPECT_EQ(passed_on(), 1);
}

TEST_F(Origins, ThatAreInUseAreNotRejectedWhileTheFirstDataIsOnItsWay) {
  start(roa_for(kFirstBranch));
  configure(west(), [](config::Customer& customer) {
    for (config::Neighbour& neighbour : customer.neighbours)
      neighbour.origin_validation = OriginValidation::off;
  });
  set_data({});
  ASSERT_EQ(passed_on(), kRoutes);
  configure(west(), [](config::Customer& customer) {
    customer.policies[0].terms = {
        {.match = {.rpki = config::Validity::unverified}, .action = config::Action::reject}, {}};
    for (config::Neighbour& neighbour : customer.neighbours)
      neighbour.origin_validation = OriginValidation::reject_invalid;
  });
  configure(vpn().branch(1),
            [](config::Customer& customer) { customer.static_routes.push_back({Vpn::route(1, kRoutes)}); });
  EXPECT_EQ(passed_on(), kRoutes);
  set_data(roa_for(kStranger));
  EXPECT_EQ(passed_on(), 0);
}

TEST_F(Origins, ThatAreInUseAreNotRejectedIfValidationWasTurnedOffAfterItsDataExpired) {
  start(roa_for(kFirstBranch));
  set_data({});
  configure(west(), [](config::Customer& customer) {
    for (config::Neighbour& neighbour : customer.neighbours)
      neighbour.origin_validation = OriginValidation::off;
  });
  ASSERT_EQ(passed_on(), kRoutes);
  configure(west(), [](config::Customer& customer) {
    customer.policies[0].terms = {
        {.match = {.rpki = config::Validity::unverified}, .action = config::Action::reject}, {}};
    for (config::Neighbour& neighbour : customer.neighbours)
      neighbour.origin_validation = OriginValidation::reject_invalid;
  });
  EXPECT_EQ(passed_on(), kRoutes) << "valid routes were withdrawn";
  set_data(roa_for(kStranger));
  EXPECT_EQ(passed_on(), 0);
}

TEST_F(Origins, WaitForTheFirstDataOfAHostThatHasJustStarted) {
  start(data_of({{prefix("21.0.0.0/8"), 28, kStranger}, {Vpn::route(1, 0), 28, kFirstBranch}}));
  const rpki::Snapshot loading{.is_loading = true};
  move_to_host_with(loading);
  configure(vpn().branch(1),
            [](config::Customer& customer) { customer.static_routes.push_back({Vpn::route(1, kRoutes)}); });
  vpn().run_for(30s);
  EXPECT_EQ(passed_on(), 1);
  set_data(roa_for(kFirstBranch));
  EXPECT_EQ(passed_on(), kRoutes + 1);
  EXPECT_EQ(west().owner().resets(), 0);
}

TEST_F(Origins, AreLeftToThePolicyIfOnlyMarked) {
  configure(west(), [](config::Customer& customer) {
    customer.policies[0].terms = {{.match = {.rpki = config::Validity::invalid}, .set = {.local_pref = 10}},
                                  {}};
  });
  start(roa_for(kStranger), OriginValidation::mark);
  EXPECT_EQ(path()["local_pref"], 10);
  EXPECT_EQ(passed_on(), kRoutes);
  set_data(roa_for(kFirstBranch));
  EXPECT_FALSE(path().contains("local_pref"));
}

TEST_F(Origins, OfABlackholeNeedTheRightAsButNotTheLength) {
  configure(west(), [](config::Customer& customer) { customer.neighbours[0].blackhole = true; });
  start(roa_for(kFirstBranch, 24));
  EXPECT_EQ(path()["rpki"], "invalid");
  announce_with({.add_communities = {.standard = {routing::kBlackhole}}});
  EXPECT_EQ(path()["rpki"], "valid");
  set_data(roa_for(kStranger));
  EXPECT_EQ(path()["rpki"], "invalid");
}

TEST_F(Origins, OfPublicPrefixesAreJudgedByDefaultAsTheInternetSeesThem) {
  configure(west(), [](config::Customer& customer) {
    customer.internet = config::Internet::default_route;
    customer.public_prefixes = {Vpn::route(1, 0)};
  });
  start(roa_for(kStranger), std::nullopt);
  EXPECT_EQ(path(Vpn::route(1, 0))["status"], "filtered");
  EXPECT_EQ(path()["status"], "best");
  set_data(roa_for(west().config().site.asn));
  EXPECT_EQ(path(Vpn::route(1, 0))["rpki"], "valid");
}

TEST_F(Origins, ThatAreNotValidatedAreNotRejectedAsUnverified) {
  configure(west(), [](config::Customer& customer) {
    customer.internet = config::Internet::default_route;
    customer.public_prefixes = {Vpn::route(1, 0)};
    customer.policies[0].terms = {
        {.match = {.rpki = config::Validity::unverified}, .action = config::Action::reject}, {}};
  });
  start(roa_for(west().config().site.asn), std::nullopt);
  EXPECT_EQ(path()["status"], "best");
}

}  // namespace
}  // namespace perch::test
