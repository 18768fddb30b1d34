#include "io/datapath/outbound.h"

#include "io/datapath/outer_header.h"
#include "io/underlay/path_probe.h"
#include "wire/ethernet.h"
#include "wire/nd.h"
#include "wire/vxlan.h"

namespace perch::io {
namespace {

// The circuit as it was, if it has just been removed, or the switch that the record names has.
const Circuit* removed_way(const Outbound::Leaver& leaver) {
  const wire::Port port = leaver.record.header.port;
  for (const auto& [removed, until] : leaver.customer->removed_circuits) {
    if (removed.vni != port.vni) continue;
    if (leaver.circuit == nullptr ||
        (leaver.circuit->find_switch(port.via) == nullptr && removed.find_switch(port.via) != nullptr))
      return &removed;
  }
  return nullptr;
}

// What a circuit carries after its removal: a Cease, and the final router advertisement.
bool may_use_removed_way(const Outbound::Leaver& leaver, Bytes frame) {
  if (wire::is_segment(leaver.record.header.kind)) return true;
  if (leaver.circuit != nullptr) return false;
  const auto ethernet = wire::parse_ethernet(frame);
  return ethernet && ethernet->destination == wire::multicast_mac(wire::kAllNodes);
}

// A unicast frame whose switch is unknown is copied for all, like any broadcast.
bool is_wide_broadcast(const Outbound::Leaver& leaver, Bytes frame) {
  if (leaver.record.header.port.via != Ipv4Address{} || leaver.circuit == nullptr) return false;
  if (leaver.circuit->switches.size() > Broadcasts::kFewSwitches) return true;
  const auto ethernet = wire::parse_ethernet(frame);
  return leaver.customer->attachment.circuits().size() > Broadcasts::kFewCircuits && ethernet &&
         ethernet->destination.is_multicast();
}

// A sandbox sends all its routers the same UPDATE or KEEPALIVE at once. With one source port, those segments
// pass through the kernel as one run. The sessions on the core back each other up, so each keeps its own
// path.
uint64_t flow_of(const Outbound::Leaver& leaver, uint64_t hash) {
  if (!wire::is_segment(leaver.record.header.kind) || leaver.circuit->is_core) return hash;
  return hash - hash % Datagram::kFlowPorts + raw(leaver.customer->id) % Datagram::kFlowPorts;
}

}  // namespace

[[gnu::flatten]] void Outbound::let_out_group(Time now, const node::Bundle& bundle, std::span<Leaver> group) {
  for (const Leaver& leaver : group) leaver.customer->attachment.prefetch_index();
  for (auto& [record, customer, circuit] : group) {
    circuit = customer->attachment.find_circuit(record.header.port.vni);
    if (circuit != nullptr) prefetch_between(circuit, &circuit->addresses);
  }
  for (const auto& [record, customer, circuit] : group) {
    if (circuit != nullptr) customer->counters.prefetch(circuit->index);
  }
  egress_.note_check(now);
  for (const Leaver& leaver : group) let_out(now, bundle, leaver);
}

void Outbound::let_out(Time now, const node::Bundle& bundle, const Leaver& leaver) {
  const wire::Record& record = leaver.record;
  Customer& customer = *leaver.customer;
  if (customer.state == Customer::State::dropped) return drop(Drop::stale_epoch);
  if (bundle.expired) return drop(Drop::expired);
  const wire::RecordHeader& header = record.header;
  const Incarnation sender = bundle.from->incarnation();
  Reader in(record.payload);
  const bool may_leave = wire::is_segment(header.kind)
                             ? customer.gate.lets_segment_out(sender, header.epoch, wire::read_provenance(in),
                                                              header.kind == wire::RecordKind::lone_segment)
                             : customer.gate.lets_out(sender, header.epoch);
  if (!may_leave) return drop(Drop::stale_epoch);
  if (broadcasts_.wants_permits()) [[unlikely]]
    broadcasts_.renew(&customer, {sender, header.epoch, bundle.expires_at});
  if (header.kind == wire::RecordKind::verdict) return count_verdict(leaver);
  if (header.kind == wire::RecordKind::sessions) return customer.sessions.set_bgp_sessions(record.payload);
  if (header.kind != wire::RecordKind::frame && !wire::is_segment(header.kind)) return drop(Drop::malformed);
  if (in.empty()) return;
  const Bytes frame = in.rest();
  if (header.kind == wire::RecordKind::frame &&
      customer.sessions.note_sent(customer.attachment, {header.port, frame})) {
    customer.bfd_grace.note_sent(now, {header.port, frame});
    bfd_.on_owners_packet(customer, header.epoch, {header.port, frame});
  }
  if (wire::is_segment(header.kind)) Dispatcher::note_segment_sent(now, customer, frame);
  if (wire::is_segment(header.kind) && customer.attachment.is_border())
    customer.sessions.note_border_segment({header.port, frame});
  if (const Circuit* removed = may_use_removed_way(leaver, frame) ? removed_way(leaver) : nullptr)
      [[unlikely]] {
    send(now, {record, &customer, removed}, frame);
    if (leaver.circuit == nullptr) return;  // or else its router may be behind another switch by now
  }
  if (!wire::is_segment(header.kind) && is_wide_broadcast(leaver, frame)) [[unlikely]]
    return broadcast(now, leaver, frame, {sender, header.epoch, bundle.expires_at});
  send(now, leaver, frame);
}

[[gnu::noinline]] void Outbound::broadcast(Time now, const Leaver& leaver, Bytes frame,
                                           const Broadcasts::Permit& permit) {
  const size_t copies = leaver.circuit->switches.size();
  if (!broadcasts_.try_to_pass(now, leaver.customer, leaver.circuit->vni))
    return broadcasts_.add({leaver.customer, leaver.circuit->vni, copy_of(frame), permit}, copies);
  broadcasts_.charge(now, copies);
  send(now, leaver, frame);
}

Time Outbound::poll(Time now) {
  while (auto waiting = broadcasts_.take_due(now)) let_out(now, *std::move(waiting));
  for (Customer* customer : broadcasts_.take_due_prompts(now)) prompt(now, *customer);
  return broadcasts_.next_deadline();
}

// The sandbox's answer renews the permit of its waiting broadcasts.
void Outbound::prompt(Time now, Customer& customer) {
  if (customer.steering != ownership::Steering::Kind::open) return;
  const Circuit& core = customer.attachment.core();
  const wire::Port port{core.vni, core.switches.front().address};
  const Buffer frame = make_prompt(core.addresses.front(), probe_mac("prompt", port.via));
  dispatcher_.send_prompt(now, customer, {port, frame});
}

// It is fenced as if it had only just come, for an announcement from a former gate would draw the switches
// back.
void Outbound::let_out(Time now, Broadcasts::Waiting waiting) {
  const auto& [customer, vni, frame, permit, copies, is_first] = waiting;
  const bool is_stale = !customer->gate.lets_out(permit.sender, permit.epoch);
  if (is_stale || now > permit.expires_at) {
    if (is_first) return broadcasts_.suspend(now, std::move(waiting));
    return drop(is_stale ? Drop::stale_epoch : Drop::expired);
  }
  Leaver leaver{.customer = customer, .circuit = customer->attachment.find_circuit(vni)};
  leaver.record.header.port = {vni};
  if (leaver.circuit != nullptr) broadcasts_.charge(now, leaver.circuit->switches.size());
  egress_.note_check(now);
  send(now, leaver, frame);
}

void Outbound::count_verdict(const Leaver& leaver) {
  Customer& customer = *leaver.customer;
  Reader in(leaver.record.payload);
  const wire::Verdict verdict{in.u8()};
  if (!in.ok()) return drop(Drop::malformed);
  if (verdict == wire::Verdict::forwarded) return customer.counters.count_forwarded();
  customer.counters.count_drop(
      leaver.circuit != nullptr ? std::optional<size_t>(leaver.circuit->index) : std::nullopt, verdict);
}

void Outbound::send(Time now, const Leaver& leaver, Bytes frame) {
  const auto& [record, customer, circuit] = leaver;
  if (circuit == nullptr) return drop(Drop::wrong_circuit);
  if (const auto fault = customer->attachment.check_outbound(*circuit, frame)) return drop(*fault);
  if (circuit->index != Circuit::kRemoved) customer->counters.count_sent(circuit->index, frame.size());
  if (customer->capture) [[unlikely]]
    customer->capture->add(now, Capture::Direction::out, {record.header.port, frame});
  // If the switch is unknown, or one that the circuit no longer has, to all.
  const Endpoint* known = circuit->find_switch(record.header.port.via);
  for (const Endpoint to : known != nullptr ? std::span(known, 1) : std::span(circuit->switches))
    transmit(leaver, to, frame);
}

void Outbound::transmit(const Leaver& leaver, Endpoint to, Bytes frame) {
  const Circuit& circuit = *leaver.circuit;
  // A multihop neighbour's segments do not show by their TTL that they are the sandbox's own.
  const uint8_t traffic_class =
      wire::is_segment(leaver.record.header.kind) ? wire::kNetworkControl : outer_traffic_class(frame);
  egress_.add_frame(circuit.framing, to, circuit.vni, frame.size(), traffic_class, [&](MutableBytes room) {
    Writer(room).bytes(frame);
    if (circuit.framing == config::Framing::bundled) return;
    if (const auto hash = outer_flow_hash(circuit.vni, room)) egress_.set_flow(flow_of(leaver, *hash));
  });
}

}  // namespace perch::io
