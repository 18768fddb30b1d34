#include "io/datapath/neighbour_proxy.h"

#include "io/datapath/outer_header.h"
#include "io/tables/orphaned_table.h"
#include "wire/neighbour_replies.h"
#include "wire/pe_probe.h"

namespace perch::io {
namespace {

constexpr Duration kRetry = 1s;   // RFC 1122, 2.3.2.1; RFC 4861, 10
constexpr Rate kCopies{200, 1s};  // of a customer's requests, one for each switch
constexpr size_t kMaxLearned = 4096;

struct OneFrame final : wire::FrameSink {
  MutableBytes add_frame(wire::Port /*port*/, size_t size) override { return bytes = Buffer(size); }

  Buffer bytes;
};

bool is_own(const Circuit& circuit, const MacAddress& mac, const IpAddress& address) {
  if (address == wire::link_local_of(mac))
    return std::ranges::count(circuit.addresses, Family::ipv6, &IpAddress::family) != 0;
  return std::ranges::count(circuit.addresses, address) != 0;
}

void answer_probe(const wire::IpPacket& packet, const wire::Hop& back, wire::FrameSink& out) {
  const auto tunnelled = wire::probe_in_tunnel(packet);
  const auto probe =
      packet.family() == Family::ipv4 ? wire::parse_icmp(tunnelled.value_or(packet)) : std::nullopt;
  if (!probe || wire::purpose_of(*probe) != wire::ProbeFor::forwarding) return;
  const auto reply = wire::reply_to_probe(*probe, packet.destination.v4());
  if (!reply) return;
  wire::add_probe_frame(out, back, packet.destination.v4(), packet.source.v4(), *reply,
                        tunnelled ? wire::ProbeBy::tunnel : wire::ProbeBy::icmp);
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
  } else if (packet && circuit.is_core && is_own(circuit, mac, packet->destination)) {
    answer_probe(*packet, {frame.port, mac, ethernet->source}, reply);
  }
  return std::move(reply.bytes);
}

void send(Time now, Egress& egress, ForwardingState& customer, const Circuit& circuit, Endpoint its_switch,
          Bytes frame) {
  if (customer.capture)
    customer.capture->add(now, Capture::Direction::out, {{circuit.vni, its_switch.address}, frame});
  egress.note_check(now);
  egress.add_frame(circuit.framing, its_switch, circuit.vni, frame.size(), outer_traffic_class(frame),
                   [&](MutableBytes room) {
                     std::ranges::copy(frame, room.begin());
                     // With one source port, a customer's BFD packets pass through the kernel as one run.
                     if (circuit.framing == config::Framing::plain) egress.set_flow(raw(customer.id));
                   });
}

// The address in the neighbour's subnet is the one that has the most leading bits in common with it.
std::optional<IpAddress> own_address_toward(const Circuit& circuit, const MacAddress& mac,
                                            const IpAddress& to) {
  if (to.family == Family::ipv6) return wire::link_local_of(mac);
  const auto distance = [&](const IpAddress& own) {
    return std::pair(own.family != Family::ipv4, own.v4().value ^ to.v4().value);
  };
  const auto* nearest = std::ranges::min_element(circuit.addresses, {}, distance);
  if (nearest == circuit.addresses.end() || nearest->family != Family::ipv4) return std::nullopt;
  return *nearest;
}

Buffer request_for(const IpAddress& address, const IpAddress& own, const MacAddress& mac) {
  OneFrame request;
  if (address.family == Family::ipv4) {
    Writer out(request.add_frame({}, wire::kArpFrameBytes));
    wire::write_arp_frame(out, MacAddress::broadcast(),
                          {wire::ArpOperation::request, mac, own.v4(), {}, address.v4()});
  } else {
    const IpAddress group = wire::solicited_node(address);
    wire::add_nd_frame(request, {{}, mac, wire::multicast_mac(group)}, own, group,
                       {wire::NdType::solicitation, 0, address, mac});
  }
  return std::move(request.bytes);
}

struct Binding {
  IpAddress address;
  MacAddress mac;
  bool overrides = true;  // RFC 4861, 7.2.5
};

std::optional<Binding> binding_in(Bytes frame) {
  const auto ethernet = wire::parse_ethernet(frame);
  if (!ethernet) return std::nullopt;
  if (ethernet->type == wire::EtherType::arp) {
    const auto arp = wire::parse_arp(ethernet->payload);
    return arp ? std::optional(Binding{IpAddress::from(arp->sender), arp->sender_mac}) : std::nullopt;
  }
  const auto packet = wire::parse_ip(*ethernet);
  const auto message = packet && wire::is_nd(*packet) ? wire::parse_nd(*packet) : std::nullopt;
  if (!message || !message->mac) return std::nullopt;
  if (message->type == wire::NdType::solicitation) return Binding{packet->source, *message->mac};
  return Binding{message->target, *message->mac, (message->flags & wire::kNdOverride) != 0};
}

}  // namespace

