#include "controller/planning/session_watch.h"

namespace perch::controller {

SessionWatch::Sessions SessionWatch::sessions_of(const Customer& customer) {
  const proto::ReplicaReport* report = customer.owner_report();
  if (report == nullptr) return {0, static_cast<uint32_t>(customer.sessions())};
  return {report->established(), report->sessions() - std::min(report->sessions(), report->established())};
}

// Both counts must have changed, as adding or removing a neighbour changes only one.
bool SessionWatch::has_lost(const Customer* customer, Sessions before) {
  if (customer == nullptr) return false;
  const Sessions now = sessions_of(*customer);
  return now.established < before.established && now.down > before.down;
}

void SessionWatch::add(const Customer& customer) {
  before_[customer.id] = sessions_of(customer);
  give_up_at_ = kNever;
}

void SessionWatch::tick(Cell& cell, bool emptied) {
  if (!emptied) return;
  give_up_at_ = std::min(give_up_at_, cell.now() + kPatience);
  // What befalls a customer after the drain has ended is not the drain's doing.
  if (!is_waiting(cell))
    std::erase_if(before_, [&](const auto& each) { return !has_lost(cell.find(each.first), each.second); });
}

std::vector<LostSessions> SessionWatch::losses(Cell& cell) const {
  std::vector<LostSessions> losses;
  for (const auto& [id, before] : before_) {
    const Customer* customer = cell.find(id);
    if (has_lost(customer, before))
      losses.push_back({customer->name(), before.established, sessions_of(*customer).established});
  }
  return losses;
}

bool SessionWatch::is_waiting(Cell& cell) const { return cell.now() < give_up_at_ && !losses(cell).empty(); }

}  // namespace perch::controller
