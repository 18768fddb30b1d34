// A VPN route that Perch cannot send packets by costs that route and nothing more.

#include <gmock/gmock.h>

#include "sim.h"

namespace perch::bgp::testing {
namespace {

using ::testing::HasSubstr;

// One route from another PE, in hexadecimal. It is preferred to any other.
struct Offer {
  std::string name;
  std::string reason;  // a part of what the operator is told; empty if the route is usable
  std::string labels = "000641";
  std::string next_hop = "64410007";
  std::string communities;
  std::string tunnel_attribute;
  std::string rd = "0000fbf4 00000009";
};

std::string with_length(const std::string& value) {
  return fmt::format("{:02x} {}", hex(value).size(), value);
}

std::string afi_safi_of(const Prefix& route) { return route.family() == Family::ipv4 ? "000180" : "000280"; }

std::string nlri_of(const std::string& tag, const Prefix& route) {
  return fmt::format("{:02x} {} {:02x}", 8 * hex(tag).size() + route.length, tag,
                     fmt::join(route.address.bytes().first(leading_bytes(route.length)), ""));
}

Buffer announcement(const Offer& offer, const Prefix& route) {
  const bool is_mapped = route.family() == Family::ipv6 && hex(offer.next_hop).size() == 4;
  const std::string next_hop =
      std::string(16, '0') + (is_mapped ? "00000000000000000000ffff" : "") + offer.next_hop;
  std::string attributes = "400101 00  400200  400504 000000c8  c010" +
                           with_length("0002fbf400000007" + offer.communities) + "800e" +
                           with_length(afi_safi_of(route) + with_length(next_hop) + "00" +
                                       nlri_of(offer.labels + offer.rd, route));
  if (!offer.tunnel_attribute.empty()) attributes += "c017" + with_length(offer.tunnel_attribute);
  return message(MessageType::update, update_body("", attributes, ""));
}

Buffer withdrawal(const std::string& tag, const Prefix& route) {
  return message(MessageType::update,
                 update_body("", "800f" + with_length(afi_safi_of(route) + nlri_of(tag, route)), ""));
}

std::vector<Offer> offers() {
  const std::string gre = "030c00000000000b";
  const std::string udp = "030c00000000000d";
  return {
      {.name = "Plain"},
      {.name = "LowestLabel", .labels = "000101"},
      {.name = "OneLabelWithoutTheBottomBit", .labels = "000640"},
      {.name = "OneLabelAndAnRdOfUnknownType", .rd = "0009fbf4 00000009"},
      {.name = "AnRdThatLooksLikeALabel", .rd = "0001 0b000001 0005"},
      {.name = "TwoLabels", .reason = "stack", .labels = "000640 000c81"},
      {.name = "TwoLabelsThatLookLikeAnRd", .reason = "stack", .labels = "000640 000111"},
      {.name = "TwoLabelsWithAReservedBit", .reason = "stack", .labels = "000640 00011b"},
      {.name = "ThreeLabels", .reason = "stack", .labels = "000640 000110 000c81"},
      {.name = "StackUnderExplicitNull", .reason = "stack", .labels = "000000 000c81"},
      {.name = "ExplicitNull", .reason = "label, 0, is reserved", .labels = "000001"},
      {.name = "ImplicitNull", .reason = "label, 3, is reserved", .labels = "000031"},
      {.name = "ImplicitNullWithoutTheBottomBit", .reason = "label, 3, is reserved", .labels = "000030"},
      {.name = "HighestReservedLabel", .reason = "label, 15, is reserved", .labels = "0000f1"},
      {.name = "UdpCommunity", .communities = udp},
      {.name = "GreAndUdpCommunities", .communities = gre + udp},
      {.name = "GreCommunity", .reason = "MPLS in UDP", .communities = gre},
      {.name = "VxlanCommunity", .reason = "MPLS in UDP", .communities = "030c000000000008"},
      {.name = "UdpTlv", .tunnel_attribute = "000d 0008 0606 00000000 0000"},
      {.name = "UdpTlvWithUnknownSubTlvs", .tunnel_attribute = "000d 0008 7001ff f00002ffff"},
      {.name = "GreAndUdpTlvs", .tunnel_attribute = "0002 0000  000d 000c 060a 00000000 0001 64410007"},
      {.name = "GreCommunityAndUdpTlv", .communities = gre, .tunnel_attribute = "000d 0004 0802 19eb"},
      {.name = "UdpCommunityAndGreTlv", .communities = udp, .tunnel_attribute = "0002 0000"},
      {.name = "GreTlv", .reason = "MPLS in UDP", .tunnel_attribute = "0002 0000"},
      {.name = "UdpToAnotherEndpoint",
       .reason = "MPLS in UDP",
       .tunnel_attribute = "000d 000c 060a 00000000 0001 64410008"},
      {.name = "UdpToAnotherPort", .reason = "MPLS in UDP", .tunnel_attribute = "000d 0004 0802 c822"},
      {.name = "UdpUnderMoreLabels", .reason = "MPLS in UDP", .tunnel_attribute = "000d 0006 0a04 000640ff"},
      {.name = "TruncatedTlv", .reason = "MPLS in UDP", .tunnel_attribute = "000d 0009 00"},
      {.name = "Ipv6NextHop", .reason = "next hop", .next_hop = "20010db8000000000000000000000009"},
      {.name = "ZeroNextHop", .reason = "next hop", .next_hop = "00000000"},
      {.name = "LoopbackNextHop", .reason = "next hop", .next_hop = "7f000001"},
      {.name = "LinkLocalNextHop", .reason = "next hop", .next_hop = "a9fe0001"},
      {.name = "MulticastNextHop", .reason = "next hop", .next_hop = "e0000005"},
      {.name = "BroadcastNextHop", .reason = "next hop", .next_hop = "ffffffff"},
      {.name = "OurOwnNextHop", .reason = "next hop", .next_hop = "64408001"},
  };
}

class VpnRoute : public ::testing::TestWithParam<Offer> {
 protected:
  VpnRoute() { sim.start(); }

