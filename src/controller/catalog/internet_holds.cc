#include "controller/catalog/internet_holds.h"

#include "config/internet.h"
#include "config/text.h"

namespace perch::controller {
namespace {

std::vector<config::ExtendedCommunity> targets_that_leave(const config::Site* site,
                                                          const config::Site* next_site) {
  std::vector<config::ExtendedCommunity> targets = internet_targets_of(site);
  for (const config::ExtendedCommunity kept : internet_targets_of(next_site)) std::erase(targets, kept);
  return targets;
}

}  // namespace

std::vector<config::ExtendedCommunity> internet_targets_of(const config::Site* site) {
  if (site == nullptr || !site->borders || !site->borders->internet_targets) return {};
  const auto& [table, defaults, customers] = *site->borders->internet_targets;
  return {table, defaults, customers};
}

config::Tenure internet_given_up(const CustomerEdit& edit, const config::Site* site,
                                 const config::Site* next_site) {
  const auto& [before, after] = edit;
  config::Tenure tenure{.tenant = before->tenant_or_name()};
  for (const Prefix& prefix : before->public_prefixes) {
    if (after == nullptr || !config::is_public(*after, prefix)) tenure.public_prefixes.push_back(prefix);
  }
  if (before->internet == config::Internet::none) return tenure;
  const bool stays = after != nullptr && after->internet != config::Internet::none;
  tenure.internet_targets = targets_that_leave(site, stays ? next_site : nullptr);
  return tenure;
}

config::Problem while_routes_may_live(config::Problem problem) {
  problem.message += fmt::format(
      "; it is free {} s after that customer's sandbox has let it go, when no reflector has its routes",
      config::kStaleRouteLifetime.count());
  return problem;
}

void InternetHolds::add(const std::string& customer, const config::Tenure& tenure) {
  for (const Prefix& prefix : tenure.public_prefixes) prefixes_.push_back({prefix, customer, tenure.tenant});
  for (const config::ExtendedCommunity target : tenure.internet_targets)
    targets_.emplace(target, "customer " + customer);
}

void InternetHolds::add_targets_that_leave(const config::Site* site, const config::Site* next_site) {
  for (const config::ExtendedCommunity target : targets_that_leave(site, next_site))
    targets_.emplace(target, "the backbone");
}

std::optional<config::Problem> InternetHolds::check(const CustomerEdit& edit) const {
  const auto& [before, after] = edit;
  for (size_t index = 0; index < after->public_prefixes.size(); ++index) {
    const Prefix& prefix = after->public_prefixes[index];
    if (before != nullptr && config::is_public(*before, prefix)) continue;
    for (const HeldPrefix& held : prefixes_) {
      if ((held.prefix.contains(prefix) || prefix.contains(held.prefix)) &&
          held.tenant != after->tenant_or_name()) {
        return config::Problem{fmt::format("public_prefixes[{}]", index),
                               fmt::format("{} overlaps {}, which customer {} may still announce", prefix,
                                           held.prefix, held.customer)};
      }
    }
  }
  for (const config::SharedTarget& use : config::targets_used_by(*after)) {
    if (const auto held = targets_.find(use.target); held != targets_.end()) {
      return while_routes_may_live(
          {"vpn", fmt::format("{} was one of the site's internet_targets, and {} may still use it",
                              config::to_string(use.target), held->second)});
    }
  }
  return std::nullopt;
}

}  // namespace perch::controller
