#pragma once

#include <memory>
#include <utility>

#include "base/boxed.h"
#include "tcp/byte_queue.h"
#include "tcp/flight.h"
#include "tcp/size_search.h"

namespace perch::tcp {

// The outgoing half of a connection: what to send and when, under flow and congestion control.
class Sender {
 public:
  // Part of the stream to put in a segment. Without payload or FIN it probes a closed window.
  struct Piece {
    Sequence sequence;
    Bytes payload;
    bool fin = false;
    bool push = false;
    bool fresh = false;  // sent for the first time
  };

  Sender() = default;
  Sender(Sequence first, uint32_t capacity) : unacknowledged_(first), next_(first), capacity_(capacity) {}

  // The peer's SYN is in. `mss` is the payload of a full segment.
  void start(const Header& syn, uint16_t mss);
  void limit_mss(uint16_t mss);

  [[nodiscard]] size_t writable() const { return capacity_ - std::min<size_t>(capacity_, queued()); }
  [[nodiscard]] size_t queued() const { return backlog_ ? backlog_->bytes.size() : 0; }
  [[nodiscard]] size_t allocated_bytes() const {
    return backlog_ ? sizeof(Backlog) + backlog_->bytes.allocated_bytes() + backlog_->flight.allocated_bytes()
                    : 0;
  }
  void write(Bytes bytes);
  void finish();
  // Everything has been acknowledged, the FIN too.
  [[nodiscard]] bool finished() const { return finishing_ && !backlog_; }
  void discard();

  // Whether the peer could have sent this ACK (RFC 5961, 5.2).
  [[nodiscard]] bool plausible(Sequence ack) const;
  void on_ack(Time now, const Segment& segment);

  // Returns whether the retransmission timer has run out. The caller backs it off.
  bool on_timer(Time now);
  [[nodiscard]] Time deadline() const { return backlog_ ? backlog_->deadline : kNever; }
  void retransmit_now();
  // Timeouts in a row with no word from the peer.
  [[nodiscard]] unsigned timeouts() const { return backlog_ ? backlog_->timeouts : 0; }

  [[nodiscard]] bool ready() const;
  // Also when bytes were written behind a closed window, and nothing is probing it yet.
  [[nodiscard]] bool needs_poll() const { return ready() || (backlog_ && backlog_->timer == Timer::off); }
  // Only if ready().
  Piece take(Time now);
  // After the ACKs and pieces of a round, sets the timer.
  void arm(Time now);

  [[nodiscard]] Sequence unacknowledged() const { return unacknowledged_; }
  [[nodiscard]] Sequence next() const { return next_; }
  [[nodiscard]] uint32_t window_taken() const { return largest_window_ - std::min(window_, largest_window_); }
  [[nodiscard]] bool sack_permitted() const { return sack_permitted_; }
  RoundTrip& round_trip() { return round_trip_; }
  [[nodiscard]] const RoundTrip& round_trip() const { return round_trip_; }
  [[nodiscard]] uint32_t retransmissions() const { return retransmissions_; }

  template <class Archive>
  void fields(Archive& a) {
    a(backlog_.pointer(), unacknowledged_, next_, window_sequence_, window_, largest_window_,
      congestion_window_, slow_start_threshold_, capacity_, retransmissions_, round_trip_, mss_, scale_,
      sack_permitted_, finishing_);
    a.advisory(search_);
    a.require(consistent());
  }

 private:
  enum class Timer : uint8_t { off, reordering, tail_probe, retransmission, window_probe };

  // Exists only while something is unsent or unacknowledged.
  struct Backlog {
    ByteQueue bytes;  // from `unacknowledged_`
    Flight flight;
    Time deadline = kNever;
    Timer timer = Timer::off;
    std::optional<Sequence> recovery_end;  // losses before it are answered for already
    uint16_t timeouts = 0;
    uint16_t duplicate_acks = 0;  // counted only without SACK
    uint8_t probes = 0;           // since the last progress
    bool probe_due = false;       // one piece may leave whatever the windows say
    bool fin_sent = false;
  };

  bool update_window(const Header& header);
  void advance(Sequence ack);
  void detect_losses_without_sack(bool advanced, bool duplicate);
  void grow(uint32_t acknowledged);
  void enter_recovery();
  void probe_tail();
  void time_out();
  Range take_lost(Time now);
  Backlog& backlog();

  [[nodiscard]] uint32_t unsent() const;
  [[nodiscard]] uint32_t usable_window() const;
  [[nodiscard]] uint32_t next_size() const;
  [[nodiscard]] bool has_new_piece() const;
  [[nodiscard]] bool congested() const;
  [[nodiscard]] Piece piece(Range range, bool fresh) const;
  [[nodiscard]] std::pair<Timer, Time> choose_timer(Time now) const;
  [[nodiscard]] bool consistent() const;

  Boxed<Backlog> backlog_;
  Sequence unacknowledged_;   // SND.UNA
  Sequence next_;             // SND.NXT
  Sequence window_sequence_;  // SND.WL1
  uint32_t window_ = 0;       // SND.WND
  uint32_t largest_window_ = 0;
  uint32_t congestion_window_ = 0;
  uint32_t slow_start_threshold_ = 0;
  uint32_t capacity_ = 0;
  uint32_t retransmissions_ = 0;
  RoundTrip round_trip_;
  uint16_t mss_ = 1;  // the longest payload that is thought to arrive
  uint8_t scale_ = 0;
  bool sack_permitted_ = false;
  bool finishing_ = false;
  SizeSearch search_;
};

}  // namespace perch::tcp
