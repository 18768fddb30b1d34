#pragma once

// A Fib with customers that each have
//
//   west (VNI 10 * id)      192.0.2.1/24      a router .2, with 10.1/16
//   east (VNI 10 * id + 1)  198.51.100.1/24   a router .2, with 10.2/16

#include "../forwarding/frames.h"
#include "fib/batch.h"
#include "fib/fast_path.h"
#include "fib/vrf.h"

namespace perch::fib {

// For packets whose first part is filled in.
inline void decide_batch(Memory memory, std::span<const UserFrame> frames, std::span<Packet> packets) {
  struct Spans final : Batch {
    UserFrame begin(size_t index, Packet& packet) override {
      packet = packets[index];
      return frames[index];
    }
    void end(size_t index, UserFrame /*frame*/, const Packet& packet, bool /*in_transit*/) override {
      packets[index] = packet;
    }
    std::span<const UserFrame> frames;
    std::span<Packet> packets;
  } spans;
  spans.frames = frames;
  spans.packets = packets;
  decide_batch(memory, packets.size(), spans);
}

inline constexpr Ipv4Address kSwitch{0x7f000001};
inline constexpr Ipv4Address kOtherSwitch{0x7f000002};
inline constexpr Vni kWest{10};  // of customer 1
inline constexpr Vni kEast{11};
inline constexpr GroupId kToWest{1};
inline constexpr GroupId kToEast{2};

inline config::Router config_of(uint8_t id) {
  config::Router router{CustomerId{id}};
  router.site.forwarding = config::Forwarding::gate;
  router.site.core = {.vni = Vni{1}, .switches = {{kSwitch, 4789}}, .subnet = test::prefix("100.64.0.0/16")};
  router.customer.identity = {Ipv4Address{0x64400100U + id}, test::mac(id), {}, config::Label{100}};
  const std::vector<Endpoint> switches{{kSwitch, 4789}, {kOtherSwitch, 4789}};
  router.customer.circuits = {
      {.vni = Vni{10U * id}, .switches = switches, .addresses = {test::prefix("192.0.2.1/24")}},
      {.vni = Vni{10U * id + 1}, .switches = switches, .addresses = {test::prefix("198.51.100.1/24")}}};
  return router;
}

inline Update table_of(uint8_t id) {
  const NextHop west{NextHop::Kind::neighbour, test::ip("192.0.2.2"), Vni{10U * id}};
  const NextHop east{NextHop::Kind::neighbour, test::ip("198.51.100.2"), Vni{10U * id + 1}};
  return {.neighbours = {{west.circuit, west.address, Neighbour::State::reachable, test::mac(0xa0), kSwitch},
                         {east.circuit, east.address, Neighbour::State::reachable, test::mac(0xb0), kSwitch}},
          .groups = {{kToWest, {west}}, {kToEast, {east}}},
          .routes = {{test::prefix("10.1.0.0/16"), kToWest}, {test::prefix("10.2.0.0/16"), kToEast}}};
}

inline test::Sent from_west(const test::Udp& udp, uint8_t id = 1) {
  return test::frame_of({{Vni{10U * id}, kSwitch}, test::mac(0xa0), test::mac(id)}, test::udp(udp));
}

}  // namespace perch::fib
