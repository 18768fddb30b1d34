#include "lab/speakers/bfd_session.h"

namespace perch::lab {

using wire::BfdDiagnostic;
using wire::BfdState;

// RFC 5880, 6.8.6.
void BfdSession::on_packet(Time now, const wire::BfdPacket& packet) {
  if (packet.your_discriminator != 0 && packet.your_discriminator != discriminator_) return;
  their_discriminator_ = packet.my_discriminator;
  their_required_interval_ = std::chrono::microseconds(packet.required_rx_us);
  detect_at_ = now + packet.multiplier *
                         std::max<Duration>(interval_, std::chrono::microseconds(packet.desired_tx_us));
  if (packet.final) polling_ = false;
  if (packet.poll) final_due_ = true;
  if (send_at_ == kNever) send_at_ = now;

  if (packet.state == BfdState::admin_down) {  // is no failure (RFC 5882, 3.2)
    enter(BfdState::down, BfdDiagnostic::neighbour_signalled_down);
  } else if (state_ == BfdState::down) {
    if (packet.state != BfdState::up) enter(packet.state == BfdState::down ? BfdState::init : BfdState::up);
  } else if (packet.state != BfdState::down) {
    enter(BfdState::up);
  } else if (state_ == BfdState::up) {
    failed_ = true;
    enter(BfdState::down, BfdDiagnostic::neighbour_signalled_down);
  }
}

void BfdSession::enter(BfdState state, BfdDiagnostic diagnostic) {
  if (std::exchange(state_, state) == state) return;
  diagnostic_ = diagnostic;
  polling_ = state == BfdState::up;  // for the faster rate (6.8.3)
  send_at_ = Time{};
}

bool BfdSession::poll(Time now, Link& link) {
  if (now >= detect_at_) {
    failed_ = failed_ || state_ == BfdState::up;
    enter(BfdState::down, BfdDiagnostic::detection_time_expired);
    their_discriminator_ = 0;
    send(link, false);
    detect_at_ = send_at_ = kNever;
  }
  if (std::exchange(final_due_, false)) send(link, true);
  if (now >= send_at_) {
    send(link, false);
    const Duration interval = std::max(desired_interval(), their_required_interval_);
    send_at_ = now + interval * (75 + random_.below(26)) / 100;  // 6.8.7
  }
  return std::exchange(failed_, false);
}

Time BfdSession::next_deadline() const {
  return final_due_ || failed_ ? Time{} : std::min(send_at_, detect_at_);
}

Duration BfdSession::desired_interval() const {
  return state_ == BfdState::up ? interval_ : std::max<Duration>(interval_, 1s);
}

void BfdSession::send(Link& link, bool final) {
  wire::add_bfd_frame(link, link.hop(), local_, remote_,
                      {.state = state_,
                       .diagnostic = diagnostic_,
                       .poll = polling_ && !final,
                       .final = final,
                       .multiplier = kBfdMultiplier,
                       .my_discriminator = discriminator_,
                       .your_discriminator = their_discriminator_,
                       .desired_tx_us = static_cast<uint32_t>(desired_interval() / 1us),
                       .required_rx_us = static_cast<uint32_t>(interval_ / 1us)});
}

}  // namespace perch::lab
