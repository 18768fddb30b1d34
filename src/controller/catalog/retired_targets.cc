#include "controller/catalog/retired_targets.h"

#include "config/text.h"

namespace perch::controller {
namespace {

constexpr uint32_t kKeyBit = 1U << 31;
static_assert(raw(kMaxCustomerId) < kKeyBit);

// Each is a record in etcd. A backup that is older than so many changes is of little use.
constexpr size_t kMostCustomers = 10'000;

// The targets that the edits bring closer to other vendors' PEs, and for whom.
std::multimap<config::ExtendedCommunity, const config::Customer*> new_external_uses(
    std::span<const CustomerEdit> edits, const config::Site* site, const config::Site* next) {
  std::multimap<config::ExtendedCommunity, const config::Customer*> uses;
  for (const auto& [before, after] : edits) {
    const Exposure exposure = exposure_of(*after, next);
    if (exposure == Exposure::none) continue;
    std::vector<config::SharedTarget> earlier;
    if (before != nullptr && exposure_of(*before, site) >= exposure)
      earlier = config::targets_used_by(*before);
    for (const config::SharedTarget& use : config::targets_used_by(*after)) {
      if (!std::ranges::binary_search(earlier, use.target, {}, &config::SharedTarget::target))
        uses.emplace(use.target, after);
    }
  }
  return uses;
}

// How far each tenant's customers expose each of its targets.
using Exposures = std::map<std::pair<std::string_view, config::ExtendedCommunity>, Exposure>;

Exposures exposures_in(const Cell& cell) {
  Exposures exposures;
  for (const auto& [name, id] : cell.ids) {
    const config::Customer& customer = cell.customers.at(id).config();
    for (const config::SharedTarget& use : config::targets_used_by(customer)) {
      Exposure& most = exposures[{customer.tenant_or_name(), use.target}];
      most = std::max(most, exposure_of(customer, cell.site.get()));
    }
  }
  return exposures;
}

}  // namespace

Exposure exposure_of(const config::Customer& customer, const config::Site* site) {
  if (site == nullptr) return Exposure::none;
  if (customer.vpn.external || !site->reflectors.empty()) return Exposure::both_ways;
  Exposure exposure = Exposure::none;
  if (!site->borders) return exposure;
  for (const config::BorderPeer& peer : site->borders->peers) {
    if (peer.role == config::PeerRole::reflector && peer.vpns == config::Vpns::all)
      return Exposure::both_ways;
    if (peer.role == config::PeerRole::reflector || peer.role == config::PeerRole::asbr)
      exposure = Exposure::imports;
  }
  return exposure;
}

bool RetiredTargets::is_key(CustomerId key) { return (raw(key) ^ kKeyBit) <= raw(kMaxCustomerId); }

config::Hold RetiredTargets::for_backup(CustomerId key, const VacatedRecord& record) {
  return {
      .id = raw(key) ^ kKeyBit, .name = record.customer, .retired = true, .tenures = record.retired_targets};
}

void RetiredTargets::add(CustomerId id, const std::string& customer,
                         const std::vector<config::Tenure>& tenures) {
  if (std::ranges::all_of(tenures, [](const config::Tenure& each) { return each.targets.empty(); })) return;
  const CustomerId key{raw(id) | kKeyBit};
  VacatedRecord& record = records_[key];
  record.customer = customer;
  for (const config::Tenure& tenure : tenures) {
    auto kept = std::ranges::find(record.retired_targets, tenure.tenant, &config::Tenure::tenant);
    if (kept == record.retired_targets.end()) kept = record.retired_targets.insert(kept, {tenure.tenant});
    for (const config::SharedTarget& use : tenure.targets) {
      std::erase_if(kept->targets, [&](const auto& earlier) { return earlier.target == use.target; });
      kept->targets.push_back(use);
    }
  }
  ledger_.put(keys::vacated(key), record);
  if (records_.size() <= kMostCustomers) return;
  const auto oldest = records_.begin()->first != key ? records_.begin() : std::next(records_.begin());
  ledger_.erase(keys::vacated(oldest->first));
  records_.erase(oldest);
}

std::optional<TargetConflict> RetiredTargets::check(std::span<const CustomerEdit> edits, const Cell& present,
                                                    const config::Site* next) const {
  const auto uses = new_external_uses(edits, present.site.get(), next);
  std::optional<Exposures> exposures;
  if (uses.empty()) return std::nullopt;
  for (const auto& [key, record] : records_) {
    for (const config::Tenure& tenure : record.retired_targets) {
      for (const config::SharedTarget& former : tenure.targets) {
        for (auto [use, end] = uses.equal_range(former.target); use != end; ++use) {
          const std::string& tenant = use->second->tenant_or_name();
          if (tenant == tenure.tenant || config::names_customer(former.with, tenant)) continue;
          // A tenant that still exposes the target so far may give it to more of its customers.
          if (!exposures) exposures = exposures_in(present);
          if ((*exposures)[{tenant, former.target}] >= exposure_of(*use->second, next)) continue;
          return {{use->second,
                   {"vpn", fmt::format(
                               "{} was customer {}'s, which a restore can bring back, and other vendors' PEs "
                               "know no tenants; give this VPN another target",
                               config::to_string(former.target), record.customer)}}};
        }
      }
    }
  }
  return std::nullopt;
}

}  // namespace perch::controller
