// What a segment does to a connection: RFC 9293, 3.10.7, with RFC 5961's defences against blind attacks.

#include "tcp/connection.h"

namespace perch::tcp {
namespace {

// Two ends that disagree on sequence numbers would otherwise answer each other's ACKs for ever.
constexpr Duration kChallengeInterval = 50ms;

// Long enough to answer a repeated FIN. Old duplicates are kept out by random ports and sequence numbers.
constexpr Duration kTimeWait = 1s;

// Enough for a fast retransmit at a peer without SACK, and to outlast a lost ACK at one with it.
constexpr uint8_t kMaxAcksDue = 4;

constexpr uint16_t kLeastMss = 88;

}  // namespace

Verdict Connection::on_segment(Time now, const Segment& segment) {
  const Header& header = segment.header;
  if (closed()) return Verdict::unacceptable;
  if (!segment.signed_with(md5_key())) return Verdict::bad_signature;
  if (state_ == State::syn_sent) return on_segment_in_syn_sent(now, segment);
  if (header.has(kRst)) return on_reset(now, segment);
  if (header.has(kSyn)) return on_syn(now, segment);
  if (!receiver_.acceptable(header.sequence, segment.length())) return on_unacceptable(now, segment);
  if (!header.has(kAck)) return Verdict::unacceptable;

  if (state_ == State::syn_received) {
    if (header.ack != sender_.next()) {
      reset_due_ = header.ack;
      return Verdict::unacceptable;
    }
    establish(now);
  }
  if (!sender_.plausible(header.ack)) return challenge(now);
  sender_.on_ack(now, segment);
  if (segment.length() != 0) is_repeated_ = false;
  on_text(segment);
  follow_fins(now);
  return Verdict::accepted;
}

Verdict Connection::on_segment_in_syn_sent(Time now, const Segment& segment) {
  const Header& header = segment.header;
  if (header.has(kAck) && header.ack != sender_.next()) {
    if (!header.has(kRst)) reset_due_ = header.ack;
    return Verdict::unacceptable;
  }
  if (header.has(kRst) && header.has(kAck)) {
    end(Failure::refused);
    return Verdict::accepted;
  }
  if (header.has(kRst) || !header.has(kSyn)) return Verdict::unacceptable;

  synchronise(header);
  if (header.has(kAck)) {
    establish(now);
    owe_ack();
  } else {
    state_ = State::syn_received;  // a simultaneous open
    syn_due_ = true;
  }
  return Verdict::accepted;
}

// RFC 5961, 3.2.
Verdict Connection::on_reset(Time now, const Segment& segment) {
  if (segment.header.sequence == receiver_.next()) {
    end(opening() ? Failure::refused : Failure::reset);
    return Verdict::accepted;
  }
  return receiver_.acceptable(segment.header.sequence, 0) ? challenge(now) : Verdict::unacceptable;
}

// RFC 5961, 4.2: a peer that has really started afresh answers our challenge with a reset.
Verdict Connection::on_syn(Time now, const Segment& segment) {
  const Header& header = segment.header;
  if (state_ != State::syn_received || header.sequence + 1 != receiver_.next()) return challenge(now);
  if (header.has(kAck) && header.ack == sender_.next()) {
    establish(now);
    owe_ack();
  } else {
    syn_due_ = true;
  }
  return Verdict::accepted;
}

Verdict Connection::on_unacceptable(Time now, const Segment& segment) {
  if (segment.length() == 0 || opening()) return challenge(now);
  // The peer repeats what we have acknowledged, so it may be our way to it that fails. Once for a round.
  if (acks_due_ == 0 && segment.header.sequence < receiver_.next()) {
    if (sender_.queued() == 0) ++detours_;  // otherwise our own timer searches, and this would undo its step
    is_repeated_ = true;
  }
  owe_ack();
  return Verdict::unacceptable;
}

Verdict Connection::challenge(Time now) {
  if (now - kChallengeInterval >= last_challenge_) {
    last_challenge_ = now;
    if (opening()) {
      syn_due_ = true;
    } else {
      owe_ack();
    }
  }
  return Verdict::unacceptable;
}

void Connection::limit_mss(uint16_t mss) {
  mss_ = std::min(mss_, mss);
  sender_.limit_mss(
      static_cast<uint16_t>(std::max(mss_, kLeastMss) - (md5_key_ ? kSignatureOptionBytes : 0)));
}

void Connection::synchronise(const Header& syn) {
  const uint16_t mss =
      std::max(std::min(mss_, syn.mss.value_or(mss_for_any_path(tuple_.local.family))), kLeastMss);
  scaled_ = syn.window_scale.has_value();
  sender_.start(syn, static_cast<uint16_t>(mss - (md5_key_ ? kSignatureOptionBytes : 0)));
  receiver_.start(syn.sequence + 1, scaled_);
}

void Connection::establish(Time now) {
  RoundTrip& round_trip = sender_.round_trip();
  // Timed from the last SYN, against Karn's rule. The first is often lost to address resolution, and on a
  // slow path a sample that is too short still makes a better timeout than none.
  if (state_deadline_ != kNever) round_trip.add(now - (state_deadline_ - round_trip.timeout()));
  state_ = State::established;
  state_deadline_ = kNever;
  syn_due_ = false;
}

void Connection::on_text(const Segment& segment) {
  if (segment.length() == 0) return;
  const bool in_order = segment.header.sequence == receiver_.next();
  receiver_.add(segment.header.sequence, segment.payload, segment.header.has(kFin));
  if (!in_order) acks_due_ = std::min<uint8_t>(acks_due_ + 1, kMaxAcksDue);
  owe_ack();
}

void Connection::follow_fins(Time now) {
  const bool theirs = receiver_.finished();
  const bool ours = sender_.finished();
  if (state_ == State::established && theirs) state_ = State::close_wait;
  if (state_ == State::last_ack && ours) end(Failure::none);
  if (state_ == State::fin_wait_1 && ours) state_ = State::fin_wait_2;
  if (state_ == State::fin_wait_1 && theirs) state_ = State::closing;
  if ((state_ == State::fin_wait_2 || state_ == State::closing) && ours && theirs) {
    state_ = State::time_wait;
    state_deadline_ = std::min(state_deadline_, now + kTimeWait);
  }
}

}  // namespace perch::tcp
