// The sessions to ASBRs, where they differ from those to reflectors. See rules 20 to 27 of rules.md.

#include "border/border.h"

namespace perch::border {

void Peer::set_crossing(PeerContext& context, Crossing crossing) {
  if (crossing == *crossing_) return;
  const bool is_same_router = crossing.asn == crossing_->asn && crossing.own_asn == crossing_->own_asn;
  crossing_ = routing::Shared(std::move(crossing));
  // Stale routes cannot be asked for again, so they cannot cross by the new rules.
  helper_.stale.flush_stale(routes(context.rib));
  if (!is_same_router || session_.established() == nullptr) return;
  start_export(context.rib);
  for (const Family family : kFamilies) context.rib.refresh(address(), family);
  ask_for_routes(context);
}

// As for a customer's router, stale routes go before the session does. The count is right once no walk is
// left.
void Peer::enforce_max_prefix(PeerContext& context) {
  const config::BorderPeer* asbr = is_asbr() ? config::asbr_at(context.config.site, address()) : nullptr;
  if (asbr == nullptr || !asbr->max_prefix || !asbr->max_prefix->tear_down) return;
  const RouteCounts counts = context.rib.counts(address());
  if (counts.received <= asbr->max_prefix->limit || context.rib.has_walks(address())) return;
  if (counts.stale != 0) return flush_stale(context.rib);
  const std::chrono::seconds retry(asbr->max_prefix->retry_s);
  stop(context, bgp::ErrorCode::prefix_limit, retry == 0s ? kNever : context.now + retry);
}

void Peer::tell_of_asbrs(const PeerContext& context) {
  for (const Ipv4Address asbr : config::asbrs_of(context.config.site)) {
    send_membership(context.now, bgp::notice(bgp::Notice::lost_asbr, asbr),
                    std::ranges::binary_search(context.lost_asbrs, asbr));
  }
}

void Border::review_asbrs() {
  std::vector<Ipv4Address> lost;
  std::ranges::copy_if(outside_, std::back_inserter(lost), [&](Ipv4Address each) {
    const Peer& peer = std::as_const(peers_).at(each).peer;
    return peer.is_asbr() && !peer.is_in_step();
  });
  if (lost == lost_asbrs_) return;
  lost_asbrs_ = std::move(lost);
  next_to_tell_of_asbrs_ = Ipv4Address{};
}

// No other work is done meanwhile, so no client finds the notice behind that ASBR's withdrawals.
void Border::tell_clients_of_asbrs(Time now) {
  constexpr int kToldInASlice = 128;
  for (int told = 0; next_to_tell_of_asbrs_ && told < kToldInASlice; ++told) {
    const auto next = peers_.lower_bound(*next_to_tell_of_asbrs_);
    if (next == peers_.end()) return next_to_tell_of_asbrs_.reset();
    const Ipv4Address address = (*next).first;
    next_to_tell_of_asbrs_ = Ipv4Address{address.value + 1};
    if (Peer& peer = peers_.at(address).peer; peer.is_client()) peer.tell_of_asbrs(context_at(now));
    update_status(address);
  }
}

}  // namespace perch::border
