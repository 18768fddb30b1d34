// What follows from a lost peer: whose stale routes go early, and who must hear of them.

#include "border/border.h"

namespace perch::border {
namespace {

// A refresh costs a reflector its whole table, and sites come and go together.
constexpr Duration kBetweenRefreshes = 3s;

// Under churn, some message is always on its way.
bool is_behind(const Peer& peer, const Rib& rib) {
  return !peer.is_in_step() || rib.has_updates(peer.address()) || rib.is_feeding(peer.address()) ||
         peer.session().established()->tcp().unacknowledged() > bgp::kMaxMessageBytes;
}

}  // namespace

// Reflectors that carry an RD all carry the same routes of it. So once one has sent its table, the stale
// routes of another could only outvote its withdrawals.
void Border::flush_outvoted_reflectors() {
  for (const Ipv4Address lost : outside_) {
    const Peer& peer = peers_.at(lost).peer;
    if (!peer.is_reflector() || peer.is_asbr() || !peer.has_stale_routes()) continue;
    for (const Ipv4Address live : outside_) {
      const Peer& other = peers_.at(live).peer;
      if (live != lost && other.is_reflector() && other.is_in_step()) rib_.flush_stale_beside(lost, live);
    }
    update_status(lost);
  }
}

// From a cut that the session to the sibling has outlasted.
bool Border::may_have_just_returned(Time now) const {
  return awaited_clients_ != 0 && std::ranges::any_of(outside_, [&](Ipv4Address each) {
           const bgp::Session& session = peers_.at(each).peer.session();
           return session.established() != nullptr && now < session.changed_at() + kClientsReturnWithin;
         });
}

// A client may not yet have read what it has acknowledged, which is what the last wait is for.
void Border::follow_deliveries(Time now) {
  constexpr int kSeenInASlice = 64;
  for (auto& [sender, delivery] : deliveries_) {
    for (int seen = 0; delivery.next_client && seen < kSeenInASlice; ++seen) {
      const auto next = std::as_const(peers_).lower_bound(*delivery.next_client);
      if (next == std::as_const(peers_).end()) {
        delivery = {std::nullopt, std::min(delivery.done_at, now + kDeliveryTime)};
        break;
      }
      const Peer& peer = (*next).second.peer;
      if (peer.is_client() && is_behind(peer, rib_)) break;
      delivery.next_client = Ipv4Address{peer.address().value + 1};
    }
  }
  std::erase_if(deliveries_, [&](const auto& each) { return now >= each.second.done_at; });
}

void Border::consult_sibling(Time now) {
  // Until then our clients may not be back, and so have only the sibling's routes.
  if (sibling_.is_settled(now) && held_.empty() && !may_have_just_returned(now))
    sibling_.answer(now, [&](Ipv4Address lost, Time asked_at, Time gone_by) {
      // The same goes for one that was cut off together with the sibling.
      return (awaited_clients_ == 0 || now >= asked_at + kClientsReturnWithin) && is_covered(lost, gone_by);
    });
  for (const Ipv4Address address : sibling_.take_covered()) {
    if (!outside_.contains(address)) continue;
    peers_.at(address).peer.flush_stale(rib_);
    update_status(address);
  }
  for (const Ipv4Address address : sibling_.take_asked_clients()) answer_about_client(now, address);
  for (const auto& [address, also_outside] : sibling_.take_covered_clients()) {
    Peer* client = find(IpAddress::from(address));
    if (client == nullptr || !client->is_client() || client->session().established() != nullptr) continue;
    also_outside ? client->flush_stale(rib_) : rib_.keep_stale_outside(address);
    update_status(address);
  }
  if (!has_outside_changed_) return;
  Sibling::Peers lost;
  std::ranges::copy_if(outside_, std::inserter(lost, lost.end()),
                       [&](Ipv4Address each) { return peers_.at(each).peer.is_lost(); });
  sibling_.ask(now, std::move(lost), [&](Ipv4Address each) { return peers_.at(each).peer.gone_by(); });
}

// A peer that only the other border has is stood in for by those of its role that only we have. The config
// does not say by which of them, so all must be in step. They may have been lost together with it, so each
// must have spoken since. And our clients must have their tables, or the sibling's withdrawals could come
// first.
bool Border::is_covered(Ipv4Address lost, Time since) const {
  if (!running_ || !site().borders) return false;
  const std::vector<config::BorderPeer>& peers = site().borders->peers;
  const auto theirs = std::ranges::find(peers, lost, &config::BorderPeer::address);
  if (theirs == peers.end() || theirs->is_peer_of(id_)) return false;
  bool has_any = false;
  for (const config::BorderPeer& ours : peers) {
    if (ours.border != id_ || ours.role != theirs->role || ours.shutdown) continue;
    const Peer& peer = peers_.at(ours.address).peer;
    if (!peer.is_in_step() || peer.session().established()->last_heard() <= since) return false;
    if (deliveries_.contains(ours.address)) return false;
    has_any = true;
  }
  return has_any;
}

void Border::review_stale_routes() {
  bool relays = false;
  std::vector<Ipv4Address> named;
  std::vector<Ipv4Address> doubted;
  for (const Ipv4Address address : outside_) {
    const Peer& peer = peers_.at(address).peer;
    relays |= peer.has_stale_routes();
    if ((peer.has_stale_routes() && peer.is_reflector()) || peer.is_doubted()) named.push_back(address);
    if (peer.is_doubted()) doubted.push_back(address);
  }
  if (relays == relays_stale_routes_ && named == named_senders_ && doubted == doubted_senders_) return;
  doubted_senders_ = std::move(doubted);
  relays_stale_routes_ = relays;
  named_senders_ = std::move(named);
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

// ---- Lost clients

// The sibling has not heard it for over a hold time. If both of its sessions are young, it may be about to.
void Border::answer_about_client(Time now, Ipv4Address address) {
  const Peer* client = find(IpAddress::from(address));
  const bool has_departed = departed_.contains(address) && now < departed_.at(address) + kPatienceInside;
  if (client != nullptr ? client->has_left() : has_departed) return sibling_.cover_client(now, address, true);
  if (client == nullptr || !client->is_client() || !client->is_in_step() || !sibling_.is_settled(now)) return;
  const bgp::Session& session = client->session();
  if (now >= session.changed_at() + bgp::kWaitForLateClients && session.established()->was_heard_lately(now))
    sibling_.cover_client(now, address, reaches_all_of_siblings_peers());
}

bool Border::reaches_all_of_siblings_peers() const {
  if (!running_ || !site().borders) return false;
  return std::ranges::all_of(site().borders->peers, [&](const config::BorderPeer& each) {
    if (each.shutdown) return true;
    return each.is_peer_of(id_) ? peers_.at(each.address).peer.is_in_step() : is_covered(each.address, {});
  });
}

void Border::note_departure(Time now, Ipv4Address client) {
  std::erase_if(departed_, [&](const auto& each) { return now >= each.second + kPatienceInside; });
  departed_[client] = now;
}

// Peers outside are sent only the clients' routes, so they wait for nothing else. A route that has been
// flushed is still sent until it is swept.
void Border::release_held_peers() {
  if (held_.empty() || awaited_clients_ != 0 || rib_.has_sweeps()) return;
  for (const Ipv4Address address : Addresses(relays_stale_routes_ ? outside_ : held_)) {
    if (!held_.contains(address)) continue;
    peers_.at(address).peer.release(rib_);
    update_status(address);
  }
}

void Border::pass_on_deaths(Time now, std::span<const RibNews::Dead> deaths) {
  std::set<Ipv4Address> told;
  for (const RibNews::Dead& dead : deaths) {
    const Peer* sender = find(IpAddress::from(dead.sender));
    if (sender == nullptr || sender->session().resets() == 0) continue;
    const auto tell = [&, died_at = sender->last_lost_at()](Ipv4Address address) {
      peers_.at(address).peer.note_dead_routes(context_at(now), dead.table, died_at);
      told.insert(address);
    };
    for (const Ipv4Address address : outside_) {
      if (dead.concerns_outside && rib_.filter_of(address, dead.table) != nullptr) tell(address);
    }
    if (!dead.concerns_clients) continue;
    for (const Target target : dead.targets) {
      for (const Ipv4Address address : rib_.peers_that_want(target)) {
        if (address != dead.sender && !outside_.contains(address)) tell(address);
      }
    }
  }
  for (const Ipv4Address address : told) update_status(address);
}

// ---- Other sites

void Border::list_clusters() {
  own_clusters_.clear();
  site_clusters_.clear();
  if (!site().borders) return;
  std::ranges::copy(config_->outline().own_borders(), std::back_inserter(own_clusters_));
  site_clusters_ = own_clusters_;
  for (const config::BorderPeer& peer : site().borders->peers) {
    if (peer.role == config::PeerRole::site && !peer.shutdown && !apart_.contains(peer.address))
      site_clusters_.push_back(peer.address);
  }
  std::ranges::sort(own_clusters_);
  std::ranges::sort(site_clusters_);
}

// A reflector's copy of a site's routes is needed until that site's own session has brought them.
void Border::review_joined_sites(Time now) {
  Sibling::Peers own;
  std::ranges::copy_if(outside_, std::inserter(own, own.end()),
                       [&](Ipv4Address each) { return peers_.at(each).peer.is_joined(); });
  const auto is_joined = [&](const config::BorderPeer& peer) {
    if (peer.is_peer_of(id_)) return own.contains(peer.address);
    return sibling_.joined() && sibling_.joined()->contains(peer.address);
  };
  apart_.clear();
  if (site().borders) {
    for (const config::BorderPeer& peer : site().borders->peers) {
      if (peer.role == config::PeerRole::site && !is_joined(peer)) apart_.insert(peer.address);
    }
  }
  sibling_.name_joined(now, std::move(own));
  const std::vector<Ipv4Address> clusters_before = site_clusters_;
  list_clusters();
  if (site_clusters_ != clusters_before)
    refresh_reflectors_at_ = std::max(now, reflectors_refreshed_at_ + kBetweenRefreshes);
}

void Border::refresh_reflectors(Time now) {
  refresh_reflectors_at_ = kNever;
  reflectors_refreshed_at_ = now;
  PeerContext context = context_at(now);
  for (const Ipv4Address address : outside_) {
    if (Peer& peer = peers_.at(address).peer; peer.is_reflector() && !peer.is_asbr())
      peer.ask_for_routes(context);
    update_status(address);
  }
}

}  // namespace perch::border
