// The one judge of a config. It is shown the whole config that an edit would leave, and never the edit, so
// that a rollback meets the same rules as an apply.
//
// Some rules are younger than the config that sites have stored. Their problems are excused as far as a
// precedent has them too: a config that was once stored whole. A customer from the history beside today's
// site is no precedent, as those two may never have met. See journal/judging-the-config.md.

#include "config/cost.h"
#include "config/shared.h"
#include "config/text.h"
#include "config/validate.h"
#include "controller/catalog/catalog.h"
#include "controller/catalog/partners_prefixes.h"

namespace perch::controller {
namespace {

using config::Problem;

// A customer, with its templates filled in from that site.
struct Resident {
  const config::Customer& customer;
  const config::Site& site;
  PartnersChecker& partners;  // one for all that are judged together
};

// Finds the first problem of `next` that `stored` does not have. That may be null.
using Rule = std::optional<Problem> (*)(const Resident& next, const Resident* stored);

// The rules by which a backup of it will be read.
std::optional<Problem> check_alone(const Resident& next, const Resident* stored) {
  if (stored != nullptr && stored->customer == next.customer) return std::nullopt;
  if (auto problem = config::validate(next.customer)) return problem;
  return config::check_cost(next.customer);
}

// A stored service may stay as open as it is, and no more.
std::optional<Problem> check_service(const Resident& next, const Resident* stored) {
  const Service service{next.customer, next.site.shared};
  auto problem = next.partners.check(service);
  if (!problem || stored == nullptr) return problem;
  const Service former{stored->customer, stored->site.shared};
  return next.partners.check(former) ? check_opens_no_further(former, service) : problem;
}

// A target whose partners a route cannot name is open to any stranger in another site.
std::optional<Problem> check_partners_fit(const Resident& next, const Resident* stored) {
  using Targets = std::vector<config::ExtendedCommunity>;
  const auto open_targets = [](const config::Customer& customer) {
    return config::targets_with_unnamed_partners(
        config::targets_sent_by(customer), customer.vpn.shared_targets,
        customer.vpn.extranet_targets.value_or(Targets()),
        config::room_for_partners(customer.vpn.backbone_filter, customer.tenant_or_name()));
  };
  for (const config::ExtendedCommunity target : open_targets(next.customer)) {
    if (stored != nullptr && std::ranges::count(open_targets(stored->customer), target) != 0) continue;
    return Problem{
        "vpn.shared_targets",
        fmt::format(
            "the partners of {} do not fit into a route; name several at once, as in bank-*, or lower "
            "vpn.backbone_filter.max_attribute_bytes by 8 for each",
            config::to_string(target))};
  }
  return std::nullopt;
}

// Release 0.1.0 accepted a neighbour in the site's AS.
std::optional<Problem> check_sessions_are_ebgp(const Resident& next, const Resident* stored) {
  const auto is_ibgp = [](const config::Neighbour& neighbour, const config::Site& site) {
    return neighbour.asn == neighbour.local_as.value_or(site.asn);
  };
  const auto was_ibgp = [&](const IpAddress& address) {
    return stored != nullptr && std::ranges::any_of(stored->customer.neighbours, [&](const auto& former) {
             return former.address == address && is_ibgp(former, stored->site);
           });
  };
  for (size_t index = 0; const config::Neighbour& neighbour : next.customer.neighbours) {
    if (is_ibgp(neighbour, next.site) && !was_ibgp(neighbour.address)) {
      return Problem{fmt::format("neighbours[{}].asn", index),
                     fmt::format("{} is the site's own AS, but sessions with customers are eBGP; give the "
                                 "router another AS, or set local_as and allowas_in",
                                 next.site.asn)};
    }
    ++index;
  }
  return std::nullopt;
}

// The first problem, unless one of the precedents excuses all that `find` can find.
std::optional<Problem> unless_excused(const auto& precedents, const auto& find) {
  std::optional<Problem> first;
  for (const auto& precedent : precedents) {
    std::optional<Problem> problem = find(precedent);
    if (!problem) return std::nullopt;
    if (!first) first = std::move(problem);
  }
  return first;
}

bool is_same_customer(const config::Customer& one, const config::Customer& other) {
  return one.tenant_or_name() == other.tenant_or_name() || one.identity == other.identity;
}

}  // namespace

// Judges one customer at a time in the site that the plan would leave.
class Catalog::Jury {
 public:
  Jury(Cell& cell, const config::Site& site, std::span<const Precedent> precedents)
      : cell_(cell), site_(site) {
    for (const Precedent& precedent : precedents) {
      if (precedent.site != nullptr)
        precedents_.emplace_back(&precedent, precedent.site == &site || *precedent.site == site);
    }
  }

