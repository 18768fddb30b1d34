#include "bgp/membership.h"

#include "bgp/nlri.h"

namespace perch::bgp {
namespace {

bool read_list(Bytes value, bool has_next_hop, std::vector<Membership>& list) {
  Reader in(value);
  const uint16_t afi = in.u16();
  if (afi_safi(afi, in.u8()) != AfiSafi::rt_constraint) return true;
  if (has_next_hop) in.skip(in.u8() + 1);
  while (!in.empty()) {
    const uint8_t length = in.u8();
    if (length > Membership::kWholeLength) return false;
    std::array<uint8_t, Membership::kWholeLength / 8> padded{};
    std::ranges::copy(in.take(leading_bytes(length)), padded.begin());
    Reader fields(padded);
    list.push_back({length, fields.u32(), config::ExtendedCommunity{fields.u64()}});
  }
  return in.ok();
}

}  // namespace

std::optional<MembershipChanges> read_memberships(Bytes attributes) {
  MembershipChanges changes;
  if (!read_list(find_attribute(attributes, AttributeType::mp_unreach), false, changes.withdrawn) ||
      !read_list(find_attribute(attributes, AttributeType::mp_reach), true, changes.announced)) {
    return std::nullopt;
  }
  return changes;
}

}  // namespace perch::bgp