void send_for_sandbox(Time now, Egress& egress, ForwardingState& customer, const wire::Frame& frame) {
  const Circuit* circuit = customer.attachment.find_circuit(frame.port.vni);
  const Endpoint* its_switch = circuit != nullptr ? circuit->find_switch(frame.port.via) : nullptr;
  if (its_switch == nullptr) return;
  customer.counters.count_sent(circuit->index, frame.bytes.size());
  send(now, egress, customer, *circuit, *its_switch, frame.bytes);
}

void answer_neighbour_request(Time now, Egress& egress, ForwardingState& customer, const Circuit& circuit,
                              const wire::Frame& frame) {
  const Buffer reply = reply_to(frame, circuit, customer.attachment.mac());
  if (!reply.empty()) send_for_sandbox(now, egress, customer, {frame.port, reply});
}

bool ask_for_neighbour(Time now, Egress& egress, Customer& customer, const Circuit& circuit,
                       const IpAddress& address) {
  auto& [asked_at, copies, learned] = customer.table.stream->resolutions;
  const auto own = own_address_toward(circuit, customer.attachment.mac(), address);
  if (!own || learned >= kMaxLearned || !copies.is_ready(now, kCopies)) return false;
  const auto asked = asked_at.find({circuit.vni, address});
  if (asked != asked_at.end() && now < asked->second + kRetry) return false;
  std::erase_if(asked_at, [now](const auto& entry) { return now >= entry.second + kRetry; });
  asked_at[{circuit.vni, address}] = now;
  copies.charge(now, kCopies, circuit.switches.size());
  const Buffer request = request_for(address, *own, customer.attachment.mac());
  customer.counters.count_sent(circuit.index, request.size());
  for (const Endpoint its_switch : circuit.switches)
    send(now, egress, customer, circuit, its_switch, request);
  return true;
}

void learn_neighbour(Time now, Customer& customer, const wire::Frame& frame) {
  const std::optional<Binding> binding = binding_in(frame.bytes);
  if (!binding || binding->mac.is_multicast() || binding->mac == customer.attachment.mac()) return;
  const fib::Neighbour heard{frame.port.vni, binding->address, fib::Neighbour::State::reachable, binding->mac,
                             frame.port.via};
  ReceivedTable::Resolutions& resolutions = customer.table.stream->resolutions;
  if (const auto known = customer.vrf->find_neighbour(heard.circuit, heard.address)) {
    if (known == heard || (known->mac != heard.mac && !binding->overrides)) return;
  } else {
    if (resolutions.asked_at.erase({heard.circuit, heard.address}) == 0) return;
    ++resolutions.learned;
  }
  mark_table_amended(customer);
  std::ignore = customer.vrf->apply(now, {.neighbours = {heard}});  // without room it stays unresolved
}

}  // namespace perch::io
