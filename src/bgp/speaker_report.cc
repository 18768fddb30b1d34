// What a speaker tells its host and the operator.

#include <nlohmann/json.hpp>

#include "bgp/speaker.h"
#include "wire/session_digest.h"

namespace perch::bgp {

uint32_t Speaker::resets() const {
  uint32_t resets = 0;
  for (const Peer& peer : peers_) resets += peer.session().resets();
  return resets;
}

SessionStates Speaker::session_states() const {
  SessionStates states{.reflectors_down = config_->outline().site.reflectors};
  std::ranges::copy(config_->outline().own_borders(), std::back_inserter(states.reflectors_down));
  if (recovery_.active() && std::ranges::any_of(peers_, &Peer::is_told)) states.untold.emplace();
  for (const Peer& peer : peers_) {
    if (peer.retired()) continue;
    if (states.untold && !peer.is_told()) states.untold->push_back(peer.key().digest());
    const bool is_up = peer.session().established() != nullptr;
    const bool has_fallen = !is_up && peer.session().resets() > 0 && !peer.session().settings().shutdown;
    states.has_fallen_to_full_host |= has_fallen && peer.is_closed_by_host();
    if (is_up) {
      const auto hold_s = static_cast<uint32_t>(peer.session().established()->hold_time().count());
      if (states.shortest_hold_s == 0 || hold_s < states.shortest_hold_s) states.shortest_hold_s = hold_s;
    }
    if (is_former_border(peer)) {
      states.former_borders.push_back(peer.key().address.v4());
    } else if (peer.is_reflector()) {
      states.has_reflector_fallen |= has_fallen;
      if (const RefusedRoute* route = peer.refused_route()) states.refused = *route;
      if (is_up)
        std::erase_if(states.reflectors_down,
                      [&](Ipv4Address each) { return IpAddress::from(each) == peer.key().address; });
    } else {
      states.neighbours_up += is_up ? 1 : 0;
      states.neighbours_fallen += has_fallen ? 1 : 0;
    }
  }
  if (!shed_pes_.addresses.empty())
    states.refused = RefusedRoute{.next_hop = IpAddress::from(shed_pes_.addresses.front())};
  return states;
}

std::vector<uint32_t> Speaker::session_digests() const {
  std::vector<uint32_t> digests;
  for (const Peer& peer : peers_) {
    const Channel* channel = peer.session().established();
    if (channel == nullptr) continue;
    const tcp::Tuple& tuple = channel->tcp().tuple();
    digests.push_back(
        wire::session_digest(peer.key().circuit, tuple.remote, tuple.remote_port, tuple.local_port));
  }
  return digests;
}

std::vector<PeerStatistics> Speaker::peer_statistics(Time now) const {
  std::vector<PeerStatistics> all;
  all.reserve(peers_.size());
  for (const Peer& peer : peers_) {
    if (!peer.retired()) all.push_back(peer.statistics(now, table_));
  }
  return all;
}

std::vector<const Peer*> Speaker::awaited_routers() const {
  std::vector<const Peer*> awaited;
  for (const Peer& peer : peers_) {
    Recovery::Progress progress;
    peer.report_to(progress, table_);
    if (!progress.customers) awaited.push_back(&peer);
  }
  return awaited;
}

Summary Speaker::summary() const {
  size_t sessions = config_->neighbour_count() + config_->outline().backbone_sessions();
  if (change_of_pair_)
    sessions += std::ranges::count_if(peers_, std::bind_front(&Speaker::is_former_border, this));
  const size_t monitor_bytes = monitor_ ? monitor_->memory_bytes() : 0;
  return {.revision = revision_,
          .sessions = static_cast<uint32_t>(sessions),
          .established = established_,
          .sessions_lost = sessions_lost_,

          .memory_bytes = buffered_bytes_ + peers_.size() * (sizeof(Peer) + sizeof(Glance)) + monitor_bytes +
                          history_.memory_bytes(),
          .monitor_bytes = monitor_bytes,
          .recovering = recovery_.active(),
          .relearning = is_relearning()};
}

nlohmann::json Speaker::describe_peers(Time now, const PeerSelection& selection) const {
  nlohmann::json page{{"peers", nlohmann::json::array()}};
  for (size_t place = first_place_from(selection.first); place < peers_.size(); ++place) {
    const Peer& peer = peers_[place];
    if (peer.retired() || (selection.address && peer.key().address != selection.address)) continue;
    if (page["peers"].size() == selection.count) {
      page["next"] = peer.key().cursor();
      break;
    }
    page["peers"].push_back(peer.describe(now, table_));
  }
  return page;
}

nlohmann::json Speaker::describe_monitor() const {
  const auto& collector = config_->outline().site.bmp;
  if (!collector || !monitor_) return {{"state", "off"}};
  nlohmann::json view = monitor_->describe();
  view["collector"] = to_string(Endpoint{collector->address, collector->port});
  return view;
}

std::optional<Advertisement> Speaker::explain(const Prefix& prefix, size_t place) const {
  if (place >= peers_.size() || peers_[place].retired()) return std::nullopt;
  return peers_[place].explain(prefix, table_);
}

}  // namespace perch::bgp
