#include "io/underlay/path_probe.h"

#include "base/random.h"
#include "wire/arp.h"
#include "wire/nd.h"
#include "wire/tagged_frame.h"
#include "wire/vxlan.h"

namespace perch::io {
namespace {

// Holds one frame, in its VXLAN datagram, behind the room for its tags.
struct ProbeDatagram final : wire::FrameSink {
  MutableBytes add_frame(wire::Port port, size_t size) override {
    bytes.resize(wire::kVxlanHeaderBytes + tag_bytes_of(port.vni) + size);
    Writer out(bytes);
    wire::write_vxlan(out, port.vni);
    return MutableBytes(bytes).last(size);
  }

  Buffer bytes;
};

Buffer make_probe(const ProbeTarget& target, MacAddress from, MacAddress reply_to,
                  std::optional<MacAddress> to, bool has_address = true) {
  ProbeDatagram datagram;
  const wire::Port port{target.vni};
  if (target.router.family == Family::ipv4) {
    Writer frame(datagram.add_frame(port, wire::kArpFrameBytes));
    wire::write_arp_frame(
        frame, to.value_or(MacAddress::broadcast()),
        {.sender_mac = reply_to, .sender = target.arp_sender, .target = target.router.v4()});
    // The frame's source need not be the address to which the router replies.
    std::ranges::copy(from.octets, &frame.written()[sizeof(MacAddress)]);
  } else {
    const IpAddress group = wire::solicited_node(target.router);
    wire::add_nd_frame(
        datagram, {port, from, to.value_or(wire::multicast_mac(group))},
        has_address ? wire::link_local_of(from) : IpAddress::from(Family::ipv6, std::array<uint8_t, 16>{}),
        group, {.target = target.router, .mac = has_address ? std::optional(reply_to) : std::nullopt});
  }
  wire::insert_tags(MutableBytes(datagram.bytes).subspan(wire::kVxlanHeaderBytes), target.vni,
                    wire::kNetworkControl);
  return std::move(datagram.bytes);
}

}  // namespace

ProbeTarget target_of(Ipv4Address its_switch, const proto::Switch::Router& router) {
  const Family family = router.address().size() == address_bytes(Family::ipv4) ? Family::ipv4 : Family::ipv6;
  return {{its_switch, static_cast<uint16_t>(router.switch_port())},
          Vni{router.vni()},
          IpAddress::from(family, bytes_of(router.address())),
          std::clamp<size_t>(router.mtu() + tag_bytes_of(CircuitKey{router.vni()}), kSmallestProbedMtu,
                             wire::kMaxFrameBytes),
          CustomerId{router.customer()},
          {router.arp_sender()}};
}

MacAddress probe_mac(std::string_view node, Ipv4Address its_switch) {
  uint64_t hash = its_switch.value;
  for (const uint8_t byte : bytes_of(node)) hash = mix(hash) + byte;
  MacAddress mac;
  store_be(&mac.octets[0], kProbeMacPrefix);
  store_be(&mac.octets[2], static_cast<uint32_t>(mix(hash)) << 4);
  return mac;
}

void send_all(runtime::Network& network, std::vector<UnsentProbe>& probes) {
  if (probes.empty()) return;
  std::vector<Datagram> datagrams;
  for (const auto& [to, bytes, flow_port] : probes)
    datagrams.push_back({to, bytes, wire::kNetworkControl, flow_port});
  network.send(runtime::Socket::outside, datagrams);
  probes.clear();
}

void ProbeSender::send(const ProbeTarget& target, MacAddress from, MacAddress reply_to,
                       std::optional<MacAddress> to, std::optional<uint8_t> flow_port) {
  ++sent_;
  unsent_.push_back({target.its_switch, make_probe(target, from, reply_to, to),
                     flow_port.value_or(Datagram::flow_port_for(mix(flushes_)))});
}

void ProbeSender::flush() {
  ++flushes_;
  send_all(network_, unsent_);
}

void ProbeSender::send_padded(const ProbeTarget& target, MacAddress from, std::optional<MacAddress> to,
                              size_t mtu, uint8_t flow_port) {
  ++sent_;
  Buffer padded = make_probe(target, from, from, to);
  padded.resize(wire::kVxlanHeaderBytes + wire::kEthernetHeaderBytes + mtu);
  network_.send_unfragmented(runtime::Socket::outside, {.peer = target.its_switch,
                                                        .bytes = padded,
                                                        .traffic_class = wire::kNetworkControl,
                                                        .flow_port = flow_port});
}

std::optional<IpAddress> sender_of(const wire::EthernetFrame& frame) {
  // A bridge behind two switches sends probes back to the site.
  if (load_be<uint16_t>(frame.source.octets.data()) == kProbeMacPrefix) return std::nullopt;
  if (frame.type == wire::EtherType::arp) {
    const auto arp = wire::parse_arp(frame.payload);
    return arp && arp->sender != Ipv4Address{} ? std::optional(IpAddress::from(arp->sender)) : std::nullopt;
  }
  const auto packet = frame.type == wire::EtherType::ipv6 ? wire::parse_ip(frame) : std::nullopt;
  const auto message = packet ? wire::parse_nd(*packet) : std::nullopt;
  if (!message) return std::nullopt;
  const IpAddress sender = message->type == wire::NdType::advertisement ? message->target : packet->source;
  return sender.is_unspecified() || sender.is_link_local() ? std::nullopt : std::optional(sender);
}

Buffer make_prompt(const IpAddress& own_address, MacAddress from) {
  // From no address, so that the sandbox learns no neighbour.
  const Buffer datagram =
      make_probe({.router = own_address}, from, from, std::nullopt, /*has_address=*/false);
  return copy_of(Bytes(datagram).subspan(wire::kVxlanHeaderBytes));
}

}  // namespace perch::io
