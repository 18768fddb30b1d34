#pragma once

// One TCP connection (RFC 9293) as plain data. docs/tcp.md says how it works.
//
// Nothing is sent but by poll() and abort(). So hand it all the segments of a round, read, write, and then
// poll once: the peer gets one ACK and full segments.

#include <string>

#include "base/boxed.h"
#include "tcp/receiver.h"
#include "tcp/sender.h"

namespace perch::tcp {

struct Settings {
  uint16_t mss = 1460;  // see mss_for()
  // Many connections share each UDP socket buffer on the way, so these are modest.
  uint32_t receive_buffer_bytes = 128 << 10;  // must be above the longest message that is read whole
  uint32_t send_buffer_bytes = 64 << 10;      // unsent and unacknowledged together
  std::string_view md5_key;                   // copied
};

enum class State : uint8_t {
  closed,
  syn_sent,
  syn_received,
  established,
  close_wait,
  last_ack,
  fin_wait_1,
  fin_wait_2,
  closing,
  time_wait,
};

// Why a connection is closed, if not by a FIN from each end.
enum class Failure : uint8_t { none, refused, reset, timed_out, aborted };

// What became of a segment. Only an accepted one shows that the peer is there.
enum class Verdict : uint8_t { accepted, unacceptable, bad_signature };

std::string_view to_string(State state);
std::string_view to_string(Failure failure);

class Connection {
 public:
  Connection() = default;  // closed

  // `initial` is the initial sequence number, which should be hard to guess (RFC 6528).
  static Connection connect(const Tuple& tuple, Sequence initial, const Settings& settings);
  // Nothing unless `syn` opens() and is signed with the settings' key.
  static std::optional<Connection> accept(const Segment& syn, Sequence initial, const Settings& settings);

  // The caller has matched `segment.tuple` with tuple().
  Verdict on_segment(Time now, const Segment& segment);

  // Runs the timers and sends what may be sent, up to a burst.
  void poll(Time now, SegmentSink& out);
  // When poll() is next needed: Time{} if it is needed at once, kNever if the connection is idle.
  [[nodiscard]] Time next_deadline() const;

  // All that has arrived in order and is not consumed, in one piece. It stays valid until the next consume()
  // or on_segment(), and stays readable after a failure. Unconsumed bytes close the window.
  [[nodiscard]] Bytes readable() const { return receiver_.readable(); }
  void consume(size_t n) { receiver_.consume(n); }

  // write() takes everything, so that no message is cut; a bulk writer stops while writable() is zero. Bytes
  // written before the handshake ends wait for it. Those written after close() or a failure are dropped.
  void write(Bytes bytes);
  [[nodiscard]] size_t writable() const { return may_write() ? sender_.writable() : 0; }
  [[nodiscard]] size_t unacknowledged() const { return sender_.queued(); }  // sent or not
  // What the peer has acknowledged and not read, as far as its latest window shows.
  [[nodiscard]] size_t unread_by_peer() const { return sender_.window_taken(); }

  // Sends a FIN after what was written. With polling, closed() follows within 10 s whatever the peer does.
  void close(Time now);
  // Sends a reset and is closed() at once.
  void abort(SegmentSink& out);

  // After a failover: forgets the back-off, and the next poll() sends an ACK and what is unacknowledged.
  void retransmit_now();

  // Sends no larger segments from now on. The peer cannot be told, and so the limit never rises.
  void limit_mss(uint16_t mss);

  // From one key to another. The two ends do not hear each other until both have changed.
  void change_md5_key(std::string_view key) {
    if (md5_key_ && !key.empty()) *md5_key_ = key;
  }

  [[nodiscard]] const Tuple& tuple() const { return tuple_; }
  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] Failure failure() const { return failure_; }
  // The handshake is done and we have not closed.
  [[nodiscard]] bool connected() const { return state_ == State::established || state_ == State::close_wait; }
  // Nothing will be added to readable(): the peer's FIN is in, or the connection is closed.
  [[nodiscard]] bool peer_closed() const { return receiver_.finished() || closed(); }
  // It will send nothing more and can be dropped.
  [[nodiscard]] bool closed() const { return state_ == State::closed; }

  [[nodiscard]] size_t buffered_bytes() const { return sender_.queued() + receiver_.buffered(); }
  [[nodiscard]] size_t allocated_bytes() const {
    return sender_.allocated_bytes() + receiver_.allocated_bytes();
  }
  [[nodiscard]] Duration round_trip() const { return sender_.round_trip().smoothed(); }
  [[nodiscard]] uint32_t retransmissions() const { return sender_.retransmissions(); }
  // How often it has asked for another way to the peer: at each timeout, and when its ACKs go missing.
  [[nodiscard]] uint8_t detours() const { return detours_; }

  template <class Archive>
  void fields(Archive& a) {
    a(sender_, receiver_, md5_key_.pointer(), state_deadline_, last_challenge_, reset_due_, tuple_, mss_,
      state_, failure_, syns_sent_, acks_due_, syn_due_, scaled_);
    a.advisory(detours_, is_repeated_);
    a.require(state_ <= State::time_wait && failure_ <= Failure::aborted &&
              tuple_.local.family == tuple_.remote.family);
  }

 private:
  Connection(const Tuple& tuple, Sequence initial, const Settings& settings, State state);

  // input.cc
  Verdict on_segment_in_syn_sent(Time now, const Segment& segment);
  Verdict on_reset(Time now, const Segment& segment);
  Verdict on_syn(Time now, const Segment& segment);
  Verdict on_unacceptable(Time now, const Segment& segment);
  Verdict challenge(Time now);
  void synchronise(const Header& syn);
  void establish(Time now);
  void on_text(const Segment& segment);
  void follow_fins(Time now);

  // output.cc
  void run_timers(Time now, SegmentSink& out);
  void send_syn(Time now, SegmentSink& out);
  void send_stream(Time now, SegmentSink& out);
  void send_acks(SegmentSink& out);
  void send_reset(Sequence sequence, SegmentSink& out);
  Header next_header(Sequence sequence);

  void end(Failure failure);
  void owe_ack() { acks_due_ = std::max<uint8_t>(acks_due_, 1); }
  [[nodiscard]] bool opening() const { return state_ == State::syn_sent || state_ == State::syn_received; }
  [[nodiscard]] bool may_write() const { return opening() || connected(); }
  [[nodiscard]] std::string_view md5_key() const { return md5_key_ ? *md5_key_ : std::string_view(); }

  Sender sender_;
  Receiver receiver_;
  Boxed<std::string> md5_key_;
  Time state_deadline_ = kNever;  // of the SYN while opening; of the whole connection once we have closed
  Time last_challenge_ = Time::min();
  std::optional<Sequence> reset_due_;
  Tuple tuple_;
  uint16_t mss_ = 0;
  State state_ = State::closed;
  Failure failure_ = Failure::none;
  uint8_t syns_sent_ = 0;
  uint8_t acks_due_ = 0;
  bool syn_due_ = false;
  bool scaled_ = false;  // both ends offered window scaling
  uint8_t detours_ = 0;
  bool is_repeated_ = false;  // the peer has sent nothing new since it repeated itself
};

}  // namespace perch::tcp
