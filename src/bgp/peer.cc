#include "bgp/peer.h"

#include "base/retention.h"

namespace perch::bgp {
namespace {

constexpr uint8_t kDirectTtl = 255;  // RFC 5082

// By this long after a deadline for End-of-RIB, a peer that stayed away has dropped our routes by its timers.
constexpr Duration kPeersMargin = 20s;
// A reflector that is back keeps our old routes until End-of-RIB, some of them for ever.
constexpr Duration kLongestRefresh = retention::kPromise - kPeersMargin;

constexpr Duration kLateKeepalive = 2s;
// So long after a sandbox's crash, a reflector has withdrawn its routes.
constexpr Duration kWithdrawnWithin = retention::kWholeOffer + kLateKeepalive;
// So it may be about to withdraw those of one that we never heard, and what is left of the promise is all
// that we can wait for its next word.
constexpr Duration kWaitForReflector = 5s;

// A router must drop a route that has died in time, unless that leaves less than this to send it a table.
constexpr Duration kLeastTimeForATable = 3s;

}  // namespace

const Peer::Backbone& Peer::backbone() const {
  static const Backbone kNone;
  return backbone_ ? *backbone_ : kNone;
}

Peer::Backbone& Peer::edit_backbone() {
  if (!backbone_) backbone_ = std::make_unique<Backbone>();
  return *backbone_;
}

void Peer::rebind(const PeerConfig& config) {
  config_ = config;
  if (!is_reflector()) backbone_.reset();
}

void Peer::configure(PeerContext& context, const PeerConfig& config) {
  if (retired()) return enrol(context, config);
  const PeerConfig before = std::exchange(config_, config);
  const config::Customer& old_customer = before.router().customer;
  const config::Customer& customer = config.router().customer;

  const SessionSettings old_settings = session_.settings();
  Listener listener(*this, context);
  session_.configure(listener.lend(), config.session_settings(key().address),
                     config.neighbour().shutdown_message);
  // A session that is down has no reset to take with it the routes that its router can no longer send.
  const SessionSettings& settings = session_.settings();
  if (settings.remote_asn != old_settings.remote_asn) helper_.stale.flush_stale(routes(context));
  if (settings.families != old_settings.families) helper_.stale.keep_only(routes(context), settings.families);
  if (config.neighbour().shutdown && !before.neighbour().shutdown) helper_.stale.flush_all(routes(context));
  if (is_reflector() && customer.identity != old_customer.identity) {
    stop(context, {ErrorCode::config_change}, context.now);
  }
  const bool limits_may_differ = config.neighbour() != before.neighbour() ||
                                 (customer.limits != old_customer.limits && !awaits_new_config());
  if (limits_may_differ && context.now < session_.idle_until()) session_.release(context.now);

  context.table.set_import_rules(id_, import_rules(context));
  // Whether a next hop is resolved by the static routes is settled when its route arrives.
  const bool was_multihop = old_settings.multihop != 0;
  const bool is_multihop = settings.multihop != 0;
  if (!is_reflector() && !before.is_reflector() &&
      (was_multihop != is_multihop || !std::ranges::equal(config.addresses(), before.addresses()))) {
    refused_next_hop_ |= was_multihop && !is_multihop && received_routes(context.table) > 0;
    renumber(context);
  }
  // Some of the loops that were discarded may be none now.
  may_lack_loops_ |= before.neighbour().max_prefix.has_value();
  const bool admits_more = config.neighbour().allowas_in > before.neighbour().allowas_in ||
                           config.router().site.asn != before.router().site.asn;
  if (admits_more && session_.established() != nullptr && std::exchange(may_lack_loops_, false))
    ask_for_routes_again(context);
  enforce_max_prefix(context);
  update_export(context, before);
}

// A reflector that has been heard since it should have withdrawn a silent PE's routes still hears that PE.
// One that has not may have died with them.
routing::ImportRules Peer::import_rules(const PeerContext& context) const {
  routing::ImportRules rules = config_.import_rules(context.table);
  rules.bfd_down = bfd_down_in_restart_;
  if (!is_reflector()) return rules;
  rules.shed_next_hops = context.shed_pes.addresses;
  rules.preferred_gateways.assign(context.preferred_gateways.begin(), context.preferred_gateways.end());
  const Channel* channel = session_.established();
  const bool is_in_step =
      channel != nullptr && !retired() && fresh_routes(context.table) == received_routes(context.table);
  const Time last_heard = is_in_step ? channel->last_heard() : helper_.stale_since;
  // Another site's border keeps the promise by its own offer, so only a reflector's loss counts here.
  const auto relayed_until = [&](Ipv4Address pe) {
    return std::ranges::binary_search(backbone().relayed_pes, pe) ? backbone().relayed_until : kNever;
  };
  for (const auto& [address, since, was_heard] : context.silent_pes) {
    const Time withdrawn_by = since + kWithdrawnWithin;
    const Time heard_at =
        std::min(last_heard, context.now < withdrawn_by ? relayed_until(address) : backbone().relayed_until);
    // It lives, and our probes do not reach it.
    if (!was_heard && heard_at >= withdrawn_by) continue;
    const Time due = was_heard ? withdrawn_by : std::min(withdrawn_by, context.now - kWaitForReflector);
    const bool is_lost = context.now >= due && !(is_in_step && heard_at >= due);
    (is_lost ? rules.lost_next_hops : rules.silent_next_hops).push_back(address);
  }
  if (aged_pes_) {
    rules.expired_next_hops.addresses = aged_pes_->expired();
    const std::vector<Ipv4Address> silent = std::exchange(rules.silent_next_hops, {});
    std::ranges::set_union(silent, aged_pes_->doubted(), std::back_inserter(rules.silent_next_hops));
    std::ranges::set_intersection(aged_pes_->doubted(), aged_pes_->dark(),
                                  std::back_inserter(rules.lost_next_hops));
  }
  // A reflector that was lost soon after another sandbox's restart may have held routes from before that
  // one's fault. Once it is back, that concerns only those which it has not sent again.
  const bool is_alive =
      channel != nullptr && context.now <= channel->last_heard() + channel->hold_time() / 3 + kLateKeepalive;
  for (const auto& [address, first_fault, last_fault] : context.restarted_pes) {
    if (context.now < first_fault + kWithdrawnWithin) continue;
    const Time safe_from = last_fault + kWithdrawnWithin;
    if (std::min(is_alive ? kNever : last_heard, relayed_until(address)) < safe_from) {
      rules.lost_next_hops.push_back(address);
    } else if (!is_in_step && last_heard < safe_from) {
      rules.expired_next_hops.addresses.push_back(address);
    }
  }
  std::ranges::sort(rules.expired_next_hops.addresses);
  std::ranges::sort(rules.lost_next_hops);
  return rules;
}

void Peer::enrol(PeerContext& context, const PeerConfig& config) {
  const IpAddress address = key().address;
  config_ = config;
  id_ = context.table.add_peer(address, is_reflector() ? routing::Protocol::ibgp : routing::Protocol::ebgp,
                               import_rules(context));
  session_ = Session(config.session_settings(address), context.now);
  session_.start(context.now);
  counters_ = {};
  has_sent_table_ = true;  // it had none before the restart
  told_ = false;
  stale_there_until_ = resumed_after_ = earlier_fault_ = kNever;
}

void Peer::retire(PeerContext& context) {
  if (retired()) return;
  stop(context, {ErrorCode::deconfigured}, kNever);
  context.table.remove_peer(std::exchange(id_, routing::kNoPeer));
  config_ = {};
}

void Peer::on_new_recovery(const Recovery& recovery, Time previous_fault) {
  if (previous_fault == kNever || last_heard_if_told()) {
    earlier_fault_ = kNever;
  } else if (previous_fault < recovery.fault()) {
    earlier_fault_ = std::min(earlier_fault_, previous_fault);
  }
}

void Peer::note_dead_routes(const PeerContext& context) {
  if (retired() || is_reflector() || told_ || !context.recovery.active()) return;
  // One that we have sent them again will be sent their withdrawals.
  if (!context.has_missed_dead_routes && exporting_ && !context.table.is_sweeping(id_)) return;
  const Time due =
      std::max(context.dead_routes_since + retention::kWholeOffer, context.now + kLeastTimeForATable);
  const Duration too_late_by = context.recovery.forced_end_of_rib(earlier_fault_) - due;
  if (too_late_by > 0s) earlier_fault_ = std::min(context.recovery.fault(), earlier_fault_) - too_late_by;
}

std::optional<Time> Peer::last_heard_if_told() const {
  const Channel* channel = session_.established();
  if (!told_ || channel == nullptr || !channel->has_delivered_end_of_rib()) return std::nullopt;
  return channel->last_heard();
}

void Peer::restart(PeerContext& context) {
  if (awaits_new_config()) {
    told_ = true;  // its Cease has left it none of our routes
    return;
  }
  // Routes that it has not sent again since an earlier fault keep their deadline.
  const Time stale_until =
      std::min(context.recovery.stale_deadline(),
               helper_.stale.phase() == StaleRoutes::Phase::inherited ? helper_.stale.deadline() : kNever);
  if (const Channel* channel = session_.established()) note_stale_since(context, *channel);
  session_.start(context.now, &context.history);
  stop_export(context.table);
  helper_.on_down();
  if (backbone_) backbone_->refused = {};
  has_sent_table_ = told_ = false;
  if (stale_until > context.now) {
    helper_.stale.inherit(routes(context), stale_until);
  } else {
    helper_.stale.flush_all(routes(context));
  }
}

// The peer may have ended the session all the same: some shorten their hold timers, and the clock of a copy
// misses the time for which a batch waited at a paused host. The peer's next segment will tell.
void Peer::resume(Time now, Duration outage) {
  if (session_.established() != nullptr) resumed_after_ = std::min(resumed_after_, now - outage);
  session_.resume(now, outage);
  helper_.last_update = now;
}

// The BFD of a peer that restarts may fail with its BGP while it goes on forwarding (RFC 5882, 4.3). So
// routes that are stale already are not flushed, but lose to any other path. They go if ARP fails too.
void Peer::on_bfd_down(PeerContext& context, bool by_packet) {
  if (session_.established() == nullptr) {
    // After a restart of our own, a peer that says Down is only telling us of our outage.
    const bool is_our_outage = by_packet && helper_.stale.phase() == StaleRoutes::Phase::inherited;
    if (helper_.stale.phase() != StaleRoutes::Phase::none && !is_our_outage)
      set_bfd_down_in_restart(context, true);
    return;
  }
  if (session_.heeds_bfd_down(context.now, by_packet))
    stop(context, {ErrorCode::bfd_down}, context.now + kWaitForBfd);
}

void Peer::on_adjacency_dead(PeerContext& context) {
  if (!bfd_down_in_restart_) return;
  helper_.stale.flush_stale(routes(context));
  // So its routes from before our own restart must go too, which takes our End-of-RIB.
  context.eventful |= !std::exchange(has_sent_table_, true);
}

void Peer::set_bfd_down_in_restart(PeerContext& context, bool down) {
  if (down == bfd_down_in_restart_) return;
  bfd_down_in_restart_ = down;
  if (!retired()) context.table.set_import_rules(id_, import_rules(context));
}

bool Peer::on_segment(PeerContext& context, const tcp::Segment& segment, uint8_t ttl) {
  Listener listener(*this, context);
  if (session_.settings().ttl_security &&
      ttl + std::max<int>(session_.settings().multihop, 1) <= kDirectTtl) {
    ++counters_.bad_ttls;
    session_.note_failure(listener.lend(), {Ending::Cause::bad_ttl});
    return true;
  }
  const Session::Reception reception = session_.on_segment(listener.lend(), segment);
  if (reception == Session::Reception::bad_signature) {
    ++counters_.bad_signatures;
    session_.note_failure(listener.lend(), {Ending::Cause::bad_signature});
  }
  // An End-of-RIB counts once it has arrived: the connection may yet be lost with it.
  if (const Channel* channel = session_.established();
      channel != nullptr && channel->has_delivered_end_of_rib()) {
    stale_there_until_ = resumed_after_ = earlier_fault_ = kNever;
    context.eventful |= !told_ && context.recovery.active();
    told_ = true;
  }
  return reception != Session::Reception::unwanted;
}

void Peer::poll(PeerContext& context, tcp::SegmentSink& out) {
  on_helper_event(context, helper_.poll(context.now, routes(context), session_));
  expire_aged_pes(context);
  // From a timer, as long work waits its turn, for an allowance, and for a shadow that is behind.
  if (context.now >= end_of_rib_deadline(context.recovery)) {
    send_end_of_rib(context);
    context.eventful = true;
  }
  Listener listener(*this, context);
  if (context.now >= delivery_deadline(context.recovery)) session_.abort(listener.lend(), out);
  session_.poll(listener.lend(), out);
}

Time Peer::next_deadline(const Recovery& recovery) const {
  return std::min({session_.next_deadline(), helper_.next_deadline(session_),
                   aged_pes_ ? aged_pes_->next_deadline() : kNever, end_of_rib_deadline(recovery),
                   delivery_deadline(recovery)});
}

void Peer::report_to(Recovery::Progress& progress, const routing::Table& table) const {
  if (retired() || session_.settings().shutdown) return;
  const bool connected = session_.established() != nullptr;
  if (!told_) progress.told = false;
  if (is_reflector() && exporting_ && table.has_updates(id_)) progress.sending = true;
  if (has_sent_table_) return;
  // A border that has restarted too waits for our table before it ends its own (RFC 4724, 4.1).
  const bool awaits_us = connected && config_.is_border() && session_.established()->has_peer_restarted();
  progress.feeding |= connected && !awaits_us;
  progress.missing |= !connected;
  if (!is_reflector()) progress.customers = false;
  if (is_reflector() && connected) progress.backbone = false;
}

void Peer::stop(PeerContext& context, const Notification& why, Time until) {
  Listener listener(*this, context);
  session_.stop(listener.lend(), why, until);
  helper_.stale.flush_all(routes(context));
  has_sent_table_ = true;  // all that will count of it
  overstepped_ = false;
  context.eventful = true;
}

void Peer::on_established(PeerContext& context, const Channel& channel) {
  helper_.on_established(context.now, routes(context), session_, is_reflector());
  set_bfd_down_in_restart(context, false);
  owes_end_of_rib_ = true;
  refused_next_hop_ = may_lack_loops_ = has_asked_to_pass_on_ = false;
  if (backbone_) *backbone_ = {std::move(backbone_->refused), std::move(backbone_->public_routes)};
  if (aged_pes_) {
    aged_pes_->forget_named();
    context.table.set_import_rules(id_, import_rules(context));
  }
  is_closed_by_host_ = false;
  if (context.now - kPeersMargin >= stale_there_until_) stale_there_until_ = kNever;
  stale_there_until_ =
      end_of_rib_deadline_on_return(context.now, channel, stale_there_until_, kLongestRefresh);
  if (context.now - kPeersMargin - kLongestRefresh >= resumed_after_) resumed_after_ = kNever;
  if (const Duration haste = haste_for(channel.sent()); haste > 0s) {
    if (resumed_after_ != kNever) resumed_after_ -= haste;
    if (context.recovery.active() && !told_)
      earlier_fault_ = std::min(context.recovery.fault(), earlier_fault_) - haste;
  }
  if (channel.families().has(AfiSafi::rt_constraint)) send_memberships(context.now);
  start_export_if_allowed(context);
  context.eventful = true;
}

void Peer::expire_aged_pes(PeerContext& context) {
  if (aged_pes_ && aged_pes_->poll(context.now, helper_.has_stale_routes()) && !retired()) {
    context.table.set_import_rules(id_, import_rules(context));
    context.eventful = true;
  }
}

void Peer::on_down(PeerContext& context, const Channel& channel, bool graceful) {
  stop_export(context.table);
  helper_.on_down();
  if (backbone_) backbone_->refused = {};
  if (graceful && is_reflector())
    stale_there_until_ = std::min(stale_there_until_, context.now + kLongestRefresh);
  if (graceful) {
    note_stale_since(context, channel);
    helper_.stale.keep(context.now, routes(context), channel,
                       is_reflector() ? channel.last_heard() + kLongestWithoutReflector : kNever);
  } else {
    helper_.stale.flush_all(routes(context));
  }
  context.eventful = true;
}

void Peer::note_stale_since(const PeerContext& context, const Channel& channel) {
  const bool has_older_routes = fresh_routes(context.table) != received_routes(context.table);
  helper_.note_loss(channel, has_older_routes);
  if (aged_pes_) aged_pes_->on_loss(has_older_routes);
}

void Peer::stop_export(routing::Table& table) {
  if (exporting_) table.stop_export(id_);
  exporting_ = owes_end_of_rib_ = view_changed_ = false;
  refreshes_ = {};
}

}  // namespace perch::bgp
