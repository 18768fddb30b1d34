#pragma once

#include "bgp/open.h"
#include "tcp/connection.h"

namespace perch::bgp {

// Whether a timer is so late that the host must have been paused, with segments waiting in its sockets.
constexpr bool overslept(Time now, Time deadline) { return now - deadline > 250ms; }

// A message that has arrived whole. It points into the receive buffer.
struct Message {
  MessageType type{};
  Bytes body;
};

// One TCP connection to a peer: how far BGP has got on it, and its timers. A session has several while two
// connections collide, or while an old one is closing.
class Channel {
 public:
  enum class Phase : uint8_t { connecting, open_sent, open_confirm, established, closing };

  Channel() = default;
  Channel(tcp::Connection connection, bool outbound) : tcp_(std::move(connection)), outbound_(outbound) {}

  // Each enters the next phase.
  void send_open(Time now, const Open& offer);
  void confirm(Time now, const Open& received, Duration beat_offset);
  void establish() { phase_ = Phase::established; }
  void close(Time now, const std::optional<Notification>& notification);

  // Nothing until a whole message is in. A bad header is an error as soon as it is seen.
  [[nodiscard]] Decoded<std::optional<Message>> peek() const;
  [[nodiscard]] bool has_input() const;
  void consume(Time now, const Message& message);

  // Of the UPDATE at the head of the input, if that takes more than one slice.
  [[nodiscard]] size_t prefixes_read() const { return prefixes_read_; }
  void set_prefixes_read(size_t prefixes) { prefixes_read_ = static_cast<uint16_t>(prefixes); }
  void write(Time now, Bytes messages);
  void write_end_of_rib(Time now, Bytes messages);
  [[nodiscard]] bool has_delivered_end_of_rib() const { return bytes_to_end_of_rib_ == 0; }
  tcp::Verdict on_segment(Time now, const tcp::Segment& segment);

  // Sends a KEEPALIVE if one is due. Returns the timer that has run out, if any.
  std::optional<ErrorCode> run_timers(Time now, Duration send_hold);
  [[nodiscard]] Time next_deadline(Duration send_hold) const;

  // It was we who were deaf, for `outage` at least: that does not count against the peer.
  void resume(Time now, Duration outage);
  // Since the peer last had a message from us, as far as we can tell.
  [[nodiscard]] Duration own_silence(Time now) const;

  [[nodiscard]] Phase phase() const { return phase_; }
  [[nodiscard]] bool was_confirmed() const { return received_.asn != 0; }
  [[nodiscard]] Time last_progress() const { return last_progress_; }
  // Whether the peer has lately acknowledged a message, so that its hold timer cannot have expired.
  [[nodiscard]] bool was_heard_lately(Time now) const {
    return now - last_acknowledged_ < Duration(hold_time()) * 3 / 4;
  }
  // When the peer last showed that it lived and had nothing more to tell us.
  [[nodiscard]] Time last_heard() const { return last_heard_; }
  void hear(Time now) { last_heard_ = now; }
  [[nodiscard]] bool outbound() const { return outbound_; }
  [[nodiscard]] bool internal() const { return sent_.asn == received_.asn; }
  [[nodiscard]] const Open& sent() const { return sent_; }
  [[nodiscard]] const Open& received() const { return received_; }
  [[nodiscard]] AfiSafiSet families() const { return sent_.families & received_.families; }
  [[nodiscard]] std::chrono::seconds hold_time() const {
    return std::chrono::seconds(std::min(sent_.hold_s, received_.hold_s));
  }
  // Whether both ends keep routes through a lost connection, and through a NOTIFICATION as well.
  [[nodiscard]] bool graceful() const { return sent_.graceful_restart && received_.graceful_restart; }
  [[nodiscard]] bool graceful_notification() const {
    return graceful() && sent_.graceful_restart->notification && received_.graceful_restart->notification;
  }
  [[nodiscard]] bool has_peer_restarted() const {
    return graceful() && received_.graceful_restart->restarted;
  }

  tcp::Connection& tcp() { return tcp_; }
  [[nodiscard]] const tcp::Connection& tcp() const { return tcp_; }

  template <class Archive>
  void fields(Archive& archive) {
    archive(tcp_, hold_deadline_, next_keepalive_, last_progress_, last_heard_, last_acknowledged_,
            bytes_to_end_of_rib_, sent_, received_, phase_, outbound_, prefixes_read_);
    archive.require(phase_ <= Phase::closing &&
                    (hold_time() != 0s || (next_keepalive_ == kNever && phase_ != Phase::established)));

    archive.require(std::min(hold_deadline_, next_keepalive_) >= Time{});
  }

 private:
  static constexpr uint32_t kUnwritten = UINT32_MAX;

  [[nodiscard]] Duration silence_allowed() const;
  void restart_hold_timer(Time now);
  void send_keepalive(Time now);
  [[nodiscard]] Duration keepalive_interval() const;
  [[nodiscard]] Time send_hold_deadline(Duration send_hold) const;

  tcp::Connection tcp_;
  Time hold_deadline_ = kNever;
  Time next_keepalive_ = kNever;
  Time last_progress_{};  // when the peer last took some of what we had for it
  Time last_heard_{};
  Time last_acknowledged_{};
  uint32_t bytes_to_end_of_rib_ = kUnwritten;  // that the peer has yet to acknowledge
  Open sent_;
  Open received_;
  Phase phase_ = Phase::connecting;
  bool outbound_ = false;
  uint16_t prefixes_read_ = 0;
};

}  // namespace perch::bgp
