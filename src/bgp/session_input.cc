// What a session does with each message, in each state (RFC 4271, 8.2.2).

#include "bgp/session.h"

namespace perch::bgp {
namespace {

// RFC 6608.
ErrorCode unexpected_in(Channel::Phase phase) {
  if (phase == Channel::Phase::open_sent) return ErrorCode::unexpected_in_open_sent;
  if (phase == Channel::Phase::open_confirm) return ErrorCode::unexpected_in_open_confirm;
  return ErrorCode::unexpected_in_established;
}

Ending::Cause cause_of(tcp::Failure failure) {
  if (failure == tcp::Failure::refused) return Ending::Cause::refused;
  if (failure == tcp::Failure::reset) return Ending::Cause::reset;
  if (failure == tcp::Failure::timed_out) return Ending::Cause::timed_out;
  return Ending::Cause::closed;
}

}  // namespace

bool Session::read(const SessionContext& context) {
  Channel* channel = established();
  if (channel == nullptr) return false;
  const auto next = channel->peek();
  if (!next || !*next) return false;
  on_message(context, *channel, **next);
  advance(context, *channel);
  return true;
}

bool Session::has_input() const {
  const Channel* channel = established();
  return channel != nullptr && channel->has_input();
}

// Leaves the channel closing, waiting for bytes, or established with long work at the head of its input.
void Session::advance(const SessionContext& context, Channel& channel) {
  if (channel.phase() == Phase::connecting && channel.tcp().connected()) {
    channel.send_open(context.now, context.listener.offer());
  }
  while (channel.phase() != Phase::closing) {
    const auto next = channel.peek();
    if (!next) return reject(context, channel, next.error());
    if (!*next) {
      if (channel.tcp().peer_closed()) end(context, channel, {cause_of(channel.tcp().failure())});
      return;
    }
    const bool is_long_work =
        (*next)->type == MessageType::update || (*next)->type == MessageType::route_refresh;
    if (channel.phase() == Phase::established && is_long_work) return;
    on_message(context, channel, **next);
  }
}

void Session::on_message(const SessionContext& context, Channel& channel, const Message& message) {
  const Phase phase = channel.phase();
  if (message.type == MessageType::notification) {
    Notification notification = decode_notification(message.body);
    if (notification.code == ErrorCode::unacceptable_hold_time)
      refused_hold_s_ = std::max(refused_hold_s_, channel.sent().hold_s);
    end(context, channel, {Ending::Cause::received, std::move(notification)});
  } else if (phase == Phase::open_sent && message.type == MessageType::open) {
    on_open(context, channel, decode_open(message.body));
  } else if (phase == Phase::open_confirm && message.type == MessageType::keepalive) {
    establish(context, channel);
  } else if (phase != Phase::established || message.type == MessageType::open) {
    reject(context, channel, {unexpected_in(phase)});
  } else if (message.type == MessageType::update) {
    const auto error = context.listener.on_update(channel, message.body);
    if (error) reject(context, channel, *error);
  } else if (message.type == MessageType::route_refresh) {
    const auto kind = decode_route_refresh(message.body);
    if (kind && channel.families().has(*kind)) context.listener.on_route_refresh(*kind);
  }
  if (channel.phase() != Phase::closing && channel.prefixes_read() == 0)
    channel.consume(context.now, message);
}

void Session::on_open(const SessionContext& context, Channel& channel, const Decoded<Open>& open) {
  if (!open) return reject(context, channel, open.error());
  if (const auto error = check(*open)) return reject(context, channel, *error);
  if (Buffer missing = context.listener.missing_capability(*open); !missing.empty())
    return reject(context, channel, {ErrorCode::unsupported_capability, std::move(missing)});
  if (!resolve_collision(context, channel, *open)) return reject(context, channel, {ErrorCode::collision});
  channel.confirm(context.now, *open, context.beat_offset);
}

std::optional<Notification> Session::check(const Open& open) const {
  if (open.asn != settings_.remote_asn) return Notification{ErrorCode::bad_peer_as};
  if (settings_.internal() && open.router_id == settings_.router_id) {
    return Notification{ErrorCode::bad_identifier};
  }
  // A peer with no hold timer would keep a dead sandbox's routes for ever. RFC 4271, 6.2, lets us refuse it.
  if (open.hold_s == 0) return Notification{ErrorCode::unacceptable_hold_time};
  if (((open.families & settings_.families) - AfiSafiSet{AfiSafi::rt_constraint}).empty()) {
    return Notification{ErrorCode::unsupported_capability, encode_family_capabilities(settings_.families)};
  }
  return std::nullopt;
}

// Returns whether `channel` lives on; if so, every other has been closed (RFC 4271, 6.8).
//
// It is settled at the first OPEN, before any KEEPALIVE. Settled later, the loser could already be
// Established at the peer, which would count a reset.
bool Session::resolve_collision(const SessionContext& context, Channel& channel, const Open& open) {
  if (Channel* current = established()) {
    // RFC 4724, 5, replaces the session when TCP connects. We wait for an OPEN, so that a port scan cannot.
    if (!current->graceful()) return false;
    end(context, *current, {Ending::Cause::replaced});
  }
  const bool ours_wins =  // the AS number breaks a tie (RFC 6286, 2.3)
      std::pair(settings_.router_id, settings_.local_asn) > std::pair(open.router_id, open.asn);
  for (Channel& rival : channels_) {
    if (&rival == &channel || rival.phase() == Phase::closing) continue;
    // A SYN of ours that has had no answer may never get one.
    const bool real = !rival.outbound() || rival.phase() != Phase::connecting;
    if (real && rival.outbound() == ours_wins) return false;
    const bool opened = rival.phase() != Phase::connecting;
    rival.close(context.now, opened ? std::optional(Notification{ErrorCode::collision}) : std::nullopt);
  }
  return true;
}

void Session::establish(const SessionContext& context, Channel& channel) {
  channel.establish();
  changed_at_ = context.now;
  last_failure_.reset();
  refused_hold_s_ = 0;
  if (resets_ == 0) failures_ = 0;
  if (context.history != nullptr) context.history->add(context.now, settings_.remote, ChangeKind::bgp_up);
  context.listener.on_established(channel);
}

}  // namespace perch::bgp
