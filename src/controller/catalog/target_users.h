#pragma once

// Customers that use one route target exchange routes, so each of them must name the tenant of every other
// under that target in `vpn.shared_targets`, unless it is its own. This is the index by which the catalog
// checks that.

#include <functional>
#include <map>
#include <set>

#include "config/problem.h"
#include "config/route_targets.h"

namespace perch::controller {

// A customer before and after an edit. `before` is null if it is created, and `after` if it is deleted.
struct CustomerEdit {
  const config::Customer* before = nullptr;
  const config::Customer* after = nullptr;
};

struct TargetConflict {
  const config::Customer* customer = nullptr;  // the `after` of an edit
  config::Problem problem;
};

class TargetUsers {
 public:
  struct User {
    std::string tenant;
    std::vector<std::string> with;
  };
  using Users = std::map<std::string, User>;  // of one target, by name

  void add(const config::Customer& customer);
  void add(const std::string& customer, const std::string& tenant,
           const std::vector<config::SharedTarget>& targets);
  void remove(const config::Customer& customer);
  [[nodiscard]] bool is_used(config::ExtendedCommunity target) const { return users_.contains(target); }
  [[nodiscard]] std::optional<std::string> any_user_of(config::ExtendedCommunity target) const;

  // Whether the edits, made together, leave two customers on one target without the consent of both. A
  // customer that gives a target up in them still counts against one that takes it.
  // With `new_ones_wait`, a new customer may take a target from one that leaves it in the same edits.
  [[nodiscard]] std::optional<TargetConflict> check(std::span<const CustomerEdit> edits,
                                                    bool new_ones_wait = false) const;

  // The stored customers that would take a target from one that gives it up in the same edits.
  [[nodiscard]] std::set<std::string> find_heirs(std::span<const CustomerEdit> edits) const;

  // The same as check(), for an index of former users, who count only against customers that take a target.
  [[nodiscard]] std::optional<TargetConflict> check_as_former(std::span<const CustomerEdit> edits) const;

 private:
  std::map<config::ExtendedCommunity, Users> users_;
};

}  // namespace perch::controller
