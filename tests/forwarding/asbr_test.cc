// Labelled Ethernet to and from ASBRs. tests/fib holds the gate to what the sandbox does here.

#include <gmock/gmock.h>

#include "config/asbrs.h"
#include "edge.h"

namespace perch::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr config::ExtendedCommunity kTarget{0x0002fc5800000009};
constexpr auto kFirst = "100.64.0.21";
constexpr auto kSecond = "100.64.0.22";

// 10.7/16 and 2001:db8:700::/48 are behind both, and the first is preferred.
class Asbrs : public testing::Test {
 protected:
  Asbrs() {
    config.customer.vpn = {.import_targets = {kTarget}, .export_targets = {kTarget}};
    config.customer.vpn.external = true;
    config.site.borders.emplace().addresses = {ip("100.64.0.11").v4(), ip("100.64.0.12").v4()};
    routing::ImportRules rules{routing::Policy::accept_all()};
    for (const char* asbr : {kFirst, kSecond}) {
      edge.stations[ip(asbr)] = {mac(ip(asbr).octets[3])};
      config.site.borders->peers.push_back({.address = ip(asbr).v4(),
                                            .role = config::PeerRole::asbr,
                                            .asn = 64600,
                                            .targets = {{kTarget, kTarget}}});
      rules.asbrs.push_back({ip(asbr).v4(), {kTarget}});
    }
    edge.configure(config);
    border = edge.table.add_peer(ip("100.64.0.11"), routing::Protocol::ibgp, rules);
    announce(kFirst, 701, 200);
    announce(kSecond, 702, 100);
    edge.run_for(1s);
  }

  void announce(const char* asbr, uint32_t label, uint32_t preference) {
    const routing::Via via{
        .rd = config::rd_by_way_of(ip(asbr).v4(), {}),
        .next_hop = {routing::NextHop::Kind::backbone, ip(asbr), kCore, config::Label{label}}};
    routing::Attributes attributes{.local_pref = preference};
    attributes.add(kTarget);
    for (const Prefix& route : {prefix("10.7.0.0/16"), prefix("2001:db8:700::/48")})
      edge.table.announce(border, via, attributes, {&route, 1});
  }

  std::vector<std::string> describe(const std::vector<Sent>& frames) {
    std::vector<std::string> lines;
    for (const Sent& frame : frames) lines.push_back(edge.describe(frame));
    return lines;
  }

  std::vector<std::string> from(const char* sender, const Buffer& packet, wire::MplsEntry entry = {100}) {
    const wire::Hop hop{{kCore, kSwitch}, edge.stations.at(ip(sender)).mac, kOurMac};
    return describe(edge.send(labelled_frame(hop, entry, packet)));
  }

  std::vector<std::string> from_west(const Udp& spec) { return describe(edge.send(kWest, udp(spec))); }

  const Buffer inward = udp({"10.7.0.1", "10.1.0.1"});
  config::Router config = edge_config();
  Edge edge;
  routing::PeerId border{};
};

TEST_F(Asbrs, CarryBothFamiliesBothWays) {
  EXPECT_THAT(from_west({"10.1.0.1", "10.7.0.1"}),
              ElementsAre("core to 100.64.0.21: label 701, udp 10.1.0.1 > 10.7.0.1 ttl 63"));
  EXPECT_THAT(from_west({"2001:db8:100::1", "2001:db8:700::1"}),
              ElementsAre("core to 100.64.0.21: label 701, udp 2001:db8:100::1 > 2001:db8:700::1 ttl 63"));
  EXPECT_THAT(from(kFirst, inward), ElementsAre("west to 192.0.2.2: udp 10.7.0.1 > 10.1.0.1 ttl 63"));
  EXPECT_THAT(from(kSecond, udp({"2001:db8:700::1", "2001:db8:100::1"})),
              ElementsAre("west to 2001:db8:a::2: udp 2001:db8:700::1 > 2001:db8:100::1 ttl 63"));
}

TEST_F(Asbrs, AreOneHopWhateverTheLabelsTtl) {
  const Sent sent = edge.send(kWest, udp({.from = "10.1.0.1", .to = "10.7.0.1", .ttl = 2})).at(0);
  EXPECT_EQ(wire::parse_mpls(sent.ethernet().payload).value().ttl, 255);
  EXPECT_THAT(from(kFirst, inward, {100, 1}),
              ElementsAre("west to 192.0.2.2: udp 10.7.0.1 > 10.1.0.1 ttl 63"));
  EXPECT_THAT(from(kSecond, udp({.from = "10.7.0.1", .to = "10.1.0.1", .ttl = 1}), {100, 255}),
              ElementsAre("core to 100.64.0.22: label 702, icmp 11/0 192.0.2.1 > 10.7.0.1"));
}

TEST_F(Asbrs, AreAnsweredByWayOfAnotherOnlyWithinOneVpn) {
  const Prefix route = prefix("10.7.0.0/16");
  edge.table.withdraw(border, config::rd_by_way_of(ip(kSecond).v4(), {}), {&route, 1});
  const Buffer expiring = udp({.from = "10.7.0.1", .to = "10.1.0.1", .ttl = 1});
  EXPECT_THAT(from(kSecond, expiring),
              ElementsAre("core to 100.64.0.21: label 701, icmp 11/0 192.0.2.1 > 10.7.0.1"));
  config.customer.vpn.import_targets.push_back(config::ExtendedCommunity{raw(kTarget) + 1});
  edge.configure(config);
  edge.run_for(1s);
  EXPECT_THAT(from(kSecond, expiring), IsEmpty());
  EXPECT_THAT(from(kFirst, expiring), testing::SizeIs(1));
}

