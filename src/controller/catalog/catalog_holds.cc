// The part of Catalog that finds what an edit gives up, and keeps that from strangers.

#include "config/text.h"
#include "controller/catalog/catalog.h"

namespace perch::controller {

bool Catalog::adds_vni(const config::Customer& before, const config::Customer& after) {
  return std::ranges::any_of(after.circuits, [&](const config::Circuit& circuit) {
    return std::ranges::count(before.circuits, circuit.vni, &config::Circuit::vni) == 0;
  });
}

std::vector<Catalog::Giver> Catalog::givers_in(const Plan& plan) const {
  std::map<CustomerId, const config::Customer*> next;
  if (plan.changes_site) {
    for (const auto& [name, id] : cell_.ids) next[id] = &cell_.customers.at(id).config();
  }
  for (const Change& change : plan.changes) {
    if (change.before != nullptr) next[change.id] = &change.record->config;
  }
  for (const Customer* customer : plan.deletions) next[customer->id] = nullptr;
  std::vector<Giver> givers;
  givers.reserve(next.size());
  for (const auto& [id, config] : next) givers.push_back({&cell_.customers.at(id), config});
  return givers;
}

InternetHolds Catalog::internet_given_up_in(const Plan& plan) const {
  InternetHolds holds;
  for (const auto& [customer, next] : givers_in(plan))
    holds.add(customer->name(),
              internet_given_up({&customer->config(), next}, cell_.site.get(), plan.site.get()));
  holds.add_targets_that_leave(cell_.site.get(), plan.site.get());
  return holds;
}

std::set<std::string> Catalog::find_heirs(const Plan& plan) const {
  const std::vector<CustomerEdit> edits = plan.customer_edits();
  std::set<std::string> heirs = target_users_.find_heirs(edits);
  const InternetHolds leaving = internet_given_up_in(plan);
  for (const CustomerEdit& each : edits) {
    if (each.before != nullptr && each.after != nullptr && leaving.check(each))
      heirs.insert(each.after->name);
  }
  return heirs;
}

std::optional<Rejection> Catalog::check_internet_is_free(const Edit& edit, const Plan& plan) const {
  const InternetHolds held = vacated_.internet_holds();
  const InternetHolds leaving = internet_given_up_in(plan);
  for (const Change& change : plan.changes) {
    const CustomerEdit taker{change.before != nullptr ? &change.before->config() : nullptr,
                             &change.record->config};
    if (const auto problem = held.check(taker))
      return Rejection{change.locate(*problem), Rejection::Kind::not_free_yet};
    if (edit.replaces && change.before == nullptr) continue;  // it is held back instead
    if (auto problem = leaving.check(taker)) {
      problem->message += "; give it up in an apply of its own first";
      return Rejection{change.locate(*problem), Rejection::Kind::conflict};
    }
  }
  // The latest revision can always be undone.
  return edit.is_rollback && edit.replaces ? std::nullopt : check_new_internet_targets(plan);
}

// A gateway would announce to the Internet the private routes that still carry such a target.
std::optional<Rejection> Catalog::check_new_internet_targets(const Plan& plan) const {
  const std::vector<config::ExtendedCommunity> present = internet_targets_of(cell_.site.get());
  for (const config::ExtendedCommunity target : internet_targets_of(plan.site.get())) {
    if (std::ranges::count(present, target) != 0) continue;
    auto user = target_users_.any_user_of(target);
    if (!user) user = vacated_.former_users().any_user_of(target);
    if (!user) continue;
    const std::string why =
        fmt::format("customer {} may still use {} in its VPN", *user, config::to_string(target));
    return Rejection{while_routes_may_live({"site.borders.internet_targets", why}),
                     Rejection::Kind::conflict};
  }
  return std::nullopt;
}

}  // namespace perch::controller
