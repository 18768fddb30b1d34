#include "bgp/public_routes.h"

#include <fmt/format.h>

#include "bgp/attribute.h"
#include "bgp/render.h"
#include "bgp/sandbox_mark.h"
#include "bgp/tenant_mark.h"
#include "bgp/update_writer.h"

namespace perch::bgp {
namespace {

using config::ExtendedCommunity;

// Every gateway holds every customer's public routes, so the operator's config must bound their number. This
// allows 511 for each listed prefix: the /24s of a /16, or the hosts of a /24.
constexpr int kMostExtraBits = 8;
// Besides those. A victim may be any host of an IPv6 prefix, so length cannot bound these.
constexpr size_t kMostBlackholes = 100;

std::optional<config::InternetTargets> targets_of(const config::Router& config) {
  return config.site.borders ? config.site.borders->internet_targets : std::nullopt;
}

bool is_gateway(const config::Router& config) {
  return config.customer.internet == config::Internet::gateway;
}

std::span<const Prefix> exported_space(const config::Router& config) {
  static const std::array kEverything{Prefix{{Family::ipv4}}, Prefix{{Family::ipv6}}};
  if (!targets_of(config)) return {};
  return is_gateway(config) ? std::span<const Prefix>(kEverything) : config.customer.public_prefixes;
}

bool covers(std::span<const Prefix> space, const Prefix& prefix) {
  return std::ranges::any_of(space, [&](const Prefix& each) { return each.contains(prefix); });
}

bool is_short_enough(std::span<const Prefix> space, const Prefix& prefix) {
  return std::ranges::any_of(space, [&](const Prefix& each) {
    return prefix.length <= each.length + kMostExtraBits && each.contains(prefix);
  });
}

ExtendedCommunity target_for(const config::Router& config, bool is_default_route) {
  const config::InternetTargets targets = targets_of(config).value_or(config::InternetTargets{});
  if (!is_gateway(config)) return targets.customers;
  return is_default_route ? targets.defaults : targets.table;
}

bool is_blackholed_host(const Prefix& prefix, Bytes attributes) {
  if (prefix.length != address_bits(prefix.family())) return false;
  for (Reader list(find_attribute(attributes, AttributeType::communities)); !list.empty();) {
    if (list.u32() == raw(routing::kBlackhole)) return true;
  }
  return false;
}

enum class Standing : uint8_t { not_public, allowed, blackhole, too_long };

Standing standing_of(const config::Router& config, std::span<const Prefix> space, const Prefix& prefix,
                     Bytes attributes) {
  if (!covers(space, prefix)) return Standing::not_public;
  if (is_gateway(config) || is_short_enough(space, prefix)) return Standing::allowed;
  return is_blackholed_host(prefix, attributes) ? Standing::blackhole : Standing::too_long;
}

// With the targets in `communities` in place of the VPN's, and no tenant, as any may import them. A
// customer's gateways can be behind the operator's reflectors, so its public prefixes are external whether or
// not its VPN is.
Buffer retarget(const config::Router& config, Bytes attributes, std::vector<ExtendedCommunity> communities) {
  const Ipv4Address own = config.customer.identity.address.value_or(Ipv4Address{});
  Buffer result;
  for (Reader in(attributes); !in.empty();) {
    const Attribute attribute = read_attribute(in);
    if (attribute.type != AttributeType::extended_communities) {
      add_attribute(result, attribute.flags, attribute.type, attribute.value.size()).bytes(attribute.value);
      continue;
    }
    for (Reader list(attribute.value); !list.empty();) {
      const ExtendedCommunity each{list.u64()};
      if (is_route_target(each) || is_part_of_tenant_mark(each)) continue;
      communities.push_back(each == sandbox_mark(own) && !is_gateway(config) ? external_sandbox_mark(own)
                                                                             : each);
    }
    Writer value = add_attribute(result, attribute.type, communities.size() * sizeof(ExtendedCommunity));
    for (const ExtendedCommunity each : communities) value.u64(raw(each));
  }
  return result;
}

UpdateWriter public_writer(const config::Router& config, Family family, Buffer& out) {
  const config::Identity& identity = config.customer.identity;
  const config::Label label = identity.label.value_or(config::Label{});
  return {out,
          vpn(family),
          IpAddress::from(identity.address.value_or(Ipv4Address{})),
          {config::public_rd(identity), is_gateway(config) ? label : config::public_label(label)}};
}

// With the tenant's name, so that no stranger's sandbox would import it even by its target.
Buffer claim_attributes(const config::Customer& customer) {
  const std::string& tenant = customer.tenant_or_name();
  routing::Attributes attributes;
  attributes.local_pref = routing::kDefaultLocalPref;
  attributes.add(routing::kNoExport);
  attributes.add(config::kClaimTarget);
  attributes.add(external_sandbox_mark(customer.identity.address.value_or(Ipv4Address{})));
  attributes.add(holder_mark(tenant));
  add_tenant_mark({.tenant = tenant}, attributes);
  Buffer encoded;
  encode_attributes(encoded, attributes, /*four_byte_as=*/true);
  return encoded;
}

UpdateWriter claim_writer(const config::Identity& identity, Family family, Buffer& out) {
  return {out,
          vpn(family),
          IpAddress::from(identity.address.value_or(Ipv4Address{})),
          {config::claim_rd(identity), config::public_label(identity.label.value_or(config::Label{}))}};
}

}  // namespace

bool PublicRoutes::configure(const config::Router& before, const config::Router& after) {
  const std::span<const Prefix> space = exported_space(before);
  if (std::ranges::equal(space, exported_space(after)) && is_gateway(before) == is_gateway(after) &&
      (space.empty() || targets_of(before) == targets_of(after)))
    return false;
  has_left_its_vpn_ |= !is_gateway(before);
  for (const Prefix& prefix : space) {
    if (!covers(former_, prefix)) former_.push_back(prefix);
  }
  return true;
}

bool PublicRoutes::has_room_for_blackhole(const PublicRoutes& sibling) const {
  if (std::max(blackholes_.size(), sibling.blackholes_.size()) >= kMostBlackholes) return false;
  std::vector<Prefix> both = blackholes_;
  both.insert(both.end(), sibling.blackholes_.begin(), sibling.blackholes_.end());
  std::ranges::sort(both);
  return both.size() - std::ranges::unique(both).size() < kMostBlackholes;
}

bool PublicRoutes::admit_blackhole(const Prefix& host, const PublicRoutes& sibling) {
  // Behind one that waits, it waits for the same refresh.
  const bool has_room = std::ranges::count(sibling.blackholes_, host) != 0
                            ? blackholes_.size() < kMostBlackholes
                            : !has_withheld_blackhole_ && has_room_for_blackhole(sibling);
  has_withheld_blackhole_ |= !has_room;
  return has_room;
}

bool PublicRoutes::take_refresh_request(const PublicRoutes& sibling) {
  return has_withheld_blackhole_ && has_room_for_blackhole(sibling) &&
         std::exchange(has_withheld_blackhole_, false);
}

std::optional<ExtendedCommunity> PublicRoutes::due_presence(const config::Router& config) const {
  const auto targets = targets_of(config);
  if (!targets || exported_space(config).empty() || !whole_.empty()) return std::nullopt;
  return is_gateway(config) ? targets->defaults : targets->customers;
}

bool PublicRoutes::is_presence_outdated(const config::Router& config) const {
  return presence_ != due_presence(config);
}

void PublicRoutes::write_presence(const config::Router& config, routing::Rewrite rewrite, Buffer& out) {
  presence_ = due_presence(config);
  Buffer prefixes;
  Appender list(prefixes);
  routing::pack(list, config::presence_prefix());
  UpdateWriter writer = public_writer(config, Family::ipv4, out);
  if (!presence_) return writer.withdraw(prefixes);
  rewrite.backbone_filter = {};
  routing::Attributes attributes;
  const config::Set edit{.add_communities = {.standard = {routing::kNoExport}}};
  Buffer rendered;
  render(rewrite, {Family::ipv4, routing::Protocol::static_route, attributes, edit}, rendered);
  routing::Attributes marks{.extended_communities = {*presence_}};
  // A gateway of 0.2.0 must not import it, as its policy could remove NO_EXPORT and so send it upstream.
  if (!is_gateway(config)) add_tenant_mark({.tenant = routing::TenantMark::kAnyTenant}, marks);
  const auto& communities = marks.extended_communities;
  writer.announce(retarget(config, rendered, {communities.begin(), communities.end()}), prefixes);
}

void PublicRoutes::write_claims(const config::Router& config, bool has_withdrawn_former_routes, Buffer& out) {
  const config::Customer& customer = config.customer;
  const std::span<const Prefix> due = is_gateway(config) ? std::span<const Prefix>() : exported_space(config);
  if (due.empty() && claims_.empty()) return;
  for (const Prefix& prefix : due) {
    const bool is_new = std::ranges::count(claims_, prefix) == 0;
    if (!is_new && claimant_ == customer.tenant_or_name()) continue;
    if (is_new) claims_.push_back(prefix);
    claim_writer(customer.identity, prefix.family(), out)
        .announce(claim_attributes(customer), routing::packed({&prefix, 1}));
  }
  claimant_ = customer.tenant_or_name();
  if (!has_withdrawn_former_routes) return;
  std::erase_if(claims_, [&](const Prefix& prefix) {
    if (std::ranges::count(due, prefix) != 0) return false;
    claim_writer(customer.identity, prefix.family(), out).withdraw(routing::packed({&prefix, 1}));
    return true;
  });
}

void PublicRoutes::write(const config::Router& config, const routing::Batch& batch,
                         const PublicRoutes& sibling, Buffer& out) {
  const std::span<const Prefix> space = exported_space(config);
  if (space.empty() && former_.empty()) return;
  Buffer announced;
  Buffer default_route;
  Buffer withdrawn;
  batch.for_each_prefix([&](const Prefix& prefix) {
    const bool was_blackholed = std::erase(blackholes_, prefix) != 0;
    const Standing standing = standing_of(config, space, prefix, batch.attributes);
    const bool is_blackhole =
        standing == Standing::blackhole && (was_blackholed || admit_blackhole(prefix, sibling));
    if (is_blackhole) blackholes_.push_back(prefix);
    const bool is_exported = standing == Standing::allowed || is_blackhole;
    std::erase(whole_, prefix);
    if (is_exported && !batch.attributes.empty()) {
      if (std::ranges::count(space, prefix) != 0) whole_.push_back(prefix);
      Appender list(is_gateway(config) && prefix.length == 0 ? default_route : announced);
      routing::pack(list, prefix);
    } else if (is_exported || was_blackholed || covers(former_, prefix)) {
      Appender list(withdrawn);
      routing::pack(list, prefix);
    }
  });

  UpdateWriter writer = public_writer(config, batch.family, out);
  writer.withdraw(withdrawn);
  for (const Buffer* prefixes : {&announced, &default_route}) {
    if (prefixes->empty()) continue;
    const ExtendedCommunity target = target_for(config, prefixes == &default_route);
    writer.announce(retarget(config, batch.attributes, {target}), *prefixes);
  }
}

void PublicRoutes::explain(const config::Router& config, const Prefix& prefix, Advertisement& row) const {
  const std::span<const Prefix> space = exported_space(config);
  if (!row.attributes || !covers(space, prefix)) return;
  Buffer encoded;
  encode_attributes(encoded, *row.attributes, /*four_byte_as=*/true);
  const Standing standing = standing_of(config, space, prefix, encoded);
  if (standing == Standing::too_long) {
    row.reason += fmt::format("; not to the Internet, as it is over {} bits longer than its public prefix",
                              kMostExtraBits);
    return;
  }
  if (standing == Standing::blackhole && has_withheld_blackhole_ &&
      std::ranges::count(blackholes_, prefix) == 0) {
    row.reason +=
        fmt::format("; not to the Internet, which is sent {} blackhole routes at most", kMostBlackholes);
    return;
  }
  const Buffer sent = retarget(config, encoded, {target_for(config, prefix.length == 0)});
  auto& communities = row.public_copy.emplace(*row.attributes).extended_communities;
  communities.clear();
  for (Reader list(find_attribute(sent, AttributeType::extended_communities)); !list.empty();)
    communities.push_back(ExtendedCommunity{list.u64()});
}

}  // namespace perch::bgp
