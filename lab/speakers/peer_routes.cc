// The half of a Peer that lies above its session.

#include "lab/speakers/customer.h"
#include "lab/speakers/peer.h"

namespace perch::lab {
namespace {

constexpr size_t kBytesPerTurn = 8 << 10;

}  // namespace

Open Peer::offer() const {
  Open ours{.asn = peer_as(index_),
            .hold_time = std::chrono::seconds(plan_.hold_s),
            .router_id = address_of(plan_, index_, End::peer, Family::ipv4).v4()};
  for (const Family family : kFamilies) ours.families[raw(family)].offered = carries(plan_, family);
  helper_.offer(ours);
  return ours;
}

Result<> Peer::check(const Open& theirs) const {
  if (theirs.router_id != sandbox_address(plan_)) return fail("the router ID is {}", theirs.router_id);
  return Ok{};
}

void Peer::on_up(Time now) {
  helper_.on_up(now, session_.theirs());
  if (reflector_ != nullptr) return;
  solicit();
  start_feed();
}

void Peer::start_feed() {
  feed_.start();
  table_end_ = kUnwritten;
}

Result<> Peer::on_update(Time now, Update& update) {
  if (!update.memberships.empty()) return fail("RT constraint was not agreed");
  on_routes(now, update, update.withdrawn, update.announced_extended);
  if (update.end_of_rib) on_end_of_rib(now, *update.end_of_rib);
  return Ok{};
}

void Peer::on_routes(Time now, Update& update, std::span<const Destination> withdrawn,
                     std::span<const Destination> announced_extended) {
  view_.on_withdrawn(now, withdrawn);
  view_.on_announced(now, update.path, update.announced);
  update.path.next_hop = update.extended_next_hop;
  view_.on_announced(now, update.path, announced_extended);
}

void Peer::on_silence_ended(Time since, Time now) {
  if (view_.holds_any()) note_staleness(since, now);
}

void Peer::on_hold_expired() { customer_.on_hold_expired(); }

void Peer::on_unheard(Time at) { customer_.on_unheard(at, index_); }

void Peer::on_survived() { customer_.on_survived(index_); }

void Peer::on_caller_refused(Time now) { customer_.on_caller_refused(now, index_); }

void Peer::on_down(Time now, Ending ending, std::string_view why) {
  unacknowledged_since_ = kNever;
  table_delivered_ = false;
  table_end_ = kUnwritten;
  if (ending != Ending::own_crash && view_.holds_any())
    stale_since_ = std::min(stale_since_, session_.last_heard());
  feed_.stop();
  unread_changes_.clear();
  if (client_) relayed_->clear();
  stop_awaiting_delivery(now);
  helper_.on_down(now, session_.theirs(), ending);
  if (reflector_ == nullptr) customer_.count_reset(now, index_, why);
  customer_.on_session_lost(now, index_);
}

void Peer::note_unread_changes(Time now) {
  Routes& routes = customer_.routes();
  const tcp::Connection& tcp = session_.tcp();
  unread_changes_.on_written(session_.written() - std::exchange(counted_bytes_, session_.written()), false);
  note_late_change(now, unread_changes_.look(now, tcp.unacknowledged(), tcp.unread_by_peer(), routes));
}

// A change that waits to be read counts toward the route delay, though no peer may ever hear of it.
void Peer::note_late_change(Time now, std::optional<RouteIndex> late) {
  const Routes& routes = customer_.routes();
  if (!late || !routes.last_change(*late)->timed) return;
  const Time sent = routes.last_change(*late)->sent;
  context_.recorder.note(plan_.index, sent, [&](Figures& figures) { figures.route_delay.add(now - sent); });
}

void Peer::follow_acknowledgements(Time now) {
  const bool has_all = session_.acknowledged() >= routes_end_;
  if (has_all) unacknowledged_since_ = kNever;
  if (session_.acknowledged() >= table_end_) table_delivered_ = true;
  if (feed_.backlog() == 0 && has_all) stop_awaiting_delivery(now);
  note_unread_changes(now);
}

size_t Peer::write(Time now) {
  if (feed_.empty() || session_.tcp().writable() == 0) return 0;
  const bool was_sending_table = feed_.sending_table();
  context_.output.clear();
  feed_.write(context_.output, std::min(session_.tcp().writable(), kBytesPerTurn));
  session_.write(context_.output);
  routes_end_ = session_.written();
  if (was_sending_table && !feed_.sending_table()) table_end_ = routes_end_;
  unread_changes_.on_written(routes_end_ - std::exchange(counted_bytes_, routes_end_), feed_.backlog() == 0);
  if (client_ && feed_.backlog() == 0) relayed_->on_all_written(routes_end_);
  unacknowledged_since_ = std::min(unacknowledged_since_, now);
  return context_.output.size();
}

// Behind a border, the reflector's session stays up while the sandbox is silent. Its routes are stale all the
// same, until they are withdrawn or the sandbox has sent the border its table again.
void Peer::follow_client(Time now) {
  const ClientWatch::News news = client_->poll(now);
  if (!news.ending.empty()) {
    if (view_.holds_any()) client_stale_since_ = std::min(client_stale_since_, news.last_heard);
    customer_.count_reset(now, index_, news.ending);
    customer_.on_session_lost(now, index_);
  }
  if (FarRoutes* far = customer_.far_routes()) far->on_session(now, index_, client_->established());
  if (news.has_come_up) solicit();
  if (client_stale_since_ != kNever && (client_->has_sent_table() || !view_.holds_any()))
    note_staleness(std::exchange(client_stale_since_, kNever), now);
}

void Peer::note_staleness(Time since, Time until) {
  if (!is_reflector(index_) || !context_.recorder.started()) return;
  context_.recorder.note(plan_.index, until, [&](Figures& figures) {
    figures.longest_stale = std::max(figures.longest_stale, until - since);
  });
}

}  // namespace perch::lab
