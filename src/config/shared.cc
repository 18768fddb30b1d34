#include "config/shared.h"

#include "config/chains.h"
#include "config/checker.h"
#include "config/cost.h"
#include "config/in_service.h"
#include "config/schema.h"

namespace perch::config {
namespace {

template <class T>
const T* find_named(const std::vector<T>& objects, std::string_view name) {
  const auto found = std::ranges::find(objects, name, &T::name);
  return found == objects.end() ? nullptr : &*found;
}

// The shared objects that a customer names, directly or through another. Each set is in the site's order.
class Uses {
 public:
  Uses(const Customer& customer, const Shared& shared) : shared_(shared) {
    check.within("vpn", [&] { add_policies(customer.vpn); });
    check.each("neighbours", customer.neighbours, SIZE_MAX, [&](const Neighbour& neighbour) {
      const std::string& name = neighbour.from_template.name;
      check.require(name.empty() || find_named(shared.neighbour_templates, name) != nullptr, "template",
                    "site.shared.neighbour_templates has no \"{}\"", name);
      add_policies(neighbour);
    });
    check.each("circuits", customer.circuits, SIZE_MAX, [&](const Circuit& circuit) {
      add("acl_in", circuit.acl_in, "acls", shared.acls, acls);
      add("acl_out", circuit.acl_out, "acls", shared.acls, acls);
    });
    check.each("policies", customer.policies, SIZE_MAX, [&](const Policy& policy) { add_lists(policy); });
    for (const Policy* policy : policies) add_lists(*policy);
  }

  std::set<const PrefixList*> prefix_lists;
  std::set<const Policy*> policies;
  std::set<const Acl*> acls;
  std::set<std::string> chains;
  Checker check;  // has the first name that the site lacks

 private:
  template <class T>
  void add(std::string_view key, std::string_view name, std::string_view kind, const std::vector<T>& objects,
           std::set<const T*>& used) {
    if (!name.starts_with(kSharedPrefix)) return;
    name.remove_prefix(kSharedPrefix.size());
    if (const T* object = find_named(objects, name)) {
      used.insert(object);
    } else {
      check.require(/*holds=*/false, key, "site.shared.{} has no \"{}\"", kind, abridged(name));
    }
  }

  void add_policies(const auto& session) {
    add_chain("import_policy", session.import_policy);
    add_chain("export_policy", session.export_policy);
  }

  // A template can give a thousand neighbours one chain.
  void add_chain(std::string_view key, const std::string& chain) {
    if (is_chain(chain) && !chains.insert(chain).second) return;
    for (const std::string_view name : policies_in(chain))
      add(key, name, "policies", shared_.policies, policies);
  }

  void add_lists(const Policy& policy) {
    check.each("terms", policy.terms, SIZE_MAX, [&](const Term& term) {
      add("match.prefix_list", term.match.prefix_list, "prefix_lists", shared_.prefix_lists, prefix_lists);
    });
  }

