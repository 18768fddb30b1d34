#include "io/path_probe.h"

#include "base/random.h"
#include "wire/arp.h"
#include "wire/nd.h"
#include "wire/vxlan.h"

namespace perch::io {
namespace {

// Holds one frame, in its VXLAN datagram.
struct ProbeDatagram final : wire::FrameSink {
  MutableBytes add_frame(wire::Port port, size_t size) override {
    Writer out(room);
    wire::write_vxlan(out, port.vni);
    const MutableBytes frame = out.extend(size);
    bytes = out.written();
    return frame;
  }

  std::array<uint8_t, 128> room{};
  Bytes bytes;
};

void write_probe(ProbeDatagram& datagram, const ProbeTarget& target, MacAddress from) {
  const wire::Port port{target.vni};
  if (target.router.family == Family::ipv4) {
    Writer frame(datagram.add_frame(port, wire::kArpFrameBytes));
    wire::write_arp_frame(frame, MacAddress::broadcast(), {.sender_mac = from, .target = target.router.v4()});
    return;
  }
  const IpAddress group = wire::solicited_node(target.router);
  wire::add_nd_frame(datagram, {port, from, wire::multicast_mac(group)}, wire::link_local_of(from), group,
                     {.target = target.router, .mac = from});
}

}  // namespace

MacAddress probe_mac(std::string_view node, Ipv4Address its_switch) {
  uint64_t hash = its_switch.value;
  for (const uint8_t byte : bytes_of(node)) hash = mix(hash) + byte;
  MacAddress mac;
  store_be(&mac.octets[0], kProbeMacPrefix);
  store_be(&mac.octets[2], static_cast<uint32_t>(mix(hash)) << 1);
  return mac;
}

ProbeSender::ProbeSender(runtime::Network& network)
    : network_(network), batcher_(0, [&network](std::span<const Datagram> datagrams) {
        network.send(runtime::Socket::outside, datagrams);
      }) {}

void ProbeSender::send(const ProbeTarget& target, MacAddress from) {
  ProbeDatagram probe;
  write_probe(probe, target, from);
  std::ranges::copy(probe.bytes, batcher_.add_datagram(target.its_switch, probe.bytes.size()).begin());
}

void ProbeSender::send_padded(const ProbeTarget& target, MacAddress from, size_t mtu) {
  ProbeDatagram probe;
  write_probe(probe, target, from);
  Buffer padded = copy_of(probe.bytes);
  padded.resize(wire::kVxlanHeaderBytes + wire::kEthernetHeaderBytes + mtu);
  network_.send_unfragmented(runtime::Socket::outside, {target.its_switch, padded});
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
