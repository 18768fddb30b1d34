#include "bgp/reflector_notes.h"

namespace perch::bgp {
namespace {

// Of sandbox_mark.h and tenant_mark.h.
constexpr uint32_t kFirstMarkType = 0xc050;
constexpr uint32_t kLastMarkType = 0xc052;

}  // namespace

void remove_reflector_notes(routing::Attributes& attributes) {
  auto& large = attributes.large_communities;
  large.erase(std::remove_if(large.begin(), large.end(), is_reflector_note), large.end());
}

void restore_marks(routing::Attributes& attributes) {
  for (const config::LargeCommunity& community : attributes.large_communities) {
    const uint32_t type = community.first >> 16;
    if (is_reflector_note(community) && type >= kFirstMarkType && type <= kLastMarkType)
      attributes.add(config::ExtendedCommunity{uint64_t{community.first} << 32 | community.second});
  }
  remove_reflector_notes(attributes);
}

}  // namespace perch::bgp
