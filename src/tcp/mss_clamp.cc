#include "tcp/mss_clamp.h"

#include "tcp/segment.h"
#include "wire/ip_frame.h"

namespace perch::tcp {
namespace {

constexpr uint8_t kEndOption = 0;
constexpr uint8_t kPadOption = 1;
constexpr uint8_t kMssOption = 2;
constexpr size_t kOffsetAt = 12;
constexpr size_t kFlagsAt = 13;
constexpr size_t kChecksumAt = 16;

// Where in the segment the option's value is.
std::optional<size_t> find_mss(Bytes segment) {
  if (segment.size() < kHeaderBytes || (segment[kFlagsAt] & kSyn) == 0) return std::nullopt;
  const size_t end = std::min(size_t{4} * (segment[kOffsetAt] >> 4), segment.size());
  for (size_t at = kHeaderBytes; at + 4 <= end && segment[at] != kEndOption;) {
    if (segment[at] == kMssOption && segment[at + 1] == 4) return at + 2;
    at += segment[at] == kPadOption ? 1 : std::max<size_t>(segment[at + 1], 2);
  }
  return std::nullopt;
}

struct Excess {
  size_t segment_at = 0;  // in the frame
  size_t mss_at = 0;      // in the segment
  uint16_t fitting = 0;
};

std::optional<Excess> find_excess(Bytes frame, size_t mtu) {
  if (mtu >= wire::kMaxFrameBytes) return std::nullopt;
  const auto ethernet = wire::parse_ethernet(frame);
  const auto packet = ethernet ? wire::parse_ip(*ethernet) : std::nullopt;
  if (!packet || packet->protocol != wire::Protocol::tcp) return std::nullopt;
  if ((packet->fragmentation & wire::kFragmentOffsetMask) != 0) return std::nullopt;
  const auto mss_at = find_mss(packet->payload);
  const uint16_t fitting = mss_for(packet->family(), mtu);
  if (!mss_at || load_be<uint16_t>(&packet->payload[*mss_at]) <= fitting) return std::nullopt;
  return Excess{static_cast<size_t>(packet->payload.data() - frame.data()), *mss_at, fitting};
}

}  // namespace

bool exceeds_mss(Bytes frame, size_t mtu) { return find_excess(frame, mtu).has_value(); }

void clamp_mss(MutableBytes frame, size_t mtu) {
  const auto excess = find_excess(frame, mtu);
  if (!excess) return;
  const MutableBytes segment = frame.subspan(excess->segment_at);
  // RFC 1624. A value at an odd offset adds to the sum with its bytes swapped.
  const auto as_summed = [&](uint16_t value) {
    return excess->mss_at % 2 == 0 ? value : __builtin_bswap16(value);
  };
  const auto before = load_be<uint16_t>(&segment[excess->mss_at]);
  store_be(&segment[excess->mss_at], excess->fitting);
  store_be(&segment[kChecksumAt], wire::update_checksum(load_be<uint16_t>(&segment[kChecksumAt]),
                                                        as_summed(before), as_summed(excess->fitting)));
}

}  // namespace perch::tcp
