#include "border/border.h"

namespace perch::border {
namespace {

// One poll() ends after this much, and the peers that have been due for longest go first in the next.
constexpr Cost kPollCost = 700 * kMicrosecond;
constexpr Cost kPolledPeerCost = 1000;

// The part of its memory up to which a border also keeps the routes that no client imports.
constexpr uint64_t kUnimportedDivisor = 4;

void keep_in(std::set<Ipv4Address>& set, Ipv4Address address, bool was_in, bool belongs) {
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
  return {now,
          config_->outline(),
          id_,
          own_clusters_,
          site_clusters_,
          rib_,
          restart_,
          random_,
          history_,
          stale_reflectors_,
          stale_since_.empty() ? kNever : *stale_since_.begin(),
          relays_stale_routes_};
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

void Border::on_segment(Time now, const bgp::Envelope& envelope, Bytes bytes) {
  const auto segment = tcp::decode(envelope.remote, envelope.local, bytes);
  if (!segment) return;
  if (const bgp::SessionSettings& sibling = sibling_.session().settings();
      envelope.remote == sibling.remote) {
    if (!sibling_.on_segment(now, *segment)) refusals_.add(envelope, *segment, *sibling.md5_password);
    return conclude(now);
  }
  PeerContext context = context_at(now);
  Peer* peer = find(envelope.remote);
  if (peer == nullptr) {
    if (!may_be_client(envelope.remote)) return;
    // The reset must be signed, or the client of a border that has restarted would wait for its hold timer.
    const std::string& password = site().borders->client_password;
    if (!segment->opens() || segment->tuple.local_port != bgp::kPort || !segment->signed_with(password))
      return refusals_.add(envelope, *segment, password);
    peer = &add_peer(context, envelope.remote.v4());
    restart_.await_client(peer->address());
  }
  if (!peer->on_segment(context, *segment))
    refusals_.add(envelope, *segment, *peer->session().settings().md5_password);
  update_status(envelope.remote.v4());
  forget_if_gone(context, envelope.remote.v4());
  conclude(now);
}

void Border::configure(Time now, std::shared_ptr<const config::Packed> config) {
  config_ = std::move(config);
  const std::vector<Ipv4Address> clusters_before = site_clusters_;
  list_clusters();
  PeerContext context = context_at(now);
  if (running_) apply_config(context);
  if (site_clusters_ != clusters_before) {
    for_each_peer([&](Peer& peer) {
      if (peer.is_reflector()) peer.ask_for_routes(context);
    });
  }
  conclude(now);
}

void Border::list_clusters() {
  own_clusters_.clear();
  site_clusters_.clear();
  if (!site().borders) return;
  own_clusters_ = site_clusters_ = site().borders->addresses;
  for (const config::BorderPeer& peer : site().borders->peers) {
    if (peer.role == config::PeerRole::site && !peer.shutdown) site_clusters_.push_back(peer.address);
  }
  std::ranges::sort(own_clusters_);
  std::ranges::sort(site_clusters_);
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
  const Cost until = rib_.spent() + kPollCost;
  for (Cost cost = 0;
       !timers_.empty() && timers_.begin()->first <= now && rib_.spent() + cost + sink.cost() < until;
       cost += kPolledPeerCost) {
    const Ipv4Address address = timers_.begin()->second;
    PeerContext context = context_at(now);
    peers_.at(address).peer.poll(context, sink);
    update_status(address);
    forget_if_gone(context, address);
  }
  conclude(now);
}

Time Border::next_deadline() const {
  if (!refusals_.empty()) return Time{};
  return std::min({restart_.next_deadline(), sibling_.session().next_deadline(), paused_until_,
                   timers_.empty() ? kNever : timers_.begin()->first});
}

void Border::resume(Time now, Duration outage) {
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
  const Time fault = std::min(outage ? now - *outage : kNever, restart_.fault());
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
  for_each_peer([&](Peer& peer) {
    if (has_lost_state) {
      history_.add(now, IpAddress::from(peer.address()), bgp::ChangeKind::state_lost, bgp::Initiator::perch,
                   bgp::kStateLost);
    }
    if (!restart_.active() || peer.session().settings().shutdown) return;
    restart_.await_outside(peer.address());
    peer.note_fault(restart_.fault());
  });
  for (const bgp::KnownClient& client : std::move(clients).value_or(std::vector<bgp::KnownClient>())) {
    if (!restart_.active() || client.imports.empty() || peers_.contains(client.address)) continue;
    add_peer(context, client.address).expect(context, client.imports);
    update_status(client.address);
  }
  conclude(now);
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
  set_status(address, entry, {});
  outside_.erase(address);
  rib_.remove_peer(address);
  peers_.erase(address);
  if (is_configured) update_status(add_peer(context, address).address());
}

void Border::conclude(Time now) {
  RibNews news = rib_.take_news();
  if (!news.imports.empty()) {
    for (const Ipv4Address address : outside_) {
      for (const auto& [target, is_imported] : news.imports)
        peers_.at(address).peer.send_membership(now, target, is_imported);
      news.peers.insert(address);
    }
  }
  for (const Ipv4Address address : news.peers) update_status(address);
  consult_sibling(now);
  if (has_outside_changed_) {
    has_outside_changed_ = false;
    flush_outvoted_reflectors();
    review_stale_routes();
  }
  if (restart_.active()) advance_restart(now);
}

// Reflectors that carry an RD all carry the same routes of it. So once one has sent its table, the stale
// routes of another could only outvote its withdrawals.
void Border::flush_outvoted_reflectors() {
  for (const Ipv4Address lost : outside_) {
    const Peer& peer = peers_.at(lost).peer;
    if (!peer.is_reflector() || !peer.has_stale_routes()) continue;
    for (const Ipv4Address live : outside_) {
      const Peer& other = peers_.at(live).peer;
      if (live != lost && other.is_reflector() && other.is_in_step()) rib_.flush_stale_beside(lost, live);
    }
    update_status(lost);
  }
}

void Border::consult_sibling(Time now) {
  sibling_.answer(now, [&](Ipv4Address lost, Time since) { return is_covered(lost, since); });
  for (const Ipv4Address address : sibling_.take_covered()) {
    if (!outside_.contains(address)) continue;
    peers_.at(address).peer.flush_stale(rib_);
    update_status(address);
  }
  if (!has_outside_changed_) return;
  Sibling::Peers lost;
  std::ranges::copy_if(outside_, std::inserter(lost, lost.end()),
                       [&](Ipv4Address each) { return peers_.at(each).peer.is_lost(); });
  sibling_.ask(now, std::move(lost));
}

// A peer that only the other border has is stood in for by those of its role that only we have. The config
// does not say by which of them, so all must be in step. They may have been lost together with it, so each
// must have spoken since.
bool Border::is_covered(Ipv4Address lost, Time since) const {
  if (!running_ || !site().borders) return false;
  const std::vector<config::BorderPeer>& peers = site().borders->peers;
  const auto theirs = std::ranges::find(peers, lost, &config::BorderPeer::address);
  if (theirs == peers.end() || theirs->is_peer_of(id_)) return false;
  bool has_any = false;
  for (const config::BorderPeer& ours : peers) {
    if (ours.border != id_ || ours.role != theirs->role) continue;
    const Peer& peer = peers_.at(ours.address).peer;
    if (!peer.is_in_step() || peer.session().established()->last_heard() <= since) return false;
    has_any = true;
  }
  return has_any;
}

void Border::review_stale_routes() {
  bool relays = false;
  std::vector<Ipv4Address> reflectors;
  for (const Ipv4Address address : outside_) {
    const Peer& peer = peers_.at(address).peer;
    relays |= peer.has_stale_routes();
    if (peer.has_stale_routes() && peer.is_reflector()) reflectors.push_back(address);
  }
  if (relays == relays_stale_routes_ && reflectors == stale_reflectors_) return;
  relays_stale_routes_ = relays;
  stale_reflectors_ = std::move(reflectors);
  next_to_tell_ = Ipv4Address{};
}

void Border::tell_clients_of_stale_routes(Time now) {
  constexpr int kToldInASlice = 64;
  for (int told = 0; next_to_tell_ && told < kToldInASlice; ++told) {
    const auto next = peers_.lower_bound(*next_to_tell_);
    if (next == peers_.end()) return next_to_tell_.reset();
    const Ipv4Address address = (*next).first;
    next_to_tell_ = Ipv4Address{address.value + 1};
    if (Peer& peer = peers_.at(address).peer; peer.is_client()) peer.tell_of_stale_routes(context_at(now));
    update_status(address);
  }
}

void Border::update_status(Ipv4Address address) {
  Entry& entry = peers_.at(address);
  const Peer& peer = entry.peer;
  const bgp::Session& session = peer.session();
  set_status(address, entry,
             {.deadline = peer.next_deadline(rib_),
              .stale_since = peer.is_client() ? peer.stale_since() : kNever,
              .buffered_bytes = static_cast<uint32_t>(peer.allocated_bytes()),
              .is_up = !peer.is_client() && session.established() != nullptr,
              .is_in_step = !peer.is_client() && peer.is_in_step(),
              .is_stale = !peer.is_client() && peer.has_stale_routes(),
              .can_read = peer.can_read(rib_),
              .is_backlogged = peer.is_client() && is_half_unread(session),
              .can_write =
                  can_send_updates(peer) || peer.owes_stale_pes() || peer.can_send_end_of_rib(rib_, restart_),
              .is_incomplete = session.established() != nullptr && rib_.lacks_routes_of(address)});
}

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
  keep_in(readers_, address, before.can_read, status.can_read);
  keep_in(backlogged_, address, before.is_backlogged, status.is_backlogged);
  keep_in(writers_, address, before.can_write, status.can_write);
  keep_in(incomplete_, address, before.is_incomplete, status.is_incomplete);
  buffered_bytes_ += uint64_t{status.buffered_bytes} - before.buffered_bytes;
  established_ = established_ + status.is_up - before.is_up;
  if (before.is_up && !status.is_up) ++sessions_lost_;
  has_outside_changed_ |= before.is_stale != status.is_stale || before.is_in_step != status.is_in_step;
}

}  // namespace perch::border
