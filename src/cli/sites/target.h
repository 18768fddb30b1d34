#pragma once

#include "security/context.h"

namespace perch::cli {

// Which sites a command is for, as the command line and the environment give it.
struct Target {
  std::string config;       // the context file; by default ~/.config/perch/config.yaml
  std::string sites;        // "NAME,..."
  std::string addresses;    // "ADDRESS[:PORT],...", in place of the site's own list
  double patience_s = 1.2;  // with each of several sites, until its leader is first heard
};

// Those named, or all in the context file. Both throw a Failure.
std::vector<security::SiteContext> chosen_sites(const Target& target);
security::SiteContext chosen_site(const Target& target);

// Whether it is more than one site.
bool is_fleet(const Target& target);

// Every site in the target's file, if that has several.
std::optional<Target> whole_fleet(const Target& target);

// What a command that is printed as advice needs after "perch ", to reach the one site of this target.
std::string site_option(const Target& target);

// "ams: ", to begin an answer of the one site of this target. Empty if the target's file has no other.
std::string site_label(const Target& target);

}  // namespace perch::cli
