// Prefix lists, policies and ACLs.

#include "config/as_path_pattern.h"
#include "config/chains.h"
#include "config/checker.h"
#include "config/size.h"

namespace perch::config {
namespace {

constexpr size_t kMaxRules = 1024;
constexpr size_t kMaxPrefixes = 50'000;
constexpr size_t kMaxCommunities = 64;  // of each kind
constexpr size_t kMaxTenants = 64;
constexpr size_t kMaxPrepends = 16;
constexpr size_t kMaxPatternLength = 1024;

void check_ranges(Checker& check, const std::vector<PrefixRange>& ranges) {
  check.each("prefixes", ranges, kMaxPrefixes, [&](const PrefixRange& range) {
    const uint8_t bits = address_bits(range.prefix.family());
    check.network("", range.prefix);
    check.require(range.prefix.length <= range.min_length && range.min_length <= range.max_length &&
                      range.max_length <= bits,
                  "", "the lengths must keep the order {} <= ge <= le <= {}", range.prefix.length, bits);
  });
}

void check_communities(Checker& check, std::string_view key, const Communities& communities) {
  check.require(std::max({communities.standard.size(), communities.extended.size(), communities.large.size(),
                          communities.wildcards.size()}) <= kMaxCommunities,
                key, "may have at most {} communities of each kind", kMaxCommunities);
}

void check_pattern(Checker& check, const std::string& pattern) {
  if (pattern.empty()) return;
  if (pattern.size() > kMaxPatternLength || !is_printable(pattern))
    return check.require(false, "as_path", "must be at most {} printable ASCII characters",
                         kMaxPatternLength);
  if (const auto compiled = AsPathPattern::compile(pattern); !compiled)
    check.require(false, "as_path", "is not a usable regular expression: {}", compiled.error().message);
}

void check_term(Checker& check, const Term& term, const std::set<std::string_view>& prefix_lists) {
  check.within("match", [&] {
    check.reference("prefix_list", term.match.prefix_list, prefix_lists, "prefix_lists");
    check_ranges(check, term.match.prefixes);
    check_pattern(check, term.match.as_path);
    check_communities(check, "communities", term.match.communities);
    check.each("tenants", term.match.tenants, kMaxTenants, [&](std::string_view tenant) {
      if (tenant.ends_with('*')) tenant.remove_suffix(1);
      if (!tenant.empty()) check.name("", tenant);
    });
  });
  check.within("set", [&] {
    check.each("prepend", term.set.prepend, kMaxPrepends, [&](Asn asn) { check.asn("", asn); });
    check_communities(check, "remove_communities", term.set.remove_communities);
    check_communities(check, "add_communities", term.set.add_communities);
    check.require(!term.set.local_pref || !term.set.local_pref_change, "local_pref_change",
                  "cannot be set together with local_pref");
    check.require(term.set.add_communities.wildcards.empty(), "add_communities",
                  "a * can be matched or removed, but not added");
  });
}

void check_terms(Checker& check, const Policy& policy, const std::set<std::string_view>& prefix_lists) {
  std::set<std::string_view> names;
  check.each("terms", policy.terms, kMaxTerms, [&](const Term& term) {
    if (!term.name.empty() && !is_chain(policy.name)) {
      check.name("name", term.name);
      check.unique("name", names, term.name);
    }
    check_term(check, term, prefix_lists);
  });
}

void check_rule(Checker& check, const AclRule& rule) {
  constexpr std::array<uint8_t, 3> kWithPorts{6, 17, 132};
  if (rule.source) check.network("source", *rule.source);
  if (rule.destination) check.network("destination", *rule.destination);
  check.require(!rule.source || !rule.destination || rule.source->family() == rule.destination->family(),
                "destination", "is of another family than the source");
  check.require(!(rule.source_port || rule.destination_port) || !rule.protocol ||
                    std::ranges::count(kWithPorts, *rule.protocol) != 0,
                "protocol", "has no ports");
}

void check_rules(Checker& check, const Acl& acl) {
  check.each("rules", acl.rules, kMaxRules, [&](const AclRule& rule) { check_rule(check, rule); });
}

template <class T>
std::set<std::string_view> check_named(Checker& check, std::string_view key, const std::vector<T>& items,
                                       auto&& check_item) {
  std::set<std::string_view> names;
  check.each(key, items, kMaxFilters, [&](const T& item) {
    const bool is_copy = check.allows_copies_of_shared && item.name.starts_with(kSharedPrefix);
    if (!check.allows_copies_of_shared || !is_chain(item.name))
      check.name("name", std::string_view(item.name).substr(is_copy ? kSharedPrefix.size() : 0));
    check.unique("name", names, item.name);
    check.description(item.description);
    check_item(item);
  });
  return names;
}

void check_shared_reference(Checker& check, std::string_view key, std::string_view name,
                            const std::set<std::string_view>& names) {
  if (name.empty()) return;
  check.require(name.starts_with(kSharedPrefix), key, "here too, write it as {}{}", kSharedPrefix,
                abridged(name));
  check.require(names.contains(name.substr(std::min(name.size(), kSharedPrefix.size()))), key,
                "there is no {}", abridged(name));
}

void check_shared_policy(Checker& check, const Policy& policy,
                         const std::set<std::string_view>& prefix_lists) {
  check.each("terms", policy.terms, kMaxTerms, [&](const Term& term) {
    check_shared_reference(check, "match.prefix_list", term.match.prefix_list, prefix_lists);
    const auto is_target = [](ExtendedCommunity added) { return is_route_target(type_of(added)); };
    check.require(std::ranges::none_of(term.set.add_communities.extended, is_target), "set.add_communities",
                  "a route target here would join the VPNs of all who use the policy");
  });
  check_terms(check, policy, {});
}

}  // namespace

void check_communities_of_route(Checker& check, const Communities& communities) {
  check_communities(check, "communities", communities);
  check.require(communities.wildcards.empty(), "communities", "a * can be matched or removed, but not added");
  const auto is_target = [](ExtendedCommunity each) { return is_route_target(type_of(each)); };
  check.require(std::ranges::none_of(communities.extended, is_target), "communities",
                "cannot have a route target; add that in `vpn.export_policy`");
}

void check_shared(Checker& check, const Shared& shared) {
  constexpr Size kMost{1 << 20, 8 << 20};  // within what kMaxSiteSize leaves
  const Size size = size_in_backup(shared);
  check.require(size.bytes <= kMost.bytes && size.weight <= kMost.weight, "",
                "is too large; the most is about 1 MiB as JSON");
  const auto prefix_lists = check_named(check, "prefix_lists", shared.prefix_lists,
                                        [&](const PrefixList& list) { check_ranges(check, list.prefixes); });
  const auto policies = check_named(check, "policies", shared.policies, [&](const Policy& policy) {
    check_shared_policy(check, policy, prefix_lists);
  });
  check_named(check, "acls", shared.acls, [&](const Acl& acl) { check_rules(check, acl); });
  check_named(check, "neighbour_templates", shared.neighbour_templates, [&](const Neighbour& options) {
    for (const std::string_view name : policies_in(options.import_policy))
      check_shared_reference(check, "import_policy", name, policies);
    for (const std::string_view name : policies_in(options.export_policy))
      check_shared_reference(check, "export_policy", name, policies);
    check_session_options(check, options);
  });
}

Filters check_filters(Checker& check, const Customer& customer) {
  const auto prefix_lists = check_named(check, "prefix_lists", customer.prefix_lists,
                                        [&](const PrefixList& list) { check_ranges(check, list.prefixes); });
  return {check_named(check, "policies", customer.policies,
                      [&](const Policy& policy) { check_terms(check, policy, prefix_lists); }),
          check_named(check, "acls", customer.acls, [&](const Acl& acl) { check_rules(check, acl); })};
}

void check_uses_of_conditions(Checker& check, const Customer& customer,
                              const std::set<const Policy*>& shared) {
  std::set<std::string, std::less<>> by_rpki;
  std::set<std::string, std::less<>> by_tenant;
  const auto note = [&](std::string_view prefix, const Policy& policy) {
    for (const Term& term : policy.terms) {
      if (term.match.rpki) by_rpki.insert(std::string(prefix) + policy.name);
      if (!term.match.tenants.empty()) by_tenant.insert(std::string(prefix) + policy.name);
    }
  };
  for (const Policy& policy : customer.policies) note("", policy);
  for (const Policy* policy : shared) note(kSharedPrefix, *policy);
  const auto refuse_rpki = [&](std::string_view key, const std::string& chain) {
    for (const std::string_view policy : policies_in(chain))
      check.require(
          !by_rpki.contains(policy), key,
          "{} matches `rpki`, which only a neighbour's import policy can; add a community there, and "
          "match that",
          abridged(policy));
  };
  const auto refuse_tenants = [&](std::string_view key, const std::string& chain) {
    for (const std::string_view policy : policies_in(chain))
      check.require(!by_tenant.contains(policy), key,
                    "{} matches `tenants`, which only `vpn.import_policy` can", abridged(policy));
  };
  refuse_rpki("vpn.import_policy", customer.vpn.import_policy);
  refuse_rpki("vpn.export_policy", customer.vpn.export_policy);
  refuse_tenants("vpn.export_policy", customer.vpn.export_policy);
  check.each("neighbours", customer.neighbours, SIZE_MAX, [&](const Neighbour& each) {
    refuse_rpki("export_policy", each.export_policy);
    refuse_tenants("import_policy", each.import_policy);
    refuse_tenants("export_policy", each.export_policy);
  });
}

}  // namespace perch::config
