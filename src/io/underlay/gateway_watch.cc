#include "io/underlay/gateway_watch.h"

#include <spdlog/spdlog.h>

#include "wire/arp_sender.h"

namespace perch::io {

void GatewayWatch::configure(Time now, Revision revision, const config::Core& core) {
  if (revision <= revision_) return;
  revision_ = revision;
  vni_ = core.vni;
  arp_sender_ = wire::arp_sender_on(core.subnet);
  switches_.assign(core.switches.begin(), core.switches.end());
  const std::vector<Gateway> before = std::exchange(gateways_, {});
  if (core.gateways.size() < 2) {  // flows would have nowhere else to go
    probe_at_ = kNever;
    return;
  }
  for (const Ipv4Address address : core.gateways) {
    const auto known = std::ranges::find(before, address, &Gateway::address);
    gateways_.push_back(known != before.end() ? *known : Gateway{address});
  }
  if (probe_at_ == kNever) probe_at_ = now;
}

bool GatewayWatch::take_reply(const wire::Frame& frame) {
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  if (!ethernet || frame.port.vni != vni_ ||
      ethernet->destination != gateway_probe_mac(node_, frame.port.via))
    return false;
  const std::optional<IpAddress> sender = sender_of_reply(*ethernet);
  for (Gateway& gateway : gateways_) {
    if (IpAddress::from(gateway.address) != sender) continue;
    if (gateway.told > 0) spdlog::info("event=gateway_up gateway={}", gateway.address);
    gateway = {gateway.address, frame.port.via};
  }
  return true;
}

std::vector<Ipv4Address> GatewayWatch::poll(Time now) {
  std::vector<Ipv4Address> silent;
  if (now < probe_at_) return silent;
  const bool hears_one =
      std::ranges::any_of(gateways_, [](const Gateway& g) { return g.via && g.unanswered == 0; });
  probe_at_ = now + (std::ranges::any_of(gateways_, is_retried) ? kRetryInterval : kInterval);
  for (Gateway& gateway : gateways_) {
    const bool is_silent = gateway.via && gateway.unanswered == kProbesUntilSilent;
    if (is_silent && hears_one && gateway.told < kTimesTold && now >= gateway.tell_at) {
      if (gateway.told == 0) spdlog::warn("event=gateway_down gateway={}", gateway.address);
      gateway.tell_at = now + kInterval * (1 << gateway.told++);
      silent.push_back(gateway.address);
    }
    probe(gateway);
  }
  probes_.flush();
  return silent;
}

// One that has missed a probe may have moved to another switch.
void GatewayWatch::probe(Gateway& gateway) {
  for (const Endpoint& its_switch : switches_) {
    if (gateway.via && gateway.unanswered == 0 && its_switch.address != gateway.via) continue;
    probes_.send({.its_switch = its_switch,
                  .vni = vni_,
                  .router = IpAddress::from(gateway.address),
                  .arp_sender = arp_sender_},
                 gateway_probe_mac(node_, its_switch.address));
  }
  gateway.unanswered = std::min(gateway.unanswered + 1, kProbesUntilSilent);
}

}  // namespace perch::io
