// The part of Catalog that makes and deletes the borders' sandboxes, in the revision that changes the site.
// They follow from the site's config alone, so no document, diff or history names them.

#include "config/internet.h"
#include "config/route_targets.h"
#include "config/secrets.h"
#include "config/text.h"
#include "config/validate.h"
#include "controller/catalog/catalog.h"
#include "security/token.h"

namespace perch::controller {
namespace {

bool overlap(const Prefix& one, const Prefix& other) { return one.contains(other) || other.contains(one); }

// Further pairs get the highest addresses of the pool that are not `taken`.
bool complete_borders(config::Borders& borders, const config::Core& core, const config::Site* stored,
                      std::set<Ipv4Address> taken) {
  if (borders.client_password.empty()) borders.client_password = security::new_token();
  if (borders.pairs == 1) borders.pairs.reset();
  std::vector<Ipv4Address>& addresses = borders.addresses;
  const auto is_on_core = [&](Ipv4Address each) { return core.subnet.contains(IpAddress::from(each)); };
  if (stored && stored->borders && std::ranges::all_of(stored->borders->addresses, is_on_core)) {
    const std::vector<Ipv4Address>& kept = stored->borders->addresses;
    while (addresses.size() < std::min(kept.size(), borders.count()))
      addresses.push_back(kept[addresses.size()]);
  }
  if (addresses.empty()) addresses = config::default_border_addresses(core);
  taken.insert(addresses.begin(), addresses.end());
  for (Ipv4Address next = config::default_border_addresses(core).front(); addresses.size() < borders.count();
       next.value -= 2) {
    if (next.value <= core.sandbox_addresses.network().address.v4().value) return false;
    if (const Ipv4Address second{next.value + 1}; !taken.contains(next) && !taken.contains(second))
      addresses.insert(addresses.end(), {next, second});
  }
  return true;
}

std::set<Ipv4Address> addresses_of_customers(const Cell& cell, const config::Document& document) {
  std::set<Ipv4Address> addresses;
  const auto add = [&](const config::Customer& each) {
    addresses.insert(each.identity.address.value_or(Ipv4Address{}));
  };
  for (const auto& [name, id] : cell.ids) add(cell.customers.at(id).config());
  std::ranges::for_each(document.customers, add);
  return addresses;
}

// A pair that was added after the backup may have customers, who would lose their routes with it. So the
// restored site has it as it runs, and it is removed like any other once they have left.
void keep_running_pairs(config::Site& site, const config::Document& backup, const Cell& cell) {
  if (!site.borders || backup.backup->border_ids.size() != site.borders->count()) return;
  Claims claims;
  std::set<CustomerId> ids;
  for (const config::Customer& customer : backup.customers) claims.add(customer);
  for (config::Site wider = site;; site = wider) {
    config::Borders& borders = wider.borders.value();
    const size_t first = borders.count();
    borders.pairs = borders.pair_count() + 1;
    for (size_t index = first; index < borders.count(); ++index) {
      const auto running = cell.reported_borders.find(index);
      if (running == cell.reported_borders.end()) return;
      const auto& [id, identity] = running->second;
      const config::Customer border{.name = config::Borders::name_at(index), .identity = identity};
      if (raw(id) <= backup.backup->last_id || !ids.insert(id).second || claims.check(border, site)) return;
      claims.add(border);
      borders.addresses.push_back(identity.address.value());
    }
    if (config::validate(wider)) return;
  }
}

// Whether a later sandbox runs in the place of the backup's border. Its clients would lose their routes with
// it.
bool was_made_anew(size_t index, const config::Site& site, const config::Document& backup, const Cell& cell) {
  const auto running = cell.reported_borders.find(index);
  if (running == cell.reported_borders.end()) return false;
  const auto& [id, identity] = running->second;
  if (raw(id) <= backup.backup->last_id || identity.address != site.borders->addresses.at(index))
    return false;
  Claims claims;
  for (const config::Customer& customer : backup.customers) claims.add(customer);
  for (const auto& [place, other] : cell.reported_borders) {
    if (place == index) continue;
    if (other.id == id) return false;
    claims.add({.name = config::Borders::name_at(place), .identity = other.identity});
  }
  return !claims.check({.name = config::Borders::name_at(index), .identity = identity}, site);
}

// The customers of a site, as far as Internet access concerns them.
class InternetUsers {
 public:
  explicit InternetUsers(const config::Site& site)
      : targets_(site.borders ? site.borders->internet_targets : std::nullopt), core_(site.core.subnet) {}

