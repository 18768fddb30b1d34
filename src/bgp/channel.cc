#include "bgp/channel.h"

namespace perch::bgp {
namespace {

// RFC 4271 suggests four minutes, for which one mute connection would keep a better one out.
constexpr Duration kOpenTimeout = 15s;

// Three is usual. BIRD gives up after 75% of the hold time; with four, a failover still has half of it.
constexpr int kKeepalivesPerHoldTime = 4;

// A reflector sees a crash as beginning at our last message, and the 120 s leave only 10 to spare.
constexpr Duration kLongestInternalSilence = 5s;

constexpr Duration kHoldGrace = 1s;
constexpr Duration kLeastDefaultSendHold = 8min;  // RFC 9687, 6

}  // namespace

void Channel::send_open(Time now, const Open& offer) {
  Buffer message;
  encode_open(message, offer);
  write(now, message);
  sent_ = offer;
  phase_ = Phase::open_sent;
  restart_hold_timer(now);
}

void Channel::confirm(Time now, const Open& received, Duration beat_offset) {
  received_ = received;
  phase_ = Phase::open_confirm;
  restart_hold_timer(now);
  send_keepalive(now);
  // All of a sandbox's keepalives fall on one beat, so that they share a journal batch and a bundle.
  const Duration interval = keepalive_interval();
  const Duration since_beat = ((now.time_since_epoch() + beat_offset) % interval + interval) % interval;
  next_keepalive_ = now + interval - since_beat;
}

void Channel::close(Time now, const std::optional<Notification>& notification) {
  if (notification) {
    Buffer message;
    encode_notification(message, *notification);
    write(now, message);
  }
  tcp_.consume(tcp_.readable().size());
  tcp_.close(now);
  phase_ = Phase::closing;
  hold_deadline_ = next_keepalive_ = kNever;
}

Decoded<std::optional<Message>> Channel::peek() const {
  const Bytes bytes = tcp_.readable();
  if (bytes.size() < kHeaderBytes) return std::optional<Message>();
  const auto header = decode_header(bytes);
  if (!header) return header.error();
  if (bytes.size() < header->length) return std::optional<Message>();
  return std::optional(Message{header->type, bytes.first(header->length).subspan(kHeaderBytes)});
}

bool Channel::has_input() const {
  const auto message = peek();
  return !message || message->has_value();
}

void Channel::consume(Time now, const Message& message) {
  tcp_.consume(kHeaderBytes + message.body.size());
  hear(now);
  restart_hold_timer(now);
}

void Channel::write(Time now, Bytes messages) {
  if (tcp_.unacknowledged() == 0) last_progress_ = now;
  tcp_.write(messages);
}

void Channel::write_end_of_rib(Time now, Bytes messages) {
  write(now, messages);
  bytes_to_end_of_rib_ = static_cast<uint32_t>(tcp_.unacknowledged());
}

tcp::Verdict Channel::on_segment(Time now, const tcp::Segment& segment) {
  const size_t before = tcp_.unacknowledged();
  const tcp::Verdict verdict = tcp_.on_segment(now, segment);
  if (!tcp_.closed() && tcp_.unacknowledged() < before) {
    last_progress_ = last_acknowledged_ = now;
    const auto acknowledged = static_cast<uint32_t>(before - tcp_.unacknowledged());
    if (bytes_to_end_of_rib_ != kUnwritten)
      bytes_to_end_of_rib_ -= std::min(bytes_to_end_of_rib_, acknowledged);
  }
  if (phase_ == Phase::closing) tcp_.consume(tcp_.readable().size());
  return verdict;
}

std::optional<ErrorCode> Channel::run_timers(Time now, Duration send_hold) {
  if (now >= hold_deadline_) {
    // The peer is not at fault if we have been too busy to read its message, or to fetch it.
    if (!has_input() && !overslept(now, std::min(hold_deadline_, next_keepalive_))) {
      return ErrorCode::hold_timer_expired;
    }
    hold_deadline_ = now + kHoldGrace;
  }
  if (now >= send_hold_deadline(send_hold)) return ErrorCode::send_hold_timer_expired;
  if (now >= next_keepalive_) {
    // A peer that has this much to read has no need of one, and the queue must not grow without bound.
    if (tcp_.unacknowledged() < kMaxMessageBytes) send_keepalive(now);
    const Duration interval = keepalive_interval();
    next_keepalive_ = now + interval - (now - next_keepalive_) % interval;
  }
  return std::nullopt;
}

Time Channel::next_deadline(Duration send_hold) const {
  return std::min({tcp_.next_deadline(), hold_deadline_, next_keepalive_, send_hold_deadline(send_hold)});
}

// The peer's TCP has backed off, and may take as long again to repeat what we missed. A whole hold time from
// now would never run out while brief faults recur.
void Channel::resume(Time now, Duration outage) {
  tcp_.retransmit_now();
  if (phase_ == Phase::connecting || phase_ == Phase::closing) return;
  const Duration missed = std::max(outage, now - std::min(now, next_keepalive_));
  const Duration excused = 2 * std::min(missed, silence_allowed());
  hold_deadline_ = std::min(hold_deadline_, now + silence_allowed() - excused) + excused;
  last_progress_ = std::min(last_progress_ + excused, now);
}

Duration Channel::own_silence(Time now) const {
  return now - std::max(last_progress_, next_keepalive_ - keepalive_interval());
}

Duration Channel::silence_allowed() const { return phase_ == Phase::open_sent ? kOpenTimeout : hold_time(); }

void Channel::restart_hold_timer(Time now) { hold_deadline_ = now + silence_allowed(); }

void Channel::send_keepalive(Time now) {
  Buffer message;
  encode_keepalive(message);
  write(now, message);
}

Duration Channel::keepalive_interval() const {
  // At most one a second (RFC 4271, 4.4).
  const Duration interval = std::max<Duration>(Duration(hold_time()) / kKeepalivesPerHoldTime, 1s);
  return internal() ? std::min(interval, kLongestInternalSilence) : interval;
}

Time Channel::send_hold_deadline(Duration send_hold) const {
  if (phase_ != Phase::established || tcp_.unacknowledged() == 0) return kNever;
  if (send_hold != 0s) return last_progress_ + send_hold;
  return last_progress_ + std::max<Duration>(kLeastDefaultSendHold, 2 * hold_time());
}

}  // namespace perch::bgp
