#include "io/path_probe.h"

#include "base/random.h"
#include "wire/arp.h"
#include "wire/nd.h"
#include "wire/vxlan.h"

namespace perch::io {
namespace {

// Every switch takes plain VXLAN, even one that takes bundles too.
class VxlanSink final : public wire::FrameSink {
 public:
  VxlanSink(wire::Batcher& out, Endpoint to) : out_(out), to_(to) {}

  MutableBytes add_frame(wire::Port port, size_t size) override {
    return wire::add_plain_frame(out_, to_, port.vni, size);
  }

 private:
  wire::Batcher& out_;
  Endpoint to_;
};

}  // namespace

MacAddress probe_mac(std::string_view node, Ipv4Address its_switch) {
  uint64_t hash = its_switch.value;
  for (const uint8_t byte : bytes_of(node)) hash = mix(hash) + byte;
  MacAddress mac;
  store_be(&mac.octets[0], kProbeMacPrefix);
  store_be(&mac.octets[2], static_cast<uint32_t>(mix(hash)));
  return mac;
}

void add_probe(wire::Batcher& out, const ProbeTarget& target, MacAddress from) {
  VxlanSink sink(out, target.its_switch);
  const wire::Port port{target.vni};
  if (target.router.family == Family::ipv4) {
    Writer frame(sink.add_frame(port, wire::kArpFrameBytes));
    wire::write_arp_frame(frame, MacAddress::broadcast(), {.sender_mac = from, .target = target.router.v4()});
    return;
  }
  const IpAddress group = wire::solicited_node(target.router);
  wire::add_nd_frame(sink, {port, from, wire::multicast_mac(group)}, wire::link_local_of(from), group,
                     {.target = target.router, .mac = from});
}

std::optional<IpAddress> sender_of_reply(const wire::EthernetFrame& frame) {
  if (frame.type == wire::EtherType::arp) {
    const auto arp = wire::parse_arp(frame.payload);
    if (!arp || arp->operation != wire::ArpOperation::reply) return std::nullopt;
    return IpAddress::from(arp->sender);
  }
  const auto packet = wire::parse_ip(frame);
  const auto message = packet ? wire::parse_nd(*packet) : std::nullopt;
  if (!message || message->type != wire::NdType::advertisement) return std::nullopt;
  return message->target;
}

}  // namespace perch::io
