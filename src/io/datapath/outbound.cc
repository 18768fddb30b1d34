#include "io/datapath/outbound.h"

#include "io/datapath/outer_header.h"
#include "io/underlay/path_probe.h"
#include "wire/ethernet.h"
#include "wire/nd.h"
#include "wire/vxlan.h"

namespace perch::io {
namespace {

constexpr size_t kPrefetchedBytes = 192;  // of a parked frame; the processor sees the rest coming

std::optional<wire::Ticket> ticket_in(const wire::Record& record) {
  if (record.header.kind != wire::RecordKind::splice) return std::nullopt;
  return wire::Ticket{Reader(record.payload).u32()};
}

Buffer joined(Bytes start, Bytes rest) {
  Buffer whole = copy_of(start);
  append(whole, rest);
  return whole;
}

[[gnu::noinline]] void capture_leaving(Time now, const Outbound::Leaver& leaver, Bytes start, Bytes rest) {
  const Buffer whole = joined(start, rest);
  leaver.customer->capture->add(now, Capture::Direction::out, {leaver.record.header.port, whole});
}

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
  for (auto& [record, customer, circuit] : group) {
    circuit = customer->attachment.find_circuit(record.header.port.vni);
    if (circuit != nullptr) prefetch_between(circuit, &circuit->addresses);
    if (const auto ticket = ticket_in(record)) customer->parked.prefetch(*ticket);
  }
  for (const auto& [record, customer, circuit] : group) {
    if (circuit != nullptr) customer->counters.prefetch(circuit->index);
    const auto ticket = ticket_in(record);
    if (const ParkingLot::Place* place = ticket ? customer->parked.find(*ticket) : nullptr)
      prefetch_between(place->bytes().data(),
                       place->bytes().data() + std::min<size_t>(place->size, kPrefetchedBytes));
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
  if (broadcasts_.wants_permits() && header.epoch == customer.gate.epoch()) [[unlikely]]
    broadcasts_.renew(&customer, {sender, header.epoch, bundle.expires_at});
  if (header.kind == wire::RecordKind::splice) return splice(now, bundle, leaver);
  if (header.kind == wire::RecordKind::verdict) return count_verdict(leaver);
  if (header.kind == wire::RecordKind::sessions) return customer.sessions.set_bgp_sessions(record.payload);
  if (header.kind == wire::RecordKind::granted) return dispatcher_.take_copy(now, customer, record);
  if (header.kind == wire::RecordKind::head) return drop(Drop::malformed);
  if (header.kind == wire::RecordKind::refusal) {
    const wire::Ticket ticket{in.u32()};
    return in.ok() ? dispatcher_.recall(now, customer, ticket) : drop(Drop::malformed);
  }
  if (header.kind == wire::RecordKind::sequel) {
    const wire::Ticket ticket{in.u32()};
    if (!in.ok()) return drop(Drop::malformed);
    if (customer.parked.was_reclaimed(ticket) || !dispatcher_.on_sequel(now, customer, header.epoch, ticket))
      return;
  }
  if (in.empty()) return;
  const Bytes frame = in.rest();
  if (header.kind == wire::RecordKind::frame &&
      customer.sessions.note_sent(customer.attachment, {header.port, frame}))
    customer.bfd_grace.note_sent(now, {header.port, frame});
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

void Outbound::splice(Time now, const node::Bundle& bundle, const Leaver& leaver) {
  Customer& customer = *leaver.customer;
  Reader in(leaver.record.payload);
  const auto [ticket, from, to] = wire::read_splice(in);
  if (!in.ok() || from > to) return drop(Drop::malformed);
  const ParkingLot::Place* place = customer.parked.find(ticket);
  if (place == nullptr) return;  // it has been reclaimed
  if (to > place->size || in.remaining() + to - from > wire::kMaxPayloadBytes) return drop(Drop::malformed);
  const bool is_deferred = in.empty() && wire::Splice{ticket, from, to} == wire::Splice::deferring(ticket);
  if (!is_deferred) customer.count_received(place->frame());
  if (!in.empty()) {
    // Only the fast path uses the parked payload, and it sends no verdict.
    if (to != 0) customer.counters.count_forwarded();
    const Bytes start = in.rest();
    const Bytes rest = place->bytes().first(to).subspan(from);
    if (is_wide_broadcast(leaver, start)) [[unlikely]] {
      broadcast(now, leaver, joined(start, rest),
                {bundle.from->incarnation(), leaver.record.header.epoch, bundle.expires_at});
    } else {
      send(now, leaver, start, rest);
    }
  } else if (wire::Splice{ticket, from, to} == wire::Splice::keeping(ticket)) {
    dispatcher_.grant(customer, *bundle.from, ticket);
    if (leaver.record.header.port == wire::kAlwaysSequel)
      dispatcher_.keep_copy(now, customer, leaver.record.header.epoch, ticket, place->frame());
  } else if (is_deferred) {
    dispatcher_.defer(now, customer, place->frame(), leaver.record.header.port);
  }
  dispatcher_.unpark(customer, ticket);
}

void Outbound::count_verdict(const Leaver& leaver) {
  Customer& customer = *leaver.customer;
  Reader in(leaver.record.payload);
  const wire::Verdict verdict{in.u8()};
  const auto ticket = in.empty() ? std::nullopt : std::optional(wire::Ticket{in.u32()});
  if (!in.ok()) return drop(Drop::malformed);
  if (ticket && customer.parked.was_reclaimed(*ticket)) return;  // another host's verdict counts
  if (const ParkingLot::Place* place = ticket ? customer.parked.find(*ticket) : nullptr) {
    customer.count_received(place->frame());
    dispatcher_.unpark(customer, *ticket);
  }
  if (verdict == wire::Verdict::forwarded) return customer.counters.count_forwarded();
  customer.counters.count_drop(
      leaver.circuit != nullptr ? std::optional<size_t>(leaver.circuit->index) : std::nullopt, verdict);
}

// All that is checked lies in `start`.
void Outbound::send(Time now, const Leaver& leaver, Bytes start, Bytes rest) {
  const auto& [record, customer, circuit] = leaver;
  if (circuit == nullptr) return drop(Drop::wrong_circuit);
  if (const auto fault = customer->attachment.check_outbound(*circuit, start)) return drop(*fault);
  if (circuit->index != Circuit::kRemoved)
    customer->counters.count_sent(circuit->index, start.size() + rest.size());
  if (customer->capture) [[unlikely]]
    capture_leaving(now, leaver, start, rest);
  // If the switch is unknown, or one that the circuit no longer has, to all.
  const Endpoint* known = circuit->find_switch(record.header.port.via);
  for (const Endpoint to : known != nullptr ? std::span(known, 1) : std::span(circuit->switches))
    transmit(leaver, to, start, rest);
}

void Outbound::transmit(const Leaver& leaver, Endpoint to, Bytes start, Bytes rest) {
  const Circuit& circuit = *leaver.circuit;
  const size_t size = start.size() + rest.size();
  // A multihop neighbour's segments do not show by their TTL that they are the sandbox's own.
  const uint8_t traffic_class =
      wire::is_segment(leaver.record.header.kind) ? wire::kNetworkControl : outer_traffic_class(start);
  egress_.add_frame(circuit.framing, to, circuit.vni, size, traffic_class, [&](MutableBytes room) {
    Writer out(room);
    out.bytes(start);
    out.bytes(rest);
    if (circuit.framing == config::Framing::bundled) return;
    if (const auto hash = outer_flow_hash(circuit.vni, room)) egress_.set_flow(flow_of(leaver, *hash));
  });
}

}  // namespace perch::io
