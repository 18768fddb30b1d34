#include "bgp/backbone_filter.h"

#include <set>

#include <fmt/ranges.h>

#include "bgp/attribute.h"
#include "bgp/encapsulation.h"
#include "bgp/reflector_notes.h"
#include "config/text.h"

namespace perch::bgp {
namespace {

using config::BackboneFilter;

constexpr config::Community kNoPeer{0xffffff04};  // RFC 3765

constexpr std::array kKnownReservedCommunities{routing::kGracefulShutdown,
                                               routing::kLlgrStale,
                                               routing::kNoLlgr,
                                               routing::kBlackhole,
                                               routing::kNoExport,
                                               routing::kNoAdvertise,
                                               routing::kNoExportSubconfed,
                                               kNoPeer};

// Any value of these types is well formed, and none of them chooses a path or a tunnel in the backbone.
constexpr std::array<uint16_t, 13> kKnownExtendedTypes{
    0x0002, 0x0102, 0x0202,  // route target: from the config, as a neighbour's are removed on input
    0x0003, 0x0103, 0x0203,  // route origin (RFC 4360, RFC 5668)
    0x0005, 0x0105, 0x0205,  // OSPF domain identifier (RFC 4577)
    0x0107, 0x0306,          // OSPF router ID and route type (RFC 4577)
    0x0008, 0x0208,          // data collection (RFC 4384)
};

bool contains(const auto& list, auto value) { return std::ranges::find(list, value) != list.end(); }

// The rest of 65535:* has orders to PEs and reflectors, such as ACCEPT_OWN (RFC 7611).
bool passes(const BackboneFilter& filter, config::Community community) {
  return raw(community) >> 16 != 0xffff || filter.pass_reserved_communities ||
         contains(kKnownReservedCommunities, community);
}

// Only the sandbox knows which tunnels it can end, so no config lets a route name others.
bool passes(const BackboneFilter& filter, config::ExtendedCommunity community) {
  if (is_encapsulation(community)) return false;
  const config::ExtendedType type = config::type_of(community);
  return contains(kKnownExtendedTypes, raw(type)) || contains(filter.pass_extended_communities, type);
}

// For an attribute that the decoder keeps as it came. ONLY_TO_CUSTOMER holds one AS number (RFC 9234, 5).
bool passes(const BackboneFilter& filter, const Attribute& attribute) {
  if (attribute.type != AttributeType::only_to_customer)
    return contains(filter.pass_attributes, raw(attribute.type));
  return attribute.value.size() == sizeof(config::Asn) && Reader(attribute.value).u32() != 0;
}

void remove_refused(const BackboneFilter& filter, auto& communities) {
  const auto is_refused = [&](auto community) { return !passes(filter, community); };
  communities.erase(std::remove_if(communities.begin(), communities.end(), is_refused), communities.end());
}

Buffer passing_attributes(const BackboneFilter& filter, Bytes encoded) {
  Buffer kept;
  for (Reader in(encoded); !in.empty();) {
    const Attribute attribute = read_attribute(in);
    if (!passes(filter, attribute)) continue;
    add_attribute(kept, attribute.flags, attribute.type, attribute.value.size()).bytes(attribute.value);
  }
  return kept;
}

}  // namespace

void remove_unknown(const BackboneFilter& filter, routing::Attributes& attributes) {
  remove_refused(filter, attributes.communities);
  remove_refused(filter, attributes.extended_communities);
  attributes.unknown = passing_attributes(filter, attributes.unknown);
  remove_reflector_notes(attributes);
  // RFC 8092, 3: a large community must not be sent twice.
  auto& large = attributes.large_communities;
  std::ranges::sort(large);
  large.erase(std::unique(large.begin(), large.end()), large.end());
}

std::string describe_unknown(const BackboneFilter& filter, const routing::Attributes& attributes) {
  constexpr size_t kMostNamed = 8;
  std::set<std::string> names;
  for (Reader in(attributes.unknown); !in.empty();) {
    const Attribute attribute = read_attribute(in);
    if (!passes(filter, attribute)) names.insert(fmt::format("attribute {}", raw(attribute.type)));
  }
  for (const config::Community community : attributes.communities) {
    if (!passes(filter, community)) names.insert("community " + config::to_string(community));
  }
  for (const config::ExtendedCommunity community : attributes.extended_communities) {
    if (!passes(filter, community))
      names.insert("extended community type " + config::to_string(config::type_of(community)));
  }
  for (const config::LargeCommunity& community : attributes.large_communities) {
    if (is_reflector_note(community)) names.insert("large community " + config::to_string(community));
  }
  const size_t named = std::min(names.size(), kMostNamed);
  const std::string more = named < names.size() ? fmt::format(" and {} more", names.size() - named) : "";
  return fmt::format("{}{}", fmt::join(names.begin(), std::next(names.begin(), named), ", "), more);
}

std::string why_over_limit(const BackboneFilter& filter, const routing::Attributes& attributes,
                           size_t encoded_bytes) {
  size_t asns = 0;
  for (const routing::AsSegment& segment : attributes.as_path.segments) asns += segment.asns.size();
  if (asns > filter.max_as_path_length) {
    return fmt::format("its AS path has {} numbers, and vpn.backbone_filter.max_as_path_length is {}", asns,
                       filter.max_as_path_length);
  }
  if (encoded_bytes <= filter.max_attribute_bytes) return {};
  return fmt::format("its attributes take {} bytes, and vpn.backbone_filter.max_attribute_bytes is {}",
                     encoded_bytes, filter.max_attribute_bytes);
}

}  // namespace perch::bgp
