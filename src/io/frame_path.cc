#include "io/frame_path.h"

#include "ownership/timing.h"
#include "wire/vxlan.h"

namespace perch::io {

using Kind = ownership::Steering::Kind;

namespace {

constexpr size_t kMaxHeldBytes = 256 << 20;
constexpr size_t kMaxHeldBytesEach = 32 << 20;
constexpr size_t kModestBytes = 256 << 10;
constexpr int kBlocksInRound = 32;
constexpr Duration kLongestHold = 1s;
constexpr Duration kSweepInterval = 1s;
static_assert(kSweepInterval > ownership::kExpiry, "no answer that would be let out may find its frame gone");
constexpr Duration kRelayMayResume = 3s;  // outlasts the quiet after which an old gate stops

// The sandbox enforces its control limit exactly. This one only keeps a flood off the fabric.
Rate control_rate(const config::Limits& limits) { return {uint64_t{2} * limits.control_pps, 500ms}; }

// Neither a stand-in nor the next gate is sent heads.
bool goes_to_owner(const Customer& customer) {
  return customer.steering == Kind::open && customer.data.link == customer.control.link;
}

bool awaits_answer(Time now, const Customer& customer) {
  return customer.parked.awaits_answer(now) && goes_to_owner(customer);
}

std::optional<wire::Ticket> ticket_in(const wire::Record& record) {
  if (record.header.kind != wire::RecordKind::splice) return std::nullopt;
  return wire::Ticket{Reader(record.payload).u32()};
}

[[gnu::noinline]] void capture_leaving(Time now, const FramePath::Departure& departure, Bytes start,
                                       Bytes rest) {
  Buffer whole = copy_of(start);
  append(whole, rest);
  departure.customer->capture->add(now, Capture::Direction::out, {departure.record.header.port, whole});
}

}  // namespace

FramePath::FramePath(node::Fabric& fabric, size_t bundle_bytes, runtime::Network& network)
    : fabric_(fabric), outside_(bundle_bytes, [&network](std::span<const Datagram> datagrams) {
        network.send(runtime::Socket::outside, datagrams);
      }) {}

void FramePath::inbound(Time now, const Datagram& datagram) {
  size_t size = 0;
  const bool sound = wire::for_each_frame(datagram.bytes, [&](Vni vni, Bytes bytes) {
    classifier_.prefetch(vni);
    arrivals_[size].frame = {{vni, datagram.peer.address}, bytes};
    if (++size == kGroup) admit(now, std::span(arrivals_).first(std::exchange(size, 0)));
  });
  admit(now, std::span(arrivals_).first(size));
  if (!sound) drop(Drop::malformed);
}

[[gnu::flatten]] void FramePath::admit(Time now, std::span<Arrival> group) {
  for (auto& [frame, match] : group) {
    match = classifier_.classify(frame);
    if (match.customer == nullptr) continue;
    match.customer->prefetch();
    prefetch_between(match.circuit, match.circuit + 1);
  }
  for (const auto& [frame, match] : group) {
    if (match.customer != nullptr) match.customer->parked.prefetch_next();
  }
  for (const auto& [frame, match] : group)
    match.customer != nullptr ? admit(now, *match.customer, *match.circuit, frame)
                              : drop(Drop::not_our_customer);
}

void FramePath::admit(Time now, Customer& customer, const Circuit& circuit, const wire::Frame& frame) {
  if (customer.capture) [[unlikely]]
    customer.capture->add(now, Capture::Direction::in, frame);
  const auto plane = customer.attachment.admit(circuit, frame);
  if (!plane) return drop(plane.error());
  const config::Limits& limits = customer.attachment.limits();
  if (*plane == Plane::control) {
    if (!customer.control_bucket.take(now, control_rate(limits))) return drop(Drop::control_limit);
  } else if (!customer.data_bucket.take(now, {limits.data_pps})) {
    return drop(Drop::data_limit);
  }
  ++customer.packets;
  ++admitted_;
  // A flooded copy reaches the next gate by itself.
  if (customer.steering == Kind::relay && (frame.bytes[0] & 1) != 0) return drop(Drop::not_our_customer);
  if (now < customer.twins_until) [[unlikely]]
    return admit_after_move(now, customer, *plane, frame);
  steer(now, customer, *plane, frame);
}

[[gnu::noinline]] void FramePath::admit_after_move(Time now, Customer& customer, Plane plane,
                                                   const wire::Frame& frame) {
  if (is_twin(now, customer, frame, std::nullopt)) return drop(Drop::not_our_customer);
  const bool may_overtake = customer.merge && plane == Plane::data && customer.steering != Kind::closed;
  may_overtake ? customer.merge->hold(now, frame) : steer(now, customer, plane, frame);
}

void FramePath::on_left(Time now, Customer& customer, const ownership::Process& gate,
                        const ownership::Left& left) {
  if (customer.merge) {
    if (left.term == Epoch{}) customer.merge->on_answer();
  } else if (left.handed_over && left.term != Epoch{} && customer.steering == Kind::closed) {
    customer.merge = std::make_unique<Merge>(now, fabric_.watch(gate));
    merging_.push_back(&customer);
  }
}

Time FramePath::merge(Time now) {
  Time next = kNever;
  std::erase_if(merging_, [&](Customer* customer) {
    Merge& merge = *customer->merge;
    if (merge.is_over(now)) {
      merge.direct().drain([&](const wire::Frame& frame) { steer(now, *customer, Plane::data, frame); });
      customer->merge.reset();
      return true;
    }
    // A gate answers at once for a term that it does not run, and this one is no term at all.
    if (merge.take_question()) fabric_.send(merge.old_gate(), customer->id, ownership::Yield{});
    next = std::min(next, merge.ends_at());
    return false;
  });
  return next;
}

void FramePath::open(Time now, Customer& customer) {
  ++customer.openings;
  // A customer's first gate has no forerunner.
  if (ownership::term_of(customer.gate.epoch()) != ownership::kFirstEpoch)
    customer.twins_until = now + kRelayMayResume;
}

// A frame that we relayed may come back if the gate does, and is then no twin of itself.
bool FramePath::is_twin(Time now, const Customer& customer, const wire::Frame& frame,
                        std::optional<Ipv4Address> relay) {
  return customer.steering != Kind::closed &&
         twins_.is_second(now, uint64_t{raw(customer.id)} << 32 | customer.openings, frame, relay);
}

void FramePath::relayed(Time now, Customer& customer, const wire::Frame& frame, Ipv4Address by) {
  const Circuit* circuit = customer.attachment.find_circuit(frame.port.vni);
  if (circuit == nullptr) return drop(Drop::wrong_circuit);
  const auto plane = customer.attachment.admit(*circuit, frame);
  if (!plane) return drop(plane.error());
  customer.twins_until = now + kRelayMayResume;
  if (is_twin(now, customer, frame, by)) return drop(Drop::not_our_customer);
  if (customer.merge && *plane == Plane::data) customer.merge->on_relayed();
  // The word that the old gate has left may have been lost, and will come again.
  customer.steering == Kind::closed ? hold(now, customer, frame) : steer(now, customer, *plane, frame);
}

void FramePath::steer(Time now, Customer& customer, Plane plane, const wire::Frame& frame) {
  if (customer.steering == Kind::closed) return drop(Drop::no_term);
  const bool must_wait =
      customer.steering == Kind::hold ||
      (plane == Plane::data && (!customer.backlog.empty() || customer.data.link->is_congested()));
  if (must_wait || !pass_on(now, customer, plane, frame)) hold(now, customer, frame);
}

// False if the frame must wait after all.
bool FramePath::pass_on(Time now, Customer& customer, Plane plane, const wire::Frame& frame) {
  if (plane == Plane::data && park(now, customer, frame)) return true;
  if (plane == Plane::data && awaits_answer(now, customer)) return false;
  const Customer::Target& target = plane == Plane::data ? customer.data : customer.control;
  const auto kind = customer.steering == Kind::open ? wire::RecordKind::frame : wire::RecordKind::relayed;
  const MutableBytes room =
      fabric_.add(*target.link, {kind, customer.id, target.epoch, frame.port}, frame.bytes.size());
  std::memcpy(room.data(), frame.bytes.data(), room.size());
  return true;
}

bool FramePath::park(Time now, Customer& customer, const wire::Frame& frame) {
  if (!may_park_ || !goes_to_owner(customer) || !customer.parked.is_welcome(now)) return false;
  if (!customer.parked.is_in_use()) [[unlikely]]
    parking_.push_back(&customer);
  const auto head = customer.parked.park(now, lot_, frame);
  if (!head) return false;
  const Bytes start =
      frame.bytes.first(head_bytes(frame.bytes, frame.port.vni == customer.attachment.core().vni));
  Writer out(fabric_.add(*customer.data.link,
                         {wire::RecordKind::head, customer.id, customer.data.epoch, frame.port},
                         wire::Head::kBytes + start.size()));
  wire::write(out, *head);
  out.bytes(start);
  return true;
}

[[gnu::noinline]] void FramePath::recall(Time now, Customer& customer, wire::Ticket from) {
  if (customer.parked.find(from) == nullptr) return;  // an earlier refusal has seen to it
  ++recalls_;
  Backlog frames;
  customer.parked.recall(now, lot_, from, [&](const wire::Frame& frame) { keep(now, frames, frame); });
  send_again(customer, std::move(frames));
}

void FramePath::reclaim(Time now, Customer& customer) {
  Backlog frames;
  customer.parked.reclaim(now, lot_, kLongestHold, [&](const wire::Frame& frame) {
    ++reclaimed_;
    keep(now, frames, frame);
  });
  send_again(customer, std::move(frames));
}

void FramePath::keep(Time now, Backlog& frames, const wire::Frame& frame) {
  held_bytes_ + frames.bytes() < kMaxHeldBytes ? frames.push(now, frame) : drop(Drop::hold_overflow);
}

// They go before the frames that came later and are waiting.
void FramePath::send_again(Customer& customer, Backlog frames) {
  if (customer.backlog.empty() && !frames.empty()) waiting_.push_back(&customer);
  held_bytes_ += frames.bytes();
  customer.backlog.put_before(std::move(frames));
}

Time FramePath::sweep(Time now) {
  if (now >= sweep_at_) {
    sweep_at_ = now + kSweepInterval;
    std::erase_if(parking_, [&](Customer* customer) {
      customer->parked.sweep(lot_);
      return !customer->parked.is_in_use();
    });
    lot_.trim();
  }
  return parking_.empty() ? kNever : sweep_at_;
}

[[gnu::noinline]] void FramePath::hold(Time now, Customer& customer, const wire::Frame& frame) {
  const size_t before = customer.backlog.bytes();
  // The second half of the room is kept for those who use little of it.
  const size_t limit = held_bytes_ < kMaxHeldBytes / 2 ? kMaxHeldBytesEach : kModestBytes;
  if (before >= limit || held_bytes_ >= kMaxHeldBytes) return drop(Drop::hold_overflow);
  if (before == 0) waiting_.push_back(&customer);
  customer.backlog.push(now, frame);
  held_bytes_ += customer.backlog.bytes() - before;
}

Time FramePath::poll(Time now) {
  const Time merge_at = merge(now);
  const Time release_at = release(now);
  return twins_.end_round() ? now : std::min({merge_at, release_at, sweep(now)});
}

Time FramePath::release(Time now) {
  for (int blocks = 0; !waiting_.empty();) {
    const int before = blocks;
    // Those who were served go to the back, so that the next opening goes to someone else.
    std::vector<Customer*> served;
    std::erase_if(waiting_, [&](Customer* customer) {
      if (!release_block(now, *customer)) return false;
      ++blocks;
      if (!customer->backlog.empty()) served.push_back(customer);
      return true;
    });
    waiting_.insert(waiting_.end(), served.begin(), served.end());
    if (blocks == before) return now + kLongestHold;  // a bundle or a signal will come first
    if (blocks >= kBlocksInRound) return now;
  }
  return kNever;
}

bool FramePath::release_block(Time now, Customer& customer) {
  const bool useless =
      now - customer.backlog.since() > kLongestHold || customer.standing == Customer::Standing::dropped;
  const bool has_way = customer.steering == Kind::open || customer.steering == Kind::relay;
  if (!useless && (!has_way || customer.data.link->is_congested() || awaits_answer(now, customer)))
    return false;

  Backlog::Block block = customer.backlog.pop();
  held_bytes_ -= block.frames.bytes();
  Backlog kept;
  block.frames.drain([&](const wire::Frame& frame) {
    if (useless) return drop(Drop::hold_overflow);
    // Asked again, as the config may have changed meanwhile.
    const Circuit* circuit = customer.attachment.find_circuit(frame.port.vni);
    const auto plane = circuit != nullptr ? customer.attachment.admit(*circuit, frame) : Drop::wrong_circuit;
    if (!plane) return drop(plane.error());
    if (!pass_on(now, customer, *plane, frame)) kept.push(block.since, frame);
  });
  held_bytes_ += kept.bytes();
  customer.backlog.put_before(std::move(kept));
  return true;
}

[[gnu::flatten]] void FramePath::outbound(Time now, const node::Bundle& bundle, std::span<Departure> group) {
  for (auto& [record, customer, circuit] : group) {
    circuit = customer->attachment.find_circuit(record.header.port.vni);
    if (circuit != nullptr) prefetch_between(circuit, &circuit->addresses);
    if (const auto ticket = ticket_in(record)) customer->parked.prefetch(*ticket);
  }
  for (const auto& [record, customer, circuit] : group) {
    const auto ticket = ticket_in(record);
    if (const ParkingLot::Place* place = ticket ? customer->parked.find(*ticket) : nullptr)
      prefetch_between(place->bytes().data(), place->bytes().data() + std::min<size_t>(place->size, 192));
  }
  for (const Departure& departure : group) let_out(now, bundle, departure);
}

void FramePath::let_out(Time now, const node::Bundle& bundle, const Departure& departure) {
  const wire::Record& record = departure.record;
  Customer& customer = *departure.customer;
  if (customer.standing == Customer::Standing::dropped) return drop(Drop::stale_epoch);
  if (bundle.expired) return drop(Drop::expired);
  const wire::RecordHeader& header = record.header;
  const Incarnation sender = bundle.from->incarnation();
  Reader in(record.payload);
  const bool may_leave = wire::is_segment(header.kind)
                             ? customer.gate.lets_segment_out(sender, header.epoch, wire::read_provenance(in),
                                                              header.kind == wire::RecordKind::lone_segment)
                             : customer.gate.lets_out(sender, header.epoch);
  if (!may_leave) return drop(Drop::stale_epoch);
  if (header.kind == wire::RecordKind::splice) return splice(now, departure);
  if (header.kind == wire::RecordKind::head) return drop(Drop::malformed);
  if (header.kind == wire::RecordKind::refusal) {
    const wire::Ticket ticket{in.u32()};
    return in.ok() ? recall(now, customer, ticket) : drop(Drop::malformed);
  }
  if (!in.empty()) send_out(now, departure, in.rest());
}

void FramePath::splice(Time now, const Departure& departure) {
  Customer& customer = *departure.customer;
  Reader in(departure.record.payload);
  const auto [ticket, from, to] = wire::read_splice(in);
  if (!in.ok() || from > to) return drop(Drop::malformed);
  const ParkingLot::Place* place = customer.parked.find(ticket);
  if (place == nullptr) return;  // it has been reclaimed
  if (to > place->size || in.remaining() + to - from > wire::kMaxPayloadBytes) return drop(Drop::malformed);
  send_out(now, departure, in.rest(), place->bytes().first(to).subspan(from));
  customer.parked.remove(lot_, ticket);
}

// All that is checked lies in `start`.
void FramePath::send_out(Time now, const Departure& departure, Bytes start, Bytes rest) {
  const auto& [record, customer, circuit] = departure;
  if (circuit == nullptr) return drop(Drop::wrong_circuit);
  if (const auto fault = customer->attachment.check_outbound(*circuit, start)) return drop(*fault);
  if (customer->capture) [[unlikely]]
    capture_leaving(now, departure, start, rest);
  // If the switch is unknown, or one that the circuit no longer has, to all.
  const Endpoint* known = circuit->find_switch(record.header.port.via);
  for (const Endpoint to : known != nullptr ? std::span(known, 1) : std::span(circuit->switches))
    transmit(*circuit, to, start, rest);
}

void FramePath::transmit(const Circuit& circuit, Endpoint to, Bytes start, Bytes rest) {
  const size_t size = start.size() + rest.size();
  Writer out(circuit.framing == config::Framing::bundled
                 ? wire::add_bundled_frame(outside_, to, circuit.vni, size)
                 : wire::add_plain_frame(outside_, to, circuit.vni, size));
  out.bytes(start);
  out.bytes(rest);
}

}  // namespace perch::io
