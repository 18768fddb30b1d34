// What a connection sends, and its timers.

#include "tcp/connection.h"

namespace perch::tcp {
namespace {

constexpr int kMaxBurstSegments = 64;  // keeps a call short
constexpr uint8_t kMaxSyns = 8;

// About a quarter of an hour. BGP's hold timers end a dead connection long before, unless they are off.
constexpr unsigned kMaxTimeouts = 900;

}  // namespace

void Connection::poll(Time now, SegmentSink& out) {
  if (closed()) return;
  out.set_detours(detours_);
  if (const auto sequence = std::exchange(reset_due_, std::nullopt)) send_reset(*sequence, out);
  run_timers(now, out);
  if (opening()) {
    if (syn_due_) send_syn(now, out);
  } else if (!closed()) {
    send_stream(now, out);
    send_acks(out);
  }
}

Time Connection::next_deadline() const {
  if (closed()) return kNever;
  if (reset_due_) return Time{};
  if (opening()) return syn_due_ ? Time{} : state_deadline_;
  if (acks_due_ != 0 || sender_.needs_poll() || receiver_.window_reopened()) return Time{};
  return std::min(state_deadline_, sender_.deadline());
}

void Connection::run_timers(Time now, SegmentSink& out) {
  if (opening()) {
    if (now < state_deadline_) return;
    if (syns_sent_ >= kMaxSyns) return end(Failure::timed_out);
    sender_.round_trip().back_off();
    syn_due_ = true;
    return out.set_detours(++detours_);
  }
  if (sender_.on_timer(now)) {
    out.set_detours(++detours_);
    // It backs off once each way has had a try, and only while each is still tried as often as a lone one.
    const auto ways = static_cast<int>(out.ways(tuple_));
    RoundTrip& round_trip = sender_.round_trip();
    if (ways == 1 || (detours_ % ways == 0 && 2 * round_trip.timeout() * ways <= RoundTrip::kMaxTimeout))
      round_trip.back_off();
  }
  if (now < state_deadline_ && sender_.timeouts() < kMaxTimeouts) return;
  if (state_ != State::time_wait) send_reset(sender_.next(), out);
  end(Failure::timed_out);
}

void Connection::send_syn(Time now, SegmentSink& out) {
  const bool first = state_ == State::syn_sent;
  Header header{.sequence = sender_.next() - 1,
                .ack = first ? Sequence{} : receiver_.next(),
                .flags = static_cast<uint8_t>(first ? kSyn : kSyn | kAck),
                .window = receiver_.syn_window(),
                .mss = mss_,
                .sack_permitted = first || sender_.sack_permitted()};
  if (first || scaled_) header.window_scale = receiver_.scale_to_offer();
  send(tuple_, header, {}, md5_key(), out);
  syn_due_ = false;
  syns_sent_ = std::min<uint8_t>(syns_sent_ + 1, kMaxSyns);
  state_deadline_ = now + sender_.round_trip().timeout();
}

void Connection::send_stream(Time now, SegmentSink& out) {
  for (int i = 0; i < kMaxBurstSegments && sender_.ready(); ++i) {
    const Sender::Piece piece = sender_.take(now);
    Header header = next_header(piece.sequence);
    header.flags |= (piece.fin ? kFin : 0) | (piece.push ? kPsh : 0);
    send(tuple_, header, piece.payload, md5_key(), out);
    // Only new data is sure to be accepted with the ACK that it carries. SACKs travel in bare ACKs, so that
    // a segment is the same size each time that it is sent.
    if (piece.fresh && !receiver_.has_holes() && !is_repeated_) acks_due_ = 0;
  }
  sender_.arm(now);
}

void Connection::send_acks(SegmentSink& out) {
  if (receiver_.window_reopened()) owe_ack();
  if (!receiver_.has_holes()) acks_due_ = std::min<uint8_t>(acks_due_, 1);
  for (; acks_due_ != 0; --acks_due_) {
    Header header = next_header(sender_.next());
    if (sender_.sack_permitted()) header.sacks = receiver_.sacks();
    // The answer to a repeat goes by every way, so that the peer's search for its own way depends on no guess
    // of ours.
    for (size_t way = is_repeated_ ? out.ways(tuple_) : 1; way-- > 0;) {
      out.set_detours(static_cast<uint8_t>(detours_ + way));
      send(tuple_, header, {}, md5_key(), out);
    }
  }
}

void Connection::send_reset(Sequence sequence, SegmentSink& out) {
  send(tuple_, {.sequence = sequence, .flags = kRst}, {}, md5_key(), out);
}

Header Connection::next_header(Sequence sequence) {
  return {.sequence = sequence, .ack = receiver_.next(), .flags = kAck, .window = receiver_.advertise()};
}

}  // namespace perch::tcp
