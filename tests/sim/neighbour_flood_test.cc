// A host on a customer's LAN floods the sandbox, with the address of the customer's router for its source.

#include "seats_fixture.h"
#include "tcp/segment.h"
#include "wire/bfd.h"
#include "wire/frame_queue.h"
#include "wire/vxlan.h"

namespace perch::sim {
namespace {

constexpr uint32_t kControlPps = 500;
constexpr int kFloodPerMs = 10;
const IpAddress kStranger = IpAddress::from(Ipv4Address{0x0a630001});
const IpAddress kRoutersOther = IpAddress::from(Ipv4Address{0x0a630002});

Buffer datagram_of(const wire::Frame& frame) {
  Buffer datagram(wire::kVxlanHeaderBytes);
  Writer out(datagram);
  wire::write_vxlan(out, frame.port.vni);
  append(datagram, frame.bytes);
  return datagram;
}

class NeighbourFlood : public SeatsTest, public testing::WithParamInterface<std::string> {
 protected:
  NeighbourFlood() : SeatsTest({.name = "c", .sessions = {3, 3}, .bfd = 1, .hold_s = 3}) {}

  void SetUp() override {
    start_customers();
    Json config = lab_config();
    config["limits"]["control_pps"] = kControlPps;
    apply(config);
    Machine& gate = holder_of("gate");
    gate.set_tap(std::bind_front(&NeighbourFlood::imitate_router, this));
    timeline.run_for(3s);
    gate.set_tap({});
    ASSERT_FALSE(datagram_.empty());
  }

  // To every I/O node, so that a new gate meets the flood before it has heard from the owner.
  void flood() {
    for (const Machine* node : site.io_nodes()) {
      for (int i = 0; i < kFloodPerMs; ++i)
        underlay.send({switch_address(lab::SwitchRole::customers), kOutsidePort},
                      {{node->address(), kOutsidePort}, datagram_});
    }
    timeline.after(1ms, [this] { flood(); });
  }

 private:
  void imitate_router(const Machine& /*gate*/, runtime::Socket socket, bool sent, const Datagram& datagram) {
    if (socket != runtime::Socket::outside || sent) return;
    std::ignore = wire::for_each_frame(datagram.bytes, [&](Vni vni, Bytes frame) {
      const wire::EthernetFrame ethernet = wire::parse_ethernet(frame).value();
      const auto packet = wire::parse_ip(ethernet);
      if (packet && wire::parse_bfd(*packet)) forge({{vni}, ethernet.source, ethernet.destination}, *packet);
    });
  }

  void forge(const wire::Hop& hop, const wire::IpPacket& real) {
    wire::FrameQueue forged;
    if (GetParam() == "bgp") {
      // Valid, so that it would reach the sandbox's own policer too.
      Buffer syn{0, 7, 0, 179, 0, 0, 0, 1, 0, 0, 0, 0, 0x50, 0x02, 0xff, 0xff, 0, 0, 0, 0};
      const wire::IpHeader header{real.source, real.destination, wire::Protocol::tcp, 255};
      Writer(MutableBytes(syn).subspan(16)).u16(wire::transport_checksum(header, syn));
      std::ranges::copy(syn, wire::add_ip_frame(forged, hop, header, syn.size()).begin());
    } else {
      wire::add_bfd_frame(
          forged, hop, GetParam() == "stranger" ? kStranger : real.source, real.destination,
          {.multiplier = 3, .my_discriminator = 7, .your_discriminator = GetParam() == "bfd" ? 7U : 0U});
    }
    forged.drain([&](const wire::Frame& frame) { datagram_ = datagram_of(frame); });
  }

  Buffer datagram_;
};

TEST_P(NeighbourFlood, ResetsNoSessionThroughMovesAndFailovers) {
  flood();
  timeline.run_for(5s);
  ASSERT_EQ(resets(), 0U);
  for (const auto& [seat, nodes] : {std::pair("gate", site.io_nodes()), std::pair("owner", site.hosts())}) {
    const std::string target = spare(nodes).name();
    call("POST", customer + "/move", {{"to", target}});
    timeline.run_for(4s);
    ASSERT_EQ(get(customer)[seat], target);
  }
  for (const char* seat : {"gate", "owner"}) {
    holder_of(seat).power_off();
    timeline.run_for(5s);
  }
  EXPECT_EQ(resets(), 0U);
  EXPECT_EQ(sessions_down(), 0U);
}

INSTANTIATE_TEST_SUITE_P(At, NeighbourFlood, testing::Values("bgp", "bfd", "new_bfd_session"),
                         [](const auto& test) { return test.param; });

class StrangersFlood : public NeighbourFlood {
 protected:
  // Returns whether the datagram had a router's BFD, and has been sent again with that from another address.
  bool change_source(Ipv4Address from, const Datagram& datagram) {
    if (from != switch_address(lab::SwitchRole::customers)) return false;
    const int before = changed;
    wire::FrameQueue frames;
    std::ignore = wire::for_each_frame(datagram.bytes, [&](Vni vni, Bytes frame) {
      const wire::EthernetFrame ethernet = wire::parse_ethernet(frame).value();
      const auto packet = wire::parse_ip(ethernet);
      const auto bfd = packet ? wire::parse_bfd(*packet) : std::nullopt;
      if (!bfd || packet->family() != Family::ipv4 || packet->source == kStranger ||
          packet->source == kRoutersOther) {
        std::ranges::copy(frame, frames.add_frame({vni}, frame.size()).begin());
        return;
      }
      ++changed;
      wire::add_bfd_frame(frames, {{vni}, ethernet.source, ethernet.destination}, kRoutersOther,
                          packet->destination, *bfd);
    });
    if (changed == before) return false;
    frames.drain([&](const wire::Frame& frame) {
      timeline.after(1us, [this, from, to = datagram.peer, bytes = datagram_of(frame)] {
        underlay.send({from, kOutsidePort}, {to, bytes});
      });
    });
    return true;
  }

  int changed = 0;
};

TEST_P(StrangersFlood, ResetsNoSessionWhoseBfdComesFromAnotherAddress) {
  underlay.set_filter(
      [this](Ipv4Address from, const Datagram& datagram) { return change_source(from, datagram); });
  flood();
  timeline.run_for(5s);
  underlay.set_filter({});
  EXPECT_GT(changed, 10);
  EXPECT_EQ(resets(), 0U);
}

INSTANTIATE_TEST_SUITE_P(Of, StrangersFlood, testing::Values("stranger"));

}  // namespace
}  // namespace perch::sim
