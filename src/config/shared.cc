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
    for (const std::string_view name : policies_in(session.import_policy))
      add("import_policy", name, "policies", shared_.policies, policies);
    for (const std::string_view name : policies_in(session.export_policy))
      add("export_policy", name, "policies", shared_.policies, policies);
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

void write_out(Customer& customer, const Uses& uses) {
  add_copies(customer.prefix_lists, uses.prefix_lists);
  add_copies(customer.policies, uses.policies);
  add_copies(customer.acls, uses.acls);
  write_out_chains(customer);
}

// A chain has the limits of one policy, and costs its host as much as one.
std::optional<Problem> check_chains(Customer customer, const Uses& uses) {
  write_out(customer, uses);
  Checker check;
  check.allows_copies_of_shared = check.allows_any_text = true;
  check_filters(check, customer);
  const std::optional<Problem> problem = check.problem() ? check.problem() : check_cost(customer);
  if (!problem) return std::nullopt;
  return Problem{"policies",
                 "with its chains written out as one policy each, it is too large: " + problem->message};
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
  write_out(customer, Uses(customer, site.shared));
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
  if (auto problem = has_chains(customer) ? check_chains(customer, uses) : std::nullopt) return problem;
  return cost == 0 ? std::nullopt : check_cost(customer, cost);
}

}  // namespace perch::config
