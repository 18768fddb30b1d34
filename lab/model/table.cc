#include "lab/model/table.h"

#include <cmath>

#include "base/random.h"
#include "lab/model/addresses.h"

namespace perch::lab {
namespace {

constexpr uint32_t kDefaultLocalPref = 100;
constexpr uint32_t kVariantCommunities = 65002;

// For each route in a run of 48, the first route that has the same attributes.
constexpr auto kSetStarts = [] {
  std::array<uint8_t, 48> starts{};
  uint8_t at = 0;
  for (const uint8_t size : std::array<uint8_t, 8>{2, 5, 10, 1, 3, 1, 25, 1}) {
    std::fill_n(starts.begin() + at, size, at);
    at += size;
  }
  return starts;
}();

uint32_t share_of(uint32_t count, double share) { return static_cast<uint32_t>(std::lround(count * share)); }

// Never one of ours, a router's or a tag's.
uint32_t transit_as(Random& random) {
  return static_cast<uint32_t>(random.chance(0.75) ? 1 + random.below(23'000)
                                                   : 262'144 + random.below(140'000));
}

}  // namespace

Table::Table(const CustomerPlan& customer)
    : seed_(mix((customer.internet_of ? customer.internet_seed : customer.seed) + 7)),
      routers_(customer.routers),
      all_routers_(customer.routers * static_cast<uint32_t>(customer.vpn.size())),
      behind_asbrs_(customer.behind_asbrs),
      tags_(Policy::tags_for(customer.policy_terms)),
      ipv6_(Family::ipv6, share_of(customer.routes, customer.ipv6), mix(seed_ + 6)),
      ipv4_(Family::ipv4, customer.routes - ipv6_.size(), mix(seed_ + 4)),
      from_backbone_{share_of(ipv4_.size(), customer.from_backbone),
                     share_of(ipv6_.size(), customer.from_backbone)},
      import_(Policy::Side::import, customer.policy_terms),
      export_(Policy::Side::export_, customer.policy_terms) {}

ShortPrefix Table::prefix_of(RouteIndex route) const {
  const Family family = family_of(route);
  return space(family).at(route - first_of(family));
}

std::optional<RouteIndex> Table::find(const ShortPrefix& prefix) const {
  const auto number = space(prefix.family).find(prefix);
  return number ? std::optional(first_of(prefix.family) + *number) : std::nullopt;
}

RouteIndex Table::first_of_router(Family family, uint32_t router) const {
  const uint32_t backbone = from_backbone_[raw(family)];
  const uint64_t shared = space(family).size() - backbone;
  return first_of(family) + backbone +
         static_cast<uint32_t>((router * shared + all_routers_ - 1) / all_routers_);
}

RouteRange Table::routes_of(Family family, Origin origin) const {
  if (origin.is_backbone()) return {first_of(family), first_of(family) + from_backbone_[raw(family)]};
  const uint32_t router = origin.member * routers_ + origin.peer - kReflectors;
  return {first_of_router(family, router), first_of_router(family, router + 1)};
}

RouteRange Table::routes_of_member(Family family, uint32_t member) const {
  return {first_of_router(family, member * routers_), first_of_router(family, (member + 1) * routers_)};
}

AttributeSet Table::set_of(RouteIndex route) const {
  const Family family = family_of(route);
  const uint32_t backbone = from_backbone_[raw(family)];
  RouteIndex origins_first = first_of(family);
  Origin origin;
  if (route >= origins_first + backbone) {
    const auto router = static_cast<uint32_t>(uint64_t{route - origins_first - backbone} * all_routers_ /
                                              (space(family).size() - backbone));
    origin = {router / routers_, kReflectors + router % routers_};
    origins_first = first_of_router(family, router);
  }
  const uint32_t place = (route - origins_first) % kSetStarts.size();
  const RouteIndex first = route - place + kSetStarts[place];
  // A peer's first routes pass every policy, so that even the smallest table reaches every circuit.
  const Tag tag = first == origins_first ? tags_ - 1 : static_cast<uint32_t>(mix(seed_ ^ first)) % tags_;
  return {first, origin, tag};
}

Attributes Table::announced(const AttributeSet& set, Variant variant) const {
  Random random{mix(seed_ + set.first)};
  Attributes attributes;
  attributes.origin = random.chance(0.9) ? 0 : 2;
  if (random.chance(0.3)) attributes.med = static_cast<uint32_t>(random.below(400));
  if (set.origin.is_backbone() && !behind_asbrs_) {
    attributes.local_pref = kDefaultLocalPref;
  } else {
    attributes.as_path.push_back(set.origin.is_backbone() ? kCoreAs : peer_as(set.origin.peer));
  }
  attributes.as_path.push_back(tag_as(set.tag));
  for (uint64_t hops = 1 + random.below(4); hops > 0; --hops)
    attributes.as_path.push_back(transit_as(random));
  attributes.as_path.insert(attributes.as_path.end(), variant % 3, uint32_t{attributes.as_path.back()});

  for (uint64_t extra = random.chance(0.5) ? 0 : 1 + random.below(3); extra > 0; --extra) {
    attributes.add_community(static_cast<uint32_t>((1 + random.below(23'000)) << 16 | random.below(1000)));
  }
  attributes.add_community(tag_community(set.tag));
  if (variant != 0) attributes.add_community(kVariantCommunities << 16 | variant);
  return attributes;
}

Attributes Table::imported(const AttributeSet& set, Variant variant, uint8_t prefix_length) const {
  Attributes attributes = announced(set, variant);
  attributes.local_pref = kDefaultLocalPref;
  import_.rewrite(set.tag, prefix_length, attributes);
  return attributes;
}

Attributes Table::exported(const AttributeSet& set, Variant variant, uint8_t prefix_length) const {
  Attributes attributes = imported(set, variant, prefix_length);
  attributes.med.reset();         // RFC 4271, 5.1.4
  attributes.local_pref.reset();  // RFC 4271, 5.1.5
  export_.rewrite(set.tag, prefix_length, attributes);
  attributes.as_path.insert(attributes.as_path.begin(), kProviderAs);
  return attributes;
}

Variant Table::variant_in(const Attributes& attributes) {
  for (const uint32_t community : attributes.communities) {
    if (community >> 16 == kVariantCommunities) return static_cast<Variant>(community);
  }
  return 0;
}

}  // namespace perch::lab
