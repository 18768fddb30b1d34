#include "config/cost.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "config/as_path_pattern.h"
#include "config/checker.h"

namespace perch::config {
namespace {

// Together they hold a route with 4 kB of attributes to about 2 ms.
constexpr size_t kMaxPatterns = 64;
constexpr size_t kMaxMatchedCommunities = 1024;
constexpr size_t kMaxEdits = 256;

// To receive, check, journal and apply a config. tests/cost measures whether these hold.
constexpr Cost kMaxApplyCost = 10 * kMillisecond;
constexpr Cost kCircuitCost = 1500;
constexpr Cost kAddressCost = 1250;
constexpr Cost kSwitchCost = 250;
constexpr Cost kNeighbourCost = 3500;
constexpr Cost kPolicySearchCost = 6;  // for each neighbour and each policy
constexpr Cost kStaticRouteCost = 350;
constexpr Cost kNextHopCost = 450;
constexpr Cost kBfdSessionCost = 5000;  // of static routes
constexpr Cost kFilterCost = 3000;      // a prefix list, policy or ACL
constexpr Cost kIpv4RangeCost = 140;
constexpr Cost kIpv6RangeCost = 180;
constexpr Cost kTermCost = 2500;
constexpr Cost kCommunityCost = 100;
constexpr Cost kRuleCost = 700;

size_t count_of(const Communities& communities) { return communities.count(); }

size_t edits_of(const Set& set) {
  return set.prepend.size() + count_of(set.remove_communities) + count_of(set.add_communities);
}

Cost sum(const auto& items, auto cost_of_one) {
  Cost cost = 0;
  for (const auto& item : items) cost += cost_of_one(item);
  return cost;
}

Cost range_cost(const PrefixRange& range) {
  return range.prefix.family() == Family::ipv4 ? kIpv4RangeCost : kIpv6RangeCost;
}

Cost list_cost(const PrefixList& list) { return kFilterCost + sum(list.prefixes, range_cost); }

// A shadow compiles a pattern twice: to check the config, and to apply it.
Cost pattern_cost(const std::string& text) {
  if (text.empty()) return 0;
  const auto pattern = AsPathPattern::compile(text);
  return pattern ? 2 * pattern->compile_cost() : 0;
}

Cost term_cost(const Term& term) {
  return kTermCost + sum(term.match.prefixes, range_cost) + pattern_cost(term.match.as_path) +
         kCommunityCost * (count_of(term.match.communities) + term.match.tenants.size() + edits_of(term.set));
}

Cost policy_cost(const Policy& policy) { return kFilterCost + sum(policy.terms, term_cost); }

Cost circuit_cost(const Circuit& circuit) {
  return kCircuitCost + kAddressCost * (circuit.addresses.size() + circuit.dhcp_relay.size()) +
         kSwitchCost * circuit.switches.size();
}

Cost route_cost(const StaticRoute& route) {
  return kStaticRouteCost + kNextHopCost * route.via.size() +
         kCommunityCost * count_of(route.communities) * std::max<size_t>(route.via.size(), 1);
}

Cost bfd_cost(const std::vector<StaticRoute>& routes) {
  std::set<std::pair<IpAddress, std::string_view>> sessions;
  for (const StaticRoute& route : routes) {
    if (!route.bfd) continue;
    for (const IpAddress& via : route.via) sessions.emplace(via, route.circuit);
  }
  return kBfdSessionCost * sessions.size();
}

Cost acl_cost(const Acl& acl) { return kFilterCost + kRuleCost * acl.rules.size(); }

double in_ms(Cost cost) { return static_cast<double>(cost) / kMillisecond; }

void check_apply_cost(Checker& check, const Customer& customer, Cost shared) {
  using Part = std::pair<std::string_view, Cost>;
  const std::array<Part, 6> parts{{{"circuits", sum(customer.circuits, circuit_cost)},
                                   {"neighbours", kNeighbourCost * customer.neighbours.size() +
                                                      search_cost(customer, customer.policies.size())},
                                   {"static_routes", sum(customer.static_routes, route_cost) +
                                                         kStaticRouteCost * customer.aggregates.size() +
                                                         bfd_cost(customer.static_routes)},
                                   {"prefix_lists", sum(customer.prefix_lists, list_cost)},
                                   {"policies", sum(customer.policies, policy_cost)},
                                   {"acls", sum(customer.acls, acl_cost)}}};
  const Cost total = sum(parts, [](const Part& part) { return part.second; });
  const auto [key, largest] = std::ranges::max(parts, {}, &Part::second);
  check.require(total <= kMaxApplyCost, key,
                "the config is too large: applying it would hold up a host for {:.1f} ms, {:.1f} of them for "
                "these, and the most is {:.0f}",
                in_ms(total), in_ms(largest), in_ms(kMaxApplyCost));
  check.require(total + shared <= kMaxApplyCost, "",
                "the config is too large: applying it would hold up a host for {:.1f} ms, {:.1f} of them for "
                "what it uses of site.shared, and the most is {:.0f}",
                in_ms(total + shared), in_ms(shared), in_ms(kMaxApplyCost));
}

PolicySize size_of_all(const auto& terms) {
  PolicySize size;
  size_t passed_on = 0;
  for (const Term& term : terms) {
    size.patterns += term.match.as_path.empty() ? 0 : 1;
    size.matched_communities += count_of(term.match.communities) + term.match.tenants.size();
    size.edits = std::max(size.edits, passed_on + edits_of(term.set));
    if (term.action == Action::next) passed_on += edits_of(term.set);
  }
  return size;
}

void check_route_cost(Checker& check, const PolicySize& size) {
  check.require(
      size.patterns <= kMaxPatterns, "terms",
      "{} as_path patterns would take too long for one route; the most is {}, so join some with '|'",
      size.patterns, kMaxPatterns);
  check.require(size.matched_communities <= kMaxMatchedCommunities, "terms",
                "matching {} communities would take too long for one route; the most is {}",
                size.matched_communities, kMaxMatchedCommunities);
  check.require(size.edits <= kMaxEdits, "terms",
                "setting {} communities and prepends would take too long for one route; the most is {}",
                size.edits, kMaxEdits);
}

size_t allocated_bytes(const std::string& text) {
  return text.capacity() > std::string().capacity() ? allocated_size(text.capacity() + 1) : 0;
}

size_t allocated_bytes(const Communities& communities) {
  return allocated_size_of(communities.standard) + allocated_size_of(communities.extended) +
         allocated_size_of(communities.large) + allocated_size_of(communities.wildcards);
}

}  // namespace

PolicySize size_of(std::span<const Term> terms) { return size_of_all(terms); }

Cost apply_cost(const PrefixList& list) { return list_cost(list); }
Cost apply_cost(const Policy& policy) { return policy_cost(policy); }
Cost apply_cost(const Acl& acl) { return acl_cost(acl); }

Cost search_cost(const Customer& customer, size_t policies) {
  return kPolicySearchCost * policies * customer.neighbours.size();
}

std::optional<Problem> check_cost_of_chain(std::span<const Term* const> terms) {
  Checker check;
  check_route_cost(check, size_of_all(std::views::transform(
                              terms, [](const Term* each) -> const Term& { return *each; })));
  return check.problem();
}

std::optional<Problem> check_cost(const Shared& shared) {
  Checker check;
  check.each("policies", shared.policies, SIZE_MAX,
             [&](const Policy& policy) { check_route_cost(check, size_of(policy.terms)); });
  return check.problem();
}

std::optional<Problem> check_cost(const Customer& customer, Cost shared) {
  Checker check;
  check.each("policies", customer.policies, SIZE_MAX,
             [&](const Policy& policy) { check_route_cost(check, size_of(policy.terms)); });
  check_apply_cost(check, customer, shared);
  return check.problem();
}

size_t allocated_bytes(const Set& set) {
  return allocated_size_of(set.prepend) + allocated_bytes(set.remove_communities) +
         allocated_bytes(set.add_communities);
}

size_t allocated_bytes(const std::vector<Term>& terms) {
  return allocated_size_of(terms) + sum(terms, [](const Term& term) {
           const Match& match = term.match;
           return allocated_bytes(term.name) + allocated_bytes(match.prefix_list) +
                  allocated_size_of(match.prefixes) + allocated_bytes(match.as_path) +
                  allocated_bytes(match.communities) + allocated_size_of(match.tenants) +
                  sum(match.tenants, [](const std::string& tenant) { return allocated_bytes(tenant); }) +
                  allocated_bytes(term.set);
         });
}

}  // namespace perch::config
