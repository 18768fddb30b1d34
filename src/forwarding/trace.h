#pragma once

// What an operator can have the data plane do, and what comes of it.

#include <vector>

#include "base/time.h"
#include "forwarding/drop.h"
#include "forwarding/policer.h"
#include "routing/route.h"
#include "wire/frame.h"
#include "wire/icmp.h"
#include "wire/switch_mtus.h"

namespace perch::forwarding {

// Of a packet's way, in order.
// clang-format off
BOOST_DEFINE_FIXED_ENUM_CLASS(Stage, uint8_t,
    receive, label, local, martian, urpf, acl_in, policer, ttl, route, tunnel_port, acl_out, mtu, neighbour,
    policer_out, dhcp_relay)
// clang-format on

// What would become of one frame.
struct Trace {
  std::vector<Stage> stages;  // that it entered; a drop happened in the last
  std::optional<Drop> drop;
  bool for_control = false;
  std::optional<routing::NextHop> next_hop;  // of its flow
  Vni exit{};
  IpAddress neighbour;
  size_t mtu = 0;
  std::array<Policer::Verdict, 2> policed{};        // by Direction
  std::vector<std::pair<wire::Port, Buffer>> sent;  // itself, its fragments or an ICMP message
};

// An echo request of our own.
struct Echo {
  IpAddress to;
  std::optional<IpAddress> source;
  uint32_t token = 0;  // identifier and sequence number
  uint16_t data_bytes = 56;
  uint8_t ttl = 64;
};

// A reply to it, or an error.
struct EchoAnswer {
  Time at{};
  IpAddress from;
  uint8_t ttl = 0;
  wire::IcmpKind kind;
  uint32_t parameter = 0;
};

}  // namespace perch::forwarding
