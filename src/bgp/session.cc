// How a session gets and loses its connections. What it does with their messages is in session_input.cc.

#include "bgp/session.h"

namespace perch::bgp {
namespace {

constexpr size_t kMaxChannels = 4;
constexpr uint16_t kFirstEphemeralPort = 49152;  // RFC 6335

constexpr Duration kFirstRetry = 100ms;
constexpr Duration kLongestUrgentRetry = 500ms;
constexpr Duration kLongestRetry = 5s;
// A session that fails sooner than this goes on backing off.
constexpr Duration kStableAfter = 30s;

// A peer whose BFD is down says so only once a second. Such word, so soon after a session has come up, is of
// the failure that ended the session before.
constexpr Duration kLateBfdNews = 3s;

tcp::Sequence initial_sequence(Random& random) { return {static_cast<uint32_t>(random.next())}; }

bool needs_reset(const SessionSettings& before, const SessionSettings& after) {
  return before.local != after.local || before.local_asn != after.local_asn ||
         before.remote_asn != after.remote_asn || before.router_id != after.router_id ||
         before.families != after.families || before.md5_password->empty() != after.md5_password->empty();
}

bool is_notification(const Ending& ending) {
  return ending.cause == Ending::Cause::sent || ending.cause == Ending::Cause::received;
}

bool keeps_routes(const Channel& channel, const Ending& ending) {
  if (!is_notification(ending)) return channel.graceful();
  // BIRD has no N bit, but with long-lived restart it keeps our routes through the same silence.
  if (ending.notification.code == ErrorCode::hold_timer_expired && channel.internal() && channel.graceful() &&
      channel.received().long_lived) {
    return true;
  }
  return channel.graceful_notification() && ending.notification.code != ErrorCode::hard_reset;
}

// The other half of that: BIRD drops our routes at any NOTIFICATION, and keeps them if we just close.
bool is_kept_only_unsaid(const Channel& channel, ErrorCode expired) {
  return channel.phase() == Channel::Phase::established && !channel.graceful_notification() &&
         keeps_routes(channel, {Ending::Cause::sent, {expired}});
}

// Whether the peer chose the reset or earned it, so that no fault or move of ours can be the cause.
bool is_peers_doing(Time now, const Channel& channel, const Ending& ending, bool has_bfd) {
  using enum Ending::Cause;
  constexpr uint16_t kUpdateError = 3;  // RFC 4271, 4.5
  constexpr std::array kChosen{ErrorCode::prefix_limit,  ErrorCode::shut_down,
                               ErrorCode::deconfigured,  ErrorCode::administrative_reset,
                               ErrorCode::config_change, ErrorCode::out_of_resources};
  const ErrorCode code = cause_of(ending.notification);
  if (ending.cause == received) return std::ranges::count(kChosen, code) != 0;
  if (ending.cause == sent) return code == ErrorCode::prefix_limit || raw(code) >> 8 == kUpdateError;
  // A peer also closes without a word when its BFD or its hold timer runs out.
  const bool is_unsaid = ending.cause == closed || ending.cause == reset || ending.cause == replaced;
  return is_unsaid && !has_bfd && channel.was_heard_lately(now);
}

Initiator initiator_of_sent(ErrorCode code, std::span<const SessionChange> earlier) {
  switch (code) {
    case ErrorCode::shut_down:
    case ErrorCode::deconfigured:
    case ErrorCode::administrative_reset:
    case ErrorCode::config_change:
      return Initiator::operations;
    case ErrorCode::out_of_resources:
      return Initiator::perch;
    case ErrorCode::hold_timer_expired:
      return Initiator::path;
    case ErrorCode::bfd_down:
      return !earlier.empty() && earlier.back().kind == ChangeKind::bfd_down ? earlier.back().initiator
                                                                             : Initiator::path;
    default:  // it has broken the protocol or its prefix limit, or does not read
      return Initiator::peer;
  }
}

bool is_operators_doing(const Ending& ending) {
  return ending.cause == Ending::Cause::sent &&
         initiator_of_sent(cause_of(ending.notification), {}) == Initiator::operations;
}

Initiator initiator_of(Time now, const Ending& ending, const IpAddress& peer, const SessionHistory& history) {
  const ErrorCode code = cause_of(ending.notification);
  switch (ending.cause) {
    case Ending::Cause::sent:
      return initiator_of_sent(code, history.of(peer));
    case Ending::Cause::received:
      return code == ErrorCode::hold_timer_expired || code == ErrorCode::bfd_down
                 ? history.blame_for_silence(now, peer, ChangeKind::bgp_up, Initiator::path)
                 : Initiator::peer;
    case Ending::Cause::closed:
    case Ending::Cause::reset:
    case Ending::Cause::replaced:
      return history.blame_for_silence(now, peer, ChangeKind::bgp_up, Initiator::peer);
    case Ending::Cause::timed_out:
      return Initiator::path;
    case Ending::Cause::restarted:
      return Initiator::perch;
    default:
      return Initiator::peer;
  }
}

void record(SessionHistory* history, const IpAddress& peer, ChangeKind kind, const Ending& ending) {
  if (history != nullptr)
    history->add(ending.at, peer, kind, initiator_of(ending.at, ending, peer, *history), to_string(ending));
}

bool is_dropped_segment(const Ending& ending) {
  return ending.cause == Ending::Cause::bad_signature || ending.cause == Ending::Cause::bad_ttl;
}

bool names_a_cause(const Ending& failure) { return is_notification(failure) || is_dropped_segment(failure); }

// Whether a failure is only a symptom of the one before. A peer refuses connections for a while after a
// NOTIFICATION, and connections time out while their segments are dropped.
bool follows_from(const Ending& earlier, const Ending& failure) {
  if (is_notification(failure) || is_dropped_segment(failure)) return false;
  return failure.cause == Ending::Cause::timed_out ? is_dropped_segment(earlier) : is_notification(earlier);
}

}  // namespace

std::string_view name_of(SessionState state) {
  constexpr std::array kNames{"Idle", "Connect", "Active", "OpenSent", "OpenConfirm", "Established"};
  return kNames[raw(state)];
}

std::string to_string(const Ending& ending) {
  switch (ending.cause) {
    case Ending::Cause::sent:
      return "sent: " + to_string(ending.notification);
    case Ending::Cause::received:
      return "received: " + to_string(ending.notification);
    case Ending::Cause::closed:
      return "connection closed";
    case Ending::Cause::refused:
      return "connection refused";
    case Ending::Cause::reset:
      return "connection reset";
    case Ending::Cause::timed_out:
      return "connection timed out";
    case Ending::Cause::replaced:
      return "the peer restarted";
    case Ending::Cause::restarted:
      return "the sandbox restarted";
    case Ending::Cause::bad_signature:
      return "the peer's MD5 password differs";
    case Ending::Cause::bad_ttl:
      return "the peer's TTL fails ttl_security";
  }
  return {};
}

void Session::start(Time now, SessionHistory* history) {
  if (established() != nullptr) {
    ++resets_;
    unexplained_reset_at_ = now;
    last_ending_ = std::make_unique<Ending>(Ending{.cause = Ending::Cause::restarted, .at = now});
    record(history, settings_.remote, ChangeKind::bgp_down, *last_ending_);
  }
  channels_.clear();
  changed_at_ = now;
  release(now);
}

void Session::stop(const SessionContext& context, const Notification& why, Time until) {
  for (Channel& channel : channels_) {
    if (channel.phase() == Phase::connecting) channel.close(context.now, std::nullopt);
    if (channel.phase() == Phase::closing) continue;
    reject(context, channel, channel.graceful_notification() ? as_hard_reset(why) : why);
  }
  idle_until_ = until;
  awaits_bfd_ = why.code == ErrorCode::bfd_down;
}

void Session::abort(const SessionContext& context, tcp::SegmentSink& out, Ending::Cause cause) {
  Channel& channel = *established();
  channel.tcp().abort(out);
  end(context, channel, {cause});
}

void Session::suspend_for_bfd(const SessionContext& context) {
  reject(context, *established(), {ErrorCode::bfd_down});
  idle_until_ = context.now + kWaitForBfd;
  awaits_bfd_ = true;
}

void Session::configure(const SessionContext& context, SessionSettings settings,
                        std::string_view shutdown_message) {
  const bool retry_at_once = settings_.shutdown || needs_reset(settings_, settings);
  if (settings.shutdown) {
    stop(context, with_message(ErrorCode::shut_down, shutdown_message), idle_until_);
  } else if (retry_at_once) {
    stop(context, {ErrorCode::config_change}, idle_until_);
    failures_ = 0;
    schedule_connect(context);
  }
  for (Channel& channel : channels_) {
    // The peer must be able to read the Cease, and may not have the new key.
    if (channel.phase() != Phase::closing) channel.tcp().change_md5_key(*settings.md5_password);
    channel.tcp().limit_mss(settings.mss);
  }
  if (retry_at_once || settings.md5_password != settings_.md5_password ||
      settings.ttl_security != settings_.ttl_security || settings.multihop != settings_.multihop)
    last_failure_.reset();
  settings_ = std::move(settings);
}

void Session::note_failure(const SessionContext& context, Ending failure) {
  if (established() != nullptr || (last_failure_ && follows_from(*last_failure_, failure))) return;
  failure.at = context.now;
  const bool is_repeat = last_failure_ && last_failure_->cause == failure.cause &&
                         last_failure_->notification == failure.notification;
  if (names_a_cause(failure) && !is_repeat)
    record(context.history, settings_.remote, ChangeKind::bgp_failed, failure);
  last_failure_ = std::make_unique<Ending>(std::move(failure));
}

// Why the session went down tells an operator more than how the attempts since have fared in TCP.
const Ending* Session::last_error() const {
  return (last_failure_ && names_a_cause(*last_failure_)) || !last_ending_ ? last_failure_.get()
                                                                           : last_ending_.get();
}

void Session::release(Time now) {
  idle_until_ = connect_at_ = now;
  failures_ = 0;
}

bool Session::heeds_bfd_down(Time now, bool by_packet) const {
  return established() != nullptr && !(by_packet && now - changed_at_ < kLateBfdNews);
}

void Session::on_bfd_up(Time now) {
  if (awaits_bfd_ && now < idle_until_) release(now);
  awaits_bfd_ = false;
}

void Session::resume(Time now, Duration outage) {
  for (Channel& channel : channels_) channel.resume(now, outage);
}

void Session::retransmit_now() {
  for (Channel& channel : channels_) channel.tcp().retransmit_now();
}

// The peer has no more use for them, and what they sent again would look like a second speaker. The loser of
// a collision never was a session, and is left to close in good order.
bool Session::drop_old_connections() {
  if (channels_.size() < 2 || established() == nullptr) return false;
  return drop_channels(
      [](const Channel& old) { return old.phase() == Phase::closing && old.was_confirmed(); });
}

Session::Reception Session::on_segment(const SessionContext& context, const tcp::Segment& segment) {
  const auto channel = std::ranges::find_if(channels_, [&](const Channel& candidate) {
    return candidate.tcp().tuple() == segment.tuple && !candidate.tcp().closed();
  });
  if (channel == channels_.end()) return accept(context, segment);
  if (channel->on_segment(context.now, segment) == tcp::Verdict::bad_signature) {
    return Reception::bad_signature;
  }
  advance(context, *channel);
  return Reception::taken;
}

void Session::poll(const SessionContext& context, tcp::SegmentSink& out) {
  if (may_connect() && context.now >= std::max(connect_at_, idle_until_)) connect(context);
  for (Channel& channel : channels_) {
    if (const auto expired = channel.run_timers(context.now, send_hold())) {
      is_kept_only_unsaid(channel, *expired) ? end(context, channel, {Ending::Cause::timed_out})
                                             : reject(context, channel, {*expired});
    }
    channel.tcp().poll(context.now, out);
    if (channel.tcp().closed()) advance(context, channel);
  }
  drop_closed_channels();
}

Time Session::next_deadline() const {
  Time deadline = may_connect() ? std::max(connect_at_, idle_until_) : kNever;
  for (const Channel& channel : channels_) {
    const bool finished = channel.phase() == Phase::closing && channel.tcp().closed();
    deadline = std::min(deadline, finished ? Time{} : channel.next_deadline(send_hold()));
  }
  return deadline;
}

Channel* Session::established() { return const_cast<Channel*>(std::as_const(*this).established()); }

const Channel* Session::established() const {
  const auto found = std::ranges::find(channels_, Phase::established, &Channel::phase);
  return found == channels_.end() ? nullptr : &*found;
}

SessionState Session::state(Time now) const {
  if (any_in(Phase::established)) return SessionState::established;
  if (any_in(Phase::open_confirm)) return SessionState::open_confirm;
  if (any_in(Phase::open_sent)) return SessionState::open_sent;
  if (any_in(Phase::connecting)) return SessionState::connect;
  return settings_.shutdown || now < idle_until_ ? SessionState::idle : SessionState::active;
}

Duration Session::overdue_silence(Time now) const {
  const Channel* channel = established();
  if (channel == nullptr) return 0s;
  const Duration silence = channel->own_silence(now);
  return silence > channel->hold_time() ? silence : 0s;
}

bool Session::has_said_all() const {
  return std::ranges::all_of(channels_, [](const Channel& channel) {
    return channel.tcp().closed() || channel.tcp().unacknowledged() == 0;
  });
}

size_t Session::allocated_bytes() const {
  size_t bytes = channels_.capacity() > 1 ? allocated_size_of(channels_) : 0;
  for (const Channel& channel : channels_) bytes += channel.tcp().allocated_bytes();
  return bytes;
}

void Session::connect(const SessionContext& context) {
  const auto port = kFirstEphemeralPort + context.random.below(65536 - kFirstEphemeralPort);
  const tcp::Tuple tuple{settings_.local, settings_.remote, static_cast<uint16_t>(port), kPort};
  add({tcp::Connection::connect(tuple, initial_sequence(context.random), tcp_settings()), true});
}

Session::Reception Session::accept(const SessionContext& context, const tcp::Segment& syn) {
  if (!syn.signed_with(*settings_.md5_password)) return Reception::bad_signature;
  const bool listening = !settings_.shutdown && context.now >= idle_until_ &&
                         syn.tuple.local == settings_.local && syn.tuple.local_port == kPort;
  // A connection that is one KEEPALIVE short of Established has won any collision.
  if (!listening || any_in(Phase::open_confirm)) return Reception::unwanted;
  auto connection = tcp::Connection::accept(syn, initial_sequence(context.random), tcp_settings());
  if (!connection) return Reception::unwanted;
  // The peer would not be connecting again if it still cared for its last attempt.
  drop_channels(
      [](const Channel& channel) { return !channel.outbound() && channel.phase() < Phase::open_confirm; });
  add({*std::move(connection), false});
  return Reception::taken;
}

// Returns whether there were any.
bool Session::drop_channels(bool (*unwanted)(const Channel&)) {
  const auto dropped = std::remove_if(channels_.begin(), channels_.end(), unwanted);
  if (dropped == channels_.end()) return false;
  channels_.erase(dropped, channels_.end());
  channels_.shrink_to_fit();
  return true;
}

void Session::add(Channel channel) {
  if (channels_.size() >= kMaxChannels) {
    drop_channels([](const Channel& old) { return old.phase() == Phase::closing; });
  }
  channels_.push_back(std::move(channel));
}

void Session::reject(const SessionContext& context, Channel& channel, const Notification& error) {
  end(context, channel, {Ending::Cause::sent, error});
}

void Session::end(const SessionContext& context, Channel& channel, Ending ending) {
  const bool was_established = channel.phase() == Phase::established;
  const bool tell_peer = ending.cause == Ending::Cause::sent;
  if (ending.cause == Ending::Cause::closed) channel.hear(context.now);
  channel.close(context.now, tell_peer ? std::optional(ending.notification) : std::nullopt);
  if (was_established) {
    if (context.now - changed_at_ >= kStableAfter) failures_ = 0;
    changed_at_ = context.now;
    ++resets_;
    if (!is_peers_doing(context.now, channel, ending, settings_.has_bfd) && !is_operators_doing(ending))
      unexplained_reset_at_ = context.now;
    context.listener.on_down(channel, keeps_routes(channel, ending));
  }
  schedule_connect(context);
  if (was_established) {
    ending.at = context.now;
    record(context.history, settings_.remote, ChangeKind::bgp_down, ending);
    last_ending_ = std::make_unique<Ending>(std::move(ending));
  } else if (!is_notification(ending) || ending.notification.code != ErrorCode::collision) {
    note_failure(context, std::move(ending));
  }
}

void Session::schedule_connect(const SessionContext& context) {
  constexpr uint8_t kMaxDoublings = 6;
  const Duration wait = std::min(kFirstRetry * (1 << std::min(failures_, kMaxDoublings)),
                                 context.urgent ? kLongestUrgentRetry : kLongestRetry);
  if (failures_ < kMaxDoublings) ++failures_;
  // The jitter of RFC 4271, 10, keeps two ends from colliding again and again.
  connect_at_ = context.now + wait - Duration(context.random.below(wait.count() / 4));
}

void Session::drop_closed_channels() {
  drop_channels(
      [](const Channel& channel) { return channel.phase() == Phase::closing && channel.tcp().closed(); });
}

bool Session::any_in(Phase phase) const {
  return std::ranges::find(channels_, phase, &Channel::phase) != channels_.end();
}

bool Session::may_connect() const {
  if (settings_.passive || settings_.shutdown) return false;
  return std::ranges::all_of(channels_, [](const Channel& channel) {
    return channel.phase() == Phase::closing || (channel.phase() == Phase::connecting && !channel.outbound());
  });
}

tcp::Settings Session::tcp_settings() const {
  const uint32_t bytes = uint32_t{settings_.buffer_kb} << 10;
  return {settings_.mss, bytes, bytes / 2, *settings_.md5_password};
}

}  // namespace perch::bgp
