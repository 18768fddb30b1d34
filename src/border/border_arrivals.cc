// A client that comes from another pair asks when it may leave that: once all our peers have its routes. One
// round answers all that had asked when it began. See "Pairs" in rules.md, and spec/pairs.pml.

#include "border/border.h"

namespace perch::border {

void Border::advance_arrivals(Time now) {
  if (arrivals_.served.empty()) {
    if (restart_.active()) return;
    arrivals_.served = std::exchange(arrivals_.waiting, {});
    for (const Ipv4Address address : outside_) {
      arrivals_.awaited.insert(address);
      peers_.at(address).peer.begin_receipt(rib_);
      update_status(address);
    }
  }
  std::erase_if(arrivals_.awaited, [&](Ipv4Address address) {
    return !outside_.contains(address) || peers_.at(address).peer.has_given_receipt(rib_);
  });
  if (!arrivals_.awaited.empty()) return;
  for (const Ipv4Address address : std::exchange(arrivals_.served, {})) {
    Peer* client = find(IpAddress::from(address));
    if (client == nullptr) continue;
    client->send_membership(now, bgp::notice(bgp::Notice::passed_on, {}), true);
    update_status(address);
  }
  if (!arrivals_.waiting.empty()) advance_arrivals(now);
}

void Peer::begin_receipt(Rib& rib) {
  bytes_to_receipt_.reset();
  rib.count_pending_as_feed(address());
}

// One that is down is waited for while it may still be using our routes.
bool Peer::has_given_receipt(const Rib& rib) {
  const bgp::Channel* channel = session_.established();
  if (channel == nullptr || owes_end_of_rib_) {
    bytes_to_receipt_.reset();
    return channel == nullptr && !may_hold_stale_routes();
  }
  if (!bytes_to_receipt_ && !rib.is_feeding(address())) bytes_to_receipt_ = channel->tcp().unacknowledged();
  return bytes_to_receipt_ == 0;
}

}  // namespace perch::border
