#include "controller/site/recovery_budget.h"

namespace perch::controller {
namespace {

constexpr Duration kTimeToHear = 300ms;
constexpr uint32_t kStandbyDivisor = 5;

std::map<std::string, uint32_t> fair_shares(const Cell& cell, uint32_t budget) {
  std::map<std::string, uint32_t> shares;
  for (const auto& [name, node] : cell.fleet.nodes()) {
    // No gate lets out what a host sends once it owns nothing, so a silent one need not keep its share.
    const bool may_send = (node.up || node.usage.load > 0) && !cell.fleet.gone(node.process());
    if (node.record.role == Role::host && may_send) shares[name] = 0;
  }
  std::set<std::string> recovering;
  for (const CustomerId id : cell.recovering) {
    const Process* owner = cell.customers.at(id).serving();
    if (owner && shares.contains(owner->node)) recovering.insert(owner->node);
  }
  // One with an absent router is recovering for minutes, with nothing to send.
  const auto has_enough = [&](const std::string& name) { return cell.fleet.find(name)->has_budget_to_spare; };
  if (!std::ranges::all_of(recovering, has_enough)) std::erase_if(recovering, has_enough);
  const uint32_t for_all = recovering.empty() ? budget : budget / kStandbyDivisor;
  for (auto& [name, share] : shares) {
    share = for_all / static_cast<uint32_t>(shares.size());
    if (recovering.contains(name)) share += (budget - for_all) / static_cast<uint32_t>(recovering.size());
  }
  return shares;
}

}  // namespace

void RecoveryBudget::tick(const Cell& cell) {
  if (!cell.committed.site) return;
  const uint32_t budget = cell.committed.site->recovery_updates_per_s;
  const auto fair = fair_shares(cell, budget);
  std::erase_if(shares_, [&](const auto& entry) { return !fair.contains(entry.first); });

  // What an earlier leader granted is not known. An even share is the likeliest.
  even_share_ = static_cast<uint32_t>(fair.empty() ? 0 : budget / fair.size());
  const uint32_t inherited = shares_.empty() ? even_share_ : 0;
  int64_t free = budget;
  for (const auto& [name, wanted] : fair) {
    Share& share = shares_.try_emplace(name, Share{inherited, inherited}).first->second;
    if (wanted < share.granted) share = {wanted, share.may_use, cell.now()};
    if (cell.fleet.find(name)->heard_at > share.lowered_at + kTimeToHear) share.may_use = share.granted;
    free -= share.may_use;
  }
  for (const auto& [name, wanted] : fair) {
    Share& share = shares_.at(name);
    const int64_t more = std::clamp<int64_t>(int64_t{wanted} - share.may_use, 0, std::max<int64_t>(free, 0));
    free -= more;
    share.may_use += static_cast<uint32_t>(more);
    share.granted = std::min(wanted, share.may_use);
  }
}

uint32_t RecoveryBudget::share_of(const std::string& host) const {
  const auto found = shares_.find(host);
  return found == shares_.end() ? 0 : found->second.granted;
}

}  // namespace perch::controller
