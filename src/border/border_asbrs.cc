// The sessions to ASBRs, where they differ from those to reflectors. See rules 20 to 27 of rules.md.

#include "border/border.h"

namespace perch::border {
namespace {

constexpr Duration kBetweenPings = 1s;
constexpr uint8_t kPingsUntilIgnored = 4;  // the last of which is still under way

}  // namespace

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

std::vector<Ipv4Address> Border::take_asbrs_to_ping(Time now) {
  std::vector<Ipv4Address> asbrs;
  if (now < ping_at_) return asbrs;
  const std::map<Ipv4Address, uint8_t> before = std::exchange(unanswered_pings_, {});
  for (const Ipv4Address asbr : config::asbrs_of(site())) {
    const bgp::Session* session = session_with(asbr);
    if (session == nullptr || session->established() == nullptr) continue;
    unanswered_pings_[asbr] =
        std::min<int>(before.contains(asbr) ? before.at(asbr) + 1 : 1, kPingsUntilIgnored);
    asbrs.push_back(asbr);
  }
  ping_at_ = now + kBetweenPings;
  review_asbrs();
  return asbrs;
}

void Border::note_answer_of(Ipv4Address asbr) {
  if (!unanswered_pings_.contains(asbr)) return;
  unanswered_pings_[asbr] = 0;
  review_asbrs();
}

bool Border::ignores_pings(Ipv4Address asbr) const {
  return unanswered_pings_.contains(asbr) && unanswered_pings_.at(asbr) == kPingsUntilIgnored;
}

std::vector<std::string> Border::faults_of_asbrs() const {
  std::vector<std::string> faults;
  for (const Ipv4Address address : config::asbrs_of(site())) {
    const Entry* entry = peers_.find(address);
    if (entry == nullptr) continue;
    const auto add = [&](std::string_view what) {
      faults.push_back(fmt::format("ASBR {} {}", address, what));
    };
    if (ignores_pings(address)) add("answers no labelled ping, so its port may not take MPLS");
    if (!entry->peer.unusable_routes().empty())
      add("sends routes with another next hop than itself, or with several labels");
    const auto& max_prefix = config::asbr_at(site(), address)->max_prefix;
    const uint64_t routes = rib_.counts(address).received;
    if (max_prefix && routes * 100 >= uint64_t{max_prefix->limit} * max_prefix->warn_percent)
      add(fmt::format("has sent {}% or more of its max_prefix, {}", max_prefix->warn_percent,
                      max_prefix->limit));
  }
  return faults;
}

void Border::review_asbrs() {
  const bool has_any = running_ && !config::asbrs_of(site()).empty();
  if (has_any != (ping_at_ != kNever)) ping_at_ = has_any ? Time{} : kNever;
  if (!has_any) unanswered_pings_.clear();
  std::vector<Ipv4Address> lost;
  std::ranges::copy_if(outside_, std::back_inserter(lost), [&](Ipv4Address each) {
    const Peer& peer = std::as_const(peers_).at(each).peer;
    return peer.is_asbr() && (!peer.is_in_step() || ignores_pings(each));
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