TEST_F(Asbrs, AreToldThePrecedenceButNeverNetworkControl) {
  for (const auto& [traffic_class, expected] : {std::pair(0xb8, 5), {0x28, 1}, {0xc0, 0}, {0xe0, 0}}) {
    Buffer packet = udp({"10.1.0.1", "10.7.0.1"});
    wire::set_traffic_class(packet, traffic_class);
    const Sent sent = edge.send(kWest, packet).at(0);
    EXPECT_EQ(wire::parse_mpls(sent.ethernet().payload).value().traffic_class, expected);
    EXPECT_EQ(wire::parse_ip_or_labelled(sent.ethernet()).value().traffic_class, traffic_class);
  }
}

TEST_F(Asbrs, TakeFourBytesOfTheMtu) {
  EXPECT_EQ(from_west({.from = "10.1.0.1", .to = "10.7.0.1", .size = 1496}).size(), 1U);
  EXPECT_EQ(edge.drops(), "");
  EXPECT_THAT(from_west({.from = "10.1.0.1", .to = "10.7.0.1", .size = 1497}),
              ElementsAre("west to sender: icmp 3/4 mtu 1496 192.0.2.1 > 10.1.0.1"));
  const auto fragments =
      edge.send(kWest, udp({.from = "10.1.0.1", .to = "10.7.0.1", .size = 1497, .fragmentation = 0}));
  ASSERT_EQ(fragments.size(), 2U);
  for (const Sent& each : fragments) EXPECT_EQ(wire::parse_mpls(each.ethernet().payload).value().label, 701U);
}

TEST_F(Asbrs, HandTheirFlowsToTheBackupWhileLostOrSilent) {
  const auto goes_by = [this] { return from_west({"10.1.0.1", "10.7.0.1"}).at(0).substr(0, 30); };
  edge.links.set_lost_asbrs({ip(kFirst).v4()});
  EXPECT_EQ(goes_by(), "core to 100.64.0.22: label 702");
  edge.links.set_lost_asbrs({ip(kFirst).v4(), ip(kSecond).v4()});
  EXPECT_EQ(goes_by(), "core to 100.64.0.21: label 701");
  edge.links.set_lost_asbrs({});
  EXPECT_EQ(goes_by(), "core to 100.64.0.21: label 701");
  edge.stations.erase(ip(kFirst));
  edge.run_for(15s);
  EXPECT_EQ(goes_by(), "core to 100.64.0.22: label 702");
}

TEST_F(Asbrs, AreTheOnlySendersOfLabelledFrames) {
  for (const char* stranger : {"100.64.0.1", "100.64.0.3"}) EXPECT_THAT(from(stranger, inward), IsEmpty());
  const MacAddress first = edge.stations.at(ip(kFirst)).mac;
  EXPECT_THAT(edge.send(labelled_frame({{kEast, kSwitch}, first, kOurMac}, {100}, inward)), IsEmpty());
  EXPECT_THAT(edge.send(labelled_frame({{kCore, kSwitch}, first, MacAddress::broadcast()}, {100}, inward)),
              IsEmpty());
  EXPECT_EQ(edge.drops(), "labelled 4");
}

TEST_F(Asbrs, MaySendOnlyToACustomerWhoseRoutesTheyAreSent) {
  const config::ExtendedCommunity other{raw(kTarget) + 1};
  config.site.borders->peers[0].targets = {{other, other}};
  edge.configure(config);
  EXPECT_THAT(from(kFirst, inward), IsEmpty());
  EXPECT_EQ(from(kSecond, inward).size(), 1U);
  config.customer.vpn.external = false;
  edge.configure(config);
  EXPECT_THAT(from(kSecond, inward), IsEmpty());
  EXPECT_EQ(edge.drops(), "labelled 2");
}

TEST_F(Asbrs, MayNotSendUnderTheLabelOfThePublicPrefixes) {
  config.customer.public_prefixes = {prefix("10.1.0.0/16")};
  edge.configure(config);
  EXPECT_THAT(from(kFirst, inward), testing::SizeIs(1));
  EXPECT_THAT(from(kFirst, inward, {raw(config::public_label(config::Label{100}))}), IsEmpty());
  EXPECT_EQ(edge.drops(), "wrong_label 1");
}

TEST_F(Asbrs, MaySendNoOtherLabelNoStackAndNoTunnel) {
  for (const wire::MplsEntry entry : {wire::MplsEntry{0}, {99}, {101}, {.label = 100, .bottom = false}})
    EXPECT_THAT(from(kFirst, inward, entry), IsEmpty());
  EXPECT_THAT(edge.send(kCore, labelled(kFirst, "100.64.0.10", 100, inward)), IsEmpty());
  EXPECT_EQ(edge.drops(), "wrong_label 4, unknown_pe 1");
}

}  // namespace
}  // namespace perch::test
