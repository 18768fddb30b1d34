#pragma once

// The state machine of RFC 4271, 8, for one peer. It knows nothing of routes; its listener does.

#include <absl/container/inlined_vector.h>

#include "base/boxed.h"
#include "base/ids.h"
#include "base/random.h"
#include "bgp/channel.h"
#include "bgp/clear.h"
#include "bgp/history.h"
#include "routing/shared.h"

namespace perch::bgp {

inline constexpr uint16_t kPort = 179;

// The peer may hear of a BFD failure later than we do, and would then end a session that we had opened since.
// So we wait for BFD to be up again, but not for ever: the peer may have stopped running it (RFC 5882, 4.1).
inline constexpr Duration kWaitForBfd = 5s;

enum class SessionState : uint8_t { idle, connect, active, open_sent, open_confirm, established };

std::string_view name_of(SessionState state);

struct SessionSettings {
  IpAddress local;
  IpAddress remote;
  uint16_t mss = 0;
  uint16_t hold_s = 0;
  config::Asn local_asn = 0;
  config::Asn remote_asn = 0;
  Ipv4Address router_id;
  uint32_t send_hold_s = 0;
  uint16_t buffer_kb = 0;  // for receiving; half as much for sending
  AfiSafiSet families;
  bool passive = false;
  bool shutdown = false;
  bool graceful_restart = false;
  bool ttl_security = false;
  bool has_bfd = false;
  routing::Shared<std::string> md5_password;
  uint8_t multihop = 0;
  bool names_circuit = false;  // so another peer may have the same address

  [[nodiscard]] bool internal() const { return local_asn == remote_asn; }
};

// Why a session, or an attempt at one, last ended.
struct Ending {
  enum class Cause : uint8_t {
    sent,
    received,
    closed,
    refused,
    reset,
    timed_out,
    replaced,
    restarted,
    bad_signature,
    bad_ttl
  };

  Cause cause{};
  Notification notification;  // if one was sent or received
  Time at{};
};

std::string to_string(const Ending& ending);

class SessionListener {
 public:
  virtual ~SessionListener() = default;

  [[nodiscard]] virtual Open offer() const = 0;
  // The capability (RFC 5492, 5) without which the peer is refused; empty if it has all that are needed.
  [[nodiscard]] virtual Buffer missing_capability(const Open& /*received*/) const { return {}; }
  virtual void on_established(const Channel& channel) = 0;
  // Returns the error, if the UPDATE is one that ends the session. If it leaves the channel with
  // prefixes_read(), the rest of the UPDATE is for another slice.
  virtual std::optional<Notification> on_update(Channel& channel, Bytes body) = 0;
  virtual void on_route_refresh(AfiSafi kind) = 0;
  // With `graceful`, the peer expects its routes to be kept for a while.
  virtual void on_down(const Channel& channel, bool graceful) = 0;
};

// What a session borrows for the length of a call.
struct SessionContext {
  Time now;
  SessionListener& listener;
  Random& random;
  Duration beat_offset;
  bool urgent = false;                // peers are waiting for us to come back, so retry sooner
  SessionHistory* history = nullptr;  // null at a border for its clients, which keep their own
};

class Session {
 public:
  enum class Reception : uint8_t { taken, unwanted, bad_signature };

  Session() = default;
  explicit Session(SessionSettings settings, Time made_at = {})
      : settings_(std::move(settings)),
        discontinuity_id_(
            static_cast<uint32_t>(mix(static_cast<uint64_t>(made_at.time_since_epoch().count())))) {}

  // Drops every connection without a word, even to the listener, and opens one as soon as it is polled.
  void start(Time now, SessionHistory* history = nullptr);
  // Tells the peer why, and not to keep our routes. No connection is made or accepted before `until`.
  void stop(const SessionContext& context, const Notification& why, Time until);
  // Ends the established session by a TCP reset, which does not wait behind what the peer has not read.
  void abort(const SessionContext& context, tcp::SegmentSink& out,
             Ending::Cause cause = Ending::Cause::timed_out);
  // Ends the established session for a failure of BFD, but lets both ends keep their routes.
  void suspend_for_bfd(const SessionContext& context);
  // Resets the session only for what cannot change under it. A new hold time waits for the next OPEN.
  void configure(const SessionContext& context, SessionSettings settings,
                 std::string_view shutdown_message = {});
  // Ends the wait that stop() began.
  void release(Time now);
  // Whether a failure of BFD is to end the established session, by stop() with kWaitForBfd.
  [[nodiscard]] bool heeds_bfd_down(Time now, bool by_packet) const;
  void on_bfd_up(Time now);
  void resume(Time now, Duration outage);
  void retransmit_now();
  // An attempt at a session has failed. It is ignored while another connection is Established.
  void note_failure(const SessionContext& context, Ending failure);

