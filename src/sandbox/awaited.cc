#include "sandbox/awaited.h"

#include <absl/container/flat_hash_map.h>

namespace perch::sandbox {
namespace {

// They must fit in one update. Any others wait with their circuits.
constexpr size_t kMaxSettled = fib::kMaxNextHops;

bool is_dead(const forwarding::Links& links, const bgp::PeerKey& router) {
  const forwarding::Neighbour* known = links.find_neighbour(router.circuit, router.address);
  return known != nullptr && known->is_dead();
}

bool is_peer(const bgp::Speaker& speaker, const bgp::PeerKey& key) {
  const size_t place = speaker.first_place_from(key);
  return place < speaker.peer_places() && speaker.key_at(place) == key;
}

// A router is known by its MAC, as its next hops need not be the addresses of its sessions.
void add_settled(const ControlPlane& control, const forwarding::Interface& on,
                 std::span<const bgp::Peer* const> awaited_routers, bool has_multihop,
                 std::vector<fib::NextHop>& settled) {
  const std::span<const forwarding::Neighbour> neighbours = control.links().neighbours().on(on);
  absl::flat_hash_map<MacAddress, bool> has_sent_all;
  for (const forwarding::Neighbour& each : neighbours) {
    if (!each.configured || !each.resolved) continue;
    const bgp::PeerKey key{on.vni, each.address};
    // A multihop router's routes take the next hops of static routes.
    if ((has_multihop && each.is_next_hop) ||
        std::ranges::binary_search(awaited_routers, key, {}, &bgp::Peer::key)) {
      has_sent_all[each.mac] = false;
    } else if (is_peer(control.speaker(), key)) {
      has_sent_all.try_emplace(each.mac, true);
    }
  }
  for (const forwarding::Neighbour& each : neighbours) {
    if (settled.size() == kMaxSettled) return;
    const auto router = has_sent_all.find(each.mac);
    if (each.is_dead() || (router != has_sent_all.end() && router->second))
      settled.push_back({fib::NextHop::Kind::neighbour, each.address, on.vni});
  }
}

}  // namespace

fib::Awaited awaited_by(const ControlPlane& control) {
  const bgp::Speaker& speaker = control.speaker();
  if (!speaker.is_relearning()) return {};
  fib::Awaited awaited{.backbone = speaker.awaits_backbone()};
  bool has_multihop = false;
  const std::vector<const bgp::Peer*> routers = speaker.awaited_routers();
  for (const bgp::Peer* router : routers) {
    // Any other path is better than a last route to a router that is switched off.
    if (is_dead(control.links(), router->key())) continue;
    const config::Neighbour neighbour = router->neighbour();
    awaited.circuits.push_back(router->key().circuit);
    awaited.discards |= neighbour.blackhole;
    has_multihop |= neighbour.multihop != 0;
  }
  // Such a router's next hops may lie beyond any circuit.
  for (const forwarding::Interface& interface : control.links().interfaces()->all()) {
    if (has_multihop && !interface.core) awaited.circuits.push_back(interface.vni);
  }
  std::ranges::sort(awaited.circuits);
  awaited.circuits.erase(std::ranges::unique(awaited.circuits).begin(), awaited.circuits.end());
  for (const Vni circuit : awaited.circuits) {
    const forwarding::Interface* on = control.links().interfaces()->find(circuit);
    if (on != nullptr && awaited.settled.size() < kMaxSettled)
      add_settled(control, *on, routers, has_multihop, awaited.settled);
  }
  return awaited;
}

}  // namespace perch::sandbox
