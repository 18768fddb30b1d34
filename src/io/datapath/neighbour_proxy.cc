#include "io/datapath/neighbour_proxy.h"

#include "io/datapath/outer_header.h"
#include "wire/neighbour_replies.h"

namespace perch::io {
namespace {

struct OneFrame final : wire::FrameSink {
  MutableBytes add_frame(wire::Port /*port*/, size_t size) override { return bytes = Buffer(size); }

  Buffer bytes;
};

bool is_own(const Circuit& circuit, const MacAddress& mac, const IpAddress& address) {
  if (address == wire::link_local_of(mac))
    return std::ranges::count(circuit.addresses, Family::ipv6, &IpAddress::family) != 0;
  return std::ranges::count(circuit.addresses, address) != 0;
}

// Empty if there is none.
Buffer reply_to(const wire::Frame& frame, const Circuit& circuit, const MacAddress& mac) {
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  if (!ethernet || ethernet->source.is_multicast() || ethernet->source == mac) return {};
  OneFrame reply;
  if (ethernet->type == wire::EtherType::arp) {
    const auto arp = wire::parse_arp(ethernet->payload);
    if (arp && arp->operation == wire::ArpOperation::request && !arp->sender_mac.is_multicast() &&
        is_own(circuit, mac, IpAddress::from(arp->target)))
      wire::add_arp_reply(reply, frame.port, mac, *arp);
  } else if (const auto packet = wire::parse_ip(*ethernet); packet && wire::is_nd(*packet)) {
    const auto message = wire::parse_nd(*packet);
    if (message && message->type == wire::NdType::solicitation &&
        !(message->mac && message->mac->is_multicast()) && is_own(circuit, mac, message->target))
      wire::add_nd_reply(reply, {frame.port, mac, ethernet->source}, packet->source, message->target);
  }
  return std::move(reply.bytes);
}

}  // namespace

void answer_neighbour_request(Time now, Egress& egress, ForwardingState& customer, const Circuit& circuit,
                              const wire::Frame& frame) {
  const Buffer reply = reply_to(frame, circuit, customer.attachment.mac());
  const Endpoint* its_switch = circuit.find_switch(frame.port.via);
  if (reply.empty() || its_switch == nullptr) return;
  customer.counters.count_sent(circuit.index, reply.size());
  if (customer.capture) customer.capture->add(now, Capture::Direction::out, {frame.port, reply});
  egress.note_check(now);
  egress.add_frame(circuit.framing, *its_switch, circuit.vni, reply.size(), outer_traffic_class(reply),
                   [&](MutableBytes room) { std::ranges::copy(reply, room.begin()); });
}

}  // namespace perch::io
