#include "controller/catalog/partners_prefixes.h"

#include <map>
#include <set>

#include "config/chains.h"
#include "config/text.h"

namespace perch::controller {
namespace {

using config::ExtendedCommunity;

using Party = std::set<std::string>;  // tenants, or patterns of them

// An address that a term lets a party announce by a target.
struct Grant {
  Prefix prefix;  // first, so that it precedes its parts
  const Party* party = nullptr;
  ExtendedCommunity target{};
  bool is_crowd = false;  // the party is several tenants, and nothing says that they are one

  bool operator<(const Grant& other) const {
    return std::tie(prefix, target, *party) < std::tie(other.prefix, other.target, *other.party);
  }
};

// The customer's own routes, and those that name no tenant, are no partner's.
Party party_of(const std::vector<std::string>& tenants, const config::Customer& customer) {
  Party party(tenants.begin(), tenants.end());
  party.erase(customer.tenant_or_name());
  party.erase("");
  return party;
}

// The members of an extranet are one VPN by their own word.
bool is_crowd(const Party& party, ExtendedCommunity target, const config::Vpn& vpn) {
  return (party.size() > 1 || party.begin()->ends_with('*')) &&
         !(vpn.extranet_targets && std::ranges::count(*vpn.extranet_targets, target) != 0);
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

// `parties` keeps what they point to.
std::vector<Grant> grants_of(const config::Customer& customer, const config::Shared& shared,
                             std::set<Party>& parties) {
  static const config::Term kAcceptAll;
  const config::Vpn& vpn = customer.vpn;
  const std::vector<const config::Term*> terms =
      vpn.import_policy.empty() ? std::vector{&kAcceptAll}
                                : config::terms_of(vpn.import_policy, customer.policies, shared.policies);
  const auto intern = [&](const auto& tenants) {
    return &*parties.insert(party_of(tenants, customer)).first;
  };
  std::map<ExtendedCommunity, const Party*> partners;
  for (const auto& [target, with] : vpn.shared_targets) {
    if (std::ranges::count(vpn.import_targets, target) != 0) partners[target] = intern(with);
  }
  std::vector<Grant> grants;
  std::set<std::tuple<const void*, const Party*, bool>> seen;
  for (const config::Term* term : terms) {
    if (term->action != config::Action::accept || partners.empty()) continue;
    const config::Match& match = term->match;
    const config::PrefixList* list = named(match.prefix_list, customer.prefix_lists, shared.prefix_lists);
    const bool is_by_list = match.prefixes.empty() && list != nullptr;
    const std::vector<config::PrefixRange>& ranges = is_by_list ? list->prefixes : match.prefixes;
    const Party* named_party = match.tenants.empty() ? nullptr : intern(match.tenants);
    for (const auto& [target, with] : partners) {
      const Party* party = named_party != nullptr ? named_party : with;
      if (party->empty() || !may_match(match.communities, target, vpn)) continue;
      const bool crowd = named_party == nullptr && is_crowd(*party, target, vpn);
      if (!seen.emplace(&ranges, party, crowd).second) continue;
      for (const config::PrefixRange& range : ranges)
        grants.push_back({range.prefix.network(), party, target, crowd});
      if (!ranges.empty() || is_by_list) continue;
      for (const Family family : kFamilies) {
        if (match.family.value_or(family) == family)
          grants.push_back({Prefix{{family}}, party, target, crowd});
      }
    }
  }
  std::sort(grants.begin(), grants.end());
  return grants;
}

config::Problem problem_of(const std::string& who, const Prefix& prefix, std::string_view condition) {
  return {"vpn.import_policy",
          fmt::format(
              "lets {} announce {}, so one could draw the packets for another; accept each one's routes in "
              "a term that matches {} and its own prefixes",
              who, prefix, condition)};
}

}  // namespace

std::optional<config::Problem> check_partners_prefixes(const config::Customer& customer,
                                                       const config::Shared& shared) {
  std::set<Party> parties;
  const std::vector<Grant> grants = grants_of(customer, shared, parties);
  auto outer = grants.begin();
  for (auto each = grants.begin(); each != grants.end(); ++each) {
    if (each->is_crowd)
      return problem_of("all partners of " + config::to_string(each->target), each->prefix,
                        "its name in `tenants`");
    if (!outer->prefix.contains(each->prefix)) outer = each;
    if (outer->party == each->party) continue;
    if (outer->target != each->target) {
      return problem_of(fmt::format("the partners of both {} and {}", config::to_string(outer->target),
                                    config::to_string(each->target)),
                        each->prefix, "its target");
    }
    return problem_of(fmt::format("both {} and {}", *outer->party->begin(), *each->party->begin()),
                      each->prefix, "its name in `tenants`");
  }
  return std::nullopt;
}

}  // namespace perch::controller
