#pragma once

// What the leader knows of a sandbox's peers, for a replacement that has no copy to know it by. See
// bgp/told_peers.h.

#include <optional>

#include "bgp/told_peers.h"
#include "proto/customers.pb.h"

namespace perch::host {

class RestartOrders {
 public:
  void take(Time now, const proto::Assign& order) {
    if (order.outage_at_ns() == 0 && !order.has_untold()) return;
    dated_at_ = std::clamp(Time{order.outage_at_ns() * 1ns}, now - 24h, now);
    bgp::ToldPeers& told = told_.emplace(bgp::ToldPeers{.outage = order.told_outage_ms() * 1ms});
    told.but_for.assign(order.untold().digests().begin(), order.untold().digests().end());
    for (const proto::Assign::Client& listed : order.clients()) {
      bgp::KnownClient client{{listed.address()}, listed.outage_ms() * 1ms};
      for (const uint64_t each : listed.import_targets())
        client.imports.push_back(config::ExtendedCommunity{each});
      for (const uint64_t each : listed.export_targets())
        client.exports.push_back(config::ExtendedCommunity{each});
      told.clients.push_back(std::move(client));
    }
  }

  // With its outages counted up to `now`.
  [[nodiscard]] std::optional<bgp::ToldPeers> told_peers(Time now) const {
    std::optional<bgp::ToldPeers> told = told_;
    if (!told) return told;
    told->outage += now - dated_at_;
    for (bgp::KnownClient& client : told->clients) client.outage += now - dated_at_;
    return told;
  }

  // When a sandbox that was serving had told all peers but those of `but_for`.

 private:
  std::optional<bgp::ToldPeers> told_;
  Time dated_at_{};
};

}  // namespace perch::host
