#pragma once

#include "security/context.h"

namespace perch::cli {

// Which sites a command is for, as the command line and the environment give it.
struct Target {
  std::string config;     // the context file; by default ~/.config/perch/config.yaml
  std::string sites;      // "NAME,..."
  std::string addresses;  // "ADDRESS[:PORT],...", in place of the site's own list
};

// Those named, or all in the context file. Both throw a Failure.
std::vector<security::SiteContext> chosen_sites(const Target& target);
security::SiteContext chosen_site(const Target& target);

}  // namespace perch::cli