  void send(const Buffer& update) {
    sim.reflector(0).send(update);
    sim.settle();
    sim.move();
    ASSERT_EQ(sim.reflector(0).last_notification(), "");
  }

  std::vector<routing::PathReport> paths_of(const Prefix& route) {
    return sim.table().read(route, 1).routes.at(0).paths;
  }

  void expect_verdict(const Offer& offer, const Prefix& route) {
    const auto paths = paths_of(route);
    ASSERT_EQ(paths.size(), 2);
    const bool is_usable = offer.reason.empty();
    EXPECT_EQ(paths[0].via.next_hop.address, ip(is_usable ? "100.65.0.7" : "100.65.0.9"));
    EXPECT_EQ(paths[1].status == routing::PathReport::Status::filtered, !is_usable);
    EXPECT_THAT(paths[1].reason, HasSubstr(offer.reason));
    EXPECT_THAT(sim.ce(0).routes.at(route).attributes.extended_communities, ::testing::IsEmpty());
  }

  Sim sim;
};

TEST_P(VpnRoute, WinsOnlyIfItIsUsableAndCanBeWithdrawn) {
  const Offer& offer = GetParam();
  for (const char* text : {"20.0.2.0/24", "20.0.0.0/8", "0.0.0.0/0", "20.0.2.1/32", "2001:db8:90::/48"}) {
    sim.reflector(0).announce(text, from_backbone());
    sim.settle();
    const uint64_t prefixes = sim.table().prefixes();
    for (const char* withdrawn_labels : {"800000", "000000", "000001", offer.labels.c_str()}) {
      SCOPED_TRACE(fmt::format("{}, withdrawn with {}", text, withdrawn_labels));
      send(announcement(offer, prefix(text)));
      EXPECT_EQ(sim.table().prefixes(), prefixes);
      expect_verdict(offer, prefix(text));
      send(withdrawal(withdrawn_labels + offer.rd, prefix(text)));
      EXPECT_EQ(paths_of(prefix(text)).size(), 1);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(With, VpnRoute, ::testing::ValuesIn(offers()),
                         [](const auto& each) { return each.param.name; });

TEST(VpnRouteWithoutTheBottomBit, CostsOnlyItselfIfItsRdLooksLikeALabel) {
  Sim sim;
  sim.start();
  const size_t before = sim.ce(0).routes.size();
  sim.reflector(0).send(
      announcement({.labels = "000640", .rd = "0001 0b000001 0005"}, prefix("20.0.2.0/24")));
  sim.reflector(0).send(
      announcement({.labels = "000640", .rd = "0001 0a000001 0005"}, prefix("20.0.3.0/24")));
  sim.settle();
  EXPECT_EQ(sim.ce(0).routes.size(), before + 1);
  EXPECT_TRUE(sim.ce(0).routes.contains(prefix("20.0.3.0/24")));
  EXPECT_EQ(sim.reflector(0).last_notification(), "");
}

TEST(VpnRouteBeyondTheCoreSubnet, IsUsedOnlyWhileTheSiteHasAGateway) {
  Sim sim;
  sim.start();
  sim.reflector(1).next_hops.ipv4 = ip("100.64.0.9");
  sim.reflector(1).announce("20.0.2.0/24", from_backbone({65100, 65100}));
  sim.reflector(0).announce("20.0.2.0/24", from_backbone());
  const auto gateways = std::exchange(sim.config.site.core.gateways, {});
  sim.reconfigure();
  sim.settle();
  EXPECT_EQ(sim.lookup("20.0.2.1").at(0).address, ip("100.64.0.9"));
  EXPECT_THAT(sim.table().read(prefix("20.0.2.0/24"), 1).routes.at(0).paths.at(1).reason,
              HasSubstr("no gateway"));
  sim.config.site.core.gateways = gateways;
  sim.reconfigure();
  sim.settle();
  EXPECT_EQ(sim.lookup("20.0.2.1").at(0).address, ip("100.65.0.9"));
}

TEST(OurVpnRoutes, NameMplsInUdpAndNoTunnelOfTheCustomersChoosing) {
  Sim sim;
  sim.config.customer.vpn.backbone_filter.pass_extended_communities = {config::ExtendedType{0x030c}};
  sim.config.customer.policies[0].terms[0].set.add_communities.extended = {extended("0x030c000000000002")};
  sim.start();
  routing::Attributes attributes = via_ases({65001});
  attributes.add(extended("0x030c000000000008"));
  for (const char* route : {"20.0.2.0/24", "2001:db8:90::/48"}) {
    sim.ce(0).announce(route, attributes);
    sim.settle();
    std::vector<config::ExtendedCommunity> tunnels;
    std::ranges::copy_if(sim.reflector(0).route(route).attributes.extended_communities,
                         std::back_inserter(tunnels),
                         [](auto community) { return raw(config::type_of(community)) == 0x030c; });
    EXPECT_THAT(tunnels, ::testing::ElementsAre(extended("0x030c00000000000d")));
  }
}

}  // namespace
}  // namespace perch::bgp::testing
