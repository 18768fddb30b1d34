#include "io/datapath/classifier.h"

#include <gmock/gmock.h>

#include "../forwarding/frames.h"
#include "../node/wiretap.h"
#include "wire/tagged_frame.h"
#include "wire/vxlan.h"

namespace perch::io {
namespace {

TEST(Classifier, AFloodInTransitIsToldFromEveryAddressOfItsCircuit) {
  constexpr Vni kCircuit{2};
  constexpr Ipv4Address kSwitch{9};
  config::Router router;
  router.customer.identity.mac = test::mac(1);
  router.customer.circuits = {{.vni = kCircuit, .switches = {{kSwitch, 4789}}}};
  for (int i = 0; i < 16; ++i)
    router.customer.circuits[0].addresses.push_back({*IpAddress::parse(fmt::format("10.0.{}.1", i)), 24});
  node::Wiretap network;
  node::Fabric fabric({"io", Incarnation{1}, {{1}, 7400}}, 9000, network, nullptr);
  Customer customer(Incarnation{1}, CustomerId{1}, fabric, nullptr);
  customer.attachment = Attachment(router);
  Classifier classifier;
  classifier.add(customer);

  const auto spared_by = [&](const char* destination) {
    const test::Sent packet = test::frame_of({{kCircuit, kSwitch}, test::mac(2), test::mac(1)},
                                             test::udp({"10.0.0.2", destination}));
    Buffer datagram(wire::kVxlanHeaderBytes);
    Writer out(datagram);
    wire::write_vxlan(out, kCircuit);
    append(datagram, packet.frame().bytes);
    return classifier.sender_of(datagram).value().mark.own_addresses;
  };
  EXPECT_THAT(spared_by("192.0.2.1"), testing::Contains(0x0a000f01));
  EXPECT_THAT(spared_by("10.0.15.1"), testing::Each(0));
}

TEST(Classifier, AFloodIsToldByTheTagsThatItsSenderCannotChoose) {
  config::Router router;
  router.customer.circuits = {
      {.vni = circuit_key(2)}, {.vni = circuit_key(3, 7)}, {.vni = circuit_key(3, 8, 20)}};
  node::Wiretap network;
  node::Fabric fabric({"io", Incarnation{1}, {{1}, 7400}}, 9000, network, nullptr);
  Customer customer(Incarnation{1}, CustomerId{1}, fabric, nullptr);
  customer.attachment = Attachment(router);
  Classifier classifier;
  classifier.add(customer);

  const auto sender_of = [&](CircuitKey tags) {
    Buffer datagram(wire::kVxlanHeaderBytes);
    Writer out(datagram);
    wire::write_vxlan(out, tags);
    append(datagram, wire::with_tags(test::frame_of({}, test::udp({"10.0.0.2", "192.0.2.1"})).bytes, tags));
    const runtime::Sender sender = classifier.sender_of(datagram).value();
    return std::pair(raw(sender.customer), CircuitKey{sender.mark.value});
  };
  EXPECT_EQ(sender_of(circuit_key(2, 5, 6)), std::pair(1U, circuit_key(2)));
  EXPECT_EQ(sender_of(circuit_key(3, 7, 6)), std::pair(1U, circuit_key(3, 7)));
  EXPECT_EQ(sender_of(circuit_key(3, 8, 20)), std::pair(1U, circuit_key(3, 8, 20)));
  EXPECT_EQ(sender_of(circuit_key(3, 8, 21)), std::pair(0U, circuit_key(3, 8, 21)));
  EXPECT_EQ(sender_of(circuit_key(3)), std::pair(0U, circuit_key(3, 4095))) << "and not the whole VNI";
  EXPECT_EQ(sender_of(circuit_key(4, 5)), std::pair(0U, circuit_key(4)));
}

}  // namespace
}  // namespace perch::io
