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
void find_public_overlaps(const Identities& fleet, std::set<std::string>& found);  // a part of those

// A route target that several sites use.
struct SharedTarget {
  struct User {
    std::string tenant;
    std::string present_name;  // of that tenant, in its site
    std::vector<std::string> with;
    bool is_in_extranet = false;  // or will be, once its site is upgraded from format 4
    bool lists_extranet = false;
  };

  std::string target;
  std::map<std::string, std::map<std::string, User>> users;  // by site and name

  // Whether the config of a customer in `site` joins it to one in another site.
  [[nodiscard]] bool has_partner_of(const std::string& site) const;

  // Whether all its sites hang together by customers of one tenant, or that name each other for it.
  // An extranet does not count, as an upgrade makes one of a mistake too.
  [[nodiscard]] bool is_one_vpn() const;
  [[nodiscard]] std::map<std::string, std::set<std::string>> names_by_site() const;
  [[nodiscard]] std::string holders() const;
};
std::vector<SharedTarget> find_shared_targets(const Identities& fleet);

// As if each site's customers still had what they have just given up, or would get back if a trial lapsed.
Identities with_held(Identities fleet);

// Makes a site's identities what they would be after `document`, but for what its controller would choose.
void overlay(Json& identities, const config::Document& document);

}  // namespace perch::cli
