#pragma once

// A shared service imports the routes of strangers to each other. Unless its import policy says which
// addresses are whose, any of them can draw the service's packets for another.

#include <memory>

#include "config/problem.h"
#include "config/site.h"

namespace perch::controller {

struct Service {
  const config::Customer& customer;
  const config::Shared& shared;
};

// Fails if the customer could take one address from two partners that no term names together.
std::optional<config::Problem> check_partners_prefixes(const Service& service);

// The same for many services. It reads a site's shared lists once for all the services that use them alike,
// so each `shared` that it is shown must outlive it, unchanged.
class PartnersChecker {
 public:
  PartnersChecker();
  PartnersChecker(const PartnersChecker&) = delete;
  PartnersChecker& operator=(const PartnersChecker&) = delete;
  ~PartnersChecker();

  std::optional<config::Problem> check(const Service& service);

 private:
  class SharedLists;

  std::unique_ptr<SharedLists> lists_;
};

// As check_partners_prefixes(), but only where `next` accepts something from one of the two that `stored` may
// not.
std::optional<config::Problem> check_opens_no_further(const Service& stored, const Service& next);

}  // namespace perch::controller
