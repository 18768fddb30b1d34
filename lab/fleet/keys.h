#pragma once

#include <string>
#include <vector>

#include "lab/fleet/layout.h"
#include "security/context.h"

namespace perch::lab {

// What `perch init` would make for each site, drawn anew for each run. None if the run is insecure.
struct SiteKeys {
  std::string authority;  // with its private key
  std::string admin_token;
};
using FleetKeys = std::vector<SiteKeys>;

FleetKeys make_keys(const FleetSpec& fleet, bool insecure);

using Contexts = std::vector<security::SiteContext>;  // by site
Contexts admin_contexts(const Layout& layout, const FleetKeys& keys);

// Writes fleet.yaml, with every site and its admin's token, for `perch` and the web page.
std::filesystem::path write_fleet_file(const Contexts& sites, const std::filesystem::path& folder);

void write_secret(const std::filesystem::path& file, const std::string& text);

}  // namespace perch::lab
