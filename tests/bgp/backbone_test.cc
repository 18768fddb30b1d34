// What a sandbox sends to the reflectors that all customers share, and what it keeps of what they send.

#include <gmock/gmock.h>

#include "sim.h"

namespace perch::bgp::testing {
namespace {

using config::Community;
using config::LargeCommunity;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::UnorderedElementsAre;

constexpr auto kPrefix = "198.51.100.0/24";
constexpr auto kHost = "198.51.100.1";
constexpr Community kAcceptOwn{0xffff0001};

class Backbone : public ::testing::Test, protected Sim {
 protected:
  void announce(const routing::Attributes& attributes) {
    ce(0).announce(kPrefix, attributes);
    settle();
  }

  const routing::Attributes& sent() { return reflector(0).route(kPrefix).attributes; }
  config::BackboneFilter& filter() { return config.customer.vpn.backbone_filter; }

  // Peers are in the order of their VNIs, and the core's is the lowest.
  std::string explanation() {
    const Advertisement row = speaker().explain(prefix(kPrefix), 0).value();
    EXPECT_TRUE(row.reflector);
    return row.reason;
  }
};

routing::Attributes with_unknown_parts() {
  routing::Attributes attributes = via_ases({65001});
  attributes.communities = {Community{7}, kAcceptOwn, routing::kBlackhole};
  attributes.extended_communities = {extended("origin:1:1"), extended("0x800b000000000000"),
                                     extended("0x030b000000000001")};
  attributes.unknown = hex("e01401 aa e06301 bb");
  return attributes;
}

routing::Attributes with_communities(uint32_t count) {
  routing::Attributes attributes = via_ases({65001});
  for (uint32_t n = 0; n < count; ++n) attributes.communities.push_back(Community{n});
  return attributes;
}

routing::Attributes of_vpn(std::string_view target) {
  routing::Attributes attributes = via_ases({65100});
  attributes.add(extended(target));
  return attributes;
}

TEST_F(Backbone, IsSentOnlyKnownAttributesAndCommunities) {
  start();
  announce(with_unknown_parts());
  EXPECT_THAT(sent().communities, ElementsAre(Community{7}, routing::kBlackhole));
  EXPECT_THAT(sent().extended_communities,
              UnorderedElementsAre(extended("origin:1:1"), extended("target:64500:7"), kMplsInUdpCommunity,
                                   kOwnMark));
  EXPECT_TRUE(sent().unknown.empty());
  EXPECT_THAT(explanation(), HasSubstr("removes attribute 20, attribute 99, community 65535:1, "
                                       "extended community type 0x030b, extended community type 0x800b"));

  routing::Attributes unfiltered = with_unknown_parts();
  unfiltered.as_path.prepend(kSiteAsn);
  EXPECT_EQ(ce(1).route(kPrefix).attributes, unfiltered) << "the customer's own routers get it all";
}

TEST_F(Backbone, IsSentWhatTheFilterNamesOnceItDoes) {
  start();
  announce(with_unknown_parts());
  filter() = {.pass_attributes = {99},
              .pass_extended_communities = {config::ExtendedType{0x030b}},
              .pass_reserved_communities = true};
  reconfigure();
  EXPECT_TRUE(sent().has(kAcceptOwn));
  EXPECT_TRUE(sent().has(extended("0x030b000000000001")));
  EXPECT_FALSE(sent().has(extended("0x800b000000000000")));
  EXPECT_EQ(sent().unknown, hex("e06301 bb"));
}

TEST_F(Backbone, IsNotSentAnUnknownCommunityThatAPolicyAdds) {
  const config::Set set{.add_communities = {.extended = {extended("0x800b000000000000")}}};
  config.customer.policies.push_back({"edit", {{.set = set}}});
  config.customer.vpn.export_policy = "edit";
  start();
  announce(via_ases({65001}));
  EXPECT_THAT(sent().extended_communities,
              ElementsAre(extended("target:64500:7"), kMplsInUdpCommunity, kOwnMark));
}

TEST_F(Backbone, IsSentOnlyToCustomerIfItIsWellFormed) {
  start();
  routing::Attributes attributes = via_ases({65001});
  for (const auto& [encoded, passes] : {std::pair{"e02304 0000fde9", true},
                                        {"e02301 01", false},
                                        {"e02305 0000fde900", false},
                                        {"e02304 00000000", false}}) {
    attributes.unknown = hex(encoded);
    announce(attributes);
    EXPECT_EQ(sent().unknown, passes ? attributes.unknown : Buffer()) << encoded;
  }
}

TEST_F(Backbone, IsSentNoLargeCommunityTwice) {
  start();
  routing::Attributes attributes = via_ases({65001});
  attributes.large_communities = {{1, 2, 3}, {4, 5, 6}, {1, 2, 3}};
  announce(attributes);
  EXPECT_THAT(sent().large_communities, ElementsAre(LargeCommunity{1, 2, 3}, LargeCommunity{4, 5, 6}));
}

TEST_F(Backbone, IsSentNoPathOverTheLimitWhichCountsTheMembersOfSets) {
  start();
  routing::Attributes attributes = via_ases(std::vector<config::Asn>(126, 65001));
  attributes.as_path.segments.push_back({routing::AsSegment::Type::set, {1, 2}});
  announce(attributes);
  EXPECT_TRUE(reflector(0).has(kPrefix));

  attributes.as_path.segments.back().asns.push_back(3);
  announce(attributes);
  EXPECT_FALSE(reflector(0).has(kPrefix));
  EXPECT_TRUE(routes(kHost) && ce(1).has(kPrefix));
  EXPECT_THAT(explanation(), HasSubstr("129 numbers, and vpn.backbone_filter.max_as_path_length is 128"));

  filter().max_as_path_length = 129;
  reconfigure();
  EXPECT_TRUE(reflector(0).has(kPrefix));
}

// ORIGIN, AS_PATH, LOCAL_PREF, the target and the header of COMMUNITIES take 35 bytes.
TEST_F(Backbone, IsSentNoAttributesOverTheLimit) {
  start();
  announce(with_communities(503));
  EXPECT_TRUE(reflector(0).has(kPrefix));

  announce(with_communities(504));
  EXPECT_FALSE(reflector(0).has(kPrefix));
  EXPECT_THAT(explanation(), HasSubstr("2051 bytes, and vpn.backbone_filter.max_attribute_bytes is 2048"));

  filter().max_attribute_bytes = 2051;
  reconfigure();
  EXPECT_TRUE(reflector(0).has(kPrefix));
}

TEST_F(Backbone, RoutesWithNoImportTargetAreNeitherKeptNorCounted) {
  config.customer.limits.routes = 100;
  start();
  const uint64_t prefixes = table().prefixes();
  const uint64_t memory_bytes = table().memory_bytes();
  reflector(0).announce(many_prefixes(1000), of_vpn("origin:64500:7"));
  run_for(1s);
  EXPECT_EQ(table().prefixes(), prefixes);
  EXPECT_EQ(table().memory_bytes(), memory_bytes);
  EXPECT_EQ(peer(reflector(0))["received"], 0);
  EXPECT_EQ(peer(reflector(0))["resets"], 0);
}

TEST_F(Backbone, ARouteThatLosesItsImportTargetIsDiscarded) {
  start();
  reflector(0).announce(kPrefix, of_vpn("target:64500:7"));
  reflector(0).announce("203.0.113.0/24", of_vpn("target:64500:7"));
  reflector(0).announce(kPrefix, of_vpn("target:64500:8"));
  settle();
  EXPECT_FALSE(routes(kHost));
  EXPECT_EQ(table().routes(), 1);

  config.customer.vpn.import_targets = {extended("target:64500:9")};
  reconfigure();
  EXPECT_EQ(table().routes(), 0);
}

TEST_F(Backbone, AReflectorWithoutRouteRefreshIsResetForANewImportTarget) {
  reflector(0).open.route_refresh = false;
  start();
  config.customer.vpn.import_targets.push_back(extended("target:64500:8"));
  reconfigure();
  EXPECT_THAT(reflector(0).notifications, ElementsAre(Notification{ErrorCode::config_change}));
  EXPECT_TRUE(reflector(1).notifications.empty());
  run_for(10s);
  EXPECT_EQ(reflector(0).sessions, 2);
}

}  // namespace
}  // namespace perch::bgp::testing
