// What `perch clear` does to a border's peers.

#include "border/border.h"

namespace perch::border {

bgp::ClearResult Border::clear(Time now, const bgp::Clear& clear) {
  std::vector<Ipv4Address> chosen;
  if (!clear.peer) chosen.assign(outside_.begin(), outside_.end());
  if (clear.peer && find(*clear.peer) != nullptr) chosen.push_back(clear.peer->v4());
  bgp::ClearResult result{clear.request};
  for (const Ipv4Address address : chosen) {
    Peer& peer = peers_.at(address).peer;
    if (!peer.is_client() && config_of(address) == nullptr) continue;
    PeerContext context = context_at(now);
    result.add(IpAddress::from(address), peer.clear(context, clear));
    update_status(address);
  }
  conclude(now);
  return result;
}

std::optional<bgp::ClearObstacle> Peer::clear(PeerContext& context, const bgp::Clear& clear) {
  if (const auto obstacle = session_.obstacle_to(clear.kind, context.now)) return obstacle;
  context.history.add(context.now, session_.settings().remote, bgp::ChangeKind::cleared,
                      bgp::Initiator::operations, to_string(clear));
  if (clear.kind == bgp::ClearKind::soft_in) {
    ask_for_routes(context);
  } else if (clear.kind == bgp::ClearKind::soft_out) {
    for (const Family family : kFamilies) context.rib.refresh(address(), family);
  } else {
    stop(context, bgp::ErrorCode::administrative_reset, context.now, clear.message);
  }
  return std::nullopt;
}

}  // namespace perch::border
