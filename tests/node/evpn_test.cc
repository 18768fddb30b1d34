// A gate and its sandbox behind an EVPN fabric, with the test for the spine, two leaves and their routers.

#include <gtest/gtest.h>

#include "bgp/open.h"
#include "evpn/routes.h"
#include "gate_and_host.h"
#include "wire/neighbour_reply.h"
#include "wire/tagged_frame.h"
#include "wire/udp.h"
#include "wire/vxlan.h"

namespace perch::node {
namespace {

constexpr Ipv4Address kLeft{11};
constexpr Ipv4Address kRight{12};
constexpr Ipv4Address kSpine{13};
constexpr Ipv4Address kOtherGate{14};
constexpr config::Asn kAsn = 65000;
constexpr uint16_t kHoldS = 600;  // outlasts every test
constexpr uint32_t kVni = 2;
constexpr MacAddress kSandbox{{2}};
constexpr MacAddress kFirst{{2, 0, 0, 0, 0, 1}};
constexpr MacAddress kSecond{{2, 0, 0, 0, 0, 2}};
constexpr runtime::StreamId kLeader{1};

IpAddress ip(std::string_view text) { return IpAddress::parse(text).value(); }

struct Place {
  MacAddress mac;
  Ipv4Address leaf;

  bool operator==(const Place&) const = default;
};

class EvpnSite final : wire::FrameSink {
 public:
  explicit EvpnSite(uint16_t vlan = 0)
      : circuit_(circuit_key(kVni, vlan)), site_(/*host_owns=*/true, [this](config::Router& router) {
          config::Circuit& circuit = router.customer.circuits.front();
          circuit.vni = circuit_;
          circuit.switches = {{kLeft, 4789}, {kRight, 4789}};
          circuit.addresses = {*Prefix::parse("fd00::1/64")};
          router.customer.neighbours.clear();
          router.customer.static_routes.push_back(
              {.prefix = *Prefix::parse("fd24::/64"), .via = {ip("fd00::2")}});
          router.customer.static_routes.push_back({.prefix = *Prefix::parse("fd24::/64"), .distance = 250});
        }) {
    proto::FromController order;
    order.mutable_switches()->set_evpn(std::string(
        text_of(save_tagged(config::Evpn{.asn = kAsn, .peers = {{kSpine, kAsn}}, .hold_s = kHoldS}))));
    site_.gate.node->on_message(kLeader, bytes_of(order.SerializeAsString()));
    run_for(1s);
    Buffer greeting;
    encode_open(greeting, bgp::Open{.asn = kAsn,
                                    .hold_s = kHoldS,
                                    .router_id = kSpine,
                                    .families = {bgp::AfiSafi::evpn},
                                    .four_byte_as = true});
    bgp::encode_keepalive(greeting);
    say(greeting);
  }

  void announce(Place place, uint32_t its_sequence, bool with_address = false) {
    const evpn::Route route = route_of(place.mac, with_address);
    Buffer message;
    encode_announcement(message, {place.leaf, kAsn, kAsn}, std::span(&route, 1), its_sequence);
    say(message);
  }

  void withdraw(Place place, bool with_address = false) {
    const evpn::Route route = route_of(place.mac, with_address);
    Buffer message;
    encode_withdrawal(message, place.leaf, std::span(&route, 1));
    say(message);
  }

  // As the leader does for a gate's floor.
  void assign_term(Epoch epoch) {
    proto::FromController order;
    order.mutable_assign()->set_customer(raw(GateAndHost::kCustomer));
    const ownership::Members earlier = term_;
    term_ = {epoch, GateAndHost::kGate, GateAndHost::kHost};
    ownership::to_proto({term_, {earlier}}, *order.mutable_assign()->mutable_term());
    for (const GateAndHost::End* end : {&site_.gate, &site_.host})
      end->node->on_message(kLeader, bytes_of(order.SerializeAsString()));
  }

  // Where a packet by the static route goes.
  std::optional<Place> forward() {
    constexpr MacAddress kSender{{2, 0, 0, 0, 0, 9}};
    forwarded_to_.reset();
    // A sandbox that hears nobody takes nobody for dead.
    wire::add_nd_frame(*this, {{circuit_, kLeft}, kSender, kSandbox}, ip("fd00::9"), ip("fd00::1"),
                       {wire::NdType::solicitation, 0, ip("fd00::1"), kSender});
    Writer out(add_frame({circuit_, kLeft}, wire::kEthernetHeaderBytes + wire::ip_header_bytes(Family::ipv6) +
                                                wire::kUdpHeaderBytes));
    wire::write_ethernet(out, {kSandbox, kSender, wire::EtherType::ipv6});
    wire::write_ip(out, {ip("fd00::9"), ip("fd24::1"), wire::Protocol::udp, 64}, wire::kUdpHeaderBytes);
    wire::write_udp(out, 9, 9, 0);
    run_for(40ms);
    return forwarded_to_;
  }

