#include "sandbox/awaited.h"

namespace perch::sandbox {
namespace {

bool is_dead(const forwarding::Links& links, const bgp::PeerKey& router) {
  const forwarding::Neighbour* known = links.find_neighbour(router.circuit, router.address);
  return known != nullptr && known->is_dead();
}

}  // namespace

fib::Awaited awaited_by(const ControlPlane& control) {
  const bgp::Speaker& speaker = control.speaker();
  if (!speaker.is_relearning()) return {};
  fib::Awaited awaited{.backbone = speaker.awaits_backbone()};
  bool has_multihop = false;
  for (const bgp::Peer* router : speaker.awaited_routers()) {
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
  return awaited;
}

}  // namespace perch::sandbox
