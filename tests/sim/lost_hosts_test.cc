// A customer loses its owner and its shadow together, and its routers are slow to come back. Its last routes
// are at its gate, whoever forwards.

#include "../known_bug.h"
#include "fib/stream.h"
#include "seats_fixture.h"
#include "wire/arp.h"
#include "wire/icmp.h"
#include "wire/ip_frame.h"
#include "wire/mpls.h"
#include "wire/neighbour_reply.h"
#include "wire/udp.h"
#include "wire/vxlan.h"

namespace perch::sim {
namespace {

class LostHosts : public SeatsTest {
 protected:
  explicit LostHosts(std::string forwarding = "host")
      : SeatsTest({.name = "c"}, {.io_nodes = 3, .hosts = 5}, {.pps = 1000, .size_bytes = 128},
                  std::move(forwarding)) {}

  void SetUp() override {
    start_customers();
    timeline.run_for(2s);
  }

  // No session can open afterwards.
  void kill_both_hosts() {
    const std::array hosts{&holder_of("owner"), &holder_of("shadow")};
    for (Machine* host : hosts) lose_power ? host->power_off() : host->kill();
    if (lost_with_them != nullptr) lost_with_them->kill();
    for (Machine* host : restarted_with_them) {
      host->kill();
      host->start();
    }
    underlay.set_filter([](Ipv4Address /*from*/, const Datagram& datagram) {
      bool has_segment = false;
      if (datagram.peer.port != kFabricPort) return false;
      for_each_record(datagram.bytes, [&](const wire::FabricHeader& /*header*/, const wire::Record& record) {
        has_segment |= wire::is_segment(record.header.kind);
      });
      return has_segment;
    });
  }

  // Whether most of a second's packets leave the site, that long after the crash.
  bool forwards_after_losing_both_hosts(Duration wait = 2s) {
    kill_both_hosts();
    return forwards_after(wait);
  }

  bool forwards_after(Duration wait) {
    timeline.run_for(wait);
    return packets_in_a_second() > 900;
  }

  int packets_in_a_second(std::optional<Vni> only_on = {}) {
    int packets = 0;
    for (Machine* gate : site.io_nodes()) {
      gate->set_tap(
          [&](const Machine& /*gate*/, runtime::Socket socket, bool sent, const Datagram& datagram) {
            if (socket != runtime::Socket::outside || !sent) return;
            std::ignore = wire::for_each_frame(datagram.bytes, [&](Vni vni, Bytes frame) {
              if (only_on && vni != only_on) return;
              const auto packet = wire::parse_ip(wire::parse_ethernet(frame).value());
              packets += packet && packet->protocol == wire::Protocol::udp && frame.size() > 128 ? 1 : 0;
            });
          });
    }
    timeline.run_for(1s);
    for (Machine* gate : site.io_nodes()) gate->set_tap({});
    return packets;
  }

  Site::Machines other_hosts() {
    Site::Machines others = site.hosts();
    for (const char* seat : {"owner", "shadow"}) std::erase(others, &holder_of(seat));
    return others;
  }

  Site::Machines restarted_with_them;
  Machine* lost_with_them = nullptr;
  bool lose_power = false;
};

TEST_F(LostHosts, LeaveTheLastRoutesForwarding) { EXPECT_TRUE(forwards_after_losing_both_hosts()); }

TEST_F(LostHosts, LeaveTheLastRoutesForwardingThoughTheyFallSilent) {
  lose_power = true;
  EXPECT_TRUE(forwards_after_losing_both_hosts(6s));
}

TEST_F(LostHosts, ThatFallSilentLeaveNoGap) {
  lose_power = true;
  EXPECT_TRUE(forwards_after_losing_both_hosts(500ms));
}

TEST_F(LostHosts, LeaveTheLastRoutesForwardingAfterAMove) {
  const std::string to = spare(site.hosts()).name();
  call("POST", customer + "/move", {{"to", to}});
  ASSERT_TRUE(becomes(customer, "/owner", to));
  timeline.run_for(20s);
  EXPECT_TRUE(forwards_after_losing_both_hosts());
}

TEST_F(LostHosts, LeaveTheLastRoutesForwardingAfterAnElection) {
  const std::string leader = get("status")["leader"];
  (*std::ranges::find(site.all(), leader, &Machine::name))->kill();
  timeline.run_for(20s);
  EXPECT_TRUE(forwards_after_losing_both_hosts());
}

TEST_F(LostHosts, LeaveTheLastRoutesForwardingAfterTheOthersHaveRestarted) {
  for (Machine* host : other_hosts()) {
    host->kill();
    host->start();
  }
  timeline.run_for(20s);
  EXPECT_TRUE(forwards_after_losing_both_hosts());
}

TEST_F(LostHosts, LeaveTheLastRoutesForwardingThoughTheyTakeTheLeaderWithThem) {
  const std::string leader = get("status")["leader"];
  lost_with_them = *std::ranges::find(site.all(), leader, &Machine::name);
  EXPECT_TRUE(forwards_after_losing_both_hosts(10s));
}

TEST_F(LostHosts, AndAllOthersLeaveTheLastRoutesForwarding) {
  restarted_with_them = other_hosts();
  EXPECT_TRUE(forwards_after_losing_both_hosts());
}

class LostHostsOfAGatesTable : public LostHosts {
 protected:
  LostHostsOfAGatesTable() : LostHosts("gate") {}

