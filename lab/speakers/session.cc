#include "lab/speakers/session.h"

#include "base/reader.h"

namespace perch::lab {
namespace {

constexpr Duration kOpenHoldTime = 240s;  // RFC 4271, 8.2.2
constexpr size_t kBytesPerTurn = 8 << 10;
constexpr Rate kSlowReading{.per_s = 10'000};

}  // namespace

Session::Session(SessionUser& user, Link& link, Settings settings, Random& random, Update& scratch)
    : user_(user),
      random_(random),
      update_(scratch),
      listener_(link, settings.mss, std::move(settings.md5_key), random.next()),
      safi_(settings.safi),
      slow_(settings.reads_slowly) {}

std::optional<std::string> Session::on_segment(Time now, const wire::IpPacket& packet) {
  const auto segment = tcp::decode(packet.source, packet.destination, packet.payload);
  return segment ? listener_.on_segment(now, *segment, running_ != Running::killed) : std::nullopt;
}

// A paused daemon's kernel goes on with TCP.
size_t Session::poll(Time now) {
  if (running_ != Running::yes) return 0;
  const size_t bytes = read(now);
  if (listener_.has_caller()) answer_caller(now);
  run_timers(now);
  return bytes;
}

void Session::flush(Time now) {
  if (established() && hold_time_ > 0s) follow_their_hold_timer(now);
  listener_.poll(now);
}

void Session::follow_their_hold_timer(Time now) {
  if (now >= their_hold_deadline_) {
    // The last message may have reached them as much as a hold time after it was written.
    closed_by_ = their_hold_deadline_ + hold_time_ + kClosing;
    user_.on_unheard(std::exchange(their_hold_deadline_, kNever));
  }
  const auto rest = std::ranges::upper_bound(unacknowledged_, std::pair(acknowledged(), kNever));
  if (rest != unacknowledged_.begin()) {
    const Time written_at = std::prev(rest)->second;
    their_hold_deadline_ = written_at + hold_time_;
    if (written_at > closed_by_) {
      closed_by_ = kNever;
      user_.on_survived();
    }
  }
  unacknowledged_.erase(unacknowledged_.begin(), rest);
  if (written_ > (unacknowledged_.empty() ? acknowledged() : unacknowledged_.back().first))
    unacknowledged_.emplace_back(written_, now);
}

Time Session::next_deadline() const {
  const Time tcp = listener_.next_deadline();
  if (running_ != Running::yes) return tcp;
  const Time reading = !unread_ ? kNever : slow_ ? reading_.ready_at(kSlowReading) : Time{};
  return std::min({tcp, reading, hold_deadline_, keepalive_at_});
}

void Session::write(Bytes messages) {
  listener_.connection().write(messages);
  written_ += messages.size();
}

void Session::set_running(Time now, Running running) {
  running_ = running;
  if (running != Running::killed) return;
  leave(now, Ending::own_crash, "it was killed");
  listener_.hang_up(now);
}

// A new connection replaces an established session only under graceful restart (RFC 4724, 4.2).
void Session::answer_caller(Time now) {
  const Open ours = user_.offer();
  if (established() && !(ours.graceful_restart && theirs_.graceful_restart)) {
    user_.on_caller_refused(now);
    return listener_.refuse_caller();
  }
  listener_.answer_caller(now, established());
  leave(now, Ending::connection_lost, "a new connection replaced it");
  Buffer message;
  encode_open(message, ours, safi_);
  write(message);
  state_ = State::open_sent;
  hold_deadline_ = now + kOpenHoldTime;
  unread_ = true;
}

size_t Session::read(Time now) {
  size_t bytes = 0;
  unread_ = false;
  while (state_ != State::idle) {
    const auto message = next_message(listener_.connection().readable());
    if (!message) {
      notify(now, kHeaderError, Ending::hard_reset, message.error().message);
    } else if (!*message) {
      if (!listener_.connection().peer_closed()) break;
      leave(now, Ending::connection_lost, "the connection was closed");
      listener_.hang_up(now);
    } else if (bytes >= kBytesPerTurn || (slow_ && !reading_.take(now, kSlowReading, (*message)->size()))) {
      unread_ = true;
      break;
    } else {
      bytes += (*message)->size();
      on_message(now, **message);
      if (state_ != State::idle) listener_.consume((*message)->size());
    }
  }
  return bytes;
}

void Session::on_message(Time now, const Message& message) {
  if (message.type == MessageType::notification) {
    Reader in(message.body);
    const Notification notification{in.u8(), in.u8()};
    if (notification.code == kHoldTimerExpired.code) user_.on_hold_expired();
    leave(now, notification == kHardReset ? Ending::hard_reset : Ending::notification,
          fmt::format("it was sent NOTIFICATION {}/{}", notification.code, notification.subcode));
    return listener_.hang_up(now);
  }
  if (state_ == State::open_sent && message.type == MessageType::open) return on_open(now, message.body);
  if (state_ == State::open_confirm && message.type == MessageType::keepalive) {
    heard(now);
    state_ = State::established;
    return user_.on_up(now);
  }
  if (!established() || message.type == MessageType::open) {
    return notify(now, kStateMachineError, Ending::hard_reset,
                  fmt::format("a message of type {} came out of turn", raw(message.type)));
  }
  heard(now);
  if (message.type == MessageType::update) on_update(now, message.body);
  if (message.type == MessageType::keepalive) listener_.on_idle();
  if (message.type == MessageType::route_refresh) user_.on_route_refresh();
}

void Session::on_open(Time now, Bytes body) {
  const auto refuse = [&](std::string_view why) { notify(now, kOpenError, Ending::hard_reset, why); };
  const auto open = decode_open(body, safi_);
  if (!open) return refuse(open.error().message);
  if (open->asn != kProviderAs) return refuse(fmt::format("the OPEN names AS {}", open->asn));
  if (const Result<> suits = user_.check(*open); !suits) return refuse(suits.error().message);
  const Open ours = user_.offer();
  for (const Family family : kFamilies) {
    if (ours.families[raw(family)].offered && !open->families[raw(family)].offered)
      return refuse(fmt::format("the OPEN does not offer {}", family));
  }
  theirs_ = *open;
  hold_time_ = std::min(open->hold_time, ours.hold_time);
  state_ = State::open_confirm;
  heard(now);
  send_keepalive(now);
}

void Session::on_update(Time now, Bytes body) {
  Result<> taken = decode_update(body, safi_, update_);
  if (taken) taken = user_.on_update(now, update_);
  if (!taken) notify(now, kUpdateError, Ending::hard_reset, taken.error().message);
}

// Keepalives come three to a hold time, so half of one without a message is silence.
void Session::heard(Time now) {
  if (established() && hold_time_ > 0s && now - last_heard_ > hold_time_ / 2)
    user_.on_silence_ended(last_heard_, now);
  last_heard_ = now;
  hold_deadline_ = hold_time_ > 0s ? now + jittered(hold_time_) : kNever;
}

void Session::run_timers(Time now) {
  if (now >= hold_deadline_ && !unread_) {
    user_.on_hold_expired();
    notify(now, kHoldTimerExpired, Ending::silence,
           fmt::format("its hold timer expired after {:.1f} s of silence", to_seconds(now - last_heard_)));
  }
  if (now >= keepalive_at_) send_keepalive(now);
}

void Session::send_keepalive(Time now) {
  Buffer message;
  encode_keepalive(message);
  write(message);
  keepalive_at_ = hold_time_ > 0s ? now + jittered(hold_time_ / 3) : kNever;
}

void Session::notify(Time now, Notification notification, Ending ending, std::string_view why) {
  Buffer message;
  encode_notification(message, notification);
  write(message);
  leave(now, ending, why);
  listener_.hang_up(now);
}

void Session::leave(Time now, Ending ending, std::string_view why) {
  const State left = std::exchange(state_, State::idle);
  hold_deadline_ = keepalive_at_ = their_hold_deadline_ = closed_by_ = kNever;
  unacknowledged_.clear();
  if (left != State::idle) last_ending_ = why;
  if (left == State::established) user_.on_down(now, ending, why);
}

}  // namespace perch::lab
