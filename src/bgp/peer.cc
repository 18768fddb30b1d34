#include "bgp/peer.h"

namespace perch::bgp {
namespace {

constexpr uint8_t kDirectTtl = 255;  // RFC 5082

// A reflector that is back keeps our old routes until End-of-RIB, some of them for ever.
constexpr Duration kLongestRefresh = 100s;
// By this long after any such deadline, a peer that stayed away has dropped them by its own timers.
constexpr Duration kPeersMargin = 20s;

// A reflector withdraws the routes of a sandbox 110 s after its crash at the latest.
constexpr Duration kWithdrawnWithin = 112s;
// So it may be about to withdraw those of one that we never heard, and what is left of the promise is all
// that we can wait for its next word.
constexpr Duration kWaitForReflector = 5s;
constexpr Duration kLateKeepalive = 2s;

// Sandboxes retry their connections every 5 s at most, so all are back this long after the first.
constexpr Duration kWaitForLateClients = 10s;

}  // namespace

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
  if (settings.remote_asn != old_settings.remote_asn) stale_.flush_stale(routes(context));
  if (settings.families != old_settings.families) stale_.keep_only(routes(context), settings.families);
  if (config.neighbour().shutdown && !before.neighbour().shutdown) stale_.flush_all(routes(context));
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
  const Time last_heard = is_in_step ? channel->last_heard() : stale_since_;
  const auto is_heard_since = [&](Time time) {
    return is_in_step && std::min(last_heard, relayed_until_) >= time;
  };
  for (const auto& [address, since, was_heard] : context.silent_pes) {
    const Time withdrawn_by = since + kWithdrawnWithin;
    // It lives, and our probes do not reach it.
    if (!was_heard && std::min(last_heard, relayed_until_) >= withdrawn_by) continue;
    const Time due = was_heard ? withdrawn_by : std::min(withdrawn_by, context.now - kWaitForReflector);
    const bool is_lost = context.now >= due && !is_heard_since(due);
    (is_lost ? rules.lost_next_hops : rules.silent_next_hops).push_back(address);
  }
  // A reflector that was lost soon after another sandbox's restart may have held routes from before that
  // one's fault.
  const bool is_alive =
      is_in_step && context.now <= channel->last_heard() + channel->hold_time() / 3 + kLateKeepalive;
  for (const auto& [address, first_fault, last_fault] : context.restarted_pes) {
    const Time lost_at =
        std::min(is_alive ? kNever : last_heard,
                 std::ranges::binary_search(relayed_pes_, address) ? relayed_until_ : kNever);
    if (context.now >= first_fault + kWithdrawnWithin && lost_at < last_fault + kWithdrawnWithin)
      rules.lost_next_hops.push_back(address);
  }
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
               stale_.phase() == StaleRoutes::Phase::inherited ? stale_.deadline() : kNever);
  if (const Channel* channel = session_.established()) note_stale_since(context, *channel);
  session_.start(context.now, &context.history);
  stop_export(context.table);
  awaited_ = {};
  late_clients_until_ = kNever;
  refused_ = {};
  has_sent_table_ = told_ = false;
  if (stale_until > context.now) {
    stale_.inherit(routes(context), stale_until);
  } else {
    stale_.flush_all(routes(context));
  }
}

// The peer may have ended the session all the same: some shorten their hold timers, and the clock of a copy
// misses the time for which a batch waited at a paused host. The peer's next segment will tell.
void Peer::resume(Time now, Duration outage) {
  if (session_.established() != nullptr) resumed_after_ = std::min(resumed_after_, now - outage);
  session_.resume(now, outage);
  last_update_ = now;
}

// The BFD of a peer that restarts may fail with its BGP while it goes on forwarding (RFC 5882, 4.3). So
// routes that are stale already are not flushed, but lose to any other path. They go if ARP fails too.
void Peer::on_bfd_down(PeerContext& context, bool by_packet) {
  if (session_.established() == nullptr) {
    // After a restart of our own, a peer that says Down is only telling us of our outage.
    const bool is_our_outage = by_packet && stale_.phase() == StaleRoutes::Phase::inherited;
    if (stale_.phase() != StaleRoutes::Phase::none && !is_our_outage) set_bfd_down_in_restart(context, true);
    return;
  }
  if (session_.heeds_bfd_down(context.now, by_packet))
    stop(context, {ErrorCode::bfd_down}, context.now + kWaitForBfd);
}

