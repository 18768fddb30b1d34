// Where the sites' borders are joined: what the lab catches them at, and what it lets pass.

#include <gmock/gmock.h>

#include "../known_bug.h"
#include "lab/scenario/parse.h"
#include "lab/world/site_links.h"
#include "rig.h"

namespace perch::lab {
namespace {

using testing::HasSubstr;

// Site 0's member of a VPN in two sites. The tests speak for its borders and for the trunk.
class JoinedSites : public testing::Test {
 protected:
  JoinedSites() {
    for (size_t i = 0; i < 2 * kSwitchesPerSite; ++i)
      context.switches.push_back(std::make_shared<Switch>(LoadFraming::bundled, [](auto) {}));
    for (uint32_t border = 0; border < kBorders; ++border)
      context.reflectors.push_back(&reflectors.emplace_back(context, customers, 0, 0, border));
    customers[0] = &customer.emplace(context, plan.customer(0));
    const Table& table = customer->routes().table();
    const RouteRange far_routes = table.routes_of_member(Family::ipv4, 1);
    for (PeerIndex border = 0; border < kBorders; ++border) {
      send(border, {}, tcp::kSyn | tcp::kAck);
      far().on_session(now, border, true);
      for (RouteIndex each = far_routes.begin; each < far_routes.end; ++each) {
        if (table.import_policy().accepts(table.set_of(each).tag)) announce(border, route = each, 0);
      }
      Buffer ends;
      for (const Family family : kFamilies) encode_withdrawal(ends, Safi::vpn, family, {});
      send(border, ends);
    }
    EXPECT_EQ(far().differences(), 0);
    recorder.start(now);
    run_for(1s);
  }

  FarRoutes& far() { return *customer->far_routes(); }
  RouteState state() { return customer->routes().state_of(route); }

  tcp::Segment segment_of(PeerIndex border, Bytes payload, uint8_t flags = tcp::kAck) {
    const tcp::Segment segment{.header = {.sequence = next.at(border), .flags = flags}, .payload = payload};
    next.at(border) = segment.header.sequence + segment.length();
    return segment;
  }

  void send(PeerIndex border, Bytes payload, uint8_t flags = tcp::kAck) {
    far().on_segment(now, border, segment_of(border, payload, flags));
  }

  Destination destination_of(RouteIndex which) {
    return {customer->routes().table().prefix_of(which), label,
            distinguisher(distinguisher_number(namesake))};
  }

  Buffer announcement(PeerIndex border, RouteIndex which, Variant variant) {
    const Table& table = customer->routes().table();
    const Path path{table.imported(table.set_of(which), variant, table.prefix_of(which).length),
                    IpAddress::from(sandbox_address(namesake)),
                    {route_target(target_number(namesake))}};
    Buffer message;
    encode_announcement(
        message, Safi::vpn, path,
        Reflection{sandbox_address(namesake), border_address(0, border), border_address(1, border)},
        std::array{destination_of(which)});
    return message;
  }

  void announce(PeerIndex border, RouteIndex which, Variant variant) {
    send(border, announcement(border, which, variant));
  }

  void withdraw(PeerIndex border) {
    Buffer message;
    encode_withdrawal(message, Safi::vpn, Family::ipv4, std::array{destination_of(route)});
    send(border, message);
  }

  void run_for(Duration time) {
    for (const Time end = now + time; now < end;) far().on_acknowledged(now += 1s, 1);
  }

  std::string evidence() {
    far().finish(now);
    record = recorder.take();
    return evidence_in(record);
  }

  // From site 1's border A to ours.
  void send_between_sites(Bytes payload, uint8_t flags = tcp::kAck) {
    struct Sink final : tcp::SegmentSink {
      MutableBytes add_segment(const tcp::Tuple& /*tuple*/, size_t size) override {
        return bytes = Buffer(size);
      }
      Buffer bytes;
    } sink;
    const tcp::Tuple tuple{IpAddress::from(border_address(1, 0)), IpAddress::from(border_address(0, 0)), 179,
                           1234};
    tcp::send(tuple, segment_of(0, payload, flags).header, payload, "", sink);
    wire::IpPacket packet;
    packet.source = tuple.local;
    packet.destination = tuple.remote;
    packet.payload = sink.bytes;
    links->on_segment(now, packet);
  }

  void greet_for(Duration time) {
    const std::array<uint8_t, 1> hears_us{1};
    wire::IpPacket packet;
    packet.source = IpAddress::from(reflector_address(1, 0));
    packet.payload = hears_us;
    for (const Time end = now + time; now < end;) links->on_greeting(now += 1s, packet);
  }

  void join_sites() {
    links.emplace(context, 0, *customer);
    greet_for(20s);
    send_between_sites({}, tcp::kSyn);
    send_between_sites(announcement(0, route, 0));
  }

