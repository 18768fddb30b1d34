#include "forwarding/bfd_session.h"

namespace perch::forwarding {
namespace {

using std::chrono::microseconds;
using wire::BfdDiagnostic;
using wire::BfdState;
using wire::kShortestBfdGap;

// While the session is not up: no faster (section 6.8.3), and no slower, so that any handshake is short.
constexpr uint32_t kSlowIntervalUs = 1'000'000;

constexpr uint8_t kMostFarewells = 5;

// A Final does not say which Poll it answers. Where an earlier one may be under way, the new Poll is sent
// twice, so that an interval passes first (section 6.8.3).
constexpr uint8_t kPollsAfterAnother = 2;

}  // namespace

BfdSession::BfdSession(Time now, uint64_t seed) : transmit_at_(now), random_{seed} {
  discriminator_ = static_cast<uint32_t>(random_.below(UINT32_MAX)) + 1;
}

void BfdSession::configure(Time now, const std::optional<config::Bfd>& config) {
  if (!config) {  // section 6.8.16
    if (state_ == BfdState::admin_down) return;
    farewells_ = std::min(multiplier_, kMostFarewells);
    enter(now, BfdState::admin_down, BfdDiagnostic::administratively_down);
    return;
  }
  multiplier_ = config->multiplier;
  interval_us_ = config->interval_ms * 1000;
  if (state_ == BfdState::admin_down) enter(now, BfdState::down, BfdDiagnostic::none);
  offer_timers();
}

// Section 6.8.3. We send more slowly, or expect packets sooner, only once the peer has confirmed the change.
// One that comes during a poll sequence waits for its end, as a Final would not say which it confirms.
void BfdSession::offer_timers() {
  if (state_ != BfdState::up) {
    in_force_ = offered_ = {kSlowIntervalUs, std::min(interval_us_, kSlowIntervalUs)};
    polling_ = false;
    return;
  }
  const Timers wanted{interval_us_, interval_us_};
  if (polling_ || offered_ == wanted) return;
  offered_ = wanted;
  in_force_ = {std::min(in_force_.desired_tx_us, interval_us_),
               std::max(in_force_.required_rx_us, interval_us_)};
  polling_ = true;
  polls_owed_ = std::max<uint8_t>(polls_owed_, 1);
}

// A shorter interval counts from the last packet (section 6.8.3).
void BfdSession::hasten() {
  const Duration interval = transmit_interval();
  if (transmit_at_ > sent_at_ + interval * wire::longest_bfd_gap(multiplier_) / 100)
    transmit_at_ = std::min(transmit_at_, sent_at_ + interval * kShortestBfdGap / 100);
}

void BfdSession::enter(Time now, BfdState state, BfdDiagnostic diagnostic) {
  state_ = state;
  diagnostic_ = diagnostic;
  transmit_at_ = now;
  offer_timers();
}

// Section 6.8.6.
BfdSession::Change BfdSession::on_packet(Time now, const wire::BfdPacket& packet) {
  if (packet.your_discriminator != 0 && packet.your_discriminator != discriminator_) return Change::none;
  // Anyone who forges the neighbour's address can send a packet that has neither discriminator. Section 6.8.6
  // would let it end the session. If the neighbour has really restarted, the detection time does that.
  if (state_ == BfdState::up && packet.your_discriminator == 0 &&
      packet.my_discriminator != peer_.discriminator)
    return Change::none;
  note_heard(packet);
  if (packet.final && polling_ && polls_owed_ == 0) {
    polling_ = false;
    in_force_ = offered_;
    offer_timers();
    if (polling_) polls_owed_ = kPollsAfterAnother;
  }
  detect_at_ = now + detection_time();
  hasten();
  if (state_ == BfdState::admin_down) return Change::none;
  owes_final_ |= packet.poll;
  return advance(now, packet.state);
}

void BfdSession::note_heard(const wire::BfdPacket& packet) {
  peer_ = {packet.my_discriminator,
           packet.multiplier,
           packet.demand && packet.state == BfdState::up,
           {packet.desired_tx_us, packet.required_rx_us}};
}

BfdSession::Change BfdSession::advance(Time now, BfdState peer_state) {
  const bool was_up = state_ == BfdState::up;
  if (peer_state == BfdState::admin_down) {
    if (state_ != BfdState::down) enter(now, BfdState::down, BfdDiagnostic::neighbour_signalled_down);
  } else if (peer_state == BfdState::down) {
    if (state_ == BfdState::down) enter(now, BfdState::init, diagnostic_);
    if (!was_up) return Change::none;
    enter(now, BfdState::down, BfdDiagnostic::neighbour_signalled_down);
    return Change::failed;
  } else if (state_ == BfdState::init || (state_ == BfdState::down && peer_state == BfdState::init)) {
    enter(now, BfdState::up, BfdDiagnostic::none);
    return Change::up;
  }
  return Change::none;
}

void BfdSession::resume(Time now) {
  detect_at_ = std::max(detect_at_, now + detection_time());
  transmit_at_ = now;
}

// The packets that were held are behind data, which may take as long again to arrive. A whole detection time
// from now would never run out while handovers are tried in quick succession.
void BfdSession::end_hold(Time now, Duration held) {
  if (detect_at_ != kNever) detect_at_ += 2 * held;
  transmit_at_ = now;
}

// To go down here instead would fail the session of a peer that has held it up.
void BfdSession::allow_for_slow_peer(Time now) {
  detect_at_ = std::max(detect_at_, now + 3 * microseconds(kSlowIntervalUs));
}

// Section 6.8.4.
BfdSession::Change BfdSession::expire(Time now, Duration grace) {
  if (!is_overdue(now - grace)) return Change::none;
  detect_at_ = kNever;
  peer_ = {};
  const bool was_up = state_ == BfdState::up;
  if (was_up || state_ == BfdState::init) enter(now, BfdState::down, BfdDiagnostic::detection_time_expired);
  return was_up ? Change::failed : Change::none;
}

// Section 6.8.7.
std::optional<wire::BfdPacket> BfdSession::poll_output(Time now, bool is_awaited) {
  if (std::exchange(owes_final_, false)) return wire::as_final(packet());
  return poll_periodic(now, is_awaited);
}

std::optional<wire::BfdPacket> BfdSession::poll_periodic(Time now, bool is_awaited) {
  if (now < transmit_at_ || !may_transmit()) return std::nullopt;
  const auto percent = static_cast<int64_t>(
      kShortestBfdGap + random_.below(wire::longest_bfd_gap(multiplier_) - kShortestBfdGap + 1));
  wire::BfdPacket next = packet();
  sent_at_ = now;
  transmit_at_ = now + transmit_interval() * percent / 100;
  if (state_ == BfdState::admin_down) --farewells_;
  next.poll |= is_awaited && (state_ == BfdState::down || state_ == BfdState::init);
  if (next.poll && !polling_) polls_owed_ = kPollsAfterAnother;
  if (polling_ && polls_owed_ > 0) --polls_owed_;
  return next;
}

bool BfdSession::may_transmit() const {
  if (state_ == BfdState::admin_down) return farewells_ > 0;
  return wire::wants_periodic_packets(packet(), heard());
}

wire::BfdPacket BfdSession::packet() const {
  return {.state = state_,
          .diagnostic = diagnostic_,
          .poll = polling_,
          .multiplier = multiplier_,
          .my_discriminator = discriminator_,
          .your_discriminator = peer_.discriminator,
          .desired_tx_us = offered_.desired_tx_us,
          .required_rx_us = offered_.required_rx_us};
}

// What a peer that is Up repeats.
wire::BfdPacket BfdSession::heard() const {
  return {.state = BfdState::up,
          .poll = owes_final_,
          .demand = peer_.demands_silence,
          .multiplier = peer_.multiplier,
          .my_discriminator = peer_.discriminator,
          .your_discriminator = discriminator_,
          .desired_tx_us = peer_.timers.desired_tx_us,
          .required_rx_us = peer_.timers.required_rx_us};
}

void BfdSession::describe(fib::BfdEntry& entry) const {
  entry.said = packet();
  entry.heard = heard();
  entry.in_force = in_force_;
}

void BfdSession::adopt(Time now, const fib::BfdEntry& entry) {
  state_ = BfdState::up;
  diagnostic_ = BfdDiagnostic::none;
  discriminator_ = entry.discriminator();
  offered_ = {entry.said.desired_tx_us, entry.said.required_rx_us};
  in_force_ = entry.in_force;
  polling_ = entry.said.poll;
  polls_owed_ = polling_ ? kPollsAfterAnother : 0;
  owes_final_ = false;
  note_heard(entry.heard);
  offer_timers();
  detect_at_ = now + detection_time();
  transmit_at_ = now;
}

Time BfdSession::follow_gate(Time now) {
  std::ignore = poll_periodic(now, /*is_awaited=*/false);
  return may_transmit() ? transmit_at_ : kNever;
}

Time BfdSession::next_deadline(Duration grace) const {
  if (owes_final_) return Time{};
  const Time expire_at = detect_at_ == kNever ? kNever : detect_at_ + grace;
  return may_transmit() ? std::min(transmit_at_, expire_at) : expire_at;
}

Duration BfdSession::transmit_interval() const { return wire::bfd_interval(in_force_, heard()); }

Duration BfdSession::detection_time() const { return wire::bfd_detection_time(in_force_, heard()); }

}  // namespace perch::forwarding
