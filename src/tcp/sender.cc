// Congestion control is Reno's (RFC 5681), with CUBIC's gentler decrease and a floor that keeps enough
// segments in flight for their ACKs to reveal a loss. One timer serves four purposes; see choose_timer().

#include "tcp/sender.h"

namespace perch::tcp {
namespace {

constexpr uint32_t kInitialWindowSegments = 10;  // RFC 6928
constexpr uint32_t kLeastWindowSegments = 4;
constexpr uint16_t kDuplicateAckThreshold = 3;  // RFC 5681
constexpr uint8_t kTailProbes = 2;
constexpr uint8_t kWindowProbeDoublings = 4;
constexpr size_t kKeepaliveBytes = 19;
constexpr Duration kMinTailProbeTimeout = 10ms;

}  // namespace

void Sender::start(const Header& syn, uint16_t mss) {
  mss_ = mss;
  scale_ = std::min(syn.window_scale.value_or(0), kMaxWindowScale);
  sack_permitted_ = syn.sack_permitted;
  window_ = largest_window_ = syn.window;
  window_sequence_ = syn.sequence;
  congestion_window_ = kInitialWindowSegments * mss;
  slow_start_threshold_ = kMaxBufferBytes;
}

void Sender::limit_mss(uint16_t mss) {
  mss_ = std::min(mss_, mss);
  search_.limit(mss);
}

Sender::Backlog& Sender::backlog() {
  if (!backlog_) backlog_ = std::make_unique<Backlog>();
  return *backlog_;
}

void Sender::write(Bytes bytes) {
  if (!bytes.empty()) backlog().bytes.put(queued(), bytes);
}

void Sender::finish() {
  finishing_ = true;
  backlog();
}

void Sender::discard() {
  backlog_.reset();
  unacknowledged_ = next_;
}

// --- Acknowledgements

bool Sender::plausible(Sequence ack) const { return ack.within(unacknowledged_ - largest_window_, next_); }

void Sender::on_ack(Time now, const Segment& segment) {
  const Header& header = segment.header;
  if (header.ack < unacknowledged_) return;
  const bool window_changed = update_window(header);
  if (!backlog_) return;

  Backlog& b = *backlog_;
  const uint32_t acknowledged = header.ack - unacknowledged_;
  b.timeouts = 0;
  const uint32_t longest = b.flight.acknowledge(now, header.ack, header.sacks, round_trip_);
  search_.on_arrived(mss_, longest);
  if (longest != 0 || acknowledged != 0) {
    b.timer = Timer::off;
    b.probes = 0;
  }
  if (acknowledged != 0) {
    advance(header.ack);
    grow(acknowledged);
  }
  if (b.flight.empty() && queued() == 0 && (!finishing_ || b.fin_sent)) return backlog_.reset();

  if (!sack_permitted_) {
    detect_losses_without_sack(acknowledged != 0, segment.length() == 0 && !window_changed);
  } else if (b.flight.detect_losses(now, round_trip_)) {
    enter_recovery();
  }
  arm(now);
}

bool Sender::update_window(const Header& header) {
  if (header.ack == unacknowledged_ && header.sequence < window_sequence_) return false;  // overtaken
  const uint32_t window = uint32_t{header.window} << scale_;
  window_sequence_ = header.sequence;
  largest_window_ = std::max(largest_window_, window);
  return std::exchange(window_, window) != window;
}

void Sender::advance(Sequence ack) {
  Backlog& b = *backlog_;
  b.bytes.drop(std::min<size_t>(ack - unacknowledged_, queued()));
  b.probe_due = false;
  if (b.recovery_end && *b.recovery_end <= ack) b.recovery_end.reset();
  unacknowledged_ = ack;
  search_.on_progress();
}

// NewReno (RFC 6582): an ACK that moves on but does not end the recovery points at the next hole.
void Sender::detect_losses_without_sack(bool advanced, bool duplicate) {
  Backlog& b = *backlog_;
  if (advanced) {
    b.duplicate_acks = 0;
    if (b.recovery_end && !b.flight.has_lost()) {
      b.flight.lose_first();
      b.probe_due = true;
    }
  } else if (duplicate && b.duplicate_acks < b.flight.size() &&
             ++b.duplicate_acks == kDuplicateAckThreshold && !b.recovery_end) {
    b.flight.lose_first();
    enter_recovery();
  }
}

// --- Congestion

void Sender::grow(uint32_t acknowledged) {
  if (congestion_window_ >= capacity_) return;
  if (congestion_window_ < slow_start_threshold_) {
    congestion_window_ = std::min(congestion_window_ + acknowledged, slow_start_threshold_);
  } else if (!backlog_->recovery_end) {
    congestion_window_ += static_cast<uint32_t>(uint64_t{mss_} * acknowledged / (congestion_window_ + 1)) + 1;
  }
}

void Sender::enter_recovery() {
  Backlog& b = *backlog_;
  if (b.recovery_end) return;
  b.recovery_end = next_;
  b.probe_due = true;
  slow_start_threshold_ = std::max(congestion_window_ / 10 * 7, kLeastWindowSegments * mss_);
  congestion_window_ = slow_start_threshold_;
}

// Without SACK, each duplicate ACK stands for a segment that has left the network.
bool Sender::congested() const {
  return backlog_->flight.bytes_in_network() >=
         congestion_window_ + uint32_t{backlog_->duplicate_acks} * mss_;
}

// --- The timer

std::pair<Sender::Timer, Time> Sender::choose_timer(Time now) const {
  const Backlog& b = *backlog_;
  if (b.flight.empty()) {
    if (usable_window() != 0) return {Timer::off, kNever};
    const Duration wait = round_trip_.timeout() * (1 << std::min(b.probes, kWindowProbeDoublings));
    return {Timer::window_probe, now + std::min(wait, RoundTrip::kMaxTimeout)};
  }
  if (const Time loss = sack_permitted_ ? b.flight.next_loss(round_trip_) : kNever; loss != kNever)
    return {Timer::reordering, loss};

  // The ACK for a lone keepalive may be delayed, so its silence means nothing yet (RFC 8985, 7.2).
  if (b.probes < kTailProbes && round_trip_.measured() && b.flight.transmissions() > 1) {
    const Duration wait =
        std::max({2 * round_trip_.smoothed(), round_trip_.upper_bound(), kMinTailProbeTimeout});
    if (wait < round_trip_.timeout()) return {Timer::tail_probe, now + wait};
  }
  // Its first wait is as long as other stacks' least, on which delayed ACKs rely.
  const bool is_keepalive = queued() == kKeepaliveBytes && b.flight.transmissions() == 1;
  const Duration least = is_keepalive ? 2 * RoundTrip::kMinTimeout : 0s;
  return {Timer::retransmission, now + std::max(round_trip_.timeout(), least)};
}

void Sender::arm(Time now) {
  if (!backlog_) return;
  const auto [timer, deadline] = choose_timer(now);
  // A running timer is not put off by what we send, or steady writing would hide a dead path.
  if (timer == backlog_->timer && timer != Timer::reordering && timer != Timer::off) return;
  backlog_->timer = timer;
  backlog_->deadline = deadline;
}

bool Sender::on_timer(Time now) {
  if (!backlog_ || now < backlog_->deadline) return false;
  Backlog& b = *backlog_;
  b.deadline = kNever;
  const Timer timer = std::exchange(b.timer, Timer::off);
  switch (timer) {
    case Timer::off:
      return false;
    case Timer::reordering:
      if (b.flight.detect_losses(now, round_trip_)) enter_recovery();
      return false;
    case Timer::tail_probe:
      probe_tail();
      break;
    case Timer::retransmission:
      time_out();
      ++b.timeouts;
      break;
    case Timer::window_probe:
      b.probes = std::min<uint8_t>(b.probes + 1, kWindowProbeDoublings);
      ++b.timeouts;
      break;
  }
  b.probe_due = true;
  return timer == Timer::retransmission;
}

// With SACK, the answer to the last segment shows every hole. Without, only the first can make progress.
void Sender::probe_tail() {
  ++backlog_->probes;
  if (sack_permitted_) return backlog_->flight.lose_last();
  backlog_->flight.lose_first();
  enter_recovery();
}

void Sender::time_out() {
  Backlog& b = *backlog_;
  enter_recovery();
  b.recovery_end = next_;
  b.flight.lose_all();
  b.duplicate_acks = 0;
  b.probes = kTailProbes;
  congestion_window_ = mss_;
}

void Sender::retransmit_now() {
  round_trip_.forget_back_off();
  if (!backlog_) return;
  Backlog& b = *backlog_;
  b.flight.lose_all();
  b.timer = Timer::off;
  b.timeouts = b.duplicate_acks = b.probes = 0;
  b.probe_due = true;
  congestion_window_ = kInitialWindowSegments * mss_;
}

// --- Sending

uint32_t Sender::unsent() const {
  return backlog_->fin_sent ? 0 : static_cast<uint32_t>(queued()) - (next_ - unacknowledged_);
}

uint32_t Sender::usable_window() const { return window_ - std::min(window_, next_ - unacknowledged_); }

uint32_t Sender::next_size() const {
  return std::min({unsent(), usable_window(), uint32_t{search_.longest(mss_)}});
}

bool Sender::has_new_piece() const {
  const Backlog& b = *backlog_;
  if (b.fin_sent || usable_window() == 0 || b.flight.size() >= Flight::kMaxSegments) return false;
  if (unsent() == 0) return finishing_;
  // A sliver of window is not worth a segment while an ACK may yet widen it (RFC 9293, 3.8.6.2.1).
  return next_size() >= std::min<uint32_t>(unsent(), mss_) || b.flight.empty();
}

bool Sender::ready() const {
  if (!backlog_) return false;
  return backlog_->probe_due || (!congested() && (backlog_->flight.has_lost() || has_new_piece()));
}

Sender::Piece Sender::take(Time now) {
  Backlog& b = *backlog_;
  b.probe_due = false;
  if (b.flight.has_lost()) return piece(take_lost(now), false);
  // An old sequence number draws an ACK, which tells the window.
  if (!has_new_piece()) return {unacknowledged_ - 1};

  const uint32_t size = next_size();
  b.fin_sent = finishing_ && size == unsent() && size < usable_window();
  const Range range{next_, next_ + size + b.fin_sent};
  next_ = range.end;
  b.flight.add(now, range);
  search_.on_sent(mss_, size);
  return piece(range, true);
}

Range Sender::take_lost(Time now) {
  Backlog& b = *backlog_;
  ++retransmissions_;
  if (const auto oldest = b.flight.oldest_if_lost())
    search_.on_oldest_lost(mss_, oldest->end - oldest->begin);
  const Range range = b.flight.resend(now, search_.longest(mss_), b.fin_sent);
  search_.on_sent(mss_, static_cast<uint32_t>(piece(range, false).payload.size()));
  return range;
}

Sender::Piece Sender::piece(Range range, bool fresh) const {
  const Bytes rest = backlog_->bytes.bytes().subspan(range.begin - unacknowledged_);
  const size_t length = range.end - range.begin;
  // A segment without PSH tells gates and hosts that an ACK is waited for. A short burst waits for none.
  const bool is_short_burst =
      queued() <= std::min({window_, congestion_window_, kInitialWindowSegments * mss_, capacity_ / 2});
  return {.sequence = range.begin,
          .payload = rest.first(std::min(length, rest.size())),
          .fin = length > rest.size(),
          .push = is_short_burst || length >= rest.size(),
          .fresh = fresh};
}

bool Sender::consistent() const {
  if (mss_ == 0 || scale_ > kMaxWindowScale || congestion_window_ > 2 * kMaxBufferBytes) return false;
  if (!backlog_) return next_ == unacknowledged_;
  const size_t sent = next_ - unacknowledged_;
  return (backlog_->fin_sent ? sent == queued() + 1 : sent <= queued()) &&
         backlog_->flight.covers({unacknowledged_, next_}, UINT16_MAX + 1U);
}

}  // namespace perch::tcp
