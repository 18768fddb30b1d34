#include "bgp/tenant_mark.h"

#include <absl/strings/ascii.h>

#include "base/random.h"

namespace perch::bgp {
namespace {

using config::ExtendedCommunity;
using routing::TenantMark;

constexpr config::ExtendedType kNameType{0xc051};
constexpr config::ExtendedType kSharingType{0xc052};
constexpr uint64_t kWithPartners = 1;
constexpr uint64_t kAsExtranet = 2;
constexpr uint64_t kHolder = 4;

// After the type comes one byte, the head, and then the body.
constexpr int kBodyBits = TenantMark::kDigestBits;
constexpr size_t kBodyBytes = kBodyBits / 8;
constexpr size_t kMaxNameParts = 13;  // for 63 characters

ExtendedCommunity community_of(config::ExtendedType type, uint64_t head, uint64_t body) {
  return ExtendedCommunity{uint64_t{raw(type)} << 48 | head << kBodyBits | body};
}

uint8_t head_of(ExtendedCommunity community) { return static_cast<uint8_t>(raw(community) >> kBodyBits); }
uint64_t body_of(ExtendedCommunity community) { return raw(community) & ((uint64_t{1} << kBodyBits) - 1); }

// A damaged name gets a '?', which no tenant has. One that is all zeros is no name: OpenBGPD 7.7 blanks the
// communities that it does not know.
std::string name_in(const std::array<uint64_t, kMaxNameParts>& parts) {
  std::array<char, kMaxNameParts * kBodyBytes> text{};
  size_t length = 0;
  for (size_t i = 0; i < text.size(); ++i) {
    text[i] = static_cast<char>(parts[i / kBodyBytes] >> 8 * (kBodyBytes - 1 - i % kBodyBytes));
    if (text[i] != 0) length = i + 1;
  }
  std::string name(text.data(), length);
  std::ranges::replace_if(
      name, [](char c) { return !absl::ascii_isgraph(c); }, '?');
  return name;
}

}  // namespace

// Sites of every release must compute it alike.
ExtendedCommunity holder_mark(std::string_view tenant) {
  uint64_t digest = 0;
  for (const char c : tenant) digest = mix(digest + static_cast<uint8_t>(c));
  return community_of(kSharingType, kHolder, digest >> (64 - kBodyBits));
}

bool is_holder_mark(ExtendedCommunity community) {
  return type_of(community) == kSharingType && head_of(community) == kHolder;
}

bool is_part_of_tenant_mark(ExtendedCommunity community) {
  return type_of(community) == kNameType || type_of(community) == kSharingType;
}

void add_tenant_mark(const routing::Tenancy& tenancy, routing::Attributes& attributes,
                     const config::BackboneFilter& filter) {
  const std::string& name = tenancy.tenant;
  for (size_t start = 0; start < name.size(); start += kBodyBytes) {
    uint64_t text = 0;
    for (size_t i = start; i < start + kBodyBytes; ++i)
      text = text << 8 | (i < name.size() ? static_cast<uint8_t>(name[i]) : 0);
    attributes.add(community_of(kNameType, start / kBodyBytes, text));
  }
  for (const TenantMark::Sharing& sharing : tenancy.sharings_of(attributes.extended_communities, filter)) {
    const uint64_t flags =
        (sharing.with_partners ? kWithPartners : 0) | (sharing.as_extranet ? kAsExtranet : 0);
    attributes.add(community_of(kSharingType, flags, sharing.digest));
  }
}

// Reflectors may have put the communities in any order.
TenantMark take_tenant_mark(routing::Attributes& attributes) {
  auto& communities = attributes.extended_communities;
  TenantMark mark;
  if (std::ranges::none_of(communities, is_part_of_tenant_mark)) return mark;
  std::array<uint64_t, kMaxNameParts> parts{};
  for (const ExtendedCommunity community : communities) {
    const uint8_t head = head_of(community);
    if (type_of(community) == kSharingType) {
      mark.sharings.push_back({body_of(community), (head & kWithPartners) != 0, (head & kAsExtranet) != 0});
    } else if (type_of(community) == kNameType) {
      const bool is_damaged = head >= parts.size() || (parts[head] != 0 && parts[head] != body_of(community));
      parts[is_damaged ? 0 : head] = is_damaged ? UINT64_MAX : body_of(community);
    }
  }
  mark.tenant = name_in(parts);
  communities.erase(std::remove_if(communities.begin(), communities.end(), is_part_of_tenant_mark),
                    communities.end());
  return mark;
}

size_t tenant_mark_bytes(const routing::Attributes& attributes) {
  return sizeof(ExtendedCommunity) *
         std::ranges::count_if(attributes.extended_communities, is_part_of_tenant_mark);
}

}  // namespace perch::bgp