  const Plan plan{
      *parse_scenario("name: test\nfleet: {sites: 2, backbone: joined}\nbgp: {hold_s: 9}\nrun_s: 1\n"
                      "customers: [{group: a, routes: 50, span_sites: 2}]\n",
                      "test"),
      1};
  const CustomerPlan& namesake = plan.customer(1);
  const Underlay underlay = underlay_for(2);
  Recorder recorder{plan};
  ShardContext context{plan, underlay, recorder};
  std::vector<Customer*> customers{nullptr, nullptr};
  std::deque<BackboneReflector> reflectors;
  std::optional<Customer> customer;
  std::optional<SiteLinks> links;
  Time now = Time{} + 1h;
  std::array<tcp::Sequence, kBorders> next{};
  RouteIndex route = 0;
  uint32_t label = sandbox_label(namesake);
  Record record;
};

TEST_F(JoinedSites, EitherTheTrunkOrABorderMayBeFirst) {
  far().on_told(now, route, {1});
  EXPECT_EQ(state().variant, 0);
  for (const PeerIndex border : {0, 1}) announce(border, route, 1);
  for (const PeerIndex border : {0, 1}) announce(border, route, 2);
  EXPECT_EQ(state().variant, 2);
  run_for(2s);
  far().on_told(now, route, {2});
  run_for(20s);
  EXPECT_EQ(evidence(), "");
}

TEST_F(JoinedSites, ReadsAnUpdateWhosePartsComeOutOfOrderAndTwice) {
  const Buffer message = announcement(0, route, 1);
  const tcp::Segment first = segment_of(0, Bytes(message).first(30));
  far().on_segment(now, 0, segment_of(0, Bytes(message).subspan(30)));
  EXPECT_EQ(state().variant, 0);
  for (int i = 0; i < 2; ++i) far().on_segment(now, 0, first);
  EXPECT_EQ(state().variant, 1);
  announce(0, route, 2);
  EXPECT_EQ(state().variant, 2);
}

TEST_F(JoinedSites, CatchesAChangeThatOneBorderKeepsToItself) {
  far().on_told(now, route, {1});
  announce(0, route, 1);
  EXPECT_THAT(evidence(), HasSubstr("both borders should have sent it variant 1"));
}

TEST_F(JoinedSites, CatchesAWrongLabel) {
  far().on_told(now, route, {1});
  ++label;
  announce(0, route, 1);
  EXPECT_THAT(evidence(), HasSubstr("its borders sent"));
}

TEST_F(JoinedSites, CatchesALiveRouteThatIsWithdrawnForAMoment) {
  for (const PeerIndex border : {0, 1}) withdraw(border);
  for (const PeerIndex border : {0, 1}) announce(border, route, 0);
  run_for(20s);
  EXPECT_THAT(evidence(), HasSubstr("which its own site has not said"));
  EXPECT_EQ(record.total().backbone_updates, 1);
}

TEST_F(JoinedSites, OneBordersWithdrawalCountsOnlyIfTheRouteIsDead) {
  withdraw(0);
  EXPECT_FALSE(state().withdrawn);
  far().on_told(now, route, {.withdrawn = true});
  EXPECT_TRUE(state().withdrawn);
}

TEST_F(JoinedSites, ARouterNeedNotHearOfARouteThatIsBackUnchanged) {
  const Table& table = customer->routes().table();
  while (!table.import_policy().accepts(table.set_of(route).tag) ||
         !table.export_policy().accepts(table.set_of(route).tag))
    --route;
  Path path{table.exported(table.set_of(route), 0, table.prefix_of(route).length),
            circuit_address(Family::ipv4, kReflectors, End::sandbox)};
  std::ranges::replace(path.attributes.as_path, peer_as(kReflectors), kProviderAs);
  View& router = customer->peer(kReflectors).view();
  router.on_announced(now, path, std::array{destination_of(route)});
  for (const PeerIndex border : {0, 1}) withdraw(border);
  EXPECT_FALSE(router.holds_exactly(route));
  announce(0, route, 0);
  EXPECT_TRUE(router.holds_exactly(route));

  withdraw(0);
  router.on_announced(now, path, std::array{destination_of(route)});  // it was on its way
  announce(0, route, 0);
  EXPECT_TRUE(router.holds_exactly(route));
}

TEST_F(JoinedSites, ARouteThatHasOtherAttributesStillLeadsToItsSite) {
  const KnownBug bug("FL3", "it is taken for withdrawn");
  for (const PeerIndex border : {0, 1}) {
    Buffer message = announcement(border, route, 0);
    message.at(kBgpHeaderBytes + 7) ^= 1;  // its ORIGIN
    send(border, message);
  }
  EXPECT_FALSE(state().withdrawn) << "it is taken for withdrawn";
}

TEST_F(JoinedSites, AShortCutExplainsNoWithdrawal) {
  now += 40s;
  for (const PeerIndex border : {0, 1}) withdraw(border);
  run_for(20s);
  EXPECT_THAT(evidence(), HasSubstr("which its own site has not said"));
}

TEST_F(JoinedSites, ALongCutDoes) {
  now += 85s;
  for (const PeerIndex border : {0, 1}) withdraw(border);
  run_for(1s);
  for (const PeerIndex border : {0, 1}) announce(border, route, 0);
  run_for(20s);
  EXPECT_EQ(evidence(), "");
  EXPECT_EQ(record.total().mesh_withdrawals, 1);
  EXPECT_EQ(record.total().longest_stale, 86s);
}

TEST_F(JoinedSites, CountsTheEndOfASessionBetweenSites) {
  join_sites();
  greet_for(2s);
  send_between_sites({}, tcp::kRst);
  EXPECT_THAT(evidence(), HasSubstr("the session from site-1's border"));
}

TEST_F(JoinedSites, ButNotOneThatACutExplains) {
  join_sites();
  now += 30s;
  greet_for(2s);
  send_between_sites({}, tcp::kRst);
  EXPECT_EQ(recorder.take().total().session_resets, 0);
}

}  // namespace
}  // namespace perch::lab
