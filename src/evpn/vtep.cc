#include "evpn/vtep.h"

namespace perch::evpn {
namespace {

// These bound the memory that the fabric can make us spend, at about 130 bytes a route. The routes of other
// nodes' VNIs leave half of it to this node's.
constexpr size_t kMostRoutes = 2 << 20;  // from all peers
constexpr size_t kMostRoutesInVni = 32 << 10;

std::set<Route> mac_routes_of(MacAddress mac, const Station& station) {
  std::set<Route> routes;
  if (!station.sequence) return routes;
  for (const auto& [vni, addresses] : station.vnis) {
    routes.insert({Route::Kind::mac, vni, mac});
    for (const IpAddress& address : addresses) routes.insert({Route::Kind::mac_ip, vni, mac, address});
  }
  return routes;
}

bool competes(const Rival& rival, const Station& station) {
  return station.sequence && rival.sequence >= *station.sequence && station.vnis.contains(rival.vni);
}

// RFC 7432, 15.1. Not every leaf raises the sequence when an IP address passes to another MAC, so among such
// routes a tie is left to the newer.
bool beats(const RemoteRoute& a, const RemoteRoute& b) {
  return a.sequence != b.sequence ? a.sequence > b.sequence : !a.ip && a.vtep < b.vtep;
}

}  // namespace

Vtep::Vtep(runtime::Network& network, Ipv4Address address, std::string rack, uint64_t seed)
    : rack_(std::move(rack)),
      local_{.network = network,
             .vtep = address,
             .random = {seed},
             .on_update = std::bind_front(&Vtep::on_update, this),
             .on_down = std::bind_front(&Vtep::forget_routes_from, this)} {}

void Vtep::configure(Time now, const config::Evpn& config) {
  const config::Evpn before = std::exchange(local_.config, config);
  std::erase_if(peers_, [&](const auto& entry) {
    const bool stays =
        config.asn == before.asn && std::ranges::count(config.peers, entry.second.config()) != 0;
    if (!stays) forget_routes_from(entry.first);
    return !stays;
  });
  for (const config::EvpnPeer& peer : config.peers) {
    if (peer.rack.empty() || peer.rack == rack_) peers_.try_emplace(peer.address, now, local_, peer);
  }
  if (config.route_targets == before.route_targets) return;
  for (auto& [address, peer] : peers_) peer.announce_all();
}

void Vtep::set_station(MacAddress mac, Station station) {
  Entry& entry = stations_[mac];
  if (station != entry.station) {
    const std::set<Route> routes = mac_routes_of(mac, station);
    for (const Route& route : routes) set_route(route, station.sequence);
    for (const Route& route : mac_routes_of(mac, entry.station)) {
      if (!routes.contains(route)) set_route(route, std::nullopt);
    }
    for (const auto& [vni, addresses] : station.vnis) {
      if (++stations_in_[vni] == 1) set_route({Route::Kind::flood, vni}, 0);
    }
    for (const auto& [vni, addresses] : entry.station.vnis) {
      if (--stations_in_[vni] != 0) continue;
      stations_in_.erase(vni);
      set_route({Route::Kind::flood, vni}, std::nullopt);
    }
    const Station before = std::exchange(entry.station, std::move(station));
    for (const auto& [vni, addresses] : entry.station.vnis) {
      if (before.vnis.contains(vni)) continue;
      for (const RemoteRoute& route : routes_for({vni, mac})) note_rival(route);
    }
  }
  if (entry.station.vnis.empty()) stations_.erase(mac);
}

void Vtep::set_route(const Route& route, std::optional<uint32_t> sequence) {
  if (sequence) {
    const auto [entry, is_new] = local_.routes.try_emplace(route);
    if (!is_new && entry->second == *sequence) return;
    entry->second = *sequence;
  } else {
    local_.routes.erase(route);
  }
  for (auto& [address, peer] : peers_) peer.note_change(route);
}

Peer* Vtep::find_peer(runtime::StreamId stream) {
  for (auto& [address, peer] : peers_) {
    if (peer.stream() == stream) return &peer;
  }
  return nullptr;
}

bool Vtep::on_bytes(Time now, runtime::StreamId stream, Bytes bytes) {
  Peer* peer = find_peer(stream);
  if (peer != nullptr) peer->on_bytes(now, bytes);
  return peer != nullptr;
}

bool Vtep::on_closed(Time now, runtime::StreamId stream) {
  Peer* peer = find_peer(stream);
  if (peer != nullptr) peer->on_closed(now);
  return peer != nullptr;
}

Time Vtep::poll(Time now) {
  Time next = kNever;
  for (auto& [address, peer] : peers_) next = std::min(next, peer.poll(now));
  return next;
}

void Vtep::on_update(Ipv4Address peer, const Update& update) {
  RemoteRoutes& table = remote_[peer];
  for (const MacRoute& name : update.withdrawn) {
    if (const auto route = table.remove(name)) on_withdrawn(*route);
  }
  if (update.vtep == local_.vtep) return;  // our own routes have come back
  for (const MacRoute& name : update.announced)
    on_announced(table, name, {name.vni, name.mac, name.ip, update.vtep, update.sequence});
}

void Vtep::on_announced(RemoteRoutes& table, const MacRoute& name, const RemoteRoute& route) {
  const std::vector<RemoteRoute> known = routes_for(route.subject());
  const std::optional<RemoteRoute> replaced = table.remove(name);
  const bool is_kept = has_room(table, route);
  if (is_kept) table.add(name.rd, route);
  if (replaced && replaced != route) on_withdrawn(*replaced);
  if (std::ranges::count(known, route) != 0) return;
  note_rival(route);
  const auto best = std::ranges::min_element(known, beats);
  const bool wins = best == known.end() || !beats(*best, route);
  // The sequences of two MACs need not be comparable.
  if (wins || best->mac != route.mac) note_sighting(route, wins && is_kept);
}

// The route that is left may be a dead leaf's.
void Vtep::on_withdrawn(const RemoteRoute& route) {
  note_rival(route);
  const std::vector<RemoteRoute> left = routes_for(route.subject());
  const auto best = std::ranges::min_element(left, beats);
  if (best != left.end() && !beats(*best, route) && std::ranges::count(left, route) == 0)
    note_sighting(*best, /*is_certain=*/false);
}

bool Vtep::has_room(const RemoteRoutes& table, const RemoteRoute& route) const {
  const bool is_in_own_vni = stations_in_.contains(route.vni);
  if (is_in_own_vni && !route.ip && stations_.contains(route.mac)) return true;
  return table.count_in(route.vni) < kMostRoutesInVni &&
         table.size() < kMostRoutes / peers_.size() / (is_in_own_vni ? 1 : 2);
}

std::vector<RemoteRoute> Vtep::routes_for(const Subject& subject) const {
  std::vector<RemoteRoute> routes;
  for (const auto& [peer, table] : remote_) table.append_routes(subject, routes);
  return routes;
}

// For a route that has come or gone. A VTEP has one without an address for each of its MACs, so only those
// count.
void Vtep::note_rival(const RemoteRoute& route) {
  const auto found = stations_.find(route.mac);
  if (route.ip || found == stations_.end() || !found->second.station.vnis.contains(route.vni)) return;
  auto& [station, highest_sequence] = found->second;
  if (route.sequence != kStaticSequence) highest_sequence = std::max(highest_sequence, route.sequence);
  if (competes(route, station)) contested_.insert(route.mac);
}

void Vtep::note_sighting(const RemoteRoute& route, bool is_certain) {
  if (!stations_in_.contains(route.vni) || stations_.contains(route.mac)) return;
  // The MAC may have gone on to a leaf that has not learned the address.
  const auto is_later = [&](const RemoteRoute& other) {
    return other.sequence > route.sequence && other.vtep != route.vtep;
  };
  sightings_.push_back(
      {route, is_certain && std::ranges::none_of(routes_for({route.vni, route.mac}), is_later)});
}

// The end of a session says nothing of where the leaves' stations are.
void Vtep::forget_routes_from(Ipv4Address peer) {
  if (remote_.erase(peer) == 0) return;
  for (const auto& [mac, entry] : stations_) {
    if (entry.station.sequence) contested_.insert(mac);
  }
}

std::vector<Rival> Vtep::rivals_of(MacAddress mac) const {
  std::vector<Rival> rivals;
  const auto found = stations_.find(mac);
  if (found == stations_.end() || !found->second.station.sequence) return rivals;
  const Station& station = found->second.station;
  for (const auto& [vni, addresses] : station.vnis) {
    for (const auto& [peer, table] : remote_) table.append_routes({vni, mac}, rivals);
  }
  std::erase_if(rivals, [&](const Rival& rival) { return !competes(rival, station); });
  return rivals;
}

uint32_t Vtep::highest_sequence_of(MacAddress mac) const {
  const auto found = stations_.find(mac);
  return found == stations_.end() ? 0 : found->second.highest_sequence;
}

}  // namespace perch::evpn
