#include "evpn/vtep.h"

namespace perch::evpn {
namespace {

// For each of a station's VNIs and each peer. It bounds the memory that the fabric can make us spend.
constexpr size_t kMaxRivals = 4;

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

}  // namespace

Vtep::Vtep(runtime::Network& network, Ipv4Address address, std::string rack, uint64_t seed)
    : rack_(std::move(rack)),
      local_{.network = network,
             .vtep = address,
             .random = {seed},
             .on_update = std::bind_front(&Vtep::on_update, this),
             .on_down = std::bind_front(&Vtep::forget_rivals_from, this)} {}

void Vtep::configure(Time now, const config::Evpn& config) {
  const config::Evpn before = std::exchange(local_.config, config);
  std::erase_if(peers_, [&](const auto& entry) {
    const bool stays =
        config.asn == before.asn && std::ranges::count(config.peers, entry.second.config()) != 0;
    if (!stays) forget_rivals_from(entry.first);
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
    entry.station = std::move(station);
    std::erase_if(entry.rivals, [&](const auto& each) { return !competes(each.second, entry.station); });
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
  for (const MacRoute& route : update.withdrawn) note_rival(peer, route, std::nullopt);
  if (update.vtep == local_.vtep) return;  // our own routes have come back
  for (const MacRoute& route : update.announced) {
    note_rival(peer, route, Rival{route.vni, update.vtep, update.sequence});
    if (route.ip && stations_in_.contains(route.vni) && !stations_.contains(route.mac))
      bindings_.push_back({route.vni, update.vtep, route.mac, *route.ip});
  }
}

// A VTEP has a route without an address for each of its MACs, so only those are followed.
void Vtep::note_rival(Ipv4Address peer, const MacRoute& route, std::optional<Rival> rival) {
  const auto found = stations_.find(route.mac);
  if (route.ip || found == stations_.end()) return;
  auto& [station, rivals] = found->second;
  if (rivals.erase({peer, route.rd}) != 0) contested_.insert(route.mac);
  if (!rival || !competes(*rival, station)) return;
  if (rivals.size() >= kMaxRivals * station.vnis.size() * peers_.size()) return;
  rivals[{peer, route.rd}] = *rival;
  contested_.insert(route.mac);
}

void Vtep::forget_rivals_from(Ipv4Address peer) {
  for (auto& [mac, entry] : stations_) {
    if (std::erase_if(entry.rivals, [peer](const auto& each) { return each.first.first == peer; }) != 0)
      contested_.insert(mac);
  }
}

std::vector<Rival> Vtep::rivals_of(MacAddress mac) const {
  std::vector<Rival> rivals;
  if (const auto found = stations_.find(mac); found != stations_.end()) {
    for (const auto& [source, rival] : found->second.rivals) rivals.push_back(rival);
  }
  return rivals;
}

}  // namespace perch::evpn
