// From the RIB to a peer. Routes are taken from the RIB only as the peer's window opens.

#include "bgp/update_writer.h"
#include "border/peer.h"

namespace perch::border {
namespace {

using bgp::AfiSafi;
using Stage = Restart::Stage;

// A refresh costs a reflector its whole table, so the two borders also take turns.
constexpr Duration kBetweenRefreshes = 60s;

// A client passes a withdrawal on to its routers within kDeliveryTime, but after a restart it can defer that
// for half of its recovery.
constexpr Duration kLongestDeferral = kEndOfRibAfter / 2;

}  // namespace

void Peer::start_export(Rib& rib) const {
  if (is_held()) return;
  const bgp::Channel& channel = *session_.established();
  rib.start_export(address(), {channel.families(), channel.received().long_lived.has_value(), only_external_,
                               aged_rds_.is_heeded(), crossing_});
}

bool Peer::can_send_updates(const Rib& rib, Lane lane) const {
  const bgp::Channel* channel = session_.established();
  return channel != nullptr && channel->tcp().writable() != 0 && !is_about_to_renew() &&
         (lane == Lane::held ? rib.has_held_updates(address()) : rib.has_updates(address()));
}

size_t Peer::send_updates(PeerContext& context, Lane lane, Cost allowance, size_t most_prefixes) {
  bgp::Channel& channel = *session_.established();
  Buffer messages;
  const Rib::PullLimit limit{most_prefixes, channel.tcp().writable(), allowance};
  const size_t prefixes = lane == Lane::held
                              ? context.rib.pull_held(context.now, address(), limit, messages)
                              : context.rib.pull(address(), limit, messages, due_withdrawals_.paced());
  if (!messages.empty()) channel.write(context.now, messages);
  sent_prefixes_ += prefixes;
  return prefixes;
}

// A route that is sent twice makes the rest seem less, so for the last of the time there is no limit.
uint64_t Peer::least_pace(Time now, const Rib& rib) const {
  if (!is_reflector() || !owes_end_of_rib_ || !may_hold_stale_routes()) return 0;
  const uint64_t table = rib.counts(address()).advertised;
  const int64_t left_s = (end_of_rib_by_ - kDeliveryTime - now) / 1s;
  return left_s > 0 ? (table - std::min(table, sent_prefixes_)) / left_s : table;
}

// ---- Dead routes

void Peer::note_dead_routes(const PeerContext& context, TableKey table, Time died_at) {
  const Time now = context.now;
  const bgp::Channel* channel = session_.established();
  if (!is_client()) {
    const Time paced_until = is_reflector() ? died_at + patience_of(context.id) : now;
    if (channel != nullptr)
      due_withdrawals_.add(now, table, paced_until, std::max(died_at + kWholeOffer, now + kDeliveryTime));
    return;
  }
  if (channel != nullptr) forget_dead_routes(channel->last_heard());
  const bool is_older = !dead_routes_ || died_at < dead_routes_->died_at;
  dead_routes_ = {is_older ? died_at : dead_routes_->died_at, now};
  if (is_older) tell_of_dead_routes(now);
}

void Peer::forget_dead_routes(Time heard_at) {
  if (dead_routes_ && heard_at >= dead_routes_->withdrawn_at + kDeliveryTime) dead_routes_.reset();
}

// Its routers hold them until its End-of-RIB, which it would otherwise date by its own fault.
void Peer::tell_of_dead_routes(Time now) {
  const bgp::Channel* channel = session_.established();
  if (!dead_routes_ || channel == nullptr || !channel->has_peer_restarted() ||
      now >= session_.changed_at() + kLongestDeferral)
    return;
  const auto age_ms = static_cast<uint32_t>((now - dead_routes_->died_at) / 1ms);
  send_membership(now, bgp::notice(bgp::Notice::dead_routes, {age_ms}), true);
}

// ---- End-of-RIB

bool Peer::has_named_targets() const {
  return memberships_by_ == kNever || (is_reflector() && targets_awaited_until_ == kNever);
}

bool Peer::can_end_memberships(const Restart& restart) const {
  return owes_end_of_memberships_ && restart.stage() != Stage::clients_unknown;
}

bool Peer::has_all_its_routes(const Restart& restart) const {
  if (!is_client()) return restart.stage() >= Stage::awaiting_outside;
  return !restart.awaits_every_target() && std::ranges::none_of(memberships_, [&](const auto& each) {
    return restart.awaits(each.first.target);
  });
}

// It removes whatever the peer still has from an earlier session, so all that we know must go first.
bool Peer::can_end_routes(const Rib& rib, const Restart& restart) const {
  return owes_end_of_rib_ && !is_held() && has_named_targets() && !rib.is_feeding(address()) &&
         (!awaits_restart_ || has_all_its_routes(restart));
}

bool Peer::can_end_targets(const Rib& rib, const Restart& restart) const {
  return role_ == config::PeerRole::site && owes_end_of_rib_ && memberships_by_ == kNever &&
         session_.established()->families().has(AfiSafi::rt_constraint) &&
         ended_targets_ < restart.whole_targets().size() && !rib.is_feeding(address());
}

bool Peer::can_send_end_of_rib(const Rib& rib, const Restart& restart) const {
  return can_end_memberships(restart) || can_end_routes(rib, restart) || can_end_targets(rib, restart);
}

// Ends the targets that were whole when the last feed began, and begins one for those that are whole now.
void Peer::end_targets(PeerContext& context) {
  const std::span<const Target> whole = context.restart.whole_targets();
  Buffer messages;
  for (; ended_targets_ < std::min<size_t>(fed_targets_, whole.size()); ++ended_targets_)
    bgp::encode_membership(messages, bgp::kEndOfTarget, whole[ended_targets_], session_.settings().router_id);
  if (!messages.empty()) session_.established()->write(context.now, messages);
  if (fed_targets_ != whole.size()) context.rib.count_pending_as_feed(address());
  fed_targets_ = static_cast<uint32_t>(whole.size());
}

void Peer::send_end_of_rib(PeerContext& context) {
  if (can_end_memberships(context.restart)) {
    Buffer message;
    bgp::encode_end_of_rib(message, AfiSafi::rt_constraint);
    session_.established()->write(context.now, message);
    owes_end_of_memberships_ = false;
  }
  if (can_end_targets(context.rib, context.restart)) end_targets(context);
  if (awaits_restart_ && can_end_routes(context.rib, context.restart)) {
    // Routes have come since the walk of an emptier RIB ended, and must still go first.
    context.rib.count_pending_as_feed(address());
    awaits_restart_ = false;
  }
  if (!can_end_routes(context.rib, context.restart)) return;
  if (is_client() && context.relays_stale_routes) tell_of_stale_routes(context);
  write_end_of_routes(context.now);
}

void Peer::write_end_of_routes(Time now) {
  bgp::Channel& channel = *session_.established();
  Buffer messages;
  bgp::encode_ends_of_rib(messages, channel.families());
  channel.write_end_of_rib(now, messages);
  owes_end_of_rib_ = false;
  end_of_rib_by_ = std::max(end_of_rib_by_, now);  // one that is overdue still gets kDeliveryTime
}

// ---- Asking for routes

void send_membership(Time now, bgp::Session& session, Target target, bool is_announced) {
  bgp::Channel* channel = session.established();
  if (channel == nullptr || !channel->families().has(AfiSafi::rt_constraint)) return;
  const bgp::SessionSettings& settings = session.settings();
  Buffer message;
  if (is_announced) {
    bgp::encode_membership(message, settings.local_asn, target, settings.router_id);
  } else {
    bgp::encode_membership_withdrawal(message, settings.local_asn, target);
  }
  channel->write(now, message);
}

void Peer::tell_of_stale_routes(const PeerContext& context) {
  send_membership(context.now, bgp::kRelaysStaleRoutes, context.relays_stale_routes);
  stale_pes_from_ = context.named_senders.empty() ? std::nullopt : std::optional(TableKey{});
}

void Peer::name_stale_pes(const PeerContext& context, absl::FunctionRef<const Peer&(Ipv4Address)> peer_at) {
  if (!owes_stale_pes(context.rib)) return;
  for (const auto& [pe, sender] :
       context.rib.stale_next_hops(address(), context.named_senders, stale_pes_from_)) {
    const Peer& lost = peer_at(sender);
    const Duration time_left = lost.last_lost_at() + bgp::kLongestWithoutReflector - context.now;
    if (lost.is_reflector()) send_membership(context.now, bgp::notice(bgp::Notice::stale_pe, pe), true);
    send_membership(context.now, bgp::AgedPe{pe, time_left, lost.is_doubted_}.as_target(), true);
  }
}

// Clients send all their routes whatever they are told, so only peers outside hear what the site imports.
void Peer::send_all_memberships(PeerContext& context) {
  if (is_client()) {
    if (context.relays_stale_routes) tell_of_stale_routes(context);
    if (!context.lost_asbrs.empty()) tell_of_asbrs(context);
    return;
  }
  for (const Target target : context.rib.imported_targets()) send_membership(context.now, target, true);
  owes_end_of_memberships_ = true;
}

void Peer::refresh_if_due(PeerContext& context) {
  if (session_.established() == nullptr || !context.rib.lacks_routes_of(address())) return;
  if (refresh_at_ == kNever)
    refresh_at_ = std::max(may_refresh_at_, context.now + raw(context.id) * kBetweenRefreshes / 2);
  if (context.now < refresh_at_) return;
  if (context.rib.would_gain_by_refresh(address())) return ask_for_routes(context);
  refresh_at_ = context.now + kBetweenRefreshes;
}

void Peer::ask_for_routes(PeerContext& context) {
  bgp::Channel* channel = session_.established();
  if (channel == nullptr) return;
  Buffer messages;
  for (const Family family : kFamilies) {
    if (channel->families().has(bgp::vpn(family))) bgp::encode_route_refresh(messages, bgp::vpn(family));
  }
  channel->write(context.now, messages);
  context.rib.forget_discarded(address());
  refresh_at_ = kNever;
  may_refresh_at_ = context.now + kBetweenRefreshes;
}

void Peer::Listener::on_route_refresh(AfiSafi kind) {
  if (kind != AfiSafi::rt_constraint) {
    peer_.bytes_to_receipt_.reset();
    return context_.rib.refresh(peer_.address(), bgp::family_of(kind));
  }
  // These are written at once, so a peer that asks and asks but never reads must not be obliged.
  if (peer_.session_.established()->tcp().writable() != 0) peer_.send_all_memberships(context_);
}

}  // namespace perch::border
