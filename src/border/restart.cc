#include "border/restart.h"

namespace perch::border {
namespace {

// The leader dates a fault early by a few seconds, and each fault by another amount.
constexpr Duration kLeadersDatesAgreeWithin = 5s;

}  // namespace

Restart::Restart(Time now, Time fault, const std::vector<bgp::KnownClient>* clients, Duration patience)
    : fault_(fault),
      began_(now),
      stage_(clients != nullptr ? Stage::awaiting_clients : Stage::clients_unknown),
      awaits_every_target_(true) {
  if (clients == nullptr) return;
  for (const bgp::KnownClient& client : *clients) {
    if (!clients_.emplace(client.address, client.exports).second) continue;
    for (const Target target : client.exports) ++exporters_[target];
    // The routes of a client that was lost before that had been withdrawn.
    const Time lost_at = now - client.outage;
    if (lost_at + patience + kLeadersDatesAgreeWithin > fault) fault_ = std::min(fault_, lost_at);
  }
}

void Restart::await_client(Ipv4Address client) {
  if (stage_ <= Stage::awaiting_clients) clients_.try_emplace(client);
}

void Restart::on_table(Ipv4Address peer) {
  outside_.erase(peer);
  const auto client = clients_.extract(peer);
  if (!client) return;
  for (const Target target : client.mapped()) {
    if (--exporters_[target] != 0) continue;
    exporters_.erase(target);
    whole_targets_.push_back(target);
  }
}

void Restart::advance(Time now, bool is_told) {
  if (stage_ <= Stage::awaiting_clients && now >= next_deadline()) stage_ = Stage::awaiting_outside;
  if (stage_ == Stage::awaiting_clients && clients_.empty()) stage_ = Stage::awaiting_outside;
  if (stage_ == Stage::awaiting_outside &&
      ((clients_.empty() && outside_.empty()) || now >= next_deadline())) {
    stage_ = Stage::whole;
    clients_.clear();
    exporters_.clear();
    outside_.clear();
  }
  awaits_every_target_ = stage_ == Stage::clients_unknown || !outside_.empty();
  if (stage_ == Stage::whole && (is_told || now >= next_deadline())) *this = {};
}

// Clients drop stale routes by their own timers. So after a late start their End-of-RIB can still wait.
Time Restart::next_deadline() const {
  switch (stage_) {
    case Stage::clients_unknown:
    case Stage::awaiting_clients:
      return fault_ + retention::kGiveUpAfter;
    case Stage::awaiting_outside:
      return began_ + kEndOfRibAfter;
    case Stage::whole:
      // A peer that stays away for so long has dropped our old routes by its own timers.
      return began_ + retention::kPromise;
    case Stage::over:
      break;
  }
  return kNever;
}

}  // namespace perch::border