  // In place of the filter on the fabric, which makes the owner's link look lossy.
  void block_sessions_at_the_switches(
      std::optional<Vni> only_on = {},
      const std::function<bool(Ipv4Address, const wire::Record&)>& is_lost_too = {}) {
    underlay.set_filter([only_on, is_lost_too](Ipv4Address from, const Datagram& datagram) {
      bool has_segment = false;
      if (datagram.peer.port == kFabricPort) {
        bool is_lost = false;
        for_each_record(datagram.bytes,
                        [&](const wire::FabricHeader& /*header*/, const wire::Record& record) {
                          is_lost |= is_lost_too && is_lost_too(from, record);
                        });
        return is_lost;
      }
      std::ignore = wire::for_each_frame(datagram.bytes, [&](Vni vni, Bytes frame) {
        if (only_on && vni != only_on) return;
        const auto packet = wire::parse_ip(wire::parse_ethernet(frame).value());
        has_segment |= packet && packet->protocol == wire::Protocol::tcp;
      });
      return has_segment;
    });
  }
};

TEST_F(LostHostsOfAGatesTable, LeaveTheLastRoutesForwardingUntilTheReplacementStarts) {
  lose_power = true;
  EXPECT_TRUE(forwards_after_losing_both_hosts(500ms));
}

TEST_F(LostHostsOfAGatesTable, AndAllOthersLeaveTheLastRoutesForwarding) {
  restarted_with_them = other_hosts();
  EXPECT_TRUE(forwards_after_losing_both_hosts());
}

TEST_F(LostHostsOfAGatesTable, LeaveTheLastRoutesForwardingWhenTheReplacementsAreLostToo) {
  kill_both_hosts();
  block_sessions_at_the_switches();
  timeline.run_for(6s);
  EXPECT_TRUE(forwards_after_losing_both_hosts(6s));
}

TEST_F(LostHostsOfAGatesTable, LeaveTheLastRoutesForwardingThroughADrainOfGateAndStandby) {
  const Json nodes{holder_of("gate").name(), holder_of("standby").name()};
  const std::string next_gate = spare(site.io_nodes()).name();
  kill_both_hosts();
  block_sessions_at_the_switches();
  timeline.run_for(1s);
  call("POST", "drain", {{"nodes", nodes}});
  EXPECT_TRUE(forwards_after(2s));
  underlay.set_filter({});
  EXPECT_TRUE(becomes(customer, "/gate", next_gate));
}

TEST_F(LostHostsOfAGatesTable, LeaveNoRoutesBeyondTheirDeadline) {
  kill_both_hosts();
  block_sessions_at_the_switches();
  EXPECT_TRUE(forwards_after(30s));
  EXPECT_FALSE(forwards_after(87s));
}

TEST_F(LostHostsOfAGatesTable, LeaveTheLastRoutesWithTheStandbyToo) {
  kill_both_hosts();
  block_sessions_at_the_switches();
  timeline.run_for(6s);
  holder_of("gate").power_off();
  EXPECT_TRUE(forwards_after(500ms));
}

TEST_F(LostHostsOfAGatesTable, LeaveTheLastRoutesForwardingThoughTheStandbyIsLostToo) {
  const KnownBug bug("KN89", "forwards_after");
  holder_of("standby").power_off();
  for (Machine* host : site.hosts()) host->power_off();
  EXPECT_TRUE(forwards_after(2s));
}

// The third I/O node has never had the customer's table.
class LastRoutes : public LostHostsOfAGatesTable {
 protected:
  void SetUp() override {
    LostHostsOfAGatesTable::SetUp();
    kill_both_hosts();
    block_sessions_at_the_switches();
    timeline.run_for(6s);
    third = spare(site.io_nodes()).name();
  }

