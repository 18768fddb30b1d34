#include "border/border.h"

#include "config/internet.h"

namespace perch::border {
namespace {

// One poll() ends after this much, and the peers that have been due for longest go first in the next.
constexpr Cost kPollCost = 700 * kMicrosecond;
constexpr Cost kPolledPeerCost = 1000;

// The part of its memory up to which a border also keeps the routes that no client imports.
constexpr uint64_t kUnimportedDivisor = 4;

void keep_in(Addresses& set, Ipv4Address address, bool was_in, bool belongs) {
  if (belongs && !was_in) set.insert(address);
  if (was_in && !belongs) set.erase(address);
}

bool is_half_unread(const bgp::Session& session) {
  const bgp::Channel* channel = session.established();
  return channel != nullptr && 2 * channel->tcp().readable().size() > size_t{session.settings().buffer_kb}
                                                                          << 10;
}

}  // namespace

Border::Border(std::shared_ptr<const config::Packed> config, uint64_t seed)
    : config_(std::move(config)),
      id_(config_->outline().border().value_or(config::BorderId::a)),
      sibling_(mix(seed)),
      random_{seed},
      history_(seed) {
  list_clusters();
}

PeerContext Border::context_at(Time now) {
  const bool lacks_a_peer = awaited_clients_ != 0 || relays_stale_routes_;
  return {now,
          config_->outline(),
          id_,
          own_clusters_,
          site_clusters_,
          rib_,
          restart_,
          random_,
          history_,
          deliveries_,
          has_dropped_copies_,
          named_senders_,
          stale_since_.empty() ? kNever : *stale_since_.begin(),
          relays_stale_routes_,
          lacks_a_peer && !sibling_.is_settled(now),
          lacks_a_peer && !sibling_.is_steady(now),
          lost_asbrs_};
}

// Null for a client, and for a peer that has been removed.
const config::BorderPeer* Border::config_of(Ipv4Address address) const {
  if (!running_ || !site().borders) return nullptr;
  for (const config::BorderPeer& peer : site().borders->peers) {
    if (peer.address == address && peer.is_peer_of(id_)) return &peer;
  }
  return nullptr;
}

bool Border::may_be_client(const IpAddress& address) const {
  return running_ && site().borders && site().core.subnet.contains(address) &&
         config_of(address.v4()) == nullptr;
}

Peer* Border::find(const IpAddress& address) {
  Entry* entry = address.family == Family::ipv4 ? peers_.find(address.v4()) : nullptr;
  return entry != nullptr ? &entry->peer : nullptr;
}

Peer& Border::add_peer(PeerContext& context, Ipv4Address address) {
  const config::BorderPeer* config = config_of(address);
  if (config != nullptr) outside_.insert(address);
  return peers_[address].peer = Peer(context, address, config);
}

// ---- Inputs

void Border::on_segment(Time now, const bgp::Envelope& envelope, Bytes bytes, tcp::Checks* checks) {
  const auto segment = tcp::decode(envelope.remote, envelope.local, bytes, checks);
  if (!segment) return;
  if (const bgp::SessionSettings& sibling = sibling_.session().settings();
      envelope.remote == sibling.remote) {
    if (!sibling_.on_segment(now, *segment)) refusals_.add(envelope, *segment, *sibling.md5_password);
    return conclude(now);
  }
  PeerContext context = context_at(now);
  Peer* peer = find(envelope.remote);
  std::ignore = rib_.has_peer(envelope.remote.v4());  // to prefetch
  if (peer == nullptr) {
    if (!may_be_client(envelope.remote)) return;
    // The reset must be signed, or the client of a border that has restarted would wait for its hold timer.
    const std::string& password = site().borders->client_password;
    if (!segment->opens() || segment->tuple.local_port != bgp::kPort || !segment->signed_with(password))
      return refusals_.add(envelope, *segment, password);
    peer = &add_peer(context, envelope.remote.v4());
    restart_.await_client(peer->address());
    departed_.erase(peer->address());
  }
  if (!peer->on_segment(context, *segment))
    refusals_.add(envelope, *segment, *peer->session().settings().md5_password);
  update_status(envelope.remote.v4());
  forget_if_gone(context, envelope.remote.v4());
  conclude(now);
}

void Border::configure(Time now, std::shared_ptr<const config::Packed> config) {
  config_ = std::move(config);
  PeerContext context = context_at(now);
  if (running_) apply_config(context);
  review_joined_sites(now);
  conclude(now);
}

void Border::apply_config(PeerContext& context) {
  history_.forget_peers(
      [&](const IpAddress& peer) { return find(peer) == nullptr && config_of(peer.v4()) == nullptr; });
  for_each_peer([&](Peer& peer) {
    const config::BorderPeer* config = config_of(peer.address());
    if (peer.is_client() ? may_be_client(IpAddress::from(peer.address())) : config != nullptr) {
      peer.configure(context, config);
    } else {
      peer.stop(context, bgp::ErrorCode::deconfigured, kNever);
    }
    forget_if_gone(context, peer.address());
  });
  sibling_.configure(context.now, context.config, running_);
  if (!site().borders) return;
  const uint64_t limit = uint64_t{site().borders->memory_mb} << 20;
  rib_.set_memory_limits(limit, limit / kUnimportedDivisor);
  for (const config::BorderPeer& config : site().borders->peers) {
    if (config_of(config.address) != nullptr && !peers_.contains(config.address))
      update_status(add_peer(context, config.address).address());
  }
  review_asbrs();
  context.lost_asbrs = lost_asbrs_;
}

void Border::on_bfd(Time now, const bgp::PeerKey& key, bool up, bool by_packet) {
  Peer* peer = find(key.address);
  if (peer == nullptr) return;
  PeerContext context = context_at(now);
  peer->on_bfd(context, up, by_packet);
  update_status(peer->address());
  conclude(now);
}

// A gateway leads to any peer outside. Clients are too many to visit, and their own retransmissions will do.
void Border::on_resolved(const bgp::PeerKey& key) {
  const auto retransmit = [&](Ipv4Address address) {
    peers_.at(address).peer.retransmit_now();
    update_status(address);
  };
  if (const Peer* peer = find(key.address)) retransmit(peer->address());
  if (std::ranges::count(site().core.gateways, key.address.v4()) != 0)
    std::ranges::for_each(outside_, retransmit);
}

void Border::poll(Time now, bgp::SegmentSink& out) {
  refusals_.send(out);
  bgp::CircuitSink sink(site().core.vni, out);
  sibling_.poll(now, sink);
  // A table's last route may have been the last of our work.
  if (rib_.has_open_indexes() && !rib_.is_closing_indexes()) rib_.read_routes(now, /*may_open=*/true, [] {});
  if (now >= roll_call_at()) call_roll(now);
  const Cost until = rib_.spent() + kPollCost;
  for (Cost cost = 0; next_timer() <= now && rib_.spent() + cost + sink.cost() < until;
       cost += kPolledPeerCost) {
    const Ipv4Address address = due_.empty() ? timers_.begin()->second : *due_.begin();
    PeerContext context = context_at(now);
    Peer& peer = peers_.at(address).peer;
    const bool was_passed_on = peer.stale_outside_since() != kNever;
    peer.poll(context, sink);
    if (was_passed_on && peer.stale_outside_since() == kNever) tell_ages(now, peer);
    const bool is_newly_lost = peer.is_client() && !was_passed_on && peer.stale_outside_since() != kNever;
    const bool asks = peer.take_question(now);
    if (asks) sibling_.ask_about_client(now, address);
    if (asks || is_newly_lost) tell_other_pairs(now, bgp::Notice::lost_client, address);
    update_status(address);
    forget_if_gone(context, address);
  }
  conclude(now);
}

Time Border::next_deadline() const {
  if (!refusals_.empty()) return Time{};
  return std::min({restart_.next_deadline(), sibling_.session().next_deadline(), paused_until_,
                   refresh_reflectors_at_, ping_at_, roll_call_at(), next_timer()});
}

Time Border::next_timer() const {
  if (!due_.empty()) return Time{};
  return timers_.empty() ? kNever : timers_.begin()->first;
}

void Border::resume(Time now, Duration outage) {
  // After a silence that has ended every session, the table is as old as that of a copy that is behind.
  Duration silence = Duration::max();
  for (const auto& [address, entry] : peers_) {
    const bgp::Session& session = entry.peer.session();
    if (session.established() != nullptr) silence = std::min(silence, session.overdue_silence(now));
    if (silence == 0s) break;
  }
  if (silence != Duration::max() && silence > kLongestHold) return restart(now, silence);
  sibling_.resume(now, outage);
  for_each_peer([&](Peer& peer) {
    PeerContext context = context_at(now);
    peer.resume(context, outage);
  });
  conclude(now);
}

// A border forwards no packets, so the routes of a copy that is behind are of no use. Sent again, they could
// bring back what has been withdrawn. But the copy knows the clients better than the leader does.
void Border::restart(Time now, std::optional<Duration> outage, const std::optional<bgp::ToldPeers>& told) {
  const Faults faults = date_faults(now, outage, told);
  const Time fault = faults.of_most;
  std::optional<std::vector<bgp::KnownClient>> clients;
  if (running_ && restart_.stage() != Restart::Stage::clients_unknown) {
    clients = known_clients(now, std::min(now, fault));
  } else if (told) {
    clients = told->clients;
  }

  // A copy that is behind would otherwise draw the very ports that the last owner went on to use.
  Border fresh(config_, random_.next() ^ mix(static_cast<uint64_t>(now.time_since_epoch().count())));
  fresh.earlier_resets_ = resets() + established_;
  fresh.sessions_lost_ = sessions_lost_ + established_;
  fresh.rib_.charge(rib_.spent());
  fresh.history_ = std::move(history_);
  const bool has_lost_state = outage && !running_;
  fresh.scrap_ = std::move(scrap_);
  fresh.scrap_.push_back(exchange_bulk({}));
  *this = std::move(fresh);

  running_ = true;
  if (fault != kNever) restart_ = Restart(now, fault, clients ? &*clients : nullptr, patience_of(id_));
  PeerContext context = context_at(now);
  apply_config(context);
  // A client that was lost long before us can leave no time to wait for the others once a session is open.
  // Until then the peer's own timer bounds what it keeps.
  const Time clients_back = now + kClientsReturnWithin;
  const bool connects_late = restart_.active() && restart_.next_deadline() < clients_back &&
                             clients_back < std::max(fault + kShortOffer, restart_.fault() + kEndOfRibAfter);
  for_each_peer([&](Peer& peer) {
    if (has_lost_state) {
      history_.add(now, IpAddress::from(peer.address()), bgp::ChangeKind::state_lost, bgp::Initiator::perch,
                   bgp::kStateLost);
    }
    if (!restart_.active() || peer.session().settings().shutdown) return;
    restart_.await_outside(peer.address());
    peer.note_fault(restart_.fault());
    if (faults.of_untold.contains(peer.address())) peer.note_fault(faults.of_untold.at(peer.address()));
    peer.presume_joined(now);
    if (connects_late) peer.stay_idle_until(clients_back);
  });
  for (const bgp::KnownClient& client : std::move(clients).value_or(std::vector<bgp::KnownClient>())) {
    if (!restart_.active() || client.imports.empty() || peers_.contains(client.address)) continue;
    add_peer(context, client.address).expect(context, client.imports);
    update_status(client.address);
  }
  review_joined_sites(now);
  conclude(now);
}

// One peer that stays away keeps a restart going, and until it is over the gate dates every fault by the
// first. That is too early for the peers which have had End-of-RIB since.
Border::Faults Border::date_faults(Time now, std::optional<Duration> outage,
                                   const std::optional<bgp::ToldPeers>& told) const {
  const Time first = std::min(outage ? now - *outage : kNever, restart_.fault());
  Faults faults{first};
  if (first == kNever) return faults;
  if (running_) {
    Time last_heard = first;
    for (const Ipv4Address address : outside_) {
      const Peer& peer = peers_.at(address).peer;
      if (peer.may_hold_stale_routes()) {
        faults.of_untold[address] = peer.fault();
      } else if (const bgp::Channel* channel = peer.session().established()) {
        last_heard = std::max(last_heard, channel->last_heard());
      }
    }
    if (restart_.active()) faults.of_most = last_heard;
  } else if (told && !told->but_for.empty() && site().borders) {
    faults.of_most = std::clamp(now - told->outage, std::min(first, now), now);
    for (const config::BorderPeer& peer : site().borders->peers) {
      if (std::ranges::count(told->but_for, key_of(peer.address).digest()) != 0)
        faults.of_untold[peer.address] = first;
    }
  }
  return faults;
}

std::vector<bgp::KnownClient> Border::known_clients(Time now, Time fault) const {
  std::vector<bgp::KnownClient> clients;
  const auto& awaited = restart_.awaited_clients();
  for (const auto& [address, entry] : peers_) {
    const bgp::Channel* channel = entry.peer.session().established();
    const Time heard =
        std::min(entry.peer.stale_since(), channel != nullptr ? channel->last_heard() : kNever);
    if (entry.peer.is_client() && heard != kNever && !awaited.contains(address))
      clients.push_back({address, now - heard, rib_.interests(address), rib_.targets_sent_by(address)});
  }
  for (const auto& [address, exports] : awaited) {
    clients.push_back({address, now - fault, {}, exports});
    if (peers_.contains(address)) clients.back().imports = rib_.interests(address);
  }
  return clients;
}

void Border::shut_down(Time now) {
  running_ = false;
  PeerContext context = context_at(now);
  apply_config(context);
  conclude(now);
}

bool Border::has_taken_leave() const {
  return !running_ && std::all_of(peers_.begin(), peers_.end(), [](const auto& entry) {
    return entry.second.peer.session().has_said_all();
  });
}

const bgp::Session* Border::session_with(Ipv4Address peer) const {
  const Entry* entry = peers_.find(peer);
  return entry != nullptr ? &entry->peer.session() : nullptr;
}

bool Border::has_sound_peers() const {
  bool is_sound = rib_.peer_count() == peers_.size();
  for (const auto& [address, entry] : peers_)
    is_sound &= entry.peer.address() == address && rib_.has_peer(address);
  for (const Ipv4Address address : outside_) is_sound &= peers_.contains(address);
  return is_sound;
}

bool Border::finish_loading(bool is_sound) {
  if (!is_sound || !has_sound_peers()) {
    peers_.clear();
    return false;
  }
  list_clusters();
  for_each_peer([](Peer& /*peer*/) {});
  has_outside_changed_ = false;
  return true;
}

// ---- What follows from the peers

// The action may forget its peer.
void Border::for_each_peer(absl::FunctionRef<void(Peer&)> action) {
  for (auto next = peers_.begin(); next != peers_.end();) {
    const Ipv4Address address = (*next).first;
    action(peers_.at(address).peer);
    if (peers_.contains(address)) update_status(address);
    next = peers_.upper_bound(address);
  }
}

void Border::forget_if_gone(PeerContext& context, Ipv4Address address) {
  Entry& entry = peers_.at(address);
  if (!entry.peer.is_gone()) return;
  const bool is_configured = config_of(address) != nullptr;
  if (is_configured && !entry.peer.is_client()) return;
  if (entry.peer.has_left()) note_departure(context.now, address);
  set_status(address, entry, {});
  outside_.erase(address);
  rib_.remove_peer(address);
  peers_.erase(address);
  if (is_configured) update_status(add_peer(context, address).address());
}

void Border::conclude(Time now) {
  // The leader asks which public prefixes other sites claim (controller/api/public_claims.h), and does so
  // even for the change that brings the site's first `internet_targets`.
  rib_.watch(running_ && site().borders ? std::optional(config::kClaimTarget) : std::nullopt);
  if (rib_.has_news()) pass_on_news(now);
  follow_deliveries(now);
  consult_sibling(now);
  if (sibling_.take_joined_change() || has_outside_changed_) review_joined_sites(now);
  if (now >= refresh_reflectors_at_) refresh_reflectors(now);
  if (has_outside_changed_) {
    has_outside_changed_ = false;
    flush_outvoted_reflectors();
    review_stale_routes();
    review_asbrs();
  }
  release_held_peers();
  if (restart_.active()) advance_restart(now);
  if (sibling_.take_end_of_restart()) renew_offers();
  if (!arrivals_.waiting.empty() || !arrivals_.served.empty()) advance_arrivals(now);
  if (sibling_.take_wish_for_share()) lend_share_if_idle(now);
  end_pause_if_due(now);
}

void Border::pass_on_news(Time now) {
  RibNews news = rib_.take_news();
  if (!news.imports.empty()) {
    for (const Ipv4Address address : outside_) {
      for (const auto& [target, is_imported] : news.imports)
        peers_.at(address).peer.send_membership(now, target, is_imported);
      news.peers.insert(address);
    }
  }
  for (const Ipv4Address address : news.peers)
    std::ignore = std::as_const(peers_).find(address);  // to prefetch
  for (const Ipv4Address address : news.peers) update_status(address);
  pass_on_deaths(now, news.dead);
}

void Border::update_status(Ipv4Address address) {
  Entry& entry = peers_.at(address);
  const Peer& peer = entry.peer;
  const bgp::Session& session = peer.session();
  // Most segments make an ACK due, after which the peer's timer is where it was.
  const Time deadline = peer.next_deadline(rib_);
  const bool is_due = deadline == Time{};
  set_status(address, entry,
             {.deadline = is_due ? entry.status.deadline : deadline,
              .stale_since = peer.is_client() ? peer.stale_outside_since() : kNever,
              .buffered_bytes = static_cast<uint32_t>(peer.allocated_bytes()),
              .is_due = is_due,
              .is_up = !peer.is_client() && session.established() != nullptr,
              .is_in_step = !peer.is_client() && peer.is_in_step(),
              .is_stale = !peer.is_client() && peer.has_stale_routes(),
              .can_read = peer.can_read(rib_),
              .is_backlogged = peer.is_client() && is_half_unread(session),
              .can_write = can_send_updates(peer, Lane::ordinary) || can_send_updates(peer, Lane::held) ||
                           peer.owes_stale_pes(rib_) || peer.can_send_end_of_rib(rib_, restart_),
              .is_incomplete = session.established() != nullptr && rib_.lacks_routes_of(address),
              .is_joined = peer.is_joined(),
              .is_held = peer.is_held(),
              .is_doubted = peer.is_doubted(),
              .is_awaited = peer.is_client() && !peer.is_in_step()});
}

// Whatever it keeps must be among sums_of_statuses().
void Border::set_status(Ipv4Address address, Entry& entry, const PeerStatus& status) {
  const PeerStatus before = std::exchange(entry.status, status);
  if (status.deadline != before.deadline) {
    timers_.erase({before.deadline, address});
    if (status.deadline != kNever) timers_.emplace(status.deadline, address);
  }
  if (status.stale_since != before.stale_since) {
    if (before.stale_since != kNever) stale_since_.erase(stale_since_.find(before.stale_since));
    if (status.stale_since != kNever) stale_since_.insert(status.stale_since);
  }
  keep_in(due_, address, before.is_due, status.is_due);
  keep_in(readers_, address, before.can_read, status.can_read);
  keep_in(backlogged_, address, before.is_backlogged, status.is_backlogged);
  keep_in(writers_, address, before.can_write, status.can_write);
  keep_in(incomplete_, address, before.is_incomplete, status.is_incomplete);
  keep_in(held_, address, before.is_held, status.is_held);
  awaited_clients_ = awaited_clients_ + status.is_awaited - before.is_awaited;
  buffered_bytes_ += uint64_t{status.buffered_bytes} - before.buffered_bytes;
  established_ = established_ + status.is_up - before.is_up;
  if (before.is_up && !status.is_up) {
    ++sessions_lost_;
    next_to_tell_ = Ipv4Address{};  // even if none of its routes are kept; see rule 10 of rules.md
  }
  has_outside_changed_ |= before.is_up != status.is_up || before.is_stale != status.is_stale ||
                          before.is_in_step != status.is_in_step || before.is_joined != status.is_joined ||
                          before.is_doubted != status.is_doubted;
}

}  // namespace perch::border
