#include "border/restart.h"

namespace perch::border {
namespace {

// Leaves time to send what has come before End-of-RIB is forced.
constexpr Duration kGiveUpAfter = kEndOfRibAfter - kDeliveryTime;

// A peer that stays away for so long has dropped our old routes by its own timers.
constexpr Duration kOverAfter = 120s;

// The leader dates a fault early by a few seconds, and each fault by another amount.
constexpr Duration kDatesAgreeWithin = 5s;

}  // namespace

Restart::Restart(Time now, Time fault, const std::vector<bgp::KnownClient>* clients, Duration patience)
    : fault_(fault), began_(now), stage_(Stage::awaiting_memberships), knows_clients_(clients != nullptr) {
  if (clients == nullptr) return;
  for (const auto& [address, outage] : *clients) {
    await_client(address);
    // The routes of a client that was lost before that had been withdrawn.
    if (now - outage + patience + kDatesAgreeWithin > fault) fault_ = std::min(fault_, now - outage);
  }
}

void Restart::await_client(Ipv4Address client) {
  if (stage_ <= Stage::awaiting_memberships) memberships_.insert(client);
  if (stage_ <= Stage::awaiting_clients) clients_.insert(client);
}

void Restart::await_outside(Ipv4Address peer) {
  if (stage_ <= Stage::awaiting_outside) outside_.insert(peer);
}

void Restart::on_table(Ipv4Address peer) {
  for (std::set<Ipv4Address>* awaited : {&memberships_, &clients_, &outside_}) awaited->erase(peer);
}

void Restart::advance(Time now, bool is_told) {
  if (stage_ <= Stage::awaiting_clients && now >= next_deadline()) {
    memberships_.clear();
    knows_clients_ = true;
    stage_ = Stage::awaiting_outside;
  }
  if (stage_ == Stage::awaiting_memberships && knows_clients_ && memberships_.empty())
    stage_ = Stage::awaiting_clients;
  if (stage_ == Stage::awaiting_clients && clients_.empty()) stage_ = Stage::awaiting_outside;
  if (stage_ == Stage::awaiting_outside && ((clients_.empty() && outside_.empty()) || now >= next_deadline()))
    stage_ = Stage::whole;
  if (stage_ == Stage::whole && (is_told || now >= next_deadline())) *this = {};
}

// Clients drop stale routes by their own timers. So after a late start their End-of-RIB can still wait.
Time Restart::next_deadline() const {
  switch (stage_) {
    case Stage::awaiting_memberships:
    case Stage::awaiting_clients:
      return fault_ + kGiveUpAfter;
    case Stage::awaiting_outside:
      return began_ + kEndOfRibAfter;
    case Stage::whole:
      return began_ + kOverAfter;
    case Stage::over:
      break;
  }
  return kNever;
}

}  // namespace perch::border
