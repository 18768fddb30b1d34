#include "controller/catalog/partners_prefixes.h"

#include <map>
#include <set>

#include "config/text.h"

namespace perch::controller {
namespace {

using config::ExtendedCommunity;

// For each shared target that it imports, the first that it shares with the same partners.
using Parties = std::map<ExtendedCommunity, ExtendedCommunity>;
using Grants = std::set<std::pair<Prefix, ExtendedCommunity>>;  // in this order a prefix precedes its parts

Parties parties_of(const config::Vpn& vpn) {
  Parties parties;
  std::map<std::set<std::string>, ExtendedCommunity> first;
  for (const auto& [target, with] : vpn.shared_targets) {
    if (std::ranges::count(vpn.import_targets, target) != 0)
      parties[target] = first.try_emplace({with.begin(), with.end()}, target).first->second;
  }
  return first.size() > 1 ? parties : Parties{};
}

template <class T>
const T* named(std::string_view name, const std::vector<T>& own, const std::vector<T>& shared) {
  const bool is_shared = name.starts_with(config::kSharedPrefix);
  if (is_shared) name.remove_prefix(config::kSharedPrefix.size());
  const std::vector<T>& list = is_shared ? shared : own;
  const auto found = std::ranges::find(list, name, &T::name);
  return found == list.end() ? nullptr : &*found;
}

// A partner's routers can set any other community, so only a target tells whose a route is.
bool may_match(const config::Communities& communities, ExtendedCommunity target, const config::Vpn& vpn) {
  const auto is_another_target = [&](ExtendedCommunity each) {
    return each != target && std::ranges::count(vpn.import_targets, each) != 0;
  };
  return communities.empty() ||
         std::cmp_less(std::ranges::count_if(communities.extended, is_another_target), communities.count());
}

Grants grants_of(const config::Customer& customer, const config::Shared& shared, const Parties& parties) {
  static const std::vector<config::Term> kAcceptAll(1);
  const config::Policy* policy = named(customer.vpn.import_policy, customer.policies, shared.policies);
  Grants grants;
  std::set<std::pair<const void*, ExtendedCommunity>> seen;
  for (const config::Term& term : policy != nullptr ? policy->terms : kAcceptAll) {
    if (term.action != config::Action::accept) continue;
    const config::Match& match = term.match;
    const config::PrefixList* list = named(match.prefix_list, customer.prefix_lists, shared.prefix_lists);
    const bool is_by_list = match.prefixes.empty() && list != nullptr;
    const std::vector<config::PrefixRange>& ranges = is_by_list ? list->prefixes : match.prefixes;
    for (const auto& [target, party] : parties) {
      if (!may_match(match.communities, target, customer.vpn) || !seen.emplace(&ranges, party).second)
        continue;
      for (const config::PrefixRange& range : ranges) grants.emplace(range.prefix.network(), party);
      if (!ranges.empty() || is_by_list) continue;
      for (const Family family : kFamilies) {
        if (match.family.value_or(family) == family) grants.emplace(Prefix{{family}}, party);
      }
    }
  }
  return grants;
}

}  // namespace

std::optional<config::Problem> check_partners_prefixes(const config::Customer& customer,
                                                       const config::Shared& shared) {
  const Parties parties = parties_of(customer.vpn);
  if (parties.empty()) return std::nullopt;
  const Grants grants = grants_of(customer, shared, parties);
  auto outer = grants.begin();
  for (auto each = grants.begin(); each != grants.end(); ++each) {
    if (!outer->first.contains(each->first)) outer = each;
    if (outer->second == each->second) continue;
    return config::Problem{
        "vpn.import_policy",
        fmt::format(
            "lets the partners of both {} and {} announce {}, so either could draw the packets for the "
            "other; accept each one's routes in a term that matches its target and its own prefixes",
            config::to_string(outer->second), config::to_string(each->second), each->first)};
  }
  return std::nullopt;
}

}  // namespace perch::controller