  std::optional<config::Problem> add(const config::Customer& customer) {
    if (!targets_) {
      if (customer.internet == config::Internet::none) return std::nullopt;
      return config::Problem{"internet", "needs site.borders.internet_targets"};
    }
    for (const config::SharedTarget& use : config::targets_used_by(customer)) {
      if (use.target == targets_->table || use.target == targets_->defaults ||
          use.target == targets_->customers) {
        return config::Problem{"vpn",
                               fmt::format("{} is one of the site's internet_targets; set `internet` instead",
                                           config::to_string(use.target))};
      }
    }
    for (size_t index = 0; index < customer.public_prefixes.size(); ++index) {
      const Prefix& prefix = customer.public_prefixes[index];
      if (const auto conflict = conflict_of(prefix, customer.tenant_or_name())) {
        return config::Problem{fmt::format("public_prefixes[{}]", index),
                               fmt::format("{} overlaps {}", prefix, *conflict)};
      }
      holders_.emplace(std::pair(prefix.address, prefix.length), &customer);
    }
    return std::nullopt;
  }

 private:
  [[nodiscard]] std::optional<std::string> conflict_of(const Prefix& prefix,
                                                       const std::string& tenant) const {
    if (overlap(prefix, core_)) return fmt::format("the core subnet {}", core_);
    for (const Prefix& space : config::private_space()) {
      if (overlap(prefix, space)) return fmt::format("{}, which is not routed on the Internet", space);
    }
    if (const config::Customer* other = stranger_at(prefix, tenant))
      return fmt::format("a prefix of customer {}, which is of another tenant", other->name);
    return std::nullopt;
  }

  [[nodiscard]] const config::Customer* stranger_at(const Prefix& prefix, const std::string& tenant) const {
    for (uint8_t length = 0; length < prefix.length; ++length) {
      const auto around = holders_.find({Prefix{prefix.address, length}.network().address, length});
      if (around != holders_.end() && around->second->tenant_or_name() != tenant) return around->second;
    }
    for (auto within = holders_.lower_bound({prefix.address, prefix.length});
         within != holders_.end() && prefix.contains(within->first.first); ++within) {
      if (within->second->tenant_or_name() != tenant) return within->second;
    }
    return nullptr;
  }