void Peer::on_adjacency_dead(PeerContext& context) {
  if (bfd_down_in_restart_) stale_.flush_stale(routes(context));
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
  if (context.now >= stale_.deadline()) {
    stale_.on_deadline(context.now, routes(context));
    context.eventful = true;
  }
  if (context.now >= late_clients_until_) stop_waiting_for_late_clients(context);
  if (context.now >= quiet_deadline()) on_quiet(context);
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
  return std::min({session_.next_deadline(), stale_.deadline(), quiet_deadline(), late_clients_until_,
                   end_of_rib_deadline(recovery), delivery_deadline(recovery)});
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
  stale_.flush_all(routes(context));
  has_sent_table_ = true;  // all that will count of it
  overstepped_ = false;
  context.eventful = true;
}

void Peer::on_established(PeerContext& context, const Channel& channel) {
  stale_.on_established(context.now, routes(context), channel);
  // After so long an outage, the reflector's first table lacks the live routes of a sandbox whose restart
  // time has run out there, and which has yet to reconnect.
  const bool was_long_away =
      session_.resets() > 0 && context.now - stale_since_ >= Recovery::kShortestRestartTime;
  if (is_reflector() && was_long_away && stale_.phase() != StaleRoutes::Phase::inherited)
    late_clients_until_ = context.now + kWaitForLateClients;
  set_bfd_down_in_restart(context, false);
  awaited_ = channel.families() - AfiSafiSet{AfiSafi::rt_constraint};
  last_update_ = context.now;
  owes_end_of_rib_ = true;
  refused_next_hop_ = false;
  relayed_until_ = kNever;
  relayed_pes_ = {};
  is_closed_by_host_ = false;
  if (context.now - kPeersMargin >= stale_there_until_) stale_there_until_ = kNever;
  // A peer that has restarted has none of our old routes, and chooses its best paths at End-of-RIB. It keeps
  // the R bit for a while, so it may yet have some from a session since.
  if (stale_there_until_ != kNever && channel.has_peer_restarted())
    stale_there_until_ = context.now + kLongestRefresh;
  if (context.now - kPeersMargin - kLongestRefresh >= resumed_after_) resumed_after_ = kNever;
  if (channel.families().has(AfiSafi::rt_constraint)) send_memberships(context.now);
  start_export_if_allowed(context);
  context.eventful = true;
}

// Makes the sweeps that on_end_of_rib() has put off.
void Peer::stop_waiting_for_late_clients(PeerContext& context) {
  late_clients_until_ = kNever;
  for (const Family family : kFamilies) {
    if (!awaited_.has(vpn(family))) stale_.flush_stale(routes(context), family);
  }
  context.eventful = true;
}

void Peer::on_down(PeerContext& context, const Channel& channel, bool graceful) {
  stop_export(context.table);
  awaited_ = {};
  late_clients_until_ = kNever;
  refused_ = {};
  if (graceful && is_reflector())
    stale_there_until_ = std::min(stale_there_until_, context.now + kLongestRefresh);
  if (graceful) {
    note_stale_since(context, channel);
    stale_.keep(context.now, routes(context), channel,
                is_reflector() ? channel.last_heard() + kLongestWithoutReflector : kNever);
  } else {
    stale_.flush_all(routes(context));
  }
  context.eventful = true;
}

void Peer::note_stale_since(const PeerContext& context, const Channel& channel) {
  if (fresh_routes(context.table) == received_routes(context.table)) stale_since_ = channel.last_heard();
}

void Peer::stop_export(routing::Table& table) {
  if (exporting_) table.stop_export(id_);
  exporting_ = owes_end_of_rib_ = view_changed_ = false;
  refreshes_ = {};
}

}  // namespace perch::bgp
