#include "cli/configuring/extranets.h"

#include "config/text.h"

namespace perch::cli {
namespace {

using Targets = std::set<std::string>;
using TargetsByCustomer = std::map<std::string, Targets>;

// The list under `key` of each customer of a site.
TargetsByCustomer lists_in(const Json& identities, const char* key) {
  TargetsByCustomer lists;
  for (const Json& customer : identities.at("customers"))
    lists[customer.at("name")] = customer.value(key, Targets());
  return lists;
}

// Takes the customers that it has amended out of `joining`.
void amend(ConfigFile& file, TargetsByCustomer stored, TargetsByCustomer& joining) {
  for (config::Customer& customer : file.document.customers) {
    auto entry = joining.extract(customer.name);
    if (entry.empty()) continue;
    auto& listed = customer.vpn.extranet_targets;
    if (!listed && !file.document.backup) entry.mapped().merge(stored[customer.name]);
    if (!listed) listed.emplace();
    for (const std::string& text : entry.mapped()) {
      if (const auto target = config::parse_extended_community(text)) listed->push_back(*target);
    }
    file.is_amended = true;
  }
}

// A file that holds these customers as they are stored.
ConfigFile fetch(Client& client, const TargetsByCustomer& customers) {
  Json stored{{"based_on", 0}};
  for (const auto& [name, targets] : customers) {
    const Json customer = client.get(customer_path(name));
    stored["based_on"] = std::max(stored["based_on"], customer.at("revision"));
    stored["customers"].push_back(customer.at("config"));
  }
  return parse_config("the config of " + client.site().name, stored.dump());
}

// Who is to list which targets, by site.
class Joiners {
 public:
  Joiners(const Identities& before, const std::vector<Delivery>& deliveries) {
    for (const auto& [file, client] : deliveries) {
      TargetsByCustomer stored = lists_in(before.at(client.site().name), "targets");
      for (const config::Customer& customer : file.document.customers) {
        const bool is_explicit = customer.vpn.extranet_targets || file.document.backup;
        delivered_[{client.site().name, customer.name}] = {std::move(stored[customer.name]), is_explicit};
      }
    }
  }

  void add(const SharedTarget& shared, bool share_targets) {
    std::set<std::string> sites_in_extranet;
    std::set<std::string> tenants_in_extranet;
    bool is_delivered = false;
    for (const auto& [site, users] : shared.users) {
      for (const auto& [name, user] : users) {
        is_delivered |= delivered_.contains({site, name});
        if (!user.is_in_extranet) continue;
        sites_in_extranet.insert(site);
        tenants_in_extranet.insert(user.tenant);
      }
    }
    const bool all_join = share_targets && is_delivered && !shared.is_one_vpn();
    for (const auto& [site, users] : shared.users) {
      for (const auto& [name, user] : users) {
        const bool follows = takes_anew(site, name, shared.target) &&
                             (sites_in_extranet.contains(site) || tenants_in_extranet.contains(user.tenant));
        if (!user.is_in_extranet && (all_join || follows)) by_site[site][name].insert(shared.target);
      }
    }
  }

  std::map<std::string, TargetsByCustomer> by_site;

 private:
  struct Delivered {
    Targets stored_targets;
    bool lists_extranets = false;
  };

  [[nodiscard]] bool takes_anew(const std::string& site, const std::string& name,
                                const std::string& target) const {
    const auto found = delivered_.find({site, name});
    return found != delivered_.end() && !found->second.lists_extranets &&
           !found->second.stored_targets.contains(target);
  }

  std::map<std::pair<std::string, std::string>, Delivered> delivered_;  // by site and name
};

}  // namespace

std::vector<Delivery> join_extranets(const Target& fleet, bool share_targets, const Identities& before,
                                     const Identities& after, std::vector<Delivery>& deliveries) {
  Joiners joiners(before, deliveries);
  for (const SharedTarget& shared : find_shared_targets(after)) joiners.add(shared, share_targets);
  for (auto& [file, client] : deliveries) {
    const std::string& site = client.site().name;
    amend(file, lists_in(before.at(site), "extranet_targets"), joiners.by_site[site]);
  }
  std::vector<Delivery> others;
  for (auto& [site, joining] : joiners.by_site) {
    if (joining.empty()) continue;
    Target one = fleet;
    one.sites = site;
    Delivery& other = others.emplace_back(Delivery{{}, Client(one)});
    other.file = fetch(other.client, joining);
    amend(other.file, {}, joining);
  }
  return others;
}

}  // namespace perch::cli
