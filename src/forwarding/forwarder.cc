#include "forwarding/forwarder.h"

#include "fib/source_buckets.h"
#include "forwarding/passage.h"

namespace perch::forwarding {
namespace {

// Of packets whose neighbour is being asked for.
constexpr Duration kMaxWait = 3s;
constexpr size_t kMaxWaitingBytes = 512 << 10;  // a circuit may have as many as are free, so half at most
constexpr size_t kMaxWaitingBytesForOne = 128 << 10;
constexpr size_t kLeastWaitingBytes = 1024;  // what a small frame counts for, so that the list stays short

constexpr Duration kSwitchCheckInterval = 100ms;
constexpr Rate kAnnouncementRate{1000, 1s};

constexpr Duration kBacklogDrainsWithin = 1s;  // or the gate drops it

constexpr size_t kBulkFrameBytes = 256;  // more than any ACK, keepalive or reset

}  // namespace

Forwarder::Forwarder(const Links& links, const routing::Table& table)
    : links_(links), table_(table), interfaces_(links.interfaces()) {
  meters_.circuits.resize(interfaces_->all().size());
  configure();
}

void Forwarder::configure() {
  const auto before = std::exchange(interfaces_, links_.interfaces());
  interfaces_->carry_over(*before, meters_.circuits);
  const config::Limits& limits = interfaces_->config().outline().customer.limits;
  data_pps_ = limits.data_pps;

  // A bucket's debt is a time, which at a low rate can be long. It means nothing at another rate.
  const config::Limits& old_limits = before->config().outline().customer.limits;
  if (limits.data_pps != old_limits.data_pps) meters_.data = {};
  if (limits.control_pps != old_limits.control_pps) meters_.control.frames = {};
  for (const Interface& interface : interfaces_->all()) {
    CircuitMeters& circuit = meters_.circuits[interface.index];
    const Interface* old = before->find(interface.vni);
    for (size_t way = 0; old != nullptr && way < circuit.policers.size(); ++way) {
      if (old->rate_kbps[way] != interface.rate_kbps[way]) circuit.policers[way].all = {};
      if (old->priority_kbps != interface.priority_kbps) circuit.policers[way].priority = {};
    }
    if (limits.control_pps != old_limits.control_pps) circuit.control.frames = {};
  }
}

Referral Forwarder::on_frame(Time now, const wire::Frame& frame, wire::FrameSink& out) {
  const Referral referral = Passage(*this, now, frame, Passage::Mode::owner, out).run();
  if (referral.kind == Referral::Kind::none && shows_a_move(now, frame)) return {Referral::Kind::moved};
  return referral;
}

// A station may announce its move in a single multicast frame of any protocol, such as RARP. Sampling could
// miss that, so such frames have a budget of their own.
bool Forwarder::shows_a_move(Time now, const wire::Frame& frame) {
  const Interface* in = interfaces_->find(frame.port.vni);
  if (in == nullptr || !in->has_several_switches) return false;
  const auto ethernet = wire::parse_ethernet(frame.bytes);
  if (!ethernet) return false;
  const bool is_checked =
      is_switch_check_due(now, frame.port, ethernet->source) ||
      (ethernet->destination.is_multicast() &&
       guarantee_of(*in, &Guarantees::announcements, kAnnouncementRate, nullptr).take(now));
  if (!is_checked) return false;
  end_switch_check(now, frame.port, ethernet->source);
  return links_.neighbours().has_moved(*in, ethernet->source, frame.port.via);
}

void Forwarder::expect_late_frames(Time now, Duration held) {
  held_ = held;
  late_frames_until_ = now + kBacklogDrainsWithin;
}

void Forwarder::refill_policers(Duration time) {
  meters_.data.paid_until -= time;
  meters_.control.frames.paid_until -= time;
  for (CircuitMeters& circuit : meters_.circuits) {
    for (Policer& policer : circuit.policers) {
      policer.all.paid_until -= time;
      policer.priority.paid_until -= time;
    }
    circuit.control.frames.paid_until -= time;
  }
}

void Forwarder::end_switch_check(Time now, wire::Port port, const MacAddress& sender) {
  if (now >= check_switches_at_) {
    check_switches_at_ = now + kSwitchCheckInterval;
    stations_checked_.reset();
  }
  stations_checked_.set(station_bit(port, sender));
}

// A scan uses up the room of the circuit that it comes from and of the one that it goes to. Either will do.
bool Forwarder::has_room_to_wait_for(Vni from, Vni circuit, const IpAddress& neighbour) {
  const bool was_source_full = std::ranges::count(no_room_.from_circuits, from) != 0;
  const bool was_circuit_full = std::ranges::count(no_room_.on_circuits, circuit) != 0;
  if ((was_source_full && was_circuit_full) || std::ranges::count(no_room_.for_neighbours, neighbour) != 0)
    return false;
  size_t all = 0;
  size_t from_source = 0;
  size_t on_circuit = 0;
  size_t for_neighbour = 0;
  for (const WaitingPacket& each : waiting_) {
    const size_t bytes = std::max(each.frame.size(), kLeastWaitingBytes);
    all += bytes;
    if (each.port.vni == from) from_source += bytes;
    if (each.circuit == circuit) on_circuit += bytes;
    if (each.neighbour == neighbour) for_neighbour += bytes;
  }
  const bool source_is_full = from_source + all >= kMaxWaitingBytes;
  const bool circuit_is_full = on_circuit + all >= kMaxWaitingBytes;
  const bool neighbour_is_full = for_neighbour >= kMaxWaitingBytesForOne;
  if (source_is_full && !was_source_full) no_room_.from_circuits.push_back(from);
  if (circuit_is_full && !was_circuit_full) no_room_.on_circuits.push_back(circuit);
  if (neighbour_is_full) no_room_.for_neighbours.push_back(neighbour);
  return !(source_is_full && circuit_is_full) && !neighbour_is_full;
}

void Forwarder::release_waiting(Time now, wire::FrameSink& out) {
  const bool has_news =
      std::exchange(neighbours_version_, links_.neighbours().version()) != links_.neighbours().version();
  if (waiting_.empty() || (!has_news && now - waiting_.front().since < kMaxWait)) return;
  no_room_ = {};
  for (WaitingPacket& packet : std::exchange(waiting_, {})) {
    const Interface* on = interfaces_->find(packet.circuit);
    const Neighbour* neighbour = on == nullptr ? nullptr : links_.neighbours().find(*on, packet.neighbour);
    const bool is_overdue = now - packet.since >= kMaxWait;
    if (neighbour != nullptr && !neighbour->resolved && !is_overdue) {
      waiting_.push_back(std::move(packet));
    } else if (neighbour != nullptr && neighbour->resolved && is_overdue) {
      meters_.count_drop(packet.port.vni, Drop::unresolved, out);
    } else {
      Passage(*this, now, {packet.port, packet.frame}, Passage::Mode::second_try, out).run_again(packet);
    }
  }
}

void Forwarder::forget_waiting() {
  waiting_.clear();
  no_room_ = {};
}

void Forwarder::set_waiting(Time now, std::vector<WaitingPacket> packets) {
  waiting_ = std::move(packets);
  for (WaitingPacket& packet : waiting_) packet.since = std::clamp(packet.since, now - kMaxWait, now);
  no_room_ = {};
}

void Forwarder::count_control_sent(Vni circuit, size_t size) {
  const Interface* on = interfaces_->find(circuit);
  if (on == nullptr) return;
  if (size >= kBulkFrameBytes) share_of(*on, &ControlBuckets::frames, control_rate()).refund();
}

bool Forwarder::set_meters(Meters meters) {
  if (meters.circuits.size() != meters_.circuits.size()) return false;
  meters_ = std::move(meters);
  return true;
}

// The burst takes the windows of several peers that all send a table at once.
Rate Forwarder::control_rate() const {
  return {interfaces_->config().outline().customer.limits.control_pps, 250ms};
}

SharedRate Forwarder::share_of(const Interface& interface, TokenBucket ControlBuckets::*bucket, Rate rate) {
  TokenBucket& own = meters_.circuits[interface.index].control.*bucket;
  if (interface.core) return {rate, 1, own, nullptr};
  return {rate, meters_.circuits.size() - 1, own, &(meters_.control.*bucket)};
}

SharedRate Forwarder::guarantee_of(const Interface& in, TokenBucket Guarantees::*bucket, Rate rate,
                                   TokenBucket* common) {
  guarantees_.resize(meters_.circuits.size());
  return {rate, guarantees_.size(), guarantees_[in.index].*bucket, common};
}

bool Forwarder::take_from_share_of(Time now, Ipv4Address pe, TokenBucket Guarantees::*bucket, Rate rate) {
  pe_guarantees_.resize(fib::kSourceBuckets);
  for (uint32_t digit = 0; digit < fib::kSourceDigits; ++digit) {
    if ((pe_guarantees_[fib::source_bucket(pe.value, digit)].*bucket).take(now, rate, fib::kSourceShares))
      return true;
  }
  return false;
}

}  // namespace perch::forwarding