  // Returns their header.
  wire::IpHeader expect_large_packets_to_be_fragmented_or_refused();

  std::string third;
};

TEST_F(LastRoutes, PassToANewStandby) {
  call("POST", "drain", {{"nodes", {holder_of("standby").name()}}});
  ASSERT_TRUE(becomes(customer, "/standby", third));
  ASSERT_TRUE(becomes(customer, "/protected", true));
  holder_of("gate").power_off();
  EXPECT_TRUE(forwards_after(200ms));
}

TEST_F(LastRoutes, PassToANewGate) {
  call("POST", customer + "/move", {{"to", third}});
  EXPECT_GT(packets_in_a_second(), 950);
  ASSERT_TRUE(becomes(customer, "/gate", third));
  EXPECT_TRUE(forwards_after(0s));
}

TEST_F(LastRoutes, OutliveEveryNodeThatHadThem) {
  for (int failovers = 0; failovers < 4; ++failovers) {
    ASSERT_TRUE(becomes(customer, "/protected", true));
    Machine& gate = holder_of("gate");
    gate.kill();
    EXPECT_TRUE(forwards_after(200ms)) << failovers;
    gate.start();
    timeline.run_for(3s);
  }
}

TEST_F(LastRoutes, MustReachTheStandbyBeforeTheCustomerIsProtected) {
  const Ipv4Address gate = holder_of("gate").address();
  block_sessions_at_the_switches({}, [gate](Ipv4Address from, const wire::Record& record) {
    return from == gate && record.header.kind == wire::RecordKind::table &&
           std::holds_alternative<fib::Page>(load<fib::Message>(record.payload).value().body);
  });
  call("POST", "drain", {{"nodes", {holder_of("standby").name()}}});
  ASSERT_TRUE(becomes(customer, "/standby", third));
  EXPECT_FALSE(becomes(customer, "/protected", true));
}

wire::IpHeader LastRoutes::expect_large_packets_to_be_fragmented_or_refused() {
  constexpr size_t kPayloadBytes = 8000;
  const Json circuit = lab_config()["circuits"][0];
  const Vni vni{circuit["vni"].get<uint32_t>()};
  Machine& gate = holder_of("gate");
  std::optional<wire::IpHeader> header;  // of a packet that a last route has taken to that circuit
  MacAddress own;
  size_t fragmented_bytes = 0;
  std::vector<wire::IcmpKind> errors;
  gate.set_tap([&](const Machine& /*gate*/, runtime::Socket socket, bool sent, const Datagram& datagram) {
    if (socket != runtime::Socket::outside || !sent) return;
    std::ignore = wire::for_each_frame(datagram.bytes, [&](Vni on, Bytes frame) {
      const wire::EthernetFrame ethernet = wire::parse_ethernet(frame).value();
      const auto packet = wire::parse_ip(ethernet);
      if (on != vni || !packet || packet->family() != Family::ipv4) return;
      if (packet->protocol == wire::Protocol::icmp) errors.push_back(wire::parse_icmp(*packet).value().kind);
      if (packet->protocol == wire::Protocol{253}) fragmented_bytes += packet->payload.size();
      if (packet->protocol != wire::Protocol::udp || header) return;
      header = {packet->source, packet->destination, wire::Protocol{253}};
      own = ethernet.source;
    });
  });
  EXPECT_TRUE(timeline.run_until(1s, [&] { return header.has_value(); }));
  for (const uint16_t fragmentation : {uint16_t{0}, wire::kDontFragment}) {
    header.value().fragmentation = fragmentation;
    Buffer datagram(wire::kVxlanHeaderBytes + wire::kEthernetHeaderBytes + wire::kIpv4HeaderBytes +
                    kPayloadBytes);
    Writer out(datagram);
    wire::write_vxlan(out, vni);
    wire::write_ethernet(out, {own, {{2, 0x77, 0, 0, 0, 2}}, wire::EtherType::ipv4});
    wire::write_ip(out, *header, kPayloadBytes);
    underlay.send({switch_address(lab::SwitchRole::customers), kOutsidePort},
                  {{gate.address(), kOutsidePort}, datagram});
  }
  timeline.run_for(5s);
  gate.set_tap({});
  EXPECT_EQ(fragmented_bytes, kPayloadBytes);
  EXPECT_EQ(errors, std::vector{wire::kTooBig.ipv4});
  return *header;
}

TEST_F(LastRoutes, CarryLargePacketsWithNoHostToo) {
  for (Machine* host : site.hosts()) {
    if (host->is_up()) host->kill();
  }
  expect_large_packets_to_be_fragmented_or_refused();
}

TEST_F(LostHostsOfAGatesTable, LeaveItToTheGateToRefuseALargePacketFromTheBackbone) {
  constexpr size_t kPayloadBytes = 8000;
  Machine& gate = holder_of("gate");
  for (Machine* host : site.hosts()) host->kill();
  timeline.run_for(1s);
  Buffer large;  // as the first IPv4 packet from the backbone
  Endpoint its_switch;
  std::optional<IpAddress> remote;  // to which there is a route
  wire::IpHeader sender;
  std::vector<std::pair<IpAddress, uint32_t>> errors;
  gate.set_tap([&](const Machine& /*gate*/, runtime::Socket socket, bool sent, const Datagram& datagram) {
    if (socket != runtime::Socket::outside) return;
    std::ignore = wire::for_each_frame(datagram.bytes, [&](Vni on, Bytes frame) {
      const wire::EthernetFrame ethernet = wire::parse_ethernet(frame).value();
      const auto tunnel = wire::parse_ip(ethernet);
      const auto udp =
          tunnel && tunnel->protocol == wire::Protocol::udp ? wire::parse_udp(tunnel->payload) : std::nullopt;
      if (!udp || udp->destination_port != wire::kMplsInUdpPort) return;
      const auto mpls = wire::parse_mpls(udp->payload).value();
      const wire::IpPacket packet = wire::parse_ip(mpls.payload).value();
      if (const auto error = wire::parse_icmp(packet); sent && error && error->kind == wire::kTooBig.ipv4)
        errors.emplace_back(packet.destination, error->parameter);
      if (packet.family() != Family::ipv4) return;
      if (sent) remote = packet.destination;
      if (sent || !remote || !large.empty()) return;
      sender = {*remote, packet.destination, wire::Protocol{253}};
      its_switch = datagram.peer;
      large.resize(wire::kVxlanHeaderBytes + wire::kEthernetHeaderBytes + wire::kMplsInUdpBytes +
                   wire::kIpv4HeaderBytes + kPayloadBytes);
      Writer out(large);
      wire::write_vxlan(out, on);
      wire::write_ethernet(out, {ethernet.destination, ethernet.source, wire::EtherType::ipv4});
      wire::write_mpls_in_udp(out, {tunnel->source.v4(), tunnel->destination.v4(), 0, {mpls.label, 255}},
                              wire::kIpv4HeaderBytes + kPayloadBytes);
      wire::write_ip(out, sender, kPayloadBytes);
    });
  });
  EXPECT_TRUE(timeline.run_until(1s, [&] { return !large.empty(); }));
  underlay.send(its_switch, {{gate.address(), kOutsidePort}, large});
  timeline.run_for(1s);
  gate.set_tap({});
  ASSERT_EQ(errors.size(), 1u);
  EXPECT_EQ(errors[0], std::pair(sender.source, 1500U));
}

TEST_F(LastRoutes, CarryThePacketsThatMustBeFragmentedOrRefused) {
  const wire::IpHeader header = expect_large_packets_to_be_fragmented_or_refused();
  const Json trace =
      get(fmt::format("{}/show/trace?source={}&destination={}", customer, header.source, header.destination));
  EXPECT_EQ(trace.value("verdict", ""), "forwarded") << trace;
}

TEST_F(LastRoutes, KeepTheirDeadlineAtANewGate) {
  timeline.run_for(40s);
  call("POST", customer + "/move", {{"to", third}});
  ASSERT_TRUE(becomes(customer, "/gate", third));
  for (Machine* host : site.hosts()) {
    if (host->is_up()) host->kill();
  }
  EXPECT_TRUE(forwards_after(50s));
  EXPECT_FALSE(forwards_after(15s));
}

TEST_F(LostHostsOfAGatesTable, LeaveTheirStationsToTheReplacement) {
  constexpr uint8_t kStations = 60;  // several pages of them
  const Json circuit = lab_config()["circuits"][0];
  const Ipv4Address sandbox = Prefix::parse(circuit["addresses"][0].get<std::string>()).value().address.v4();
  const Endpoint gate{holder_of("gate").address(), kOutsidePort};
  for (uint8_t i = 0; i < kStations; ++i) {
    Buffer datagram(wire::kVxlanHeaderBytes + wire::kArpFrameBytes);
    Writer out(datagram);
    wire::write_vxlan(out, Vni{circuit["vni"].get<uint32_t>()});
    wire::write_arp_frame(
        out, MacAddress::broadcast(),
        {wire::ArpOperation::request, {{2, 0x77, 0, 0, 0, i}}, {sandbox.value + 100 + i}, {}, sandbox});
    underlay.send({switch_address(lab::SwitchRole::customers), kOutsidePort}, {gate, datagram});
    timeline.run_for(10ms);
  }
  const auto stations = [&] {
    const Json page = get(customer + "/show/neighbours");
    return std::ranges::count_if(page.at("neighbours"), [](const Json& each) {
      return each.dump().find("\"02:77:00:00:00:") != std::string::npos;
    });
  };
  ASSERT_EQ(stations(), kStations);
  kill_both_hosts();
  underlay.set_filter({});
  timeline.run_for(3s);
  EXPECT_EQ(stations(), kStations);
}

TEST_F(LostHostsOfAGatesTable, LeaveItToTheGateToFindANewStation) {
  const Json circuit = lab_config()["circuits"][0];
  const Vni vni{circuit["vni"].get<uint32_t>()};
  const Ipv4Address sandbox = Prefix::parse(circuit["addresses"][0].get<std::string>()).value().address.v4();
  const Ipv4Address station{sandbox.value + 100};
  const MacAddress its_mac{{2, 0x77, 0, 0, 0, 1}};
  Machine& gate = holder_of("gate");
  const auto send = [&](size_t size, const auto& write) {
    Buffer datagram(wire::kVxlanHeaderBytes + size);
    Writer out(datagram);
    wire::write_vxlan(out, vni);
    write(out);
    underlay.send({switch_address(lab::SwitchRole::customers), kOutsidePort},
                  {{gate.address(), kOutsidePort}, datagram});
  };
  MacAddress own;
  bool was_asked = false;
  int arrivals = 0;
  gate.set_tap([&](const Machine& /*gate*/, runtime::Socket socket, bool sent, const Datagram& datagram) {
    if (socket != runtime::Socket::outside || !sent) return;
    std::ignore = wire::for_each_frame(datagram.bytes, [&](Vni on, Bytes frame) {
      const wire::EthernetFrame ethernet = wire::parse_ethernet(frame).value();
      if (on == vni && ethernet.type == wire::EtherType::ipv4) own = ethernet.source;
      was_asked |= wire::target_of_request(ethernet) == IpAddress::from(station);
      arrivals += ethernet.destination == its_mac ? 1 : 0;
    });
  });
  for (Machine* host : site.hosts()) host->kill();
  timeline.run_for(2s);
  for (int packets = 0; packets < 10; ++packets) {
    send(wire::kEthernetHeaderBytes + wire::kIpv4HeaderBytes + wire::kUdpHeaderBytes, [&](Writer& out) {
      wire::write_ethernet(out, {own, {{2, 0x77, 0, 0, 0, 2}}, wire::EtherType::ipv4});
      wire::write_ip(out,
                     {IpAddress::from({station.value + 1}), IpAddress::from(station), wire::Protocol::udp},
                     wire::kUdpHeaderBytes);
    });
    timeline.run_for(10ms);
    if (std::exchange(was_asked, false)) {
      send(wire::kArpFrameBytes, [&](Writer& out) {
        wire::write_arp_frame(out, own, {wire::ArpOperation::reply, its_mac, station, own, sandbox});
      });
    }
    timeline.run_for(10ms);
  }
  gate.set_tap({});
  EXPECT_EQ(arrivals, 9);
}

// One router opens no session with the replacement, which waits 75 s for it. Only the gate has its routes.
class LostHostsAndRouter : public LostHostsOfAGatesTable {
 protected:
  void lose_them() {
    kill_both_hosts();
    block_sessions_at_the_switches(circuit_);
  }