  // While Established, forgets the connections of earlier sessions. False if there were none.
  bool drop_old_connections();

  // Acts on all but UPDATEs and ROUTE-REFRESHes, which are left for read().
  Reception on_segment(const SessionContext& context, const tcp::Segment& segment);
  // Acts on the next message. False if there was none.
  bool read(const SessionContext& context);
  [[nodiscard]] bool has_input() const;

  void poll(const SessionContext& context, tcp::SegmentSink& out);
  [[nodiscard]] Time next_deadline() const;

  [[nodiscard]] Channel* established();
  [[nodiscard]] const Channel* established() const;
  [[nodiscard]] SessionState state(Time now) const;
  // For how long we have been silent, if that is so long that the peer's hold timer has expired; else zero.
  [[nodiscard]] Duration overdue_silence(Time now) const;
  [[nodiscard]] Time idle_until() const { return idle_until_; }
  // A limit has closed it, and it may not come back yet.
  [[nodiscard]] bool is_held_down(Time now) const { return now < idle_until_ && !awaits_bfd_; }
  [[nodiscard]] std::optional<ClearObstacle> obstacle_to(ClearKind kind, Time now) const;  // clear.cc
  [[nodiscard]] bool has_connections() const { return !channels_.empty(); }
  [[nodiscard]] bool has_said_all() const;
  // We have ended it and will open no other, and its connection has yet to close.
  [[nodiscard]] bool is_closing_for_good() const {
    return (settings_.shutdown || idle_until_ == kNever) && has_connections();
  }
  [[nodiscard]] size_t allocated_bytes() const;
  [[nodiscard]] const SessionSettings& settings() const { return settings_; }
  // Why it last left Established.
  [[nodiscard]] const Ending* last_ending() const { return last_ending_.get(); }
  // That, or why it has not come up since, whichever tells an operator more.
  [[nodiscard]] const Ending* last_error() const;
  // The longest that the peer has refused since the session was last up; zero if none.
  [[nodiscard]] std::chrono::seconds refused_hold_time() const { return refused_hold_s_ * 1s; }
  [[nodiscard]] Time changed_at() const { return changed_at_; }
  // Of the latest reset that was not the peer's own doing; kNever if there was none.
  [[nodiscard]] Time unexplained_reset_at() const { return unexplained_reset_at_; }
  [[nodiscard]] uint32_t resets() const { return resets_; }
  // Tells its counters from those of an earlier session with the same peer.
  [[nodiscard]] uint32_t discontinuity_id() const { return discontinuity_id_; }

  template <class Archive>
  void fields(Archive& archive) {
    archive(settings_, channels_, last_ending_.pointer(), last_failure_.pointer(), idle_until_, connect_at_,
            changed_at_, unexplained_reset_at_, resets_, failures_, awaits_bfd_);
    archive.advisory(discontinuity_id_, refused_hold_s_);
    archive.require(settings_.buffer_kb <= tcp::kMaxBufferBytes >> 10 &&
                    settings_.local.family == settings_.remote.family);
  }

 private:
  using Phase = Channel::Phase;

  void connect(const SessionContext& context);
  Reception accept(const SessionContext& context, const tcp::Segment& syn);
  void add(Channel channel);
  void advance(const SessionContext& context, Channel& channel);

  void on_message(const SessionContext& context, Channel& channel, const Message& message);
  void on_open(const SessionContext& context, Channel& channel, const Decoded<Open>& open);
  [[nodiscard]] std::optional<Notification> check(const Open& open) const;
  bool resolve_collision(const SessionContext& context, Channel& channel, const Open& open);
  void establish(const SessionContext& context, Channel& channel);

  void reject(const SessionContext& context, Channel& channel, const Notification& error);
  void end(const SessionContext& context, Channel& channel, Ending ending);
  void schedule_connect(const SessionContext& context);
  void drop_closed_channels();
  bool drop_channels(bool (*unwanted)(const Channel&));

  [[nodiscard]] bool any_in(Phase phase) const;
  [[nodiscard]] bool may_connect() const;
  [[nodiscard]] tcp::Settings tcp_settings() const;
  [[nodiscard]] Duration send_hold() const { return std::chrono::seconds(settings_.send_hold_s); }

  SessionSettings settings_;
  absl::InlinedVector<Channel, 1> channels_;
  Boxed<Ending> last_ending_;
  Boxed<Ending> last_failure_;  // of an attempt since then, under the present settings
  Time idle_until_ = kNever;
  Time connect_at_{};
  Time changed_at_{};  // into or out of Established
  Time unexplained_reset_at_ = kNever;
  uint32_t resets_ = 0;
  uint32_t discontinuity_id_ = 0;
  uint16_t refused_hold_s_ = 0;
  uint8_t failures_ = 0;  // in a row
  bool awaits_bfd_ = false;
};

}  // namespace perch::bgp
