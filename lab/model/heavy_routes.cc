#include "lab/model/heavy_routes.h"

#include "lab/model/addresses.h"

namespace perch::lab {
namespace {

constexpr uint8_t kLength = 27;
constexpr uint32_t kAddresses = 1 << (32 - kLength);
static_assert(kHeavyPrefixes * kAddresses == kMarkers);

// No policy of the lab's matches these.
constexpr uint32_t kFirstAs = 3'000'000'000;
constexpr uint32_t kFirstCommunity = 60'000u << 16;

struct Form {
  uint32_t as_numbers;
  uint32_t communities;
};

// The largest leave the sandbox just enough of 4,096 bytes to pass them on.
constexpr std::array<Form, 4> kForms{{{980, 0}, {2, 980}, {490, 490}, {120, 350}}};

}  // namespace

ShortPrefix heavy_prefix(uint32_t number) {
  return {uint64_t{kFirstMarker + number * kAddresses} << 32, kLength};
}

bool is_heavy(const ShortPrefix& prefix) {
  return prefix.family == Family::ipv4 && prefix.length == kLength &&
         (prefix.bits >> 32) - kFirstMarker < kMarkers;
}

Attributes heavy_attributes(uint32_t first_as, uint32_t turn) {
  const Form form = kForms[turn % kForms.size()];
  Attributes attributes{.as_path = {first_as}};
  for (uint32_t i = 1; i < form.as_numbers; ++i) attributes.as_path.push_back(kFirstAs + turn + i);
  for (uint32_t i = 0; i < form.communities; ++i) attributes.communities.push_back(kFirstCommunity + i);
  return attributes;
}

}  // namespace perch::lab