  int packets_to_the_router() { return packets_in_a_second(circuit_); }

  void expect_that_the_change_ends_its_routes() {
    lose_them();
    timeline.run_for(6s);
    ASSERT_GT(packets_to_the_router(), 0);
    apply(changed);
    timeline.run_for(200ms);
    EXPECT_EQ(packets_to_the_router(), 0);
    EXPECT_TRUE(becomes(customer, "/forwarding", "gate"));
    holder_of("gate").kill();
    EXPECT_EQ(packets_to_the_router(), 0);
  }

  Json changed = lab_config();

 private:
  Vni circuit_{changed["circuits"][0]["vni"].get<uint32_t>()};
};

TEST_F(LostHostsAndRouter, LeaveNoRoutesOfARemovedNeighbour) {
  changed["neighbours"].erase(0);
  expect_that_the_change_ends_its_routes();
}

TEST_F(LostHostsAndRouter, LeaveNoRoutesThatANewImportPolicyRejects) {
  changed["policies"][0]["terms"] = Json::array({{{"action", "reject"}}});
  expect_that_the_change_ends_its_routes();
}

TEST_F(LostHostsAndRouter, LeaveNoRoutesThatWereForbiddenWhileNoHostRan) {
  const Site::Machines others = other_hosts();
  for (Machine* host : others) host->kill();
  lose_them();
  changed["neighbours"][0]["shutdown"] = true;
  changed["neighbours"][1]["md5_password"] = "so that the replacement waits for this one";
  ASSERT_GT(packets_to_the_router(), 0);
  apply(changed);
  timeline.run_for(200ms);
  EXPECT_EQ(packets_to_the_router(), 0);
  EXPECT_GT(packets_in_a_second(), 100);
  for (Machine* host : others) host->start();
  ASSERT_TRUE(becomes(customer, "/state", "recovering"));
  EXPECT_EQ(packets_to_the_router(), 0);
}

TEST_F(LostHostsAndRouter, ThatReturnPutBackWhatTheGateRemovedMeanwhile) {
  for (Machine* host : site.hosts()) host->pause();
  changed["neighbours"][0]["shutdown"] = true;
  apply(changed);
  timeline.run_for(1700ms);
  EXPECT_EQ(packets_to_the_router(), 0);
  apply(lab_config());
  for (Machine* host : site.hosts()) host->resume();
  ASSERT_TRUE(settles());
  EXPECT_TRUE(becomes(customer, "/forwarding", "gate"));
  EXPECT_GT(packets_to_the_router(), 0);
}

TEST_F(LostHostsAndRouter, LeaveTheLastRoutesThroughChangesThatForbidNoneOfThem) {
  changed["neighbours"][1]["allowas_in"] = 1;
  ASSERT_TRUE(becomes(customer, "/revision_in_effect", apply(changed)));
  lose_them();
  timeline.run_for(6s);
  changed["static_routes"].push_back({{"prefix", "10.250.0.0/24"}});
  changed["vpn"]["import_targets"].push_back("64500:77777");
  apply(changed);
  timeline.run_for(1s);
  EXPECT_GT(packets_to_the_router(), 0);
}

TEST_F(LostHostsAndRouter, LeaveTheLastRoutesWhenAnotherRouterIsDisabled) {
  lose_them();
  timeline.run_for(6s);
  changed["neighbours"][1]["shutdown"] = true;
  apply(changed);
  timeline.run_for(1s);
  EXPECT_GT(packets_to_the_router(), 0);
}

TEST_F(LostHostsAndRouter, LeaveOnlyLiveRoutesAfterEndOfRibWhichTheDeadlineSpares) {
  lose_them();
  timeline.run_for(70s);
  EXPECT_GT(packets_to_the_router(), 0);
  timeline.run_for(5s);
  EXPECT_EQ(packets_to_the_router(), 0);
  timeline.run_for(34s);
  ASSERT_EQ(get(customer)["state"], "recovering");

  // Hosts would hide the loss of the table.
  for (Machine* host : site.hosts()) {
    if (host->is_up()) host->kill();
  }
  timeline.run_for(2s);
  EXPECT_GT(packets_in_a_second(), 100);
}

}  // namespace
}  // namespace perch::sim
