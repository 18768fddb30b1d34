#include "cli/sites/target.h"

#include <algorithm>

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include "cli/failure.h"

namespace perch::cli {
namespace {

using security::SiteContext;

constexpr char kPlain[] = "http://";

std::vector<std::string> split(const std::string& list) { return absl::StrSplit(list, ','); }

std::vector<Endpoint> parse_addresses(const std::string& list) {
  std::vector<Endpoint> endpoints;
  for (const std::string& text : split(list)) {
    const auto endpoint = Endpoint::parse(std::string(absl::StripPrefix(text, kPlain)), security::kApiPort);
    if (!endpoint)
      give_up(Cause::bad_input, "--api: \"{}\" is not an IPv4 address with an optional :PORT", text);
    endpoints.push_back(*endpoint);
  }
  return endpoints;
}

std::filesystem::path context_file(const Target& target) {
  if (!target.config.empty()) return target.config;
  const char* home = std::getenv("HOME");
  const auto file = std::filesystem::path(home == nullptr ? "/" : home) / ".config/perch/config.yaml";
  if (std::error_code error; !exists(file, error)) {
    give_up(Cause::bad_input,
            "no site is named; set PERCH_CONFIG to the file that `perch init` or `perch token "
            "create` wrote, or copy it to {}",
            file.string());
  }
  return file;
}

std::vector<SiteContext> named_sites(const Target& target) {
  const auto file = context_file(target);
  const auto all = security::read_context(file);
  if (!all) give_up(Cause::bad_input, "{}", all.error().message);
  if (target.sites.empty()) return *all;
  std::vector<SiteContext> sites;
  for (const std::string& name : split(target.sites)) {
    const auto site = std::ranges::find(*all, name, &SiteContext::name);
    if (site == all->end()) give_up(Cause::bad_input, "{} has no site {}", file.string(), name);
    if (std::ranges::count(sites, name, &SiteContext::name) == 0) sites.push_back(*site);
  }
  return sites;
}

}  // namespace

std::vector<SiteContext> chosen_sites(const Target& target) {
  if (target.addresses.empty()) return named_sites(target);
  const std::vector<Endpoint> api = parse_addresses(target.addresses);
  if (target.addresses.starts_with(kPlain)) return {{.name = to_string(api.front()), .api = api}};

  std::vector<SiteContext> sites = named_sites(target);
  if (sites.size() > 1)
    std::erase_if(sites,
                  [&](const SiteContext& site) { return std::ranges::count(site.api, api.front()) == 0; });
  if (sites.size() != 1) give_up(Cause::bad_input, "--api: say with --site which site {} is in", api.front());
  sites.front().left_out = std::max(sites.front().api.size(), api.size()) - api.size();
  sites.front().api = api;
  return sites;
}

bool is_fleet(const Target& target) { return chosen_sites(target).size() > 1; }

std::optional<Target> whole_fleet(const Target& target) {
  const Target all{.config = target.config, .patience_s = target.patience_s};
  return !target.addresses.starts_with(kPlain) && is_fleet(all) ? std::optional(all) : std::nullopt;
}

std::string site_option(const Target& target) {
  return whole_fleet(target) ? fmt::format("--site {} ", chosen_site(target).name) : "";
}

std::string site_label(const Target& target) {
  return whole_fleet(target) ? chosen_site(target).name + ": " : "";
}

SiteContext chosen_site(const Target& target) {
  std::vector<SiteContext> sites = chosen_sites(target);
  if (sites.size() > 1) {
    give_up(Cause::bad_input,
            "this command is for one site; choose it with --site or PERCH_SITE, as in --site {}",
            sites.front().name);
  }
  return std::move(sites.front());
}

}  // namespace perch::cli
