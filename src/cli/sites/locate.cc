#include "cli/sites/locate.h"

#include <fmt/ranges.h>

#include "cli/sites/fleet.h"

namespace perch::cli {
namespace {

bool is_there(Client& client, const std::string& path) {
  try {
    return client.get(path, {{"config", "false"}}), true;
  } catch (const Failure& failure) {
    // A customer's token is forbidden every name but its own.
    if (failure.code == "not_found" || failure.code == "forbidden") return false;
    throw;
  }
}

bool was_there(Client& client, const std::string& customer) {
  try {
    const Json history = client.get("/v1/history", {{"customer", customer}});
    return !history.at("revisions").empty() || history.contains("deleted_in");
  } catch (const Failure& failure) {
    if (failure.code == "forbidden") return false;
    throw;
  }
}

std::string site_with(const Target& target, const char* kind, const std::string& name,
                      const std::string& path, Intent intent) {
  const Answers answers = ask_each(target, [&](Client& client) {
    return is_there(client, path) || (intent == Intent::revisit && was_there(client, name));
  });
  std::vector<std::string> sites;
  for (const auto& [site, found] : answers.given) {
    if (found == true) sites.push_back(site);
  }
  if (sites.size() > 1) {
    give_up(Cause::bad_input, "{0} each have{4} a {1} {2}; say which, as in {3}/{2}", fmt::join(sites, ", "),
            kind, name, sites.front(), intent == Intent::revisit ? " or had" : "");
  }
  if (sites.empty() && !answers.missing.empty())
    give_up(Cause::refused, "no site that answers has a {} {}{}", kind, name, answers.excuses());
  if (sites.empty() && intent != Intent::remove) give_up(Cause::failed, "no site has a {} {}", kind, name);
  if (sites.empty()) return target.sites;
  if (answers.missing.empty()) return sites.front();

  const std::string doubt = fmt::format("{} has a {} {}, but so may another site", sites.front(), kind, name);
  if (intent != Intent::look)
    give_up(Cause::refused, "{}; nothing was changed; say {}/{}{}", doubt, sites.front(), name,
            answers.excuses());
  fmt::print(stderr, "{}{}\n", doubt, answers.excuses());
  return sites.front();
}

}  // namespace

bool take_site(Target& target, std::string& name) {
  const size_t slash = name.find('/');
  if (slash == std::string::npos) return false;
  const std::string site = name.substr(0, slash);
  if (site.empty() || site.find(',') != std::string::npos)
    give_up(Cause::bad_input, "\"{}\" is not SITE/NAME", name);
  if (target.addresses.empty()) target.sites = site;
  if (chosen_site(target).name != site) give_up(Cause::bad_input, "{}: --api names another site", name);
  name.erase(0, slash + 1);
  return true;
}

void locate_customer(Target& target, std::string& name, Intent intent) {
  if (!take_site(target, name) && is_fleet(target))
    target.sites = site_with(target, "customer", name, customer_path(name), intent);
}

void locate_node(Target& target, std::string& name, Intent intent) {
  if (!take_site(target, name) && is_fleet(target))
    target.sites = site_with(target, "node", name, node_path(name), intent);
}

}  // namespace perch::cli
