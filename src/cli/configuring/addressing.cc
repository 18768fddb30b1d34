// Which site each file of config is for. If two could be meant, nothing is sent to either.

#include <filesystem>
#include <set>

#include <fmt/ranges.h>

#include "cli/configuring/delivery.h"
#include "cli/output.h"
#include "cli/sites/fleet.h"

namespace perch::cli {
namespace {

using SitesByCustomer = std::multimap<std::string, std::string>;

SitesByCustomer sites_by_customer(const Target& target, const ConfigFile& file) {
  const Answers answers = get_each(target, "/v1/identities");
  if (!answers.missing.empty()) {
    give_up(Cause::refused, "cannot tell which site {} is for, and nothing was changed; say it with --site{}",
            file.name, answers.excuses());
  }
  SitesByCustomer sites;
  for (const auto& [site, identities] : answers.given) {
    for (const Json& customer : identities.at("customers")) sites.emplace(customer.at("name"), site);
  }
  return sites;
}

std::string site_of_customers(const SitesByCustomer& sites, const ConfigFile& file) {
  std::set<std::string> found;
  for (const config::Customer& customer : file.document.customers) {
    if (const size_t count = sites.count(customer.name); count != 1) {
      file.refuse(0, fmt::format("{} has a customer {}; say with --site which site this is for",
                                 count == 0 ? "no site" : "more than one site", customer.name));
    }
    found.insert(sites.find(customer.name)->second);
  }
  if (found.size() != 1) file.refuse(0, "a file is for one site; give -f for each, or say which with --site");
  return *found.begin();
}

// For each folder, the sites that are named by the files in and below it.
using SitesByFolder = std::map<std::filesystem::path, std::set<std::string>>;

// The nearest first.
std::vector<std::filesystem::path> folders_around(const ConfigFile& file) {
  std::vector<std::filesystem::path> folders;
  for (auto path = std::filesystem::absolute(file.name).lexically_normal(); path.has_relative_path();)
    folders.push_back(path = path.parent_path());
  return folders;
}

SitesByFolder sites_by_folder(const std::vector<ConfigFile>& files) {
  SitesByFolder named;
  for (const ConfigFile& file : files) {
    if (!file.document.site) continue;
    for (const auto& folder : folders_around(file)) named[folder].insert(file.document.site->name);
  }
  return named;
}

std::set<std::string> sites_named_near(const ConfigFile& file, const SitesByFolder& named) {
  for (const auto& folder : folders_around(file)) {
    if (const auto found = named.find(folder); found != named.end()) return found->second;
  }
  return {};
}

// Where its circuits end: at their switches, or if they list none, in their VNIs.
std::set<Json> ends_of(const Json& customer) {
  std::set<Json> ends;
  for (const Json& circuit : customer.value("circuits", Json::array())) {
    const Json switches = circuit.value("switches", Json::array());
    ends.insert(switches.begin(), switches.end());
    if (switches.empty()) ends.insert(circuit.at("vni"));
  }
  return ends;
}

// Where the circuits of a site's customers end now. For many files, one large read is quicker than many
// small.
class StoredEnds {
 public:
  StoredEnds(Client client, size_t files) : client_(std::move(client)), reads_all_(files > kMostSmallReads) {}

  const std::set<Json>& of(const std::string& name) {
    if (std::exchange(reads_all_, false)) {
      for (const Json& customer : client_.get("/v1/config").value("customers", Json::array()))
        ends_[customer.at("name")] = ends_of(customer);
    }
    if (!ends_.contains(name)) ends_[name] = ends_of(client_.get(customer_path(name)).at("config"));
    return ends_.at(name);
  }

 private:
  static constexpr size_t kMostSmallReads = 50;

