#include "routing/tenancy.h"

#include <algorithm>

#include "base/random.h"
#include "config/route_targets.h"

namespace perch::routing {
namespace {

// Hashes a target, and then a name by character, so that an importer can try each pattern that covers it. It
// need only tell apart what one route says. Sites of every release must compute it alike.
class SharingDigest {
 public:
  static constexpr char kEndOfName = '$';

  explicit SharingDigest(config::ExtendedCommunity target) : state_(mix(raw(target))) {}

  void add(char c) { state_ = mix(state_ + static_cast<uint8_t>(c)); }
  [[nodiscard]] uint64_t value() const { return state_ >> (64 - TenantMark::kDigestBits); }

 private:
  uint64_t state_;
};

uint64_t digest_of(config::ExtendedCommunity target, std::string_view pattern) {
  SharingDigest digest(target);
  for (const char c : pattern.substr(0, pattern.find('*'))) digest.add(c);
  if (!pattern.ends_with('*')) digest.add(SharingDigest::kEndOfName);
  return digest.value();
}

bool says(const TenantMark& mark, bool TenantMark::Sharing::*how, uint64_t digest) {
  return std::ranges::any_of(mark.sharings,
                             [&](const auto& sharing) { return sharing.digest == digest && sharing.*how; });
}

bool names_partner(const TenantMark& mark, config::ExtendedCommunity target, std::string_view tenant) {
  SharingDigest digest(target);
  const auto is_named = [&] { return says(mark, &TenantMark::Sharing::with_partners, digest.value()); };
  if (is_named()) return true;
  for (const char c : tenant) {
    digest.add(c);
    if (is_named()) return true;
  }
  digest.add(SharingDigest::kEndOfName);
  return is_named();
}

const config::SharedTarget* find_shared(const Tenancy& tenancy, config::ExtendedCommunity target) {
  const auto found = std::ranges::find(tenancy.shared_targets, target, &config::SharedTarget::target);
  return found == tenancy.shared_targets.end() ? nullptr : &*found;
}

}  // namespace

Tenancy Tenancy::of(const config::Customer& customer) {
  Tenancy tenancy{customer.tenant_or_name(), customer.vpn.shared_targets};
  if (customer.vpn.extranet_targets) tenancy.extranet_targets = *customer.vpn.extranet_targets;
  std::ranges::sort(tenancy.extranet_targets);
  return tenancy;
}

std::vector<TenantMark::Sharing> Tenancy::sharings_of(std::span<const config::ExtendedCommunity> communities,
                                                      const config::BackboneFilter& filter) const {
  std::vector<TenantMark::Sharing> sharings;
  // The controllers take no new config that has any. For a stored one the importer's own list decides.
  const auto unnamed = config::targets_with_unnamed_partners(communities, shared_targets, extranet_targets,
                                                             config::room_for_partners(filter, tenant));
  for (const config::ExtendedCommunity target : communities) {
    const config::SharedTarget* shared = find_shared(*this, target);
    const bool with_anybody = shared != nullptr && (std::ranges::count(unnamed, target) > 0 ||
                                                    std::ranges::count(shared->with, "*") > 0);
    const bool as_extranet = std::ranges::binary_search(extranet_targets, target);
    if (with_anybody || as_extranet) sharings.push_back({digest_of(target, "*"), with_anybody, as_extranet});
    if (shared == nullptr || with_anybody) continue;
    for (const std::string& pattern : shared->with)
      sharings.push_back({.digest = digest_of(target, pattern), .with_partners = true});
  }
  return sharings;
}

bool Tenancy::admits(const TenantMark& mark, config::ExtendedCommunity target) const {
  if (mark.tenant.empty() || mark.tenant == tenant || mark.tenant == TenantMark::kAnyTenant) return true;
  if (std::ranges::binary_search(extranet_targets, target) &&
      says(mark, &TenantMark::Sharing::as_extranet, digest_of(target, "*")))
    return true;
  const config::SharedTarget* ours = find_shared(*this, target);
  return ours != nullptr && config::names_customer(ours->with, mark.tenant) &&
         names_partner(mark, target, tenant);
}

}  // namespace perch::routing
