#include "border/peer.h"

#include "bgp/recovery.h"

namespace perch::border {
namespace {

using bgp::AfiSafi;

// For receiving, and half as much for sending. So no VPN's route waits behind more than 64 kB of another's.
constexpr uint16_t kBufferKb = 128;

// The sessions' keepalives fall on so many beats: few enough to share journal batches, and enough that no
// beat is a burst.
constexpr uint64_t kBeats = 32;
constexpr Duration kBetweenBeats = 70ms;

constexpr Duration kBetweenQuestions = 2s;

// Another border finds out what the path carries, so Ethernet's MTU only spares it the search. A reflector
// may leave its segments to be fragmented, and we take no fragments.
uint16_t mss_toward(Ipv4Address remote, const config::BorderPeer* outside, const config::Core& core) {
  constexpr uint16_t kEthernetMtu = 1500;
  if (outside == nullptr || core.subnet.contains(IpAddress::from(remote)))
    return tcp::mss_for(Family::ipv4, core.mtu);
  return outside->role == config::PeerRole::site
             ? tcp::mss_for(Family::ipv4, std::min(core.mtu, kEthernetMtu))
             : tcp::mss_for_any_path(Family::ipv4);
}

}  // namespace

bgp::SessionSettings settings_for(const config::Router& own, Ipv4Address remote,
                                  const config::BorderPeer* outside) {
  const config::Site& site = own.site;
  const Ipv4Address address = own.customer.identity.address.value_or(Ipv4Address{});
  // A client offers the hold time that its customer has chosen.
  const uint16_t hold_s = outside != nullptr ? site.hold_s : UINT16_MAX;
  const bool is_asbr = outside != nullptr && outside->role == config::PeerRole::asbr;
  bgp::AfiSafiSet families{AfiSafi::vpnv4, AfiSafi::vpnv6};
  if (!is_asbr) families.add(AfiSafi::rt_constraint);
  return {.local = IpAddress::from(address),
          .remote = IpAddress::from(remote),
          .mss = mss_toward(remote, outside, site.core),
          .hold_s = std::min<uint16_t>(hold_s, kLongestHold.count()),
          .local_asn = site.asn,
          .remote_asn = is_asbr ? outside->asn : site.asn,
          .router_id = address,
          .buffer_kb = kBufferKb,
          .families = families,
          .passive = outside == nullptr,
          .shutdown = outside != nullptr && outside->shutdown,
          .graceful_restart = true,
          .has_bfd = outside != nullptr && outside->bfd,
          .md5_password =
              routing::Shared(outside != nullptr ? outside->md5_password : site.borders->client_password)};
}

bgp::SessionContext Peer::Listener::lend() {
  const auto beat = static_cast<int>(mix(peer_.address().value) % kBeats);
  return {context_.now,
          *this,
          context_.random,
          beat * kBetweenBeats,
          context_.restart.active(),
          peer_.is_client() ? nullptr : &context_.history};
}

// Without four-byte AS numbers, AS_PATHs would have to be rewritten. Without route refresh, a new customer
// could not get the routes that were discarded before it came.
Buffer Peer::Listener::missing_capability(const bgp::Open& received) const {
  if (!received.four_byte_as) return {65, 4, 0, 0, 0, 0};
  return received.route_refresh ? Buffer() : Buffer{2, 0};
}

Peer::Peer(PeerContext& context, Ipv4Address address, const config::BorderPeer* config)
    : session_(settings_for(context.config, address, config), context.now), is_apart_(true) {
  context.rib.add_peer(address, config == nullptr);
  session_.start(context.now);
  configure(context, config);
}

void Peer::configure(PeerContext& context, const config::BorderPeer* config) {
  if (config != nullptr) role_ = config->role;
  only_external_ = config != nullptr && is_reflector() && config->vpns == config::Vpns::external;
  Listener listener(*this, context);
  session_.configure(listener.lend(), settings_for(context.config, address(), config));
  set_crossing(context, Crossing::of(context.config.site, config));
  if (session_.settings().shutdown) return stop(context, bgp::ErrorCode::shut_down, context.now);
  if (session_.idle_until() == kNever) session_.release(context.now);
  if (session_.established() != nullptr) start_export(context.rib);
  enforce_max_prefix(context);
}

void Peer::stop(PeerContext& context, bgp::ErrorCode why, Time until, std::string_view message) {
  Listener listener(*this, context);
  session_.stop(listener.lend(), bgp::with_message(why, message), until);
  give_up_routes(context);
  context.rib.stop_export(address());  // which outlasts the session that a renewal ends
  end_memberships(context.rib);
  context.restart.on_table(address());
  is_apart_ = true;
}

// Reflectors are only now asked for their copies of another site's routes, and nothing marks the end of their
// answer. So ours stay for as long as that site can be sure to have allowed for.
void Peer::give_up_routes(PeerContext& context) {
  const Time until = std::min(helper_.stale.deadline(), last_lost_at() + retention::kShortOffer);
  const bool awaits_copies = role_ == config::PeerRole::site && context.has_dropped_copies &&
                             context.now < until && context.rib.counts(address()).received != 0;
  awaits_copies ? helper_.stale.inherit(routes(context.rib), until)
                : helper_.stale.flush_all(routes(context.rib));
}

// A peer that has ended its session meanwhile holds stale routes, as after a restart.
void Peer::resume(PeerContext& context, Duration outage) {
  if (session_.overdue_silence(context.now) == 0s) return session_.resume(context.now, outage);
  const bgp::Channel& channel = *session_.established();
  on_down(context, channel, channel.graceful());
  session_.start(context.now, is_client() ? nullptr : &context.history);
}

// The BFD of a peer that restarts may fail with its BGP while it goes on forwarding (RFC 5882, 4.3), so
// routes that are stale already become a last resort. No packet crosses another site's border, so its gates
// may forward on, and the same goes for its routes.
void Peer::on_bfd(PeerContext& context, bool up, bool by_packet) {
  if (up) return session_.on_bfd_up(context.now);
  is_doubted_ |= session_.established() == nullptr && has_stale_routes();
  if (!session_.heeds_bfd_down(context.now, by_packet)) return;
  if (role_ != config::PeerRole::site)
    return stop(context, bgp::ErrorCode::bfd_down, context.now + bgp::kWaitForBfd);
  Listener listener(*this, context);
  session_.suspend_for_bfd(listener.lend());
  has_fallen_silent_ = is_doubted_ = true;
}

void Peer::presume_joined(Time now) {
  is_apart_ = false;
  apart_at_ = now + bgp::kWaitForLateClients;
}

void Peer::release(Rib& rib) {
  held_until_ = kNever;
  start_export(rib);
}

bool Peer::take_question(Time now) {
  if (now < ask_at_) return false;
  ask_at_ = has_stale_routes() ? now + kBetweenQuestions : kNever;
  return has_stale_routes();
}

bool Peer::has_left() const {
  const bgp::Ending* ending = session_.last_ending();
  return is_client() && session_.established() == nullptr && ending != nullptr &&
         ending->cause == bgp::Ending::Cause::received &&
         cause_of(ending->notification) == bgp::ErrorCode::deconfigured;
}

void Peer::note_fault(Time fault) {
  if (!is_client() && !session_.settings().shutdown)
    end_of_rib_by_ = std::min(end_of_rib_by_, fault + kEndOfRibAfter);
}

void Peer::expect(PeerContext& context, std::span<const Target> imports) {
  for (const Target target : imports)
    add_membership(context, {Membership::kWholeLength, context.config.site.asn, target});
  mark_memberships_stale();
  memberships_by_ = context.now + kOfferToClients;
}

bool Peer::on_segment(PeerContext& context, const tcp::Segment& segment) {
  Listener listener(*this, context);
  const auto unacknowledged = [this] {
    return session_.established() != nullptr ? session_.established()->tcp().unacknowledged() : 0;
  };
  const size_t unacknowledged_before = unacknowledged();
  const auto reception = session_.on_segment(listener.lend(), segment);
  if (reception == bgp::Session::Reception::bad_signature) {
    ++counters_.bad_signatures;
    session_.note_failure(listener.lend(), {bgp::Ending::Cause::bad_signature});
  }
  // An End-of-RIB counts once it has arrived: the connection may yet be lost with it.
  const bgp::Channel* channel = session_.established();
  if (channel != nullptr && channel->has_delivered_end_of_rib()) {
    end_of_rib_by_ = kNever;
    is_told_ = true;
  }
  const uint64_t acknowledged = unacknowledged_before - std::min(unacknowledged_before, unacknowledged());
  due_withdrawals_.on_acknowledged(acknowledged);
  if (bytes_to_receipt_) *bytes_to_receipt_ -= std::min(*bytes_to_receipt_, acknowledged);
  session_.drop_old_connections();
  return reception != bgp::Session::Reception::unwanted;
}

void Peer::poll(PeerContext& context, tcp::SegmentSink& out) {
  const Time now = context.now;
  on_helper_event(context, helper_.poll(now, routes(context.rib), session_));
  if (now >= keep_inside_at_) {
    keep_inside_at_ = stale_outside_since_ = kNever;
    if (has_stale_routes()) context.rib.keep_stale_inside(address());
  }
  if (now >= apart_at_) {
    apart_at_ = kNever;
    is_apart_ = true;
  }
  if (now >= held_until_) release(context.rib);
  if (now >= targets_awaited_until_) targets_awaited_until_ = kNever;
  if (now >= memberships_by_ && memberships_by_ != kOverdue) end_memberships(context.rib);
  refresh_if_due(context);

  Listener listener(*this, context);
  if (can_renew()) renew(context, out);
  if (now >= due_withdrawals_.next_deadline() &&
      due_withdrawals_.poll(now, context.rib, address(), *session_.established(),
                            std::min(now, context.oldest_stale) + kEndOfRibAfter) ==
          DueWithdrawals::Verdict::reset)
    session_.abort(listener.lend(), out);
  if (role_ == config::PeerRole::site) aged_rds_.offer(now, session_);
  aged_rds_.poll(now, session_, context.rib, has_stale_routes());
  if (now >= end_of_rib_deadline()) {
    if (owes_end_of_rib_) {
      write_end_of_routes(now);
    } else if (session_.established() != nullptr) {
      // A reset overtakes what the peer has not read, and starts its timers.
      session_.abort(listener.lend(), out);
    } else {
      end_of_rib_by_ = kNever;  // those timers have run out
      context.rib.stop_export(address());
    }
  }
  session_.poll(listener.lend(), out);
}

// A reset loses what is on its way.
bool Peer::can_renew() const {
  return is_about_to_renew() && session_.established()->tcp().unacknowledged() == 0;
}

// A reflector is sent its routes again within the budget, which takes longer than the whole offer leaves for
// End-of-RIB. So it goes on being owed each withdrawal, and End-of-RIB has no dead route to remove.
void Peer::renew(PeerContext& context, tcp::SegmentSink& out) {
  Listener listener(*this, context);
  keeps_export_ = is_reflector();
  session_.abort(listener.lend(), out, bgp::Ending::Cause::restarted);
  if (!std::exchange(keeps_export_, false)) return;
  context.rib.resend_held(address(), context.now + kEndOfRibAfter);
  end_of_rib_by_ = std::min(end_of_rib_by_, context.now + kWholeOffer);
}

Time Peer::end_of_rib_deadline() const {
  if (end_of_rib_by_ == kNever || owes_end_of_rib_) return end_of_rib_by_;
  if (session_.established() != nullptr) return end_of_rib_by_ + kDeliveryTime;
  return std::max(end_of_rib_by_, session_.changed_at()) + kWholeOffer;
}

Time Peer::next_deadline(const Rib& rib) const {
  if (can_renew()) return Time{};
  Time refresh_at = kNever;
  if (session_.established() != nullptr && rib.lacks_routes_of(address()))
    refresh_at = refresh_at_ == kNever ? Time{} : refresh_at_;
  return std::min(
      {session_.next_deadline(), helper_.next_deadline(session_), due_withdrawals_.next_deadline(),
       aged_rds_.next_deadline(), targets_awaited_until_, held_until_, ask_at_, keep_inside_at_, apart_at_,
       memberships_by_ != kOverdue ? memberships_by_ : kNever, end_of_rib_deadline(), refresh_at});
}

bool Peer::continues_predecessor(const PeerContext& context) const {
  return context.restart.active() && may_hold_stale_routes() && context.now < end_of_rib_by_;
}

bgp::Open Peer::offer(const PeerContext& context) const {
  const bgp::SessionSettings& settings = session_.settings();
  bgp::Open open{.asn = settings.local_asn,
                 .hold_s = settings.hold_s,
                 .router_id = settings.router_id,
                 .families = settings.families,
                 .four_byte_as = true,
                 .route_refresh = true};
  const bool restarted = context.restart.active() && !is_told_;
  if (is_client()) {
    bgp::offer_restart(open, kOfferToClients, restarted, true);
  } else {
    // The F bits are clear when the peer's old routes are overdue.
    const bool forwarding = context.now < end_of_rib_by_;
    bgp::offer_restart(open, continues_predecessor(context) ? kShortOffer : offer_of(context.id), restarted,
                       forwarding);
  }
  return open;
}

void Peer::on_established(PeerContext& context, const bgp::Channel& channel) {
  Rib& rib = context.rib;
  helper_.on_established(context.now, routes(rib), session_, is_reflector());
  end_of_rib_by_ = bgp::end_of_rib_deadline_on_return(context.now, channel, end_of_rib_by_, kEndOfRibAfter);
  // If it was we who were out of reach, our table has routes that were withdrawn meanwhile, and lacks those
  // that we have given up on. The others are back within moments, and this peer has the sibling's routes.
  // One outside may soon lose those, if the sibling is silent because it is restarting.
  const bool is_in_doubt = is_client() ? context.may_have_been_silent : context.may_have_been_cut_off;
  if (has_fallen_silent_ && is_in_doubt && !context.restart.active())
    held_until_ = std::min(context.now + bgp::kWaitForLateClients, end_of_rib_by_ - kDeliveryTime);
  ask_at_ = apart_at_ = kNever;
  is_doubted_ = false;
  rib.forget_discarded(address());
  refresh_at_ = kNever;
  owes_end_of_rib_ = true;
  awaits_restart_ = context.restart.active();
  sent_prefixes_ = fed_targets_ = ended_targets_ = 0;
  has_fallen_silent_ = false;
  has_short_offer_ = channel.graceful() && continues_predecessor(context);
  // Until End-of-RIB for them, the memberships of its last session count too.
  if (channel.families().has(AfiSafi::rt_constraint)) {
    memberships_by_ = context.now + (is_reflector() ? kOfferToClients : kEndOfRibAfter);
    if (is_reflector()) targets_awaited_until_ = context.now + kMembershipsWithin;
    if (role_ == config::PeerRole::site) aged_rds_.offer(context.now, session_);
    tell_of_dead_routes(context.now);
    send_all_memberships(context);
  } else {
    add_membership(context, {});
    end_memberships(rib);
  }
  start_export(rib);
}

// What it has asked for stays, so the routes that it imports stay too.
void Peer::on_down(PeerContext& context, const bgp::Channel& channel, bool graceful) {
  Rib& rib = context.rib;
  const bool has_older_routes =
      has_stale_routes() && (rib.counts(address()).stale != 0 || rib.has_walks(address()));
  helper_.note_loss(channel, has_older_routes);
  helper_.on_down();
  aged_rds_.on_down();
  unusable_ = {};
  forget_dead_routes(channel.last_heard());
  end_of_rib_by_ = std::min(end_of_rib_by_, std::exchange(due_withdrawals_, {}).due_by());
  held_until_ = targets_awaited_until_ = kNever;
  // A reflector's copy of that site's routes may be as stale as ours, so it is taken only just before ours
  // go.
  if (is_joined())
    apart_at_ = graceful ? channel.last_heard() + offer_of(context.id) - channel.hold_time() - kDeliveryTime
                         : context.now;
  if (!keeps_export_) rib.stop_export(address());
  mark_memberships_stale();
  memberships_by_ = channel.last_heard() + kOfferToClients;
  owes_end_of_rib_ = owes_end_of_memberships_ = has_short_offer_ = renews_offer_ = false;
  has_fallen_silent_ = context.now >= channel.last_heard() + channel.hold_time();
  gone_by_ =
      is_reflector() && has_fallen_silent_ ? channel.last_heard() + channel.hold_time() * 2 / 3 : kNever;

  if (!graceful) {
    end_of_rib_by_ = kNever;
    give_up_routes(context);
    end_memberships(rib);
    context.restart.on_table(address());
  } else if (is_client()) {
    // Whatever it has offered: a sandbox's own 110 s leave nothing for the loss of its border.
    helper_.stale.inherit(routes(rib), helper_.stale_since + kPatienceInside);
    if (!has_older_routes || stale_outside_since_ == kNever) stale_outside_since_ = channel.last_heard();
    if (patience_of(context.id) < kPatienceInside)
      keep_inside_at_ = stale_outside_since() + patience_of(context.id);
    ask_at_ = context.now + kClientsReturnWithin;
  } else {
    if (!keeps_export_) note_fault(std::min(channel.last_heard(), context.oldest_stale));
    helper_.stale.keep(context.now, routes(rib), channel,
                       channel.last_heard() + bgp::kLongestWithoutReflector);
  }
}

}  // namespace perch::border