  Client client_;
  bool reads_all_;
  std::map<std::string, std::set<Json>> ends_;
};

// The offices of one VPN have one name in all sites, so the name alone does not tell a change of this office
// from a new one elsewhere.
bool stays_in_place(const ConfigFile& file, StoredEnds& stored) {
  const Json document = config::to_json(file.document);
  return std::ranges::any_of(document.at("customers"), [&](const Json& customer) {
    const std::set<Json>& before = stored.of(text_at(customer, "name"));
    const std::set<Json> after = ends_of(customer);
    return (before.empty() && after.empty()) ||
           std::ranges::any_of(after, [&](const Json& end) { return before.contains(end); });
  });
}

// For a file that names no site, and whose customers are all in `site`.
void require_no_other_meaning(const ConfigFile& file, const std::string& site, StoredEnds& stored,
                              const std::set<std::string>& near, bool prunes) {
  const auto refuse = [&](const std::string& doubt) {
    file.refuse(0, fmt::format("{} has a customer {}, but {}; say with --site which site this is for", site,
                               file.document.customers.front().name, doubt));
  };
  if (!near.empty() && !near.contains(site))
    refuse(fmt::format("the files that come with this one are for {}", fmt::join(near, ", ")));
  if (near.empty() && prunes) refuse("no file names the site that is to be pruned");
  if (!stays_in_place(file, stored)) refuse("on none of these switches");
}

// Empty if it has no config.
std::string stored_name(Client& client) {
  try {
    return text_at(client.get("/v1/site"), "config/name");
  } catch (const Failure& failure) {
    if (failure.code != "not_found" && failure.code != "conflict") throw;
    return "";
  }
}

// A site that has a config refuses another's backup. A blank one cannot, and would delete its running
// customers.
void check_that_backup_is_the_sites(const Arguments& arguments, Delivery& delivery) {
  const config::Document& document = delivery.file.document;
  const security::SiteContext& site = delivery.client.site();
  if (!document.backup || !document.site || document.site->name == site.name || site.ca.empty() ||
      !arguments.api.sites.empty())
    return;
  // The two names need not be the same.
  const Json nodes = delivery.client.get("/v1/nodes").at("nodes");
  for (const config::IoNode& listed : document.backup->io_nodes) {
    const auto is_it = [&](const Json& node) {
      return text_at(node, "address") == to_string(listed.address);
    };
    if (std::ranges::any_of(nodes, is_it)) return;
  }
  if (!stored_name(delivery.client).empty()) return;
  give_up(Cause::bad_input,
          "{0} is a backup of site {1}, and nothing was changed; if it is meant for {2}, give --site {2}",
          delivery.file.name, document.site->name, site.name);
}

// The site would take another's config for a change of its own name.
void check_that_config_is_the_sites(const Target& target, Delivery& delivery) {
  const config::Document& document = delivery.file.document;
  const security::SiteContext& site = delivery.client.site();
  if (document.backup || !document.site || document.site->name == site.name || site.ca.empty()) return;
  const std::string& name = document.site->name;
  const std::optional<Target> fleet = whole_fleet(target);
  const bool is_anothers =
      fleet && std::ranges::count(chosen_sites(*fleet), name, &security::SiteContext::name) != 0;
  if (!is_anothers && !target.sites.empty()) return;
  const std::string stored = stored_name(delivery.client);
  if (stored == name || (stored.empty() && !is_anothers)) return;
  give_up(Cause::bad_input, "{} is for site {}, not {}, and nothing was changed{}", delivery.file.name, name,
          site.name, is_anothers ? "" : fmt::format("; to rename this site, give --site {}", site.name));
}

std::vector<Delivery> address_in_fleet(const Arguments& arguments, std::vector<ConfigFile> files) {
  std::map<std::string, Client> clients;
  for (const security::SiteContext& site : chosen_sites(arguments.api)) clients.emplace(site.name, site);
  const SitesByFolder named = sites_by_folder(files);
  std::optional<SitesByCustomer> sites;
  std::map<std::string, StoredEnds> stored;
  std::vector<std::string> order;
  std::map<std::string, std::vector<ConfigFile>> by_site;
  for (ConfigFile& file : files) {
    if (!file.document.site && !sites) sites = sites_by_customer(arguments.api, file);
    const std::string site = file.document.site ? file.document.site->name : site_of_customers(*sites, file);
    if (!clients.contains(site))
      file.refuse(0, fmt::format("site {} is not among yours; say with --site where it is to go", site));
    if (!file.document.site) {
      StoredEnds& ends = stored.try_emplace(site, clients.at(site), files.size()).first->second;
      require_no_other_meaning(file, site, ends, sites_named_near(file, named), arguments.prune);
    }
    if (!by_site.contains(site)) order.push_back(site);
    by_site[site].push_back(std::move(file));
  }
  std::vector<Delivery> deliveries;
  for (const std::string& site : order)
    deliveries.push_back({join(std::move(by_site[site])), clients.at(site)});
  return deliveries;
}

}  // namespace

std::vector<Delivery> address(const Arguments& arguments, const std::vector<std::string>& paths) {
  std::vector<ConfigFile> files = read_configs(paths);
  // A generator that fails tends to leave an empty list, which the site cannot see among the others.
  for (const ConfigFile& file : files) {
    if (arguments.prune && files.size() > 1 && !file.document.site && file.document.customers.empty())
      file.refuse(0,
                  "has no customers, so pruning would delete any that it had; if that is meant, remove it");
  }
  if (is_fleet(arguments.api)) return address_in_fleet(arguments, std::move(files));
  std::vector<Delivery> deliveries;
  deliveries.push_back({join(std::move(files)), Client(arguments.api)});
  check_that_backup_is_the_sites(arguments, deliveries.front());
  check_that_config_is_the_sites(arguments.api, deliveries.front());
  return deliveries;
}

}  // namespace perch::cli
