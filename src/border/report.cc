// What a border tells its host and the operator. docs/bgp.md lists the keys of `perch show peers`.

#include <nlohmann/json.hpp>

#include "border/border.h"
#include "config/text.h"
#include "wire/session_digest.h"

namespace perch::border {

nlohmann::json Peer::describe(Time now, const Rib& rib) const {
  constexpr std::array kRoles{"reflector", "site", "internet", "asbr"};
  const RouteCounts counts = rib.counts(address());
  nlohmann::json row = bgp::describe_session(now, session_, counters_);
  row.update({{"role", role_ ? kRoles[raw(*role_) % kRoles.size()] : "client"},
              {"received", counts.received},
              {"accepted", counts.received},
              {"stale", counts.stale},
              {"advertised", counts.advertised}});
  if (session_.settings().shutdown) row["options"]["shutdown"] = true;
  if (!session_.settings().md5_password->empty()) row["options"]["md5"] = true;
  if (const bgp::Channel* channel = session_.established()) {
    row["session"]["end_of_rib_received"] = helper_.awaited.empty();
    row["session"]["end_of_rib_sent"] = !owes_end_of_rib_;
    if (channel->families().has(bgp::AfiSafi::rt_constraint))
      row["session"]["targets_wanted"] = memberships_.size();
  }
  if (helper_.stale.deadline() != kNever) row["stale_timer_s"] = to_seconds(helper_.stale.deadline() - now);
  constexpr size_t kMostListed = 16;
  for (const Target target : rib.lacking_targets(address())) {
    row["incomplete_targets"].push_back(config::to_string(target));
    if (row["incomplete_targets"].size() == kMostListed) break;
  }
  return row;
}

bgp::PeerStatistics Peer::statistics(Time now, const Rib& rib) const {
  const RouteCounts counts = rib.counts(address());
  bgp::PeerStatistics statistics = bgp::statistics_of(now, session_, counters_);
  statistics.is_on_core = true;
  statistics.routes_received = statistics.routes_accepted = counts.received;
  statistics.routes_advertised = counts.advertised;
  return statistics;
}

bgp::Summary Border::summary() const {
  // Clients time our stale routes themselves, so a second fault would then not have to be dated by the first.
  const bool waits_only_for_absent_clients =
      restart_.stage() == Restart::Stage::awaiting_outside && !restart_.awaits_every_target() &&
      std::ranges::none_of(outside_,
                           [&](Ipv4Address each) { return peers_.at(each).peer.may_hold_stale_routes(); });
  return {.revision = config_->outline().revision,
          .sessions = static_cast<uint32_t>(outside_.size()),
          .established = established_,
          .sessions_lost = sessions_lost_,
          .memory_bytes = rib_.memory_bytes() + buffered_bytes_ + peers_.size() * sizeof(Entry),
          .recovering = restart_.active() && !waits_only_for_absent_clients};
}

uint32_t Border::resets() const {
  uint32_t resets = earlier_resets_;
  for (const Ipv4Address address : outside_) resets += peers_.at(address).peer.session().resets();
  return resets;
}

bgp::SessionStates Border::session_states() const {
  bgp::SessionStates states{.clients = static_cast<uint32_t>(peers_.size() - outside_.size())};
  for (const Ipv4Address address : outside_) {
    const bgp::Session& session = peers_.at(address).peer.session();
    if (const bgp::Channel* channel = session.established()) {
      const auto hold_s = static_cast<uint32_t>(channel->hold_time().count());
      if (states.shortest_hold_s == 0 || hold_s < states.shortest_hold_s) states.shortest_hold_s = hold_s;
    } else if (!session.settings().shutdown && config_of(address) != nullptr) {
      states.reflectors_down.push_back(address);
      states.has_reflector_fallen |= session.resets() > 0;
    }
  }
  states.asbr_faults = faults_of_asbrs();
  if (restart_.active() && restart_.stage() >= Restart::Stage::awaiting_outside) {
    // Our own address stands for the clients. A replacement takes an empty list for none at all.
    states.untold = {key_of(sibling_.session().settings().router_id).digest()};
    for (const Ipv4Address address : outside_) {
      if (peers_.at(address).peer.may_hold_stale_routes()) states.untold->push_back(key_of(address).digest());
    }
  }
  for (const Ipv4Address address : incomplete_) {
    if (!rib_.lacks_routes_of(address)) continue;
    // A border remembers no prefix of the routes that it has refused, only their sender and targets.
    states.refused = bgp::RefusedRoute{.next_hop = IpAddress::from(address),
                                       .target = *rib_.lacking_targets(address).begin()};
    break;
  }
  return states;
}

std::vector<uint32_t> Border::session_digests() const {
  std::vector<uint32_t> digests;
  for (const Ipv4Address address : outside_) {
    const bgp::Channel* channel = peers_.at(address).peer.session().established();
    if (channel == nullptr) continue;
    const tcp::Tuple& tuple = channel->tcp().tuple();
    digests.push_back(
        wire::session_digest(site().core.vni, tuple.remote, tuple.remote_port, tuple.local_port));
  }
  return digests;
}

std::vector<bgp::PeerStatistics> Border::peer_statistics(Time now) const {
  std::vector<bgp::PeerStatistics> all;
  all.reserve(outside_.size());
  for (const Ipv4Address address : outside_) all.push_back(peers_.at(address).peer.statistics(now, rib_));
  return all;
}

// The peers outside come first. A cursor among the clients names the core circuit, and any other none.
nlohmann::json Border::describe_peers(Time now, const bgp::PeerSelection& selection) const {
  nlohmann::json page{{"peers", nlohmann::json::array()}};
  const auto add = [&](Ipv4Address address, Vni section) {
    if (page["peers"].size() == selection.count) {
      page["next"] = bgp::PeerKey{section, IpAddress::from(address)}.cursor();
      return false;
    }
    page["peers"].push_back(peers_.at(address).peer.describe(now, rib_));
    nlohmann::json& row = page["peers"].back();
    row["vni"] = raw(site().core.vni);
    if (const config::BorderPeer* asbr = config::asbr_at(site(), address)) {
      if (asbr->graceful_shutdown) row["options"]["graceful_shutdown"] = true;
      if (asbr->max_prefix)
        row["max_prefix"] = bgp::describe_max_prefix(*asbr->max_prefix, rib_.counts(address).received);
    }
    return true;
  };
  if (selection.address) {
    if (selection.address->family == Family::ipv4 && peers_.contains(selection.address->v4()))
      add(selection.address->v4(), {});
    return page;
  }
  Ipv4Address first = selection.first.address.v4();
  if (selection.first.circuit == Vni{}) {
    for (auto each = outside_.lower_bound(first); each != outside_.end(); ++each) {
      if (!add(*each, {})) return page;
    }
    first = {};
  }
  for (auto each = peers_.lower_bound(first); each != peers_.end(); ++each) {
    if ((*each).second.peer.is_client() && !add((*each).first, site().core.vni)) break;
  }
  return page;
}

}  // namespace perch::border
