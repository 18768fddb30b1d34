#include "io/underlay/flood_probes.h"

#include "wire/arp.h"

namespace perch::io {
namespace {

constexpr MacAddress kUnknownMac{{kFloodProbeMacPrefix >> 8, kFloodProbeMacPrefix & 0xff, 0, 0, 0, 0x0f}};

constexpr size_t kMostReplies = 1024;  // in one report

// A gratuitous ARP reply is broadcast too, and so is every reply of a link-local host (RFC 3927, 2.5).
bool is_for_stations(const wire::EthernetFrame& frame) {
  const auto arp = frame.type == wire::EtherType::arp ? wire::parse_arp(frame.payload) : std::nullopt;
  return arp && (arp->sender == arp->target || arp->target_mac != frame.destination);
}

}  // namespace

// The router keeps the later of two reply addresses in its cache, so the broadcast address goes first.
void FloodProbes::send(const proto::FloodProbes& order) {
  for (const proto::FloodProbes::Probe& probe : order.probes()) {
    const ProbeTarget target = target_of({probe.switch_address()}, probe.router());
    const MacAddress from = flood_probe_mac(node_, target.its_switch.address);
    if (probe.by_broadcast_too()) probes_.send(target, from, MacAddress::broadcast());
    probes_.send(target, from, kUnknownMac);
  }
  probes_.flush();
}

bool FloodProbes::note_reply(const wire::Frame& frame) {
  const wire::EthernetFrame ethernet = wire::parse_ethernet(frame.bytes).value();
  const bool is_broadcast = ethernet.destination == MacAddress::broadcast();
  if (is_broadcast ? !sender_of_reply(ethernet) || is_for_stations(ethernet)
                   : ethernet.destination != kUnknownMac)
    return false;
  if (replies_.size() < kMostReplies) replies_.emplace(frame.port, is_broadcast);
  return true;
}

void FloodProbes::report(proto::Report& report) {
  report.set_omits_flooded_replies(replies_.size() == kMostReplies);
  for (const auto& [port, is_broadcast] : replies_) {
    proto::FloodedReply& entry = *report.add_flooded_replies();
    entry.set_switch_address(port.via.value);
    entry.set_vni(raw(port.vni));
    entry.set_is_broadcast(is_broadcast);
  }
  replies_.clear();
}

}  // namespace perch::io