  void run_for(Duration span) {
    for (const Time end = site_.gate.network.time + span; site_.gate.network.time < end;) {
      for (const auto& [port, frame] : std::exchange(arriving_, {})) {
        Buffer datagram(wire::kVxlanHeaderBytes);
        Writer out(datagram);
        wire::write_vxlan(out, circuit_);
        append(datagram, wire::with_tags(frame, circuit_, 0));
        site_.gate.deliver(datagram, {port.via, 4789}, runtime::Socket::outside);
      }
      site_.gate.node->poll();
      for (const Wiretap::Sent& sent : site_.gate.network.sent) {
        if (sent.socket == runtime::Socket::outside) on_datagram(sent);
      }
      for (const Buffer& message : std::exchange(site_.gate.network.messages, {})) on_bytes(message);
      site_.run_round();
      lead();
    }
  }

  std::optional<Place> router = Place{kFirst, kLeft};  // which answers for fd00::2
  bool makes_terms = true;
  uint32_t sequence = 0;  // of the gate's latest route for the sandbox

 private:
  static evpn::Route route_of(MacAddress mac, bool with_address) {
    return with_address ? evpn::Route{evpn::Route::Kind::mac_ip, kVni, mac, ip("fd00::2")}
                        : evpn::Route{evpn::Route::Kind::mac, kVni, mac};
  }

  void lead() {
    proto::FromController order;
    order.mutable_lead();
    for (const GateAndHost::End* end : {&site_.gate, &site_.host})
      end->node->on_message(kLeader, bytes_of(order.SerializeAsString()));
    if (makes_terms && Epoch{floor_} > term_.epoch) assign_term(ownership::next_term(Epoch{floor_}));
  }

  void say(Bytes bytes) {
    site_.gate.node->on_message(site_.gate.network.router_stream, bytes);
    run_for(100ms);
  }

  MutableBytes add_frame(wire::Port port, size_t size) override {
    return arriving_.emplace_back(port, Buffer(size)).second;
  }

  void on_datagram(const Wiretap::Sent& sent) {
    EXPECT_TRUE(wire::for_each_frame(sent.bytes, [&](Vni vni, Bytes bytes) {
      Buffer copy;
      wire::Frame frame{{vni, sent.to.address}, bytes};
      wire::remove_tags(frame, copy);
      const wire::EthernetFrame ethernet = wire::parse_ethernet(frame.bytes).value();
      if (const auto packet = wire::parse_ip(ethernet); packet && packet->protocol == wire::Protocol::udp)
        forwarded_to_ = Place{ethernet.destination, frame.port.via};
      if (!router || router->leaf != frame.port.via || wire::target_of_request(ethernet) != ip("fd00::2"))
        return;
      wire::add_nd_frame(
          *this, {frame.port, router->mac, kSandbox}, ip("fd00::2"), ip("fd00::1"),
          {wire::NdType::advertisement, wire::kNdSolicited | wire::kNdOverride, ip("fd00::2"), router->mac});
    }));
  }

  // The messages to the leader come here too, and are no BGP.
  void on_bytes(Bytes bytes) {
    if (proto::FromNode message; message.ParseFromString(std::string(text_of(bytes)))) {
      for (const proto::GateReport& report : message.report().gates()) floor_ = report.mac_sequence_floor();
    }
    while (bytes.size() >= bgp::kHeaderBytes) {
      const auto header = bgp::decode_header(bytes);
      if (!header) return;
      const Bytes body = bytes.first(header->length).subspan(bgp::kHeaderBytes);
      bytes = bytes.subspan(header->length);
      if (header->type != bgp::MessageType::update) continue;
      const evpn::Update update = *evpn::decode_update(body);
      if (!update.announced.empty()) sequence = update.sequence;
    }
  }

