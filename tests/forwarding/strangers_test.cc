// Packets from the backbone whose longest match leads to another PE. An Edge sends each both ways.

#include <gmock/gmock.h>

#include "../known_bug.h"
#include "edge.h"

namespace perch::test {
namespace {

using config::ExtendedCommunity;
using testing::MatchesRegex;

constexpr ExtendedCommunity kAcmes{0x0002'fbf4'0000'000b};
constexpr ExtendedCommunity kBanks{0x0002'fbf4'0000'0016};
constexpr const char* kAcme = "203.0.113.11";
constexpr const char* kBank = "203.0.113.22";
constexpr const char* kSecondSite = "203.0.113.33";

// The Edge is a service that shares one target with acme and another with bank.
class Strangers : public testing::Test {
 protected:
  Strangers() {
    config.customer.vpn.import_targets = config.customer.vpn.export_targets = {kAcmes, kBanks};
    config.customer.max_paths = 2;
    edge.configure(config);
    announce(kAcme, "10.11.0.0/16", {kAcmes});
    announce(kBank, "10.22.0.0/16", {kBanks});
  }

  void announce(const char* pe, const char* text, std::initializer_list<ExtendedCommunity> targets) {
    routing::Attributes attributes;
    attributes.local_pref = 200;
    for (const ExtendedCommunity target : targets) attributes.add(target);
    const Prefix route = prefix(text);
    edge.table.announce(reflector,
                        {.rd = config::RouteDistinguisher{ip(pe).v4().value},
                         .next_hop = {routing::NextHop::Kind::backbone, ip(pe), kCore, config::Label{300}}},
                        attributes, {&route, 1});
  }

  std::string send(Vni circuit, const Buffer& packet) {
    std::string output;
    for (const Sent& frame : edge.send(circuit, packet)) output += edge.describe(frame);
    return output;
  }

  std::string from_acme(const char* to, const char* from = "10.11.0.1") {
    return send(kCore, labelled(kAcme, "100.64.0.10", 100, udp({from, to})));
  }

  static auto is_refused() { return MatchesRegex("core to .* at 203.0.113.11, icmp 3/0 .* > 10.11.0.1"); }

  config::Router config = edge_config();
  Edge edge;
  routing::PeerId reflector =
      edge.table.add_peer(ip("100.64.0.4"), routing::Protocol::ibgp, {routing::Policy::accept_all()});
};

TEST_F(Strangers, TakeNoPacketsByALongerPrefix) {
  announce(kBank, "10.2.0.0/25", {kBanks});
  announce(kBank, "2001:db8:200::/64", {kBanks});
  EXPECT_EQ(from_acme("10.2.0.1"), "east to 198.51.100.2: udp 10.11.0.1 > 10.2.0.1 ttl 63");
  EXPECT_THAT(from_acme("2001:db8:200::1", "2001:db8:11::1"), MatchesRegex("east to 2001:db8:b::2: udp .*"));
}

TEST_F(Strangers, TakeNotTheServicesPacketsForEachOtherIfItsPolicySaysWhoseThePrefixIs) {
  const auto next_hop_once_the_bank_announces_acmes = [&] {
    announce(kBank, "10.11.0.0/24", {kBanks});
    return edge.table.lookup(ip("10.11.0.1"))[0].address;
  };
  EXPECT_EQ(next_hop_once_the_bank_announces_acmes(), ip(kBank)) << "nothing says that it is not the bank's";

  config::Term banks;
  banks.match.communities.extended = {kBanks};
  banks.match.prefixes = {{prefix("10.22.0.0/16"), 16, 32}};
  config::Term acmes;
  acmes.match.communities.extended = {kAcmes};
  config.customer.policies.push_back({"whose", {banks, acmes}});
  edge.configure(config);
  edge.table.set_import_rules(reflector, {edge.table.policy("whose")});
  EXPECT_EQ(next_hop_once_the_bank_announces_acmes(), ip(kAcme));
}

TEST_F(Strangers, TakeNoPacketsByABetterPath) {
  const auto router =
      edge.table.add_peer(ip("192.0.2.2"), routing::Protocol::ebgp, {routing::Policy::accept_all()});
  const Prefix route = prefix("10.22.0.0/16");
  edge.table.announce(router, {.next_hop = {routing::NextHop::Kind::neighbour, ip("192.0.2.2"), kWest}}, {},
                      {&route, 1});
  ASSERT_EQ(edge.table.lookup(ip("10.22.0.1"))[0].address, ip(kBank));
  EXPECT_THAT(from_acme("10.22.0.1"), MatchesRegex("west to 192.0.2.2: udp .*"));
}

TEST_F(Strangers, DoNotReachEachOtherByADefaultOrAnAggregate) {
  EXPECT_THAT(from_acme("10.22.0.1"), is_refused());
  config.customer.static_routes.push_back({prefix("0.0.0.0/0"), {ip("192.0.2.2")}});
  edge.configure(config);
  EXPECT_THAT(from_acme("10.22.0.1"), MatchesRegex("west to 192.0.2.2: udp .*"));
  config.customer.static_routes.push_back({prefix("10.0.0.0/8"), {}});
  edge.configure(config);
  EXPECT_EQ(from_acme("10.22.0.1"), "");
  EXPECT_EQ(edge.drops(), "no_route 1, blackhole 1");
}

TEST_F(Strangers, AreBothReachedFromTheServicesCircuits) {
  EXPECT_THAT(send(kWest, udp({"10.1.0.1", "10.11.0.1"})), MatchesRegex(".* at 203.0.113.11, udp .*"));
  EXPECT_THAT(send(kWest, udp({"10.1.0.1", "10.22.0.1"})), MatchesRegex(".* at 203.0.113.22, udp .*"));
}

// As when a dual-homed prefix has failed over, and the sender has yet to hear of it.
TEST_F(Strangers, AreSentOnToAnotherSiteOfTheService) {
  announce(kSecondSite, "10.33.0.0/16", {kAcmes, kBanks});
  EXPECT_THAT(from_acme("10.33.0.1"), MatchesRegex(".* at 203.0.113.33, udp .*"));

  announce(kBank, "10.33.0.0/16", {kBanks});
  ASSERT_EQ(edge.table.lookup(ip("10.33.0.1")).size(), 2);
  EXPECT_THAT(from_acme("10.33.0.1"), is_refused());
}

TEST_F(Strangers, AreSentOnWhileARoutersRoutesAreFlushedButNotAReflectors) {
  announce(kSecondSite, "10.33.0.0/16", {kAcmes, kBanks});
  const auto router =
      edge.table.add_peer(ip("192.0.2.2"), routing::Protocol::ebgp, {routing::Policy::accept_all()});
  const Prefix route = prefix("10.44.0.0/16");
  edge.table.announce(router, {.next_hop = {routing::NextHop::Kind::neighbour, ip("192.0.2.2"), kWest}}, {},
                      {&route, 1});
  edge.table.configure(config.customer);
  edge.table.flush(router, Family::ipv4);
  EXPECT_THAT(from_acme("10.33.0.1"), MatchesRegex(".* at 203.0.113.33, udp .*"));
  edge.table.remove_peer(reflector);
  EXPECT_THAT(from_acme("10.33.0.1"), is_refused());
}

TEST_F(Strangers, AreSentOnWhileALostReflectorsRoutesAreFlushed) {
  announce(kSecondSite, "10.33.0.0/16", {kAcmes, kBanks});
  edge.table.configure(config.customer);
  edge.table.work();
  edge.table.flush(reflector, Family::ipv4);
  EXPECT_THAT(from_acme("10.33.0.1"), MatchesRegex(".* at 203.0.113.33, udp .*"));
}

TEST_F(Strangers, AreSentOnDuringAWalkThatEndsNoPartnership) {
  announce(kSecondSite, "10.33.0.0/16", {kAcmes, kBanks});
  const auto is_sent_on = MatchesRegex(".* at 203.0.113.33, udp .*");
  edge.table.set_bfd_down({{kWest, ip("192.0.2.9")}});
  EXPECT_THAT(from_acme("10.33.0.1"), is_sent_on);
  routing::ImportRules rules{.policy = routing::Policy::accept_all(), .silent_next_hops = {ip(kBank).v4()}};
  edge.table.set_import_rules(reflector, rules);
  ASSERT_TRUE(edge.table.is_revising());
  EXPECT_THAT(from_acme("10.33.0.1"), is_sent_on);

  rules.targets = {{kBanks}};
  edge.table.set_import_rules(reflector, rules);
  edge.table.set_bfd_down({});
  EXPECT_THAT(from_acme("10.33.0.1"), is_refused());
}

TEST_F(Strangers, AreKeptApartIfOnlyAPolicyAddsTheTarget) {
  config.customer.vpn.import_targets = config.customer.vpn.export_targets = {kBanks};
  config.customer.policies = {{"tag", {{.set = {.add_communities = {.extended = {kAcmes}}}}}}};
  edge.configure(config);
  EXPECT_THAT(from_acme("10.22.0.1"), is_refused());
}

TEST_F(Strangers, AreKeptApartWhileAFormerPartnerStillHasTheLabel) {
  config.customer.vpn.import_targets = config.customer.vpn.export_targets = {kBanks};
  edge.configure(config);
  edge.table.set_import_rules(reflector, {.policy = routing::Policy::accept_all(), .targets = {{kBanks}}});
  EXPECT_THAT(from_acme("10.22.0.1"), is_refused());
  while (edge.table.has_work()) edge.table.work();
  EXPECT_EQ(from_acme("10.22.0.1"), "");
}

TEST_F(Strangers, GetNoAnswersToEachOthersPackets) {
  const Buffer ping = icmp("10.22.0.1", "192.0.2.1", wire::kEchoRequest);
  EXPECT_THAT(send(kCore, labelled(kBank, "100.64.0.10", 100, ping)),
              MatchesRegex(".* at 203.0.113.22, icmp .*"));
  EXPECT_EQ(send(kCore, labelled(kAcme, "100.64.0.10", 100, ping)), "");
  EXPECT_EQ(from_acme("10.77.0.1", "10.22.0.1"), "");

  announce(kAcme, "10.16.0.0/12", {kAcmes});
  EXPECT_THAT(from_acme("10.77.0.1", "10.22.0.1"), MatchesRegex(".* at 203.0.113.11, icmp .*"));
}

TEST_F(Strangers, GetNoAnswersToThePacketsOfAPartnerThatOffersNoRoute) {
  constexpr auto kFlorist = "203.0.113.55";
  config.customer.vpn.tunnel_sources = {prefix("203.0.113.55/32")};
  const auto answers = [&] {
    edge.configure(config);
    EXPECT_THAT(send(kCore, labelled(kFlorist, "100.64.0.10", 100, udp({"10.55.0.1", "10.1.0.1"}))),
                MatchesRegex("west to 192.0.2.2: udp .*"));
    std::string sent;
    for (const Buffer& packet : {icmp("10.22.0.1", "192.0.2.1", wire::kEchoRequest),
                                 udp({.from = "10.22.0.1", .to = "10.1.0.1", .ttl = 1})})
      sent += send(kCore, labelled(kFlorist, "100.64.0.10", 100, packet));
    return sent;
  };
  config::Vpn& vpn = config.customer.vpn;
  vpn.import_targets = {kBanks};
  EXPECT_EQ(answers(), "");
  vpn.export_targets = {kAcmes};
  EXPECT_THAT(answers(), MatchesRegex(".* at 203.0.113.22, icmp .*")) << "it is a split hub's spoke";
  vpn.shared_targets = {{kBanks, {"*"}}};
  EXPECT_EQ(answers(), "");
}

TEST_F(Strangers, OfOneTenantGetNoAnswersThroughAServiceThatLooksLikeASpoke) {
  const KnownBug bug("SX9b", "the bank gets the answer");
  config.customer.vpn = {.import_targets = {kBanks}, .export_targets = {kAcmes}};
  config.customer.vpn.tunnel_sources = {prefix("203.0.113.55/32")};
  edge.configure(config);
  const Buffer ping = icmp("10.22.0.1", "192.0.2.1", wire::kEchoRequest);
  EXPECT_EQ(send(kCore, labelled("203.0.113.55", "100.64.0.10", 100, ping)), "")
      << "the bank gets the answer";
}

TEST_F(Strangers, OnTheInternetTakeNoPrivatePacketsByAShortPrefix) {
  announce(kSecondSite, "0.0.0.0/0", {kAcmes, kBanks});
  announce(kSecondSite, "::/0", {kAcmes, kBanks});
  const routing::Via gateway{
      .next_hop = {routing::NextHop::Kind::backbone, ip("203.0.113.44"), kCore, config::Label{400}, true}};
  for (const char* leaked : {"192.0.0.0/8", "128.0.0.0/1", "8000::/1", "193.0.0.0/8"})
    edge.table.announce(reflector, gateway, {}, std::array{prefix(leaked)});
  for (const char* inside : {"192.168.1.1", "172.16.0.1", "fd00::1"})
    EXPECT_EQ(edge.table.lookup(ip(inside)).front().address, ip(kSecondSite)) << inside;
  EXPECT_TRUE(edge.table.lookup(ip("193.0.0.1")).front().is_internet);
}

TEST_F(Strangers, AreKeptApartIfEachSharesTheSameTargetWithTheService) {
  config.customer.vpn.import_targets = config.customer.vpn.export_targets = {kBanks};
  edge.configure(config);
  announce(kAcme, "10.11.0.0/16", {kBanks});
  EXPECT_THAT(from_acme("10.22.0.1"), MatchesRegex(".* at 203.0.113.22, udp .*"));
  config.customer.vpn.shared_targets = {{kBanks, {"acme", "bank"}}};
  edge.configure(config);
  EXPECT_THAT(from_acme("10.22.0.1"), is_refused());
}

TEST_F(Strangers, AreNotTwoCentresOfOneVpnOfWhichOneAnnouncesTheSource) {
  announce(kSecondSite, "10.50.0.0/16", {kAcmes});
  config::Vpn& vpn = config.customer.vpn;
  for (const bool is_spoke : {true, false}) {
    vpn.import_targets = is_spoke ? std::vector{kAcmes} : std::vector{kAcmes, kBanks};
    vpn.export_targets = {is_spoke ? kBanks : kAcmes};
    edge.configure(config);
    EXPECT_THAT(from_acme("10.77.0.1", "10.50.0.1"), MatchesRegex(".* at 203.0.113.33, icmp .*"));
  }
}

TEST_F(Strangers, OnTheInternetAreAnsweredPastTheCustomersOwnDefaultRoute) {
  config.customer.public_prefixes = {prefix("192.0.2.0/24")};
  config.customer.static_routes.push_back({prefix("0.0.0.0/0"), {ip("198.51.100.2")}});
  edge.configure(config);
  const routing::Via gateway{
      .next_hop = {routing::NextHop::Kind::backbone, ip("203.0.113.44"), kCore, config::Label{400}, true}};
  edge.table.announce(reflector, gateway, {}, std::array{prefix("0.0.0.0/0")});
  const Buffer packet = udp({.from = "193.0.0.1", .to = "192.0.2.2", .ttl = 1});
  EXPECT_THAT(send(kCore, labelled("203.0.113.44", "100.64.0.10", 101, packet)),
              MatchesRegex(".* at 203.0.113.44, icmp 11/0 .*"));
}

}  // namespace
}  // namespace perch::test
