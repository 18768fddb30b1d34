#include "controller/catalog/target_users.h"

#include <set>

#include "config/text.h"

namespace perch::controller {
namespace {

using config::ExtendedCommunity;
using With = std::vector<std::string>;
using Users = TargetUsers::Users;

// Who uses one target after the edits, among the customers that they change.
struct EditedUsers {
  Users all;
  Users changed;  // the target is new to them, or their tenant or `with` differs
  Users joining;  // the target is new to them
};

std::map<ExtendedCommunity, EditedUsers> edited_users(std::span<const CustomerEdit> edits,
                                                      bool new_ones_wait = false) {
  std::map<ExtendedCommunity, EditedUsers> by_target;
  for (const auto& [before, after] : edits) {
    if (!after) continue;
    const auto old_uses = before ? config::targets_used_by(*before) : std::vector<config::SharedTarget>();
    for (const config::SharedTarget& use : config::targets_used_by(*after)) {
      const auto old_use = std::ranges::lower_bound(old_uses, use.target, {}, &config::SharedTarget::target);
      const bool joins = old_use == old_uses.end() || old_use->target != use.target;
      EditedUsers& users = by_target[use.target];
      const TargetUsers::User user{after->tenant_or_name(), use.with};
      users.all[after->name] = user;
      if (joins || old_use->with != use.with || before->tenant_or_name() != user.tenant)
        users.changed[after->name] = user;
      if (joins && (before || !new_ones_wait)) users.joining[after->name] = user;
    }
  }
  return by_target;
}

// Of the stored customers, by name, whether the edits delete it. Those that they leave alone are missing.
std::map<std::string_view, bool> fates_in(std::span<const CustomerEdit> edits) {
  std::map<std::string_view, bool> fates;
  for (const auto& [before, after] : edits) {
    if (before) fates[before->name] = after == nullptr;
  }
  return fates;
}

// One that is deleted gives the target up even if a namesake takes it.
bool leaves(const std::map<std::string_view, bool>& fates, const std::string& name,
            const EditedUsers& edited) {
  const auto fate = fates.find(name);
  return fate != fates.end() && (fate->second || !edited.all.contains(name));
}

struct MissingConsent {
  std::string from;
  std::string to;
  std::string tenant;  // of `to`
};

// Each distinct list is tried once, as the thousands of spokes of a hub have the same one.
std::optional<MissingConsent> find_missing_consent(const Users& givers, const Users& receivers) {
  std::map<With, std::map<std::string_view, const std::string*>> givers_by_list;
  for (const auto& [name, user] : givers) givers_by_list[user.with].emplace(user.tenant, &name);
  for (const auto& [with, by_tenant] : givers_by_list) {
    for (const auto& [receiver, user] : receivers) {
      if (config::names_customer(with, user.tenant)) continue;
      for (const auto& [tenant, giver] : by_tenant) {
        if (tenant != user.tenant) return {{*giver, receiver, user.tenant}};
      }
    }
  }
  return std::nullopt;
}

std::string key_of(const config::Customer& customer, ExtendedCommunity target) {
  for (const auto& [key, list] : {std::pair{"import_targets", &customer.vpn.import_targets},
                                  {"export_targets", &customer.vpn.export_targets}}) {
    const auto found = std::ranges::find(*list, target);
    if (found != list->end()) return fmt::format("vpn.{}[{}]", key, found - list->begin());
  }
  return "policies";
}

// `edited` are customers of `edits`. `tense` says how `others` use the target, as in "is used".
std::optional<TargetConflict> find_conflict(std::span<const CustomerEdit> edits, ExtendedCommunity target,
                                            const Users& edited, const Users& others,
                                            std::string_view tense) {
  if (edited.empty()) return std::nullopt;
  const auto withheld_by_other = find_missing_consent(others, edited);
  const auto missing = withheld_by_other ? withheld_by_other : find_missing_consent(edited, others);
  if (!missing) return std::nullopt;
  const std::string& name = withheld_by_other ? missing->to : missing->from;
  const std::string& other = withheld_by_other ? missing->from : missing->to;
  const auto edit =
      std::ranges::find_if(edits, [&](const auto& each) { return each.after && each.after->name == name; });
  return {{edit->after,
           {key_of(*edit->after, target),
            fmt::format("{} {} by customer {}, and {} does not name {} for it in vpn.shared_targets",
                        config::to_string(target), tense, other, missing->from, missing->tenant)}}};
}

}  // namespace

void TargetUsers::add(const config::Customer& customer) {
  add(customer.name, customer.tenant_or_name(), config::targets_used_by(customer));
}

void TargetUsers::add(const std::string& customer, const std::string& tenant,
                      const std::vector<config::SharedTarget>& targets) {
  for (const auto& [target, with] : targets) users_[target][customer] = {tenant, with};
}

void TargetUsers::remove(const config::Customer& customer) {
  for (const config::SharedTarget& use : config::targets_used_by(customer)) {
    Users& users = users_[use.target];
    users.erase(customer.name);
    if (users.empty()) users_.erase(use.target);
  }
}

std::optional<std::string> TargetUsers::any_user_of(ExtendedCommunity target) const {
  const auto found = users_.find(target);
  return found == users_.end() ? std::nullopt : std::optional(found->second.begin()->first);
}

std::optional<TargetConflict> TargetUsers::check(std::span<const CustomerEdit> edits,
                                                 bool new_ones_wait) const {
  const auto fates = fates_in(edits);
  for (const auto& [target, edited] : edited_users(edits, new_ones_wait)) {
    if (edited.changed.empty()) continue;
    Users staying = edited.all;
    Users leaving;
    if (const auto stored = users_.find(target); stored != users_.end()) {
      for (const auto& user : stored->second)
        (leaves(fates, user.first, edited) ? leaving : staying).insert(user);
    }
    if (auto conflict = find_conflict(edits, target, edited.changed, staying, "is used")) return conflict;
    if (auto conflict = find_conflict(edits, target, edited.joining, leaving, "is still used"))
      return conflict;
  }
  return std::nullopt;
}

std::set<std::string> TargetUsers::find_heirs(std::span<const CustomerEdit> edits) const {
  const auto fates = fates_in(edits);
  std::set<std::string> heirs;
  for (const auto& [target, edited] : edited_users(edits, /*new_ones_wait=*/true)) {
    const auto stored = users_.find(target);
    if (edited.joining.empty() || stored == users_.end()) continue;
    Users leaving;
    for (const auto& user : stored->second) {
      if (leaves(fates, user.first, edited)) leaving.insert(user);
    }
    for (const auto& user : edited.joining) {
      if (find_missing_consent(leaving, {user}) || find_missing_consent({user}, leaving))
        heirs.insert(user.first);
    }
  }
  return heirs;
}

std::optional<TargetConflict> TargetUsers::check_as_former(std::span<const CustomerEdit> edits) const {
  for (const auto& [target, edited] : edited_users(edits)) {
    const auto former = users_.find(target);
    if (former == users_.end()) continue;
    if (auto conflict = find_conflict(edits, target, edited.joining, former->second, "was used"))
      return conflict;
  }
  return std::nullopt;
}

}  // namespace perch::controller
