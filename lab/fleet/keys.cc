#include "lab/fleet/keys.h"

#include <fstream>

#include "security/authority.h"
#include "security/token.h"

namespace perch::lab {
namespace {

std::string site_name(uint32_t site) { return fmt::format("site-{}", site); }

security::SiteContext admin_context(const Layout& layout, const FleetKeys& keys, uint32_t site) {
  security::SiteContext context{site_name(site)};
  for (const Ipv4Address address : layout.controllers(site))
    context.api.push_back({address, security::kApiPort});
  if (keys.empty()) return context;
  context.ca = security::Authority::from_pem(keys[site].authority)->certificate_pem();
  context.token = keys[site].admin_token;
  return context;
}

}  // namespace

FleetKeys make_keys(const FleetSpec& fleet, bool insecure) {
  FleetKeys keys;
  for (uint32_t site = 0; site < fleet.sites && !insecure; ++site)
    keys.push_back({security::Authority::create(site_name(site)).secret_pem(), security::new_token()});
  return keys;
}

Contexts admin_contexts(const Layout& layout, const FleetKeys& keys) {
  Contexts contexts;
  for (uint32_t site = 0; site < layout.fleet().sites; ++site)
    contexts.push_back(admin_context(layout, keys, site));
  return contexts;
}

std::filesystem::path write_fleet_file(const Contexts& sites, const std::filesystem::path& folder) {
  const std::filesystem::path file = std::filesystem::absolute(folder / "fleet.yaml");
  write_secret(file, security::print_context(sites));
  return file;
}

void write_secret(const std::filesystem::path& file, const std::string& text) {
  using std::filesystem::perms;
  std::ofstream out(file);
  std::error_code error;  // whoever needs the file will say that it is missing
  permissions(file, perms::owner_read | perms::owner_write, error);
  out << text;
}

}  // namespace perch::lab
