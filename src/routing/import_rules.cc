#include "routing/import_rules.h"

#include "config/asbrs.h"
#include "config/internet.h"

namespace perch::routing {
namespace {

// Whether a sandbox has announced it on account of its `internet`.
bool is_public(const Via& via) {
  const std::string& tenant = via.tenant_mark->tenant;
  if (!via.is_sandbox || !(tenant.empty() || tenant == TenantMark::kAnyTenant)) return false;
  const Ipv4Address pe = via.next_hop.address.v4();
  const config::RouteDistinguisher usual = config::public_rd({.address = pe});
  return via.rd == usual || via.rd == config::public_rd({.address = pe, .rd = usual});
}

bool admits_any(const Tenancy& tenancy, std::span<const ExtendedCommunity> targets,
                std::span<const ExtendedCommunity> carried, const TenantMark& mark) {
  return std::ranges::any_of(targets, [&](ExtendedCommunity target) {
    return std::ranges::find(carried, target) != carried.end() && tenancy.admits(mark, target);
  });
}

}  // namespace

// A route with our mark has left this very table, and could only displace the one that it echoes. But an
// aggregate may have the mark from one of its parts.
bool ImportRules::is_loop(const Attributes& attributes) const {
  const bool is_marked = loop_mark.community && attributes.has(*loop_mark.community);
  if (is_marked && (allowas_in == 0 || !attributes.aggregator)) return true;
  return std::ranges::any_of(own_asns, [&](Asn asn) { return attributes.as_path.count(asn) > allowas_in; });
}

bool ImportRules::imports(std::span<const ExtendedCommunity> carried, const TenantMark& mark) const {
  return !targets || admits_any(*tenancy, *targets, carried, mark);
}

bool ImportRules::discards(const Via& via, const Attributes& attributes) const {
  if (!shed_next_hops.empty() && via.next_hop.address.family == Family::ipv4 &&
      std::ranges::binary_search(shed_next_hops, via.next_hop.address.v4()))
    return true;
  // A packet for an ASBR leaves under the label alone, so only that ASBR's own word may lead there.
  const auto asbr = std::ranges::find_if(
      asbrs, [&](const AsbrImports& each) { return IpAddress::from(each.address) == via.next_hop.address; });
  if (asbr != asbrs.end()) {
    return via.rd != config::rd_by_way_of(asbr->address, via.rd) ||
           !admits_any(*tenancy, asbr->targets, attributes.extended_communities, *via.tenant_mark);
  }
  if (config::is_from_asbr(via.rd)) return true;
  if (public_routes.only_from_internet && !via.next_hop.is_internet && is_public(via)) return true;
  return (loop_mark.discards && is_loop(attributes)) ||
         !imports(attributes.extended_communities, *via.tenant_mark);
}

}  // namespace perch::routing
