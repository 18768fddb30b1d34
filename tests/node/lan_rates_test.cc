// What the hosts on one circuit can make a gate do.

#include <gtest/gtest.h>

#include "../forwarding/frames.h"
#include "gate_and_host.h"
#include "wire/vxlan.h"

namespace perch::node {
namespace {

constexpr wire::Port kLan{Vni{2}, {9}};

size_t count_sent(GateAndHost& site, const Buffer& part) {
  site.gate.node->poll();
  return std::ranges::count_if(site.gate.network.sent, [&](const Wiretap::Sent& sent) {
    return !std::ranges::search(sent.bytes, part).empty();
  });
}

void offer(const GateAndHost& site, const test::Sent& frame) {
  Buffer datagram(wire::kVxlanHeaderBytes);
  Writer out(datagram);
  wire::write_vxlan(out, kLan.vni);
  append(datagram, frame.bytes);
  site.gate.deliver(datagram, {kLan.via, 4789}, runtime::Socket::outside);
}

TEST(Gate, PassesArpAndDhcpBesideAMulticastStream) {
  GateAndHost site(/*host_owns=*/true);
  for (int round = 0; round < 20; ++round) site.run_round();
  const wire::Hop to_all{kLan, test::mac(0x99), MacAddress::broadcast()};
  for (int i = 0; i < 10'000; ++i)
    offer(site, test::frame_of(to_all, test::udp({"192.0.2.2", "239.1.1.1", 5004})));
  for (const test::Sent& request :
       {test::arp(to_all, wire::ArpOperation::request, test::ip("192.0.2.2"), test::ip("192.0.2.1")),
        test::frame_of(to_all, test::udp({"0.0.0.0", "255.255.255.255", 67}))}) {
    offer(site, request);
    EXPECT_EQ(count_sent(site, request.bytes), 1);
  }
}

TEST(Gate, PacesTheCopiesOfAUnicastFrameWhoseSwitchIsUnknown) {
  constexpr uint16_t kFrames = 30;
  constexpr uint32_t kSwitches = 256;
  GateAndHost site(/*host_owns=*/true, [](config::Router& router) {
    router.site.forwarding = config::Forwarding::host;
    for (uint32_t number = 1; number < kSwitches; ++number)
      router.customer.circuits[0].switches.push_back({{100 + number}, 4789});
  });
  for (int round = 0; round < 20; ++round) site.run_round();
  for (uint16_t number = 0; number < kFrames; ++number) {
    const Buffer frame = test::frame_of({kLan, MacAddress{{2}}, test::mac(0x77)},
                                        test::udp({"192.0.2.1", "192.0.2.2", 68, number}))
                             .bytes;
    Buffer record(wire::RecordHeader::kBytes + frame.size());
    Writer out(record);
    Writer(wire::write(out, {wire::RecordKind::frame, GateAndHost::kCustomer, Epoch{2}, {kLan.vni}},
                       frame.size()))
        .bytes(frame);
    site.gate.deliver(site.gate.bundle_from(GateAndHost::kHost.incarnation, record));
  }
  const Buffer client = copy_of(test::mac(0x77).octets);
  EXPECT_LT(count_sent(site, client), 10 * kSwitches);
  size_t copies = 0;
  for (int step = 0; step < 50; ++step) {
    site.gate.network.time += 1ms;
    copies = count_sent(site, client);
  }
  EXPECT_EQ(copies, kFrames * kSwitches);
}

}  // namespace
}  // namespace perch::node