  std::optional<config::InternetTargets> targets_;
  Prefix core_;
  std::map<std::pair<IpAddress, uint8_t>, const config::Customer*> holders_;
};

}  // namespace

// A site from before there were borders may have given their addresses to customers.
bool Catalog::has_room_for_borders(const config::Document& document) const {
  if (cell_.site && cell_.site->borders) return true;
  const config::Core& core = document.site.value().core;
  const std::vector<Ipv4Address> addresses = config::default_border_addresses(core);
  std::set<std::string_view> names;
  const auto is_in_the_way = [&](const config::Customer& customer) {
    names.insert(customer.name);
    return std::ranges::count(addresses, customer.identity.address.value_or(Ipv4Address{})) != 0;
  };
  if (std::ranges::any_of(document.customers, is_in_the_way) ||
      std::ranges::any_of(cell_.customers,
                          [&](const auto& each) { return is_in_the_way(each.second.config()); }))
    return false;
  return names.size() < addresses.front().value - core.sandbox_addresses.address.v4().value;
}

Result<config::Site, config::Problem> Catalog::complete_site(const Edit& edit) const {
  config::Site site = edit.document->site.value();
  // A backup or a rollback brings back the site as it was stored.
  if (config::has_borders_by_default(site) && !edit.document->backup && has_room_for_borders(*edit.document))
    site.borders.emplace();
  if (auto problem = config::restore_secrets(site, cell_.site.get(), edit.document->backup.has_value()))
    return problem->under("site");
  if (site.borders && !complete_borders(*site.borders, site.core, cell_.site.get(),
                                        addresses_of_customers(cell_, *edit.document)))
    return config::Problem{"site.core.sandbox_addresses",
                           "has no room for more borders; set borders.addresses"};
  if (auto problem = config::validate(site)) return problem->under("site");
  if (edit.document->backup && cell_.is_blank()) keep_running_pairs(site, *edit.document, cell_);
  return site;
}

std::optional<config::Problem> Catalog::plan_borders(const Edit& edit, Plan& plan) const {
  if (!plan.changes_site) return std::nullopt;
  CustomerId last_id = last_id_before(*edit.document);
  for (const Change& change : plan.changes) last_id = std::max(last_id, change.id);
  const size_t wanted = plan.site && plan.site->borders ? plan.site->borders->count() : 0;
  for (size_t index = 0; index < std::max(wanted, cell_.border_ids.size()); ++index) {
    Customer* before = cell_.find(config::Borders::name_at(index));
    const bool is_wanted = index < wanted;
    // A sandbox's identity and core circuit never change, so for others a border is made anew.
    if (before &&
        (!is_wanted || plan.site->border_index_of(before->config().identity.address.value()) != index ||
         plan.site->number != cell_.site->number || plan.site->core.vni != cell_.site->core.vni))
      plan.deletions.push_back(std::exchange(before, nullptr));
    if (!is_wanted) continue;

    const config::BorderId border = config::kBorderIds[index % config::kBorderIds.size()];
    const auto pair = static_cast<config::PairNumber>(index / config::kBorderIds.size() + 1);
    const auto record = std::make_shared<CustomerRecord>(
        CustomerRecord{.revision = Revision{raw(revision_) + 1},
                       .config = config::border_sandbox(*plan.site->borders, border, pair)});
    Change change{.index = Change::kBorder, .before = before, .record = record};
    if (before) {
      change.id = before->id;
      record->config.identity = before->config().identity;
      if (record->config == before->config()) continue;
    } else if (plan.keeps_ids && !edit.document->backup->border_ids.empty()) {
      const std::vector<uint32_t>& ids = edit.document->backup->border_ids;
      const bool runs = index >= ids.size() || was_made_anew(index, *plan.site, *edit.document, cell_);
      change.id = runs ? cell_.reported_borders.at(index).id : CustomerId{ids[index]};
      if (runs) record->config.identity = cell_.reported_borders.at(index).identity;
    } else if (last_id < kMaxCustomerId) {
      change.id = last_id = CustomerId{raw(last_id) + 1};
    } else {
      return config::Problem{"site.borders", "the site has run out of customer ids"};
    }
    plan.changes.push_back(std::move(change));
  }
  return std::nullopt;
}

std::optional<config::Problem> Catalog::check_internet(const Plan& plan) const {
  InternetUsers users(*plan.site);
  const std::set<const Customer*> edited = plan.edited();
  bool concerns_others = plan.changes_site;
  for (const Change& change : plan.changes) concerns_others |= !change.record->config.public_prefixes.empty();
  for (auto entry = cell_.ids.begin(); concerns_others && entry != cell_.ids.end(); ++entry) {
    const Customer& customer = cell_.customers.at(entry->second);
    if (const auto problem = edited.contains(&customer) ? std::nullopt : users.add(customer.config()))
      return config::Problem{"site",
                             fmt::format("does not suit customer {}: {}", entry->first, to_string(*problem))};
  }
  for (const Change& change : plan.changes) {
    if (const auto problem = users.add(change.record->config)) return change.locate(*problem);
  }
  return std::nullopt;
}

}  // namespace perch::controller
