#pragma once

// Public routes carry no tenant's mark, so only the catalog can keep a public prefix, or a former Internet
// target, from a stranger while its last holder may still use it.
//
// A prefix is free as soon as that customer's gates and sandbox have let it go, since they then drop whatever
// an old route brings them. A target must outlast the old routes themselves.

#include "config/document.h"
#include "controller/catalog/target_users.h"

namespace perch::controller {

// None if there is no site, or it has no Internet access.
std::vector<config::ExtendedCommunity> internet_targets_of(const config::Site* site);

// What a stored customer has of the Internet at `site`, and has no longer after `edit`, at `next_site`.
config::Tenure internet_given_up(const CustomerEdit& edit, const config::Site* site,
                                 const config::Site* next_site);

// Adds how long a route target stays held.
config::Problem while_routes_may_live(config::Problem problem);

class InternetHolds {
 public:
  void add(const std::string& customer, const config::Tenure& tenure);

  // Other sites and PEs use them too, so they count though no customer here has Internet access.
  void add_targets_that_leave(const config::Site* site, const config::Site* next_site);

  // Fails if the edit takes anything that is held against it.
  [[nodiscard]] std::optional<config::Problem> check(const CustomerEdit& edit) const;

 private:
  struct HeldPrefix {
    Prefix prefix;
    std::string customer;
    std::string tenant;
  };

  std::vector<HeldPrefix> prefixes_;
  std::map<config::ExtendedCommunity, std::string> targets_;  // with one who used each
};

}  // namespace perch::controller
