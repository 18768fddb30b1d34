#include "wire/pe_probe.h"

#include "wire/checksum.h"

namespace perch::wire {
namespace {

constexpr uint32_t kAsksOfLocalInterface = 0x01;
constexpr uint32_t kActiveWithIpv4 = 0x06;

}  // namespace

// An extension (RFC 4884, 7) that names an interface by its address (RFC 8335, 2.1).
PeProbe::PeProbe(Ipv4Address pe) {
  store_be(&body_[12], pe.value);
  store_be(&body_[2], checksum(body_));
}

IcmpMessage PeProbe::message(ProbeFor purpose) const {
  return {kExtendedEchoRequest.ipv4, static_cast<uint32_t>(purpose) << 16 | kAsksOfLocalInterface, body_};
}

std::optional<IcmpMessage> reply_to_probe(const IcmpMessage& message, Ipv4Address own) {
  if (message.kind != kExtendedEchoRequest.ipv4 ||
      !std::ranges::equal(message.body, PeProbe(own).message({}).body))
    return std::nullopt;
  return {{kExtendedEchoReply.ipv4, (message.parameter & ~uint32_t{0xff}) | kActiveWithIpv4}};
}

}  // namespace perch::wire
