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

// Between a notice's kind and its address: a byte of flags, and one of seconds.
config::ExtendedCommunity AgedPe::as_target() const {
  const auto left_s = static_cast<uint64_t>(std::clamp<int64_t>(time_left / 1s, 0, UINT8_MAX));
  return config::ExtendedCommunity{raw(notice(Notice::aged_pe, address)) | uint64_t{is_doubted} << 40 |
                                   left_s << 32};
}

std::optional<AgedPe> AgedPe::from(const Membership& membership) {
  const uint64_t bits = raw(membership.target);
  if (bits >> 48 != raw(Notice::aged_pe)) return std::nullopt;
  return AgedPe{subject_of(membership), static_cast<uint8_t>(bits >> 32) * 1s, (bits >> 40 & 1) != 0};
}

std::optional<MembershipChanges> read_memberships(Bytes attributes) {
  MembershipChanges changes;
  if (!read_list(find_attribute(attributes, AttributeType::mp_unreach), false, changes.withdrawn) ||
      !read_list(find_attribute(attributes, AttributeType::mp_reach), true, changes.announced)) {
    return std::nullopt;
  }
  return changes;
}

}  // namespace perch::bgp
