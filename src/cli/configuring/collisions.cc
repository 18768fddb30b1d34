#include "cli/configuring/collisions.h"

#include <fmt/ranges.h>

#include "cli/configuring/first_names.h"
#include "config/numbering.h"
#include "config/numbering_json.h"
#include "config/route_targets.h"
#include "config/text.h"

namespace perch::cli {
namespace {

constexpr size_t kMaxHoldersNamed = 6;
constexpr char kSecondNumbering[] = "second_numbering";  // only from with_held()

// What a site's controller hands out from.
struct Ranges {
  std::string site;
  uint8_t number = 0;
  config::Asn asn = 0;
  Prefix pool;
  std::set<std::string> internet_targets;
  std::set<std::string> borders;  // their addresses, which stay if the pool moves
};

std::vector<Ranges> ranges_of(const Identities& fleet) {
  std::vector<Ranges> all;
  for (const auto& [site, identities] : fleet) {
    for (const char* key : {"numbering", kSecondNumbering}) {
      if (!identities.contains(key)) continue;
      const Json& numbering = identities.at(key);
      const auto pool = Prefix::parse(numbering.at("sandbox_addresses").get<std::string>());
      if (!pool) give_up(Cause::failed, "{} gives no prefix as its sandbox_addresses", site);
      all.push_back({site, numbering.at("number"), numbering.at("asn"), *pool,
                     numbering.value("internet_targets", std::set<std::string>()),
                     numbering.value("borders", std::set<std::string>())});
    }
  }
  return all;
}

const Json& customers_in(const Json& identities) {
  static const Json none = Json::array();
  const auto found = identities.find("customers");
  return found != identities.end() && found->is_array() ? *found : none;
}

bool overlap(const Prefix& a, const Prefix& b) { return a.contains(b.address) || b.contains(a.address); }

void compare_sites(const Ranges& a, const Ranges& b, std::set<std::string>& found) {
  if (a.number == b.number)
    found.insert(fmt::format("{} and {} both have the number {}", a.site, b.site, a.number));
  if (overlap(a.pool, b.pool))
    found.insert(
        fmt::format("the sandbox_addresses of {} ({}) and {} ({}) overlap", a.site, a.pool, b.site, b.pool));
  for (const std::string& border : a.borders) {
    if (b.borders.contains(border))
      found.insert(fmt::format("{} and {} both have a border at {}; change borders.addresses", a.site, b.site,
                               border));
  }
}

void find_trespassing_borders(const Ranges& own, const Ranges& other, std::set<std::string>& found) {
  if (own.site == other.site || overlap(own.pool, other.pool)) return;
  for (const std::string& border : own.borders) {
    const auto address = IpAddress::parse(border);
    if (address && other.pool.contains(*address) && !other.borders.contains(border))
      found.insert(fmt::format("{}, of the borders.addresses of {}, is one that {} hands out", border,
                               own.site, other.site));
  }
}

// Where the two sites' ranges overlap, that is said once, and not for each customer.
void find_trespasses(const Ranges& own, const Json& customer, const std::vector<Ranges>& all,
                     std::set<std::string>& found) {
  const auto address = IpAddress::parse(customer.value("address", ""));
  const auto rd = config::parse_route_distinguisher(customer.value("rd", ""));
  for (const Ranges& other : all) {
    if (other.site == own.site) continue;
    const auto note = [&](const char* key) {
      found.insert(fmt::format("the {} of {}/{}, {}, is one that {} hands out", key, own.site,
                               customer.value("name", ""), customer.value(key, ""), other.site));
    };
    if (address && other.pool.contains(*address) && !overlap(own.pool, other.pool)) note("address");
    if (other.borders.contains(customer.value("address", "")))
      found.insert(fmt::format("{}/{} and a border of {} both have the address {}", own.site,
                               customer.value("name", ""), other.site, customer.value("address", "")));
    if (rd && issuer_of(*rd, other.asn) == other.number && own.number != other.number) note("rd");
    for (const std::string target : customer.value("targets", Json::array())) {
      if (other.internet_targets.contains(target))
        found.insert(fmt::format("{}/{} uses {}, one of the internet_targets of {}", own.site,
                                 customer.value("name", ""), target, other.site));
    }
  }
}

void find_twins(const Identities& fleet, const char* key, std::set<std::string>& found) {
  std::unordered_map<std::string, std::pair<const std::string*, const Json*>> first;
  for (const auto& [site, identities] : fleet) {
    for (const Json& customer : customers_in(identities)) {
      if (!customer.contains(key)) continue;
      const auto& [value, holder] = *first.try_emplace(customer.at(key), &site, &customer).first;
      if (*holder.first == site) continue;
      found.insert(fmt::format("{}/{} and {}/{} both have the {} {}", *holder.first,
                               holder.second->value("name", ""), site, customer.value("name", ""), key,
                               value));
    }
  }
}

// Only what is written out.
Json identity_in(const config::Customer& customer) {
  const config::Identity& identity = customer.identity;
  Json view{{"name", customer.name}};
  if (identity.address) view["address"] = to_string(*identity.address);
  if (identity.mac) view["mac"] = to_string(*identity.mac);
  if (identity.rd) view["rd"] = config::to_string(*identity.rd);
  std::set<std::string> targets;
  for (const auto& use : config::targets_used_by(customer)) targets.insert(config::to_string(use.target));
  if (!targets.empty()) view["targets"] = targets;
  for (const Prefix& prefix : customer.public_prefixes) view["public_prefixes"].push_back(to_string(prefix));
  return view;
}

// With whom a customer that a file changes would share its targets.
void overlay_sharing(Json& view, const config::Customer& customer) {
  view["tenant"] = customer.tenant_or_name();
  view["shared_with"] = Json::object();
  for (const auto& [target, with] : customer.vpn.shared_targets)
    view["shared_with"][config::to_string(target)] = with;
  if (!customer.vpn.extranet_targets) return;
  view["extranet_targets"] = Json::array();
  for (const auto target : *customer.vpn.extranet_targets)
    view["extranet_targets"].push_back(config::to_string(target));
}

// Borders whose addresses a file leaves out keep those that they have, while the core subnet holds them.
Json numbering_after(const config::Site& site, const Json& stored) {
  Json numbering = config::numbering_json(site);
  if (numbering.contains("borders") || !(site.borders || config::has_borders_by_default(site)))
    return numbering;
  const auto borders = stored.value("borders", std::vector<std::string>());
  const auto is_on_core = [&](const std::string& text) {
    const auto address = IpAddress::parse(text);
    return address && site.core.subnet.contains(*address);
  };
  if (!borders.empty() && std::ranges::all_of(borders, is_on_core)) numbering["borders"] = borders;
  return numbering;
}

bool are_partners(const SharedTarget& shared, const std::string& one, const std::string& other) {
  for (const auto& [name, user] : shared.users.at(one)) {
    for (const auto& [others_name, partner] : shared.users.at(other)) {
      // Once a tenant is renamed, one that still has its first name may be a stranger.
      if (user.tenant == partner.tenant && user.present_name == partner.present_name) return true;
      if (config::names_customer(user.with, partner.tenant) &&
          config::names_customer(partner.with, user.tenant))
        return true;
    }
  }
  return false;
}

}  // namespace

void find_public_overlaps(const Identities& fleet, std::set<std::string>& found) {
  struct Claim {
    Prefix prefix;
    std::string site;
    std::string tenant;
    std::string customer;
  };
  std::vector<Claim> claims;
  for (const auto& [site, identities] : fleet) {
    for (const Json& customer : customers_in(identities)) {
      const std::string name = customer.value("name", "");
      for (const std::string text : customer.value("public_prefixes", Json::array())) {
        if (const auto prefix = Prefix::parse(text))
          claims.push_back({*prefix, site, customer.value("tenant", name), fmt::format("{}/{}", site, name)});
      }
    }
  }
  // In this order a prefix is followed by all that it covers.
  std::ranges::stable_sort(claims, {}, &Claim::prefix);
  for (auto outer = claims.begin(); outer != claims.end(); ++outer) {
    for (auto inner = outer + 1; inner != claims.end() && outer->prefix.contains(inner->prefix); ++inner) {
      if (inner->tenant != outer->tenant && inner->site != outer->site)
        found.insert(fmt::format("the public_prefixes of {} ({}) and {} ({}) overlap", outer->customer,
                                 outer->prefix, inner->customer, inner->prefix));
    }
  }
}

std::set<std::string> find_collisions(const Identities& fleet) {
  std::set<std::string> found;
  const std::vector<Ranges> all = ranges_of(fleet);
  for (const Ranges& own : all) {
    for (const Ranges& other : all) {
      if (own.site < other.site) compare_sites(own, other, found);
      find_trespassing_borders(own, other, found);
    }
    for (const Json& customer : customers_in(fleet.at(own.site))) find_trespasses(own, customer, all, found);
  }
  for (const char* key : {"address", "mac", "rd"}) find_twins(fleet, key, found);
  find_public_overlaps(fleet, found);
  find_namesakes(fleet, found);
  return found;
}

bool SharedTarget::has_partner_of(const std::string& site) const {
  const auto lists_extranet = [&](const std::string& each) {
    return std::ranges::any_of(users.at(each), [](const auto& user) { return user.second.lists_extranet; });
  };
  return std::ranges::any_of(users, [&](const auto& other) {
    return other.first != site &&
           (are_partners(*this, site, other.first) || (lists_extranet(site) && lists_extranet(other.first)));
  });
}

bool SharedTarget::is_one_vpn() const {
  std::vector<std::string> joined{users.begin()->first};
  for (size_t i = 0; i < joined.size(); ++i) {
    for (const auto& [site, of_site] : users) {
      if (std::ranges::count(joined, site) == 0 && are_partners(*this, joined[i], site))
        joined.push_back(site);
    }
  }
  return joined.size() == users.size();
}

std::map<std::string, std::set<std::string>> SharedTarget::names_by_site() const {
  std::map<std::string, std::set<std::string>> names;
  for (const auto& [site, of_site] : users) {
    for (const auto& [name, user] : of_site) names[site].insert(name);
  }
  return names;
}

std::string SharedTarget::holders() const {
  std::vector<std::string> names;
  for (const auto& [site, of_site] : names_by_site()) {
    for (const std::string& name : of_site) names.push_back(site + "/" + name);
  }
  const size_t more = names.size() - std::min(names.size(), kMaxHoldersNamed);
  names.resize(names.size() - more);
  return fmt::format("{}{}", fmt::join(names, " "), more == 0 ? "" : fmt::format(" and {} more", more));
}

std::vector<SharedTarget> find_shared_targets(const Identities& fleet) {
  std::map<std::string, SharedTarget> all;
  for (const auto& [site, identities] : fleet) {
    const config::TenantNames names = names_in(identities);
    for (const Json& customer : customers_in(identities)) {
      const std::string name = customer.value("name", "");
      const Json shared_with = customer.value("shared_with", Json::object());
      const auto extranets = customer.value("extranet_targets", std::set<std::string>());
      for (const std::string target : customer.value("targets", Json::array())) {
        SharedTarget& entry = all.try_emplace(target, SharedTarget{target}).first->second;
        entry.users[site].try_emplace(
            name, SharedTarget::User{
                      .tenant = customer.value("tenant", name),
                      .present_name = names.present(customer.value("tenant", name)),
                      .with = shared_with.value(target, std::vector<std::string>()),
                      .is_in_extranet = extranets.contains(target) || !identities.contains("has_tenants"),
                      .lists_extranet = extranets.contains(target)});
      }
    }
  }
  std::vector<SharedTarget> shared;
  for (auto& [target, entry] : all) {
    if (entry.users.size() > 1) shared.push_back(std::move(entry));
  }
  return shared;
}

Identities with_held(Identities fleet) {
  for (auto& [site, identities] : fleet) {
    if (identities.contains("held_numbering")) identities[kSecondNumbering] = identities.at("held_numbering");
    for (Json& former : identities.value("held", Json::array()))
      identities["customers"].push_back(std::move(former));
  }
  return fleet;
}

void overlay(Json& identities, const config::Document& document) {
  if (document.site)
    identities["numbering"] = numbering_after(*document.site, identities.value("numbering", Json::object()));
  Json& customers = identities["customers"];
  std::map<std::string, size_t> places;
  for (size_t i = 0; i < customers.size(); ++i) places[customers[i].at("name")] = i;
  for (const config::Customer& customer : document.customers) {
    const Json written = identity_in(customer);
    if (const auto place = places.find(customer.name); place != places.end()) {
      Json& view = customers[place->second];
      const Json stored = view;
      const bool is_new = view.value("tenant", customer.name) != customer.tenant_or_name();
      if (is_new) view = written;
      view.erase("public_prefixes");
      view.update(written);
      if (view != stored || is_new || view.contains("public_prefixes")) overlay_sharing(view, customer);
    } else if (written.size() > 1) {
      overlay_sharing(customers.emplace_back(written), customer);
    }
  }
}

}  // namespace perch::cli