  CircuitKey circuit_;
  GateAndHost site_;
  ownership::Members term_{ownership::kFirstEpoch, GateAndHost::kGate, GateAndHost::kHost,
                           GateAndHost::kOther};
  uint32_t floor_ = 0;
  std::vector<std::pair<wire::Port, Buffer>> arriving_;
  std::optional<Place> forwarded_to_;
};

constexpr Place kOld{kFirst, kLeft};

TEST(BehindEvpn, PacketsFollowTheRouteOfALeafWhereNobodyIsProbed) {
  EvpnSite site;
  ASSERT_EQ(site.forward(), kOld);
  site.router.reset();
  site.announce({kSecond, kRight}, 1, /*with_address=*/true);
  EXPECT_EQ(site.forward(), (Place{kSecond, kRight}));
}

TEST(BehindEvpn, PacketsFollowARouteWithoutAnAddress) {
  EvpnSite site;
  site.router.reset();
  site.announce(kOld, 0);
  site.announce({kFirst, kRight}, 1);
  EXPECT_EQ(site.forward(), (Place{kFirst, kRight}));
  site.announce(kOld, 0, /*with_address=*/true);
  EXPECT_EQ(site.forward(), (Place{kFirst, kRight}));
}

TEST(BehindEvpn, AnOldRouteThatComesAgainDrawsNoPacketsBack) {
  for (const Place next : {Place{kFirst, kRight}, Place{kSecond, kRight}}) {
    for (const uint32_t sequence : {4, 5}) {
      EvpnSite site;
      site.router.reset();
      site.announce(kOld, 4, /*with_address=*/true);
      site.announce(next, sequence, /*with_address=*/true);
      if (sequence > 4) site.withdraw(kOld, /*with_address=*/true);
      site.announce(kOld, 4, /*with_address=*/true);
      EXPECT_EQ(site.forward(), next);
      site.withdraw(next, /*with_address=*/true);
      EXPECT_EQ(site.forward(), next);
    }
  }
}

TEST(BehindEvpn, TheRoutersOwnAnswerOutweighsAStaleRoute) {
  EvpnSite site;
  site.announce({kSecond, kRight}, 9, /*with_address=*/true);
  EXPECT_EQ(site.forward(), kOld);
}

TEST(BehindEvpn, AnAddressIsFollowedToAMacWithALowerSequenceIfThatAnswers) {
  EvpnSite site;
  site.announce(kOld, 4, /*with_address=*/true);
  site.router = {kSecond, kRight};
  site.announce({kSecond, kRight}, 0, /*with_address=*/true);
  EXPECT_EQ(site.forward(), site.router);
}

TEST(BehindEvpn, ATaggedCircuitFollowsItsOwnRouterAndNotThatOfAnotherVlan) {
  for (const bool with_address : {false, true}) {
    EvpnSite site(/*vlan=*/7);
    site.router.reset();
    site.announce({kFirst, kRight}, 1, with_address);
    EXPECT_EQ(site.forward(), kOld);
    site.router = {kFirst, kRight};
    site.announce({kFirst, kRight}, 2, with_address);
    EXPECT_EQ(site.forward(), site.router);
  }
}

TEST(BehindEvpn, OnlyItsOwnAnswerRevivesADeadNextHop) {
  EvpnSite site;
  site.router.reset();
  for (int second = 0; second < 30 && site.forward(); ++second) site.run_for(1s);
  ASSERT_EQ(site.forward(), std::nullopt);
  for (uint32_t sequence = 0; const Place place : {kOld, Place{kSecond, kRight}}) {
    site.announce(place, sequence++, /*with_address=*/true);
    EXPECT_EQ(site.forward(), std::nullopt);
  }
  site.router = {kSecond, kRight};
  site.announce({kSecond, kRight}, 2, /*with_address=*/true);
  EXPECT_EQ(site.forward(), site.router);
}

TEST(BehindEvpn, PacketsFollowTheRouteOfARouterThatIsBeingAskedFor) {
  int seconds_to_death = 0;
  for (EvpnSite site; seconds_to_death < 30 && site.forward(); ++seconds_to_death) {
    site.router.reset();
    site.run_for(1s);
  }
  EvpnSite site;
  site.router.reset();
  for (int second = 0; second < seconds_to_death - 2 && site.forward(); ++second) site.run_for(1s);
  site.announce({kSecond, kRight}, 1, /*with_address=*/true);
  EXPECT_EQ(site.forward(), (Place{kSecond, kRight}));
}

TEST(BehindEvpn, AGateStartsAboveTheRoutesThatOthersHaveForItsSandbox) {
  for (const Ipv4Address vtep : {kLeft, kOtherGate}) {
    EvpnSite site;
    site.announce({kSandbox, vtep}, 106);
    ASSERT_EQ(site.sequence, 0);
    site.run_for(2s);
    EXPECT_GT(site.sequence, 106);
  }
}

TEST(BehindEvpn, AGateTakesItsAddressBackFromALeafButTooSeldomToHaveItFrozen) {
  EvpnSite site;
  site.run_for(2s);
  int moves = 0;
  for (uint32_t second = 0, of_leaf = 0; second < 180; ++second) {
    if (site.sequence > of_leaf) {
      of_leaf = site.sequence + 1;
      site.announce({kSandbox, kLeft}, of_leaf);
      ++moves;
    }
    site.run_for(1s);
  }
  EXPECT_EQ(moves, 4);
}

// So the next gate wins by its epoch alone, which is all that one of the last release announces.
TEST(BehindEvpn, AGateOutbidsAnyVtepButOnlyWithTheEpochOfATermThatItHasStarted) {
  for (const Ipv4Address vtep : {kLeft, kOtherGate}) {
    for (const uint32_t other : {6U, 65'536U, 10'000'002U}) {
      EvpnSite site;
      site.makes_terms = false;
      site.run_for(2s);
      site.announce({kSandbox, vtep}, other);
      site.run_for(20s);
      EXPECT_EQ(site.sequence, 2);
      site.assign_term(Epoch{other + 2});
      site.run_for(1s);
      EXPECT_EQ(site.sequence, other + 2);
    }
  }
}

}  // namespace
}  // namespace perch::node
