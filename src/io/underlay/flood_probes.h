#pragma once

// An I/O node's part in testing the switches' flood lists; controller/site/flood_lists.h has the leader's.
//
// One node asks a router to reply to a MAC address from which no frame ever comes, so the switch must flood
// the reply. Every node reports the replies that reach it. A switch may treat unknown unicast unlike
// broadcasts, which are what matters, so in case of doubt the router is asked to reply by broadcast too.

#include <set>

#include "io/underlay/path_probe.h"

namespace perch::io {

// The first two bytes of the unknown address to which routers reply.
inline constexpr uint16_t kFloodProbeMacPrefix = 0x0e51;

// The probes themselves come from one more of the node's addresses toward that switch.
inline constexpr uint8_t kFloodProbeAddress = kLongerProbeAddress;
inline MacAddress flood_probe_mac(std::string_view node, Ipv4Address its_switch) {
  return numbered_probe_mac(probe_mac(node, its_switch), kFloodProbeAddress);
}

class FloodProbes {
 public:
  FloodProbes(std::string node, runtime::Network& network) : node_(std::move(node)), probes_(network) {}

  void send(const proto::FloodProbes& order);
  [[nodiscard]] uint64_t sent() const { return probes_.sent(); }

  // Consumes a frame from outside if it is the reply to any node's flood probe.
  [[nodiscard]] bool take_reply(const wire::Frame& frame) {
    if (frame.bytes.size() < wire::kEthernetHeaderBytes) return false;
    const auto prefix = load_be<uint16_t>(frame.bytes.data());
    return (prefix == kFloodProbeMacPrefix || prefix == 0xffff) && note_reply(frame);
  }

  // Adds the replies that have come since the last report.
  void report(proto::Report& report);

 private:
  bool note_reply(const wire::Frame& frame);

  std::string node_;
  ProbeSender probes_;
  std::set<std::pair<wire::Port, bool>> replies_;  // and whether each was a broadcast
};

}  // namespace perch::io