  const Shared& shared_;
};

template <class T>
void add_copies(std::vector<T>& own, const std::set<const T*>& used) {
  for (const T* object : used) own.emplace_back(*object).name.insert(0, kSharedPrefix);
  for (T& object : own) object.description.clear();
}

// What writing the chains out adds to a host's work. `shared_costs` has that of each shared policy in use.
Cost cost_of_chains(const Customer& customer, const Uses& uses,
                    const std::map<const void*, Cost>& shared_costs) {
  const Cost without_terms = apply_cost(Policy{});
  std::map<std::string, Cost, std::less<>> of_terms;
  for (const Policy& own : customer.policies) of_terms[own.name] = apply_cost(own) - without_terms;
  for (const Policy* shared : uses.policies)
    of_terms[std::string(kSharedPrefix) + shared->name] = shared_costs.at(shared) - without_terms;
  Cost cost = search_cost(customer, uses.policies.size() + uses.chains.size());
  for (const std::string& chain : uses.chains) {
    cost += without_terms;
    for (const std::string_view name : policies_in(chain)) {
      if (const auto part = of_terms.find(name); part != of_terms.end()) cost += part->second;
    }
  }
  return cost;
}

// A chain has the limits of one policy, and costs its host as much as one. A few names can stand for millions
// of terms, so none is copied here, and their cost is judged before they are looked at.
std::optional<std::string> excess_of_chains(const Customer& customer, const Shared& shared, const Uses& uses,
                                            Cost of_shared, Cost of_chains) {
  if (const size_t count = customer.policies.size() + uses.policies.size() + uses.chains.size();
      count > kMaxFilters)
    return fmt::format("it has {} policies; the most is {}", count, kMaxFilters);
  if (check_cost(customer, of_shared + of_chains)) {
    return fmt::format("applying it would hold up a host for too long, {:.1f} ms for the chains alone",
                       static_cast<double>(of_chains) / kMillisecond);
  }
  for (const std::string& chain : uses.chains) {
    const std::vector<const Term*> terms = terms_of(chain, customer.policies, shared.policies);
    if (terms.size() > kMaxTerms)
      return fmt::format("one has {} terms; the most is {}", terms.size(), kMaxTerms);
    if (const auto problem = check_cost_of_chain(terms)) return problem->message;
  }
  return std::nullopt;
}

// `shared` can be megabytes.
Site without_shared(const Site& site) {
  Site copy;
  for_each_key<Site>([&](const auto& key) {
    if (key.name != "shared") copy.*key.member = site.*key.member;
  });
  return copy;
}

}  // namespace

void fill_templates(Customer& customer, const Shared& shared) {
  for (Neighbour& neighbour : customer.neighbours) {
    const Neighbour* options = find_named(shared.neighbour_templates, neighbour.from_template.name);
    if (options == nullptr) continue;
    for_each_key<Neighbour>([&](const auto& key) {
      if (is_inherited(key.name) && std::ranges::count(neighbour.from_template.own_keys, key.name) == 0)
        neighbour.*key.member = options->*key.member;
    });
  }
}

bool uses_templates(const Customer& customer) {
  return std::ranges::any_of(customer.neighbours,
                             [](const Neighbour& each) { return !each.from_template.name.empty(); });
}

Router router_of(CustomerId id, Revision revision, const Site& site, Customer customer) {
  customer = in_service(std::move(customer));
  const Uses uses(customer, site.shared);
  add_copies(customer.prefix_lists, uses.prefix_lists);
  add_copies(customer.policies, uses.policies);
  add_copies(customer.acls, uses.acls);
  write_out_chains(customer);
  customer.description.clear();
  for (Circuit& circuit : customer.circuits) circuit.description.clear();
  for (Neighbour& neighbour : customer.neighbours) {
    neighbour.description.clear();
    neighbour.from_template = {};
  }
  Router router{
      .id = id, .revision = revision, .site = without_shared(site), .customer = std::move(customer)};
  if (router.border() && site.borders) {
    router.site.borders->peers = site.borders->peers_of(router.customer.pair());
    router.site.recovery_updates_per_s =
        std::max(site.recovery_updates_per_s / site.borders->pair_count(), 1U);
  }
  return router;
}

std::optional<Problem> SharedChecker::check(const Customer& customer) {
  Uses uses(customer, shared_);
  Cost cost = 0;
  const auto add = [&](std::string_view key, const auto& own, const auto& used) {
    uses.check.require(own.size() + used.size() <= kMaxFilters, key,
                       "with those that it uses of site.shared, there are more than {}", kMaxFilters);
    for (const auto* object : used) {
      const auto [known, is_new] = costs_.try_emplace(object);
      if (is_new) known->second = apply_cost(*object);
      cost += known->second;
    }
  };
  add("prefix_lists", customer.prefix_lists, uses.prefix_lists);
  add("policies", customer.policies, uses.policies);
  add("acls", customer.acls, uses.acls);
  check_uses_of_conditions(uses.check, customer, uses.policies);
  if (uses.check.problem()) return uses.check.problem();
  uses.check.has_templates_filled_in = true;
  if (auto problem = uses_templates(customer) ? check_customer(uses.check, customer) : std::nullopt)
    return problem;
  if (auto problem = cost == 0 ? std::nullopt : check_cost(customer, cost)) return problem;
  if (uses.chains.empty()) return std::nullopt;
  const auto excess = excess_of_chains(customer, shared_, uses, cost, cost_of_chains(customer, uses, costs_));
  if (!excess) return std::nullopt;
  return Problem{"policies", "with its chains written out as one policy each, it is too large: " + *excess};
}

}  // namespace perch::config
