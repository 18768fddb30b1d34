#include "config/route_targets.h"

#include <algorithm>
#include <set>

namespace perch::config {

std::vector<ExtendedCommunity> targets_sent_by(const Customer& customer) {
  std::set<ExtendedCommunity> targets(customer.vpn.export_targets.begin(), customer.vpn.export_targets.end());
  for (const Policy& policy : customer.policies) {
    for (const Term& term : policy.terms) {
      for (const ExtendedCommunity added : term.set.add_communities.extended) {
        if (is_route_target(type_of(added))) targets.insert(added);
      }
    }
  }
  return {targets.begin(), targets.end()};
}

std::vector<SharedTarget> targets_used_by(const Customer& customer) {
  const Vpn& vpn = customer.vpn;
  std::set<ExtendedCommunity> targets(vpn.import_targets.begin(), vpn.import_targets.end());
  for (const ExtendedCommunity sent : targets_sent_by(customer)) targets.insert(sent);
  std::vector<SharedTarget> used;
  for (const ExtendedCommunity target : targets) {
    const auto shared = std::ranges::find(vpn.shared_targets, target, &SharedTarget::target);
    used.push_back(shared != vpn.shared_targets.end() ? *shared : SharedTarget{target});
  }
  return used;
}

void set_extranet_targets(Customer& customer, std::vector<ExtendedCommunity> targets) {
  customer.vpn.extranet_targets.reset();
  if (targets.empty()) return;
  std::ranges::sort(targets);
  std::vector<ExtendedCommunity> used;
  for (const SharedTarget& use : targets_used_by(customer)) {
    if (std::ranges::binary_search(targets, use.target)) used.push_back(use.target);
  }
  if (!used.empty()) customer.vpn.extranet_targets = std::move(used);
}

void upgrade_to_tenants(Customer& customer) {
  std::vector<ExtendedCommunity> targets;
  for (const SharedTarget& use : targets_used_by(customer)) targets.push_back(use.target);
  set_extranet_targets(customer, std::move(targets));
}

size_t room_for_partners(const BackboneFilter& filter, std::string_view tenant) {
  const size_t free = (kMostReflectedBytes - std::min(filter.max_attribute_bytes, kMostReflectedBytes)) /
                      sizeof(ExtendedCommunity);
  const size_t others = 2 + (tenant.size() + 4) / 5;  // the tunnel, the sandbox's mark and the tenant's name
  return free - std::min(free, others);
}

std::vector<ExtendedCommunity> targets_with_unnamed_partners(std::span<const ExtendedCommunity> communities,
                                                             const std::vector<SharedTarget>& shared,
                                                             std::span<const ExtendedCommunity> extranets,
                                                             size_t room) {
  if (shared.empty()) return {};
  // Each shared target takes one community in any case.
  size_t taken = 0;
  std::vector<const SharedTarget*> lists;
  for (const ExtendedCommunity target : communities) {
    if (!is_route_target(type_of(target))) continue;
    const auto sharing = std::ranges::find(shared, target, &SharedTarget::target);
    taken += (sharing != shared.end() ? 1 : 0) + std::ranges::count(extranets, target);
    if (sharing != shared.end() && sharing->with.size() > 1 && std::ranges::count(sharing->with, "*") == 0)
      lists.push_back(&*sharing);
  }
  constexpr size_t kLeastRoom = 7;
  room = std::max(room, taken + kLeastRoom) - taken;
  std::vector<ExtendedCommunity> unnamed;
  for (const SharedTarget* list : lists) {
    const size_t more = list->with.size() - 1;
    more <= room ? void(room -= more) : unnamed.push_back(list->target);
  }
  return unnamed;
}

bool names_customer(const std::vector<std::string>& with, std::string_view name) {
  return std::ranges::any_of(with, [&](std::string_view pattern) {
    return pattern.ends_with('*') ? name.starts_with(pattern.substr(0, pattern.size() - 1)) : name == pattern;
  });
}

}  // namespace perch::config