  // Its templates are filled in. The site's change can make no problem of the customer `alone`.
  std::optional<Problem> judge(const config::Customer& customer, bool is_changed) const {
    std::deque<config::Customer> refilled;
    std::vector<Resident> stored;
    for (const auto& [precedent, has_same_site] : precedents_) {
      const config::Customer* former = namesake_in(*precedent, customer.name);
      if (former == nullptr || !is_same_customer(*former, customer)) continue;
      if (precedent->site != cell_.site.get() && config::uses_templates(*former)) {
        config::fill_templates(refilled.emplace_back(*former), precedent->site->shared);
        former = &refilled.back();
      }
      if (has_same_site && (former == &customer || *former == customer)) return std::nullopt;
      stored.push_back({*former, *precedent->site, partners_});
    }
    const Resident next{customer, site_, partners_};
    for (const Rule rule : {check_alone, check_service, check_partners_fit, check_sessions_are_ebgp}) {
      if (rule == check_alone && !is_changed) continue;
      const auto beside = [&](const Resident& former) { return rule(next, &former); };
      if (auto problem = stored.empty() ? rule(next, nullptr) : unless_excused(stored, beside))
        return problem;
    }
    return std::nullopt;
  }

 private:
  [[nodiscard]] const config::Customer* namesake_in(const Precedent& precedent,
                                                    const std::string& name) const {
    if (const auto found = precedent.customers.find(name); found != precedent.customers.end())
      return found->second;
    const Customer* present = cell_.find(name);
    return present != nullptr ? &present->config() : nullptr;
  }

  Cell& cell_;
  const config::Site& site_;
  std::vector<std::pair<const Precedent*, bool>> precedents_;  // and whether it has the same site
  mutable PartnersChecker partners_;
};

// What a restore or the rollback of a whole site leaves was stored before. What the end of a trial leaves has
// been judged at each edit since, by check_way_back().
std::vector<Catalog::Precedent> Catalog::precedents_of(const Edit& edit, const Plan& plan) const {
  std::vector<Precedent> precedents{{cell_.site.get()}};
  if (!edit.document->backup) return precedents;
  Precedent& former = precedents.emplace_back(Precedent{plan.site.get()});
  if (!edit.former) {
    for (const Change& change : plan.changes)
      former.customers[change.record->config.name] = &change.record->config;
    return precedents;
  }
  const std::optional<config::Site>& site = edit.former->site;
  former.site = !edit.former->has_site ? cell_.site.get() : site ? &*site : nullptr;
  for (const auto& [name, record] : edit.former->customers)
    former.customers[name] = record ? &record->config : nullptr;
  return precedents;
}

std::optional<Problem> Catalog::find_problem(const Plan& plan, std::span<const Precedent> precedents) {
  if (!plan.site) return std::nullopt;
  if (auto problem = check_names(plan)) return problem;
  if (auto problem = check_pairs_exist(plan)) return problem;
  if (auto problem = check_site(plan)) return problem;
  if (auto problem = check_customers(plan, precedents)) return problem;
  const auto check_backbone = [&](const Precedent& precedent) {
    auto problem = check_remote_subnets(plan, precedent.site);
    return problem ? problem : check_sandbox_pools(plan, precedent.site);
  };
  if (auto problem = plan.changes_site ? unless_excused(precedents, check_backbone) : std::nullopt)
    return problem;
  if (auto problem = check_internet(plan)) return problem;
  if (auto conflict = target_users_.check(plan.customer_edits(), plan.heirs_wait))
    return plan.locate(*conflict);
  return std::nullopt;
}

// Those that the plan leaves alone need a look only if their site changes.
std::optional<Problem> Catalog::check_customers(const Plan& plan, std::span<const Precedent> precedents) {
  config::SharedChecker checker(plan.site->shared);
  const Jury jury(cell_, *plan.site, precedents);
  const auto check = [&](const config::Customer& customer, bool is_changed) {
    auto problem = checker.check(customer);
    return problem ? problem : jury.judge(customer, is_changed);
  };
  for (const Change& change : plan.changes) {
    if (change.index == Change::kBorder) continue;
    if (const auto problem = check(change.record->config, /*is_changed=*/true))
      return change.locate(*problem);
  }
  if (!plan.changes_site) return std::nullopt;
  const std::set<const Customer*> edited = plan.edited();
  for (const auto& [name, id] : cell_.ids) {
    const Customer& customer = cell_.customers.at(id);
    if (edited.contains(&customer)) continue;
    if (const auto problem =
            check(with_templates(customer.stored, *plan.site)->config, /*is_changed=*/false)) {
      const bool is_of_asn = problem->path.ends_with("].asn") && cell_.site->asn != plan.site->asn;
      return Problem{is_of_asn ? "site.asn" : "site.shared",
                     fmt::format("does not suit customer {}: {}", name, to_string(*problem))};
    }
  }
  return std::nullopt;
}

std::optional<Problem> Catalog::check_site(const Plan& plan) const {
  if (!plan.changes_site || !cell_.site) return std::nullopt;
  const std::set<const Customer*> edited = plan.edited();
  for (const auto& [name, id] : cell_.ids) {
    const Customer& customer = cell_.customers.at(id);
    if (edited.contains(&customer)) continue;
    if (const auto problem = claims_.check(customer.config(), *plan.site))
      return Problem{"site", fmt::format("does not suit customer {}: {}", name, to_string(*problem))};
  }
  return std::nullopt;
}

}  // namespace perch::controller
