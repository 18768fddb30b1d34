#pragma once

// What must differ between sites, which no site can check. docs/fleet.md has the rules.

#include <set>

#include "cli/sites/client.h"
#include "config/document.h"

namespace perch::cli {

// By site, what GET /v1/identities gives. A status will do, for the sites' own numbers.
using Identities = std::map<std::string, Json>;

// Each as a sentence.
std::set<std::string> find_collisions(const Identities& fleet);

// A route target that several sites use.
struct SharedTarget {
  std::string target;
  std::map<std::string, std::set<std::string>> customers;                           // by site
  std::map<std::string, std::map<std::string, std::vector<std::string>>> consents;  // by site and customer

  // Whether a customer that has it in `site` has it in another site too, under the same name.
  [[nodiscard]] bool has_namesake(const std::string& site) const;

  // Whether all its sites hang together by customers that have one name, or that name each other for it.
  [[nodiscard]] bool is_one_vpn() const;
  [[nodiscard]] std::string holders() const;
};
std::vector<SharedTarget> find_shared_targets(const Identities& fleet);

// As if each site's customers still had what they have just given up, or would get back if a trial lapsed.
Identities with_held(Identities fleet);

// Makes a site's identities what they would be after `document`, but for what its controller would choose.
void overlay(Json& identities, const config::Document& document);

}  // namespace perch::cli
