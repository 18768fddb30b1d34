// Packets follow a station to its new switch or MAC, however it shows that it has moved.

#include <gmock/gmock.h>

#include "edge.h"

namespace perch::test {
namespace {

constexpr MacAddress kStation = mac(0x51);
constexpr std::array kAddresses{"198.51.100.50", "198.51.100.80", "2001:db8:b::50"};
constexpr wire::Port kNewPort{kEast, kOtherSwitch};

Sent forward_to(Edge& edge, const char* address) {
  const char* from = ip(address).family == Family::ipv4 ? "10.1.0.1" : "2001:db8:100::1";
  return edge.send(kWest, udp({from, address})).at(0);
}

void add_station(Edge& edge) {
  for (const char* address : kAddresses) {
    edge.stations[ip(address)] = {kStation};
    ASSERT_EQ(forward_to(edge, address).port.via, kSwitch);
  }
}

Sent nd_from(const MacAddress& sender, const wire::NdMessage& message, const IpAddress& group) {
  Capture out;
  wire::add_nd_frame(out, {kNewPort, sender, wire::multicast_mac(group)}, ip("fe80::50"), group, message);
  return out.take().front();
}

Sent gratuitous_arp(const MacAddress& sender) {
  return arp({kNewPort, sender, MacAddress::broadcast()}, wire::ArpOperation::request, ip(kAddresses[0]),
             ip(kAddresses[0]));
}

Sent unsolicited_advertisement(const MacAddress& sender) {
  return nd_from(sender, {wire::NdType::advertisement, wire::kNdOverride, ip(kAddresses[2]), sender},
                 wire::kAllNodes);
}

std::map<std::string, Sent> first_frames_after_a_move() {
  const wire::Hop to_us{kNewPort, kStation, kOurMac};
  const wire::Hop to_all{kNewPort, kStation, MacAddress::broadcast()};
  const Buffer vrrp =
      packet_of({ip("198.51.100.52"), ip("224.0.0.18"), wire::Protocol{112}, 255}, Buffer(20));
  const IpAddress ours = ip("2001:db8:b::1");
  return {
      {"data", frame_of(to_us, udp({"10.2.0.1", "10.1.0.1"}))},
      {"ping", frame_of(to_us, icmp(kAddresses[0], "198.51.100.1", wire::kEchoRequest))},
      {"flooded unicast", frame_of({kNewPort, kStation, mac(0x52)}, udp({kAddresses[0], "198.51.100.52"}))},
      {"gratuitous ARP", gratuitous_arp(kStation)},
      {"ARP probe", arp(to_all, wire::ArpOperation::request, ip("0.0.0.0"), ip(kAddresses[0]))},
      {"unsolicited NA", unsolicited_advertisement(kStation)},
      {"NS", nd_from(kStation, {wire::NdType::solicitation, 0, ours, kStation}, wire::solicited_node(ours))},
      {"RARP", frame_of(to_all, wire::EtherType{0x8035}, Buffer(46))},
      {"VRRP", frame_of({kNewPort, kStation, {{1, 0, 0x5e, 0, 0, 18}}}, vrrp)},
  };
}

TEST(MovedStation, IsFollowedWithAllItsAddressesFromItsFirstFrame) {
  for (const auto& [name, frame] : first_frames_after_a_move()) {
    Edge edge;
    add_station(edge);
    edge.send(kEast, udp({"10.2.0.1", "10.1.0.1"}));  // a busier station's frame comes first
    edge.send(frame);
    for (const char* address : kAddresses)
      EXPECT_EQ(forward_to(edge, address).port.via, kOtherSwitch) << name << ", " << address;
  }
}

TEST(MovedStation, IsFollowedFromOneAnnouncementAmongManyBusyStations) {
  Edge edge;
  add_station(edge);
  for (uint16_t n = 0; n < 1000; ++n) {
    const MacAddress other{{2, 0, 0, 1, static_cast<uint8_t>(n >> 8), static_cast<uint8_t>(n)}};
    edge.send(frame_of({{kEast, kSwitch}, other, kOurMac}, udp({"10.2.0.1", "10.1.0.1"})));
  }
  edge.send(first_frames_after_a_move().at("RARP"));
  EXPECT_EQ(forward_to(edge, kAddresses[1]).port.via, kOtherSwitch);
}

TEST(MovedStation, WithANewMacIsAskedForTheAddressesThatItDidNotAnnounce) {
  const MacAddress successor = mac(0x52);
  for (const Sent& frame : {gratuitous_arp(successor), unsolicited_advertisement(successor)}) {
    Edge edge;
    add_station(edge);
    for (const char* address : kAddresses) edge.stations[ip(address)] = {successor, kOtherSwitch};
    edge.send(frame);
    for (const char* address : kAddresses)
      EXPECT_EQ(forward_to(edge, address).ethernet().destination, successor) << address;
  }
}

TEST(MovedStation, ThatSaysNothingIsFoundWithinTheReachableTime) {
  Edge edge;
  add_station(edge);
  for (const char* address : kAddresses) edge.stations[ip(address)].via = kOtherSwitch;
  edge.run_for(34s);
  for (const char* address : kAddresses)
    EXPECT_EQ(forward_to(edge, address).port.via, kOtherSwitch) << address;
}

}  // namespace
}  // namespace perch::test
