// What a sandbox makes of its gate's hints; see wire/station_hint.h.

#include "forwarding/passage.h"
#include "wire/station_hint.h"

namespace perch::forwarding {

// A route may be stale. So whatever it would change is also asked by broadcast, and the station's own answer
// has the last word. Only such an answer revives a neighbour.
Passage::Outcome Passage::receive_hint(const wire::EthernetFrame& ethernet) {
  const std::optional<wire::StationHint> hint = wire::parse_hint(ethernet);
  if (!hint) return Drop::malformed;
  if (mode_ != Mode::owner) return Drop::standing_in;
  const Neighbours& neighbours = forwarder_.links_.neighbours();
  const Ipv4Address leaf = frame_.port.via;
  const Neighbour* known = nullptr;
  if (hint->address) {
    known = neighbours.find(*in_, *hint->address);
  } else {
    const auto all = neighbours.on(*in_);
    const auto found = std::ranges::find_if(all, [&](const Neighbour& each) {
      return each.resolved && each.mac == hint->mac && each.via != leaf;
    });
    if (found != all.end()) known = &*found;
  }
  if (known == nullptr || (known->mac == hint->mac && known->via == leaf && !known->is_dead()))
    return std::nullopt;

  if (const Outcome drop = refer_to_control(known->address)) return drop;
  neighbours.ask_everywhere(*in_, known->address, out_);
  if (!hint->is_certain || !known->resolved) {
    referral_ = {};
  } else if (!hint->address) {
    referral_.kind = Referral::Kind::moved;
  }
  return std::nullopt;
}

}  // namespace perch::forwarding
