#include "config/internet.h"

#include "config/route_targets.h"

namespace perch::config {

std::span<const Prefix> private_space() {
  static const auto kSpace = [] {
    std::vector<Prefix> space;
    for (const char* text : {"10.0.0.0/8", "100.64.0.0/10", "127.0.0.0/8", "169.254.0.0/16", "172.16.0.0/12",
                             "192.168.0.0/16", "fc00::/7", "fe80::/10"})
      space.push_back(Prefix::parse(text).value());
    return space;
  }();
  return kSpace;
}

std::optional<ExtendedCommunity> internet_import_target(const Site& site, const Customer& customer) {
  if (!site.borders || !site.borders->internet_targets) return std::nullopt;
  const InternetTargets& targets = *site.borders->internet_targets;
  switch (customer.internet) {
    case Internet::default_route:
      return targets.defaults;
    case Internet::full:
      return targets.table;
    case Internet::gateway:
      return targets.customers;
    case Internet::none:
      break;
  }
  return std::nullopt;
}

std::vector<ExtendedCommunity> imported_targets(const Site& site, const Customer& customer) {
  std::vector<ExtendedCommunity> targets = customer.vpn.import_targets;
  // Whatever a gateway imports, it announces to the Internet.
  if (customer.internet == Internet::gateway) targets.clear();
  const auto internet = internet_import_target(site, customer);
  if (internet && std::ranges::count(targets, *internet) == 0) targets.push_back(*internet);
  if (internet && customer.internet == Internet::full)
    targets.push_back(site.borders->internet_targets->defaults);
  return targets;
}

std::vector<ExtendedCommunity> exported_targets(const Site& site, const Customer& customer) {
  std::vector<ExtendedCommunity> targets = targets_sent_by(customer);
  if (!internet_import_target(site, customer)) return targets;
  const InternetTargets& internet = *site.borders->internet_targets;
  if (customer.internet == Internet::gateway) {
    targets.insert(targets.end(), {internet.table, internet.defaults});
  } else {
    targets.push_back(internet.customers);
    if (!customer.public_prefixes.empty()) targets.push_back(kClaimTarget);
  }
  return targets;
}

}  // namespace perch::config
