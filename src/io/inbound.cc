#include "io/inbound.h"

#include "wire/vxlan.h"

namespace perch::io {
namespace {

using Kind = ownership::Steering::Kind;

constexpr Duration kRelayMayResume = 3s;  // outlasts the quiet after which an old gate stops

// By the group bit of its destination.
bool is_flooded(const wire::Frame& frame) { return (frame.bytes[0] & 1) != 0; }

}  // namespace

void Inbound::on_datagram(Time now, const Datagram& datagram) {
  size_t size = 0;
  const bool sound = wire::for_each_frame(datagram.bytes, [&](Vni vni, Bytes bytes) {
    classifier_.prefetch(vni);
    arrivals_[size].frame = {{vni, datagram.peer.address}, bytes};
    if (reachability_.take_reply(now, arrivals_[size].frame)) [[unlikely]]
      return;
    if (++size == kGroup) admit_group(now, std::span(arrivals_).first(std::exchange(size, 0)));
  });
  admit_group(now, std::span(arrivals_).first(size));
  if (!sound) drop(Drop::malformed);
}

[[gnu::flatten]] void Inbound::admit_group(Time now, std::span<Arrival> group) {
  for (auto& [frame, match] : group) {
    match = classifier_.classify(frame);
    if (match.customer == nullptr) continue;
    match.customer->prefetch();
    prefetch_between(match.circuit, match.circuit + 1);
  }
  for (const auto& [frame, match] : group) {
    if (match.customer != nullptr) match.customer->parked.prefetch_next();
  }
  for (const auto& [frame, match] : group) {
    if (match.customer != nullptr) {
      admit(now, *match.customer, *match.circuit, frame);
    } else {
      drop(Drop::not_our_customer);
    }
  }
}

void Inbound::admit(Time now, Customer& customer, const Circuit& circuit, const wire::Frame& frame) {
  if (customer.capture) [[unlikely]]
    customer.capture->add(now, Capture::Direction::in, frame);
  const auto plane = customer.attachment.admit(circuit, frame);
  if (!plane) return drop(plane.error());
  if (*plane == Plane::control) {
    if (!customer.control_policer.admit(now, customer.attachment, circuit, is_flooded(frame)))
      return drop(Drop::control_limit);
  } else if (!customer.data_bucket.take(now, {customer.attachment.limits().data_pps})) {
    return drop(Drop::data_limit);
  }
  ++customer.packets;
  ++admitted_;
  // A flooded copy reaches the gate by itself, and counts only there.
  if (customer.steering == Kind::closed || (customer.steering == Kind::relay && is_flooded(frame)))
    return drop(customer.gate.is_awaiting_term() ? Drop::no_term : Drop::not_our_customer);
  if (now < customer.twins_until) [[unlikely]]
    return admit_after_move(now, customer, *plane, frame);
  dispatcher_.steer(now, customer, *plane, frame);
}

[[gnu::noinline]] void Inbound::admit_after_move(Time now, Customer& customer, Plane plane,
                                                 const wire::Frame& frame) {
  if (is_twin(now, customer, frame, std::nullopt)) return drop(Drop::not_our_customer);
  const bool may_overtake = customer.merge && plane == Plane::data && customer.steering != Kind::closed;
  may_overtake ? customer.merge->hold(now, frame) : dispatcher_.steer(now, customer, plane, frame);
}

void Inbound::on_relayed(Time now, Customer& customer, const wire::Frame& frame, Ipv4Address by) {
  const Circuit* circuit = customer.attachment.find_circuit(frame.port.vni);
  if (circuit == nullptr) return drop(Drop::wrong_circuit);
  const auto plane = customer.attachment.admit(*circuit, frame);
  if (!plane) return drop(plane.error());
  customer.twins_until = now + kRelayMayResume;
  if (is_twin(now, customer, frame, by)) return drop(Drop::not_our_customer);
  if (customer.merge && *plane == Plane::data) customer.merge->on_relayed();
  // The word that the old gate has left may have been lost, and will come again.
  customer.steering == Kind::closed ? dispatcher_.hold(now, customer, frame)
                                    : dispatcher_.steer(now, customer, *plane, frame);
}

// A frame that we relayed may come back if the gate does, and is then no twin of itself.
bool Inbound::is_twin(Time now, const Customer& customer, const wire::Frame& frame,
                      std::optional<Ipv4Address> relay) {
  return customer.steering != Kind::closed &&
         twins_.is_second(now, uint64_t{raw(customer.id)} << 32 | raw(customer.opened_in), frame, relay);
}

void Inbound::on_opened(Time now, Customer& customer) {
  // A customer's first gate has no forerunner.
  if (ownership::term_of(customer.gate.epoch()) != ownership::kFirstEpoch)
    customer.twins_until = now + kRelayMayResume;
}

void Inbound::on_leave_ack(Time now, Customer& customer, const ownership::LeaveAck& ack) {
  if (customer.merge) {
    if (ack.term == Epoch{}) customer.merge->on_answer();
    return;
  }
  if (!ack.handed_over || customer.gate.epoch() != Epoch{}) return;
  if (const auto old_gate = customer.gate.other_gate_of(ack.term)) {
    customer.merge = std::make_unique<Merge>(now, fabric_.watch(*old_gate));
    merging_.push_back(&customer);
  }
}

Time Inbound::poll(Time now) {
  const Time merge_at = merge(now);
  return twins_.end_round() ? now : merge_at;
}

Time Inbound::merge(Time now) {
  Time next = kNever;
  std::erase_if(merging_, [&](Customer* customer) {
    Merge& merge = *customer->merge;
    if (merge.is_over(now)) {
      merge.direct().drain(
          [&](const wire::Frame& frame) { dispatcher_.steer(now, *customer, Plane::data, frame); });
      customer->merge.reset();
      return true;
    }
    // A gate answers at once for a term that it does not run, and this one is no term at all.
    if (merge.take_question()) fabric_.send(merge.old_gate(), customer->id, ownership::LeaveRequest{});
    next = std::min(next, merge.ends_at());
    return false;
  });
  return next;
}

}  // namespace perch::io
