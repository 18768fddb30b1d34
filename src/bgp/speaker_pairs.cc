// A customer that has been given another pair of borders keeps its sessions to the former until it needs them
// no more. These are the rules under "Pairs" in src/border/rules.md. Change spec/pairs.pml first.

#include "base/retention.h"
#include "bgp/speaker.h"

namespace perch::bgp {

// No session to another pair is ever opened, so one that is there was once our own.
std::vector<std::pair<PeerKey, PeerConfig>> Speaker::wanted_peers() const {
  return PeerConfig::all_of(*config_, [this](const PeerKey& border) {
    const auto index = find(border);
    return index && !peers_[*index].retired();
  });
}

bool Speaker::is_former_border(const Peer& peer) const {
  return peer.is_border() &&
         std::ranges::count(config_->outline().own_borders(), peer.key().address.v4()) == 0;
}

const Peer* Speaker::own_border(config::BorderId id) const {
  const config::Router& router = config_->outline();
  if (router.own_borders().empty()) return nullptr;
  const auto index = find({router.site.core.vni, IpAddress::from(router.own_borders()[raw(id)])});
  return index ? &peers_[*index] : nullptr;
}

config::BorderId Speaker::id_of(const Peer& border) const {
  return config_->outline().site.border_at(border.key().address.v4()).value();
}

// The rules for a pair's two copies go on applying to the former, which has every route.
Time Speaker::review_borders(Time now) {
  std::array borders{routing::kNoPeer, routing::kNoPeer};
  for (const config::BorderId id : config::kBorderIds) {
    if (const Peer* border = own_border(id)) borders[raw(id)] = border->id();
  }
  for (size_t index = 0; change_of_pair_ && index < peers_.size(); ++index) {
    if (is_former_border(peers_[index])) borders[raw(id_of(peers_[index]))] = peers_[index].id();
  }
  return table_.review_borders(now, borders);
}

// The former pair's copies of the routes have limits of their own.
void Speaker::allow_for_both_pairs(Budget& budget) const {
  uint64_t routes = 0;
  uint64_t bytes = 0;
  for (const Peer& peer : peers_) {
    if (!is_former_border(peer)) continue;
    routes += peer.received_routes(table_);
    bytes += table_.memory_bytes(peer.id());
  }
  if (budget.backbone_routes == BackboneRoutes::with_routers)
    budget.routes += std::min(routes, budget.routes);
  if (budget.backbone_routes == BackboneRoutes::by_pe) budget.paths_of_a_pe *= 2;
  budget.memory_bytes += std::min(bytes, budget.memory_bytes);
}

// A peer reads what it has acknowledged within kDeliveryTime.
Time Speaker::may_leave_former_borders_at() const {
  Time passed_on_at{};
  for (const config::BorderId id : config::kBorderIds) {
    const Peer* border = own_border(id);
    if (border == nullptr || !border->is_in_step() || border->passed_on_at() == kNever) return kNever;
    passed_on_at = std::max(passed_on_at, border->passed_on_at());
  }
  return passed_on_at + retention::kDeliveryTime;
}

// Returns whether it has more to do at once.
bool Speaker::advance_change_of_pair(PeerContext& context) {
  std::vector<routing::Table::Successor> successors;
  for (Peer& peer : peers_) {
    if (!peer.is_border()) continue;
    const Peer* next = own_border(id_of(peer));
    if (next != nullptr && next != &peer) successors.push_back({peer.id(), next->id()});
  }
  if (successors.empty()) {
    if (table_.has_work()) return true;  // their routes count until they are gone
    change_of_pair_.reset();
    return false;
  }
  for (Peer& peer : peers_) {
    if (peer.is_border() && !is_former_border(peer) && !recovery_.active() && !table_.is_sweeping(peer.id()))
      peer.ask_to_pass_on(context.now);
  }
  Prefix& position = change_of_pair_->compared_up_to;
  if (context.now < may_leave_former_borders_at()) {
    position = {};
    return false;
  }
  const routing::Table::Comparison found = table_.compare(successors, position);
  if (found != routing::Table::Comparison::has_all) return found == routing::Table::Comparison::unfinished;
  for (Peer& peer : peers_) {
    if (is_former_border(peer)) peer.retire(context);
  }
  review_borders(context.now);
  return true;
}

}  // namespace perch::bgp
