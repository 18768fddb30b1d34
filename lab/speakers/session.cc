// The BGP half of a Peer.

#include "base/reader.h"
#include "lab/speakers/customer.h"
#include "lab/speakers/peer.h"

namespace perch::lab {
namespace {

constexpr Duration kOpenHoldTime = 240s;  // RFC 4271, 8.2.2
constexpr size_t kBytesPerTurn = 8 << 10;
constexpr Rate kSlowReading{.per_s = 10'000};

}  // namespace

Time Peer::next_deadline() const {
  const Time tcp = listener_.next_deadline();
  if (running_ != Running::yes) return tcp;
  if (established() && !feed_.empty() && listener_.connection().writable() != 0) return Time{};
  const Time reading = !unread_ ? kNever : slow_ ? reading_.ready_at(kSlowReading) : Time{};
  return std::min({tcp, reading, hold_deadline_, keepalive_at_, helper_.next_deadline()});
}

// A new connection replaces an established session only under graceful restart (RFC 4724, 4.2).
void Peer::answer_caller(Time now) {
  if (established() && !helper_.agreed(theirs_)) {
    customer_.on_caller_refused(now, index_);
    return listener_.refuse_caller();
  }
  listener_.answer_caller(now, established());
  leave_session(now, Ending::connection_lost, "a new connection replaced it");

  Open ours{.asn = peer_as(index_),
            .hold_time = std::chrono::seconds(plan_.hold_s),
            .router_id = address_of(plan_, index_, End::peer, Family::ipv4).v4()};
  for (const Family family : kFamilies) ours.families[raw(family)].offered = carries(plan_, family);
  helper_.offer(ours);
  context_.output.clear();
  encode_open(context_.output, ours, safi());
  listener_.connection().write(context_.output);
  state_ = State::open_sent;
  hold_deadline_ = now + kOpenHoldTime;
  unread_ = true;
}

size_t Peer::read(Time now) {
  size_t bytes = 0;
  unread_ = false;
  while (state_ != State::idle) {
    const auto message = next_message(listener_.connection().readable());
    if (!message) {
      notify(now, kHeaderError, Ending::hard_reset, message.error().message);
    } else if (!*message) {
      if (!listener_.connection().peer_closed()) break;
      leave_session(now, Ending::connection_lost, "the connection was closed");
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

void Peer::on_message(Time now, const Message& message) {
  if (message.type == MessageType::notification) {
    Reader in(message.body);
    const Notification notification{in.u8(), in.u8()};
    if (notification.code == kHoldTimerExpired.code) customer_.on_hold_expired();
    leave_session(now, notification == kHardReset ? Ending::hard_reset : Ending::notification,
                  fmt::format("it was sent NOTIFICATION {}/{}", notification.code, notification.subcode));
    return listener_.hang_up(now);
  }
  if (state_ == State::open_sent && message.type == MessageType::open) return on_open(now, message.body);
  if (state_ == State::open_confirm && message.type == MessageType::keepalive) return establish(now);
  if (!established() || message.type == MessageType::open) {
    return notify(now, kStateMachineError, Ending::hard_reset,
                  fmt::format("a message of type {} came out of turn", raw(message.type)));
  }
  heard(now);
  if (message.type == MessageType::update) on_update(now, message.body);
  if (message.type == MessageType::keepalive) listener_.on_idle();
  if (message.type == MessageType::route_refresh) feed_.start();
}

void Peer::on_open(Time now, Bytes body) {
  const auto refuse = [&](std::string_view why) { notify(now, kOpenError, Ending::hard_reset, why); };
  const auto open = decode_open(body, safi());
  if (!open) return refuse(open.error().message);
  if (open->asn != kProviderAs) return refuse(fmt::format("the OPEN names AS {}", open->asn));
  if (open->router_id != sandbox_address(plan_))
    return refuse(fmt::format("the router ID is {}", open->router_id));
  for (const Family family : kFamilies) {
    if (carries(plan_, family) && !open->families[raw(family)].offered) {
      return refuse(fmt::format("the OPEN does not offer {}", family));
    }
  }
  theirs_ = *open;
  hold_time_ = std::min<Duration>(open->hold_time, std::chrono::seconds(plan_.hold_s));
  state_ = State::open_confirm;
  heard(now);
  send_keepalive(now);
}

void Peer::establish(Time now) {
  heard(now);
  state_ = State::established;
  helper_.on_up(now, theirs_);
  solicit();
  feed_.start();
}

void Peer::on_update(Time now, Bytes body) {
  Update& update = context_.update;
  if (const auto decoded = decode_update(body, safi(), update); !decoded) {
    return notify(now, kUpdateError, Ending::hard_reset, decoded.error().message);
  }
  view_.on_withdrawn(now, update.withdrawn);
  view_.on_announced(now, update.path, update.announced);
  update.path.next_hop = update.extended_next_hop;
  view_.on_announced(now, update.path, update.announced_extended);
  if (update.end_of_rib) helper_.on_end_of_rib(now, *update.end_of_rib);
}

void Peer::heard(Time now) {
  if (established() && silent(now) && view_.holds_any()) note_staleness(last_heard_, now);
  last_heard_ = now;
  hold_deadline_ = hold_time_ > 0s ? now + jittered(hold_time_) : kNever;
}

void Peer::run_timers(Time now) {
  if (now >= hold_deadline_ && !unread_) {
    customer_.on_hold_expired();
    notify(now, kHoldTimerExpired, Ending::silence,
           fmt::format("its hold timer expired after {:.1f} s of silence", to_seconds(now - last_heard_)));
  }
  if (now >= keepalive_at_) send_keepalive(now);
  helper_.poll(now);
}

size_t Peer::BfdTurns::poll(Time now) {
  if (!peer_.bfd_ || !peer_.running() || !peer_.bfd_->poll(now, peer_.link_) || !peer_.established())
    return 0;
  peer_.notify(now, kBfdDown, Ending::hard_reset,
               peer_.bfd_->timed_out() ? "BFD heard nothing" : "BFD was told that the path is down");
  peer_.context_.schedule.wake(peer_);
  return 0;
}

Time Peer::BfdTurns::next_deadline() const {
  return peer_.bfd_ && peer_.running() ? peer_.bfd_->next_deadline() : kNever;
}

// A change that waits to be read counts toward the route delay, though no peer may ever hear of it.
void Peer::note_unread_changes(Time now, const tcp::Connection& connection) {
  Routes& routes = customer_.routes();
  const auto late =
      unread_changes_.look(now, connection.unacknowledged(), connection.unread_by_peer(), routes);
  if (!late || !routes.last_change(*late)->timed) return;
  const Time sent = routes.last_change(*late)->sent;
  context_.recorder.note(plan_.index, sent, [&](Figures& figures) { figures.route_delay.add(now - sent); });
}

size_t Peer::write(Time now) {
  tcp::Connection& connection = listener_.connection();
  if (connection.unacknowledged() == 0) unacknowledged_since_ = kNever;
  if (!established()) return 0;
  const bool table_written = !feed_.sending_table();
  if (!table_written) bytes_after_table_ = 0;
  if (table_written && connection.unacknowledged() <= bytes_after_table_) table_delivered_ = true;
  if (feed_.backlog() == 0 && connection.unacknowledged() == 0) stop_awaiting_delivery(now);
  note_unread_changes(now, connection);
  if (feed_.empty() || connection.writable() == 0) return 0;
  context_.output.clear();
  feed_.write(context_.output, std::min(connection.writable(), kBytesPerTurn));
  if (table_written) bytes_after_table_ += context_.output.size();
  connection.write(context_.output);
  unread_changes_.on_written(context_.output.size(), feed_.backlog() == 0);
  unacknowledged_since_ = std::min(unacknowledged_since_, now);
  return context_.output.size();
}

void Peer::send_keepalive(Time now) {
  context_.output.clear();
  encode_keepalive(context_.output);
  listener_.connection().write(context_.output);
  unread_changes_.on_written(context_.output.size(), false);
  keepalive_at_ = hold_time_ > 0s ? now + jittered(hold_time_ / 3) : kNever;
}

void Peer::notify(Time now, Notification notification, Ending ending, std::string_view why) {
  context_.output.clear();
  encode_notification(context_.output, notification);
  listener_.connection().write(context_.output);
  leave_session(now, ending, why);
  listener_.hang_up(now);
}

void Peer::leave_session(Time now, Ending ending, std::string_view why) {
  const State left = std::exchange(state_, State::idle);
  hold_deadline_ = keepalive_at_ = unacknowledged_since_ = kNever;
  table_delivered_ = false;
  if (left != State::idle) last_ending_ = why;
  if (left != State::established) return;
  if (ending != Ending::own_crash && view_.holds_any()) stale_since_ = std::min(stale_since_, last_heard_);
  feed_.stop();
  unread_changes_.clear();
  stop_awaiting_delivery(now);
  helper_.on_down(now, theirs_, ending);
  customer_.on_session_lost(now, index_, why);
}

void Peer::note_staleness(Time since, Time until) {
  if (!is_reflector(index_) || !context_.recorder.started()) return;
  context_.recorder.note(plan_.index, until, [&](Figures& figures) {
    figures.longest_stale = std::max(figures.longest_stale, until - since);
  });
}

}  // namespace perch::lab
