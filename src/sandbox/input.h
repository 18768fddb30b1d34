#pragma once

// Everything that can happen to a control plane.

#include <memory>
#include <variant>

#include "base/time.h"
#include "bgp/clear.h"
#include "bgp/told_peers.h"
#include "config/packed.h"
#include "fib/update.h"
#include "forwarding/bfd_word.h"
#include "forwarding/waiting_packet.h"
#include "wire/frame.h"

namespace perch::sandbox {

// Whether a config that came from another process is what config::Router promises to be.
bool is_complete(const config::Router& config);

namespace input {

struct Poll {};

struct Work {
  uint32_t backbone_allowance = 0;
  uint32_t memory_kb = 0;  // allocated, which differs from copy to copy, so the owner's figure counts for all
  bool feeds_by_attributes = false;
  uint64_t rpki_digest = 0;       // of the data by which the owner has validated origins; zero if it had none
  Buffer verdicts;                // see sandbox/verdicts.h
  bool has_other_builds = false;  // among the followers, or about to be
};

// A data packet needs a neighbour that nobody has asked for.
struct Resolve {
  Vni circuit{};
  IpAddress address;
};

struct Configure {
  std::shared_ptr<const config::Packed> config;
  std::shared_ptr<const config::Router> unpacked;  // the same, if it is at hand

  [[nodiscard]] std::shared_ptr<const config::Router> router() const {
    return unpacked ? unpacked : std::make_shared<const config::Router>(config->unpack());
  }

  template <class Archive>
  void fields(Archive& a) {
    if constexpr (Archive::kLoading) {
      unpacked = std::make_shared<const config::Router>(a.template get<config::Router>());
      a.require(a.ok() && is_complete(*unpacked));
      config = std::make_shared<const config::Packed>(a.ok() ? *unpacked : config::Router());
    } else {
      a(*router());
    }
  }
};

struct Restart {
  std::optional<Duration> outage;
  std::optional<bgp::ToldPeers> told;
};

struct Resume {
  Duration outage{};
};

struct Announce {};
struct ShutDown {};

struct HostMemory {
  bool full = false;
};

struct EndHold {
  uint32_t held_us = 0;
};

// The gate has found that a gateway of the core does not answer.
struct DoubtGateway {
  Ipv4Address address;
};

// The owner has stopped for a handover, and these packets still wait for their neighbours.
struct PassOn {
  std::vector<forwarding::WaitingPacket> packets;
};

// The gate has these from before a restart.
struct InheritNeighbours {
  std::vector<fib::Neighbour> neighbours;
};

}  // namespace input

using Input = std::variant<wire::Frame, input::Poll, input::Work, input::Resolve, input::Configure,
                           input::Restart, input::Resume, input::Announce, input::ShutDown, input::HostMemory,
                           input::EndHold, input::DoubtGateway, input::PassOn, bgp::Clear,
                           input::InheritNeighbours, forwarding::BfdWord>;

}  // namespace perch::sandbox
