#include "io/datapath/classifier.h"

#include <gmock/gmock.h>

#include "../forwarding/frames.h"
#include "../node/wiretap.h"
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

}  // namespace
}  // namespace perch::io
