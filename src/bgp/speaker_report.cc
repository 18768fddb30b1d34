// What a speaker tells its host and the operator.

#include <nlohmann/json.hpp>

#include "bgp/speaker.h"

namespace perch::bgp {

uint32_t Speaker::resets() const {
  uint32_t resets = 0;
  for (const Peer& peer : peers_) resets += peer.session().resets();
  return resets;
}

Summary Speaker::summary() const {
  const size_t sessions = config_->neighbour_count() + config_->outline().site.reflectors.size();
  return {.revision = revision_,
          .sessions = static_cast<uint32_t>(sessions),
          .established = established_,
          .sessions_lost = sessions_lost_,

          .memory_bytes = buffered_bytes_ + peers_.size() * (sizeof(Peer) + sizeof(Glance)) +
                          (monitor_ ? monitor_->memory_bytes() : 0),
          .recovering = recovery_.active()};
}

nlohmann::json Speaker::describe_peers(Time now) const {
  auto rows = nlohmann::json::array();
  for (const Peer& peer : peers_) {
    if (!peer.retired()) rows.push_back(peer.describe(now, table_));
  }
  return {{"peers", std::move(rows)}};
}

nlohmann::json Speaker::describe_monitor() const {
  const auto& collector = config_->outline().site.bmp;
  if (!collector || !monitor_) return {{"state", "off"}};
  nlohmann::json view = monitor_->describe();
  view["collector"] = to_string(Endpoint{collector->address, collector->port});
  return view;
}

std::vector<Advertisement> Speaker::explain(const Prefix& prefix) const {
  std::vector<Advertisement> rows;
  for (const Peer& peer : peers_) {
    if (!peer.retired()) rows.push_back(peer.explain(prefix, table_));
  }
  return rows;
}

}  // namespace perch::bgp
