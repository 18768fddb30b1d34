// Which ICMP errors show that a PE does not take our tunnels.

#include "forwarding/tunnel_refusals.h"

#include <gtest/gtest.h>

#include "wire/mpls.h"

namespace perch::forwarding {
namespace {

constexpr Ipv4Address kOwn{0x64400101};
constexpr Ipv4Address kPe{0x0aff0001};
constexpr Ipv4Address kSandbox{0x64410101};
constexpr Time kNow{1h};

const routing::RemotePes kInTable{{kPe, {.paths = 1}}, {kSandbox, {.paths = 1, .sandbox_paths = 1}}};

Buffer quote(Ipv4Address from, Ipv4Address to, uint16_t port = wire::kMplsInUdpPort) {
  Buffer bytes;
  Appender out(bytes);
  for (const uint32_t word : {0x45000080U, 0U, 0x40110000U, from.value, to.value, 0xc0000000U | port, 0U})
    out.u32(word);
  return bytes;
}

bool is_refusal(const wire::IcmpMeaning& meaning, Bytes quoted) {
  TunnelRefusals refusals;
  refusals.note(kNow, {meaning.ipv4, 0, quoted}, kOwn, kInTable);
  return !refusals.pes(kNow, kInTable).empty();
}

TEST(TunnelRefusals, LastUntilTheyCeaseOrNoRouteLeadsThere) {
  TunnelRefusals refusals;
  refusals.note(kNow, {wire::kPortUnreachable.ipv4, 0, quote(kOwn, kPe)}, kOwn, kInTable);
  EXPECT_EQ(refusals.pes(kNow + 10s, kInTable), std::vector{kPe});
  EXPECT_TRUE(refusals.pes(kNow + 10s, {}).empty());
  EXPECT_TRUE(refusals.pes(kNow + 20s, kInTable).empty());
}

TEST(TunnelRefusals, AreOnlyErrorsForOurOwnTunnelsToAKnownPe) {
  EXPECT_TRUE(is_refusal(wire::kNoRoute, quote(kOwn, kPe)));
  EXPECT_TRUE(is_refusal(wire::kProhibited, quote(kOwn, kSandbox)));
  EXPECT_FALSE(is_refusal(wire::kHostUnreachable, quote(kOwn, kSandbox)));
  EXPECT_FALSE(is_refusal(wire::kTooBig, quote(kOwn, kPe)));
  EXPECT_FALSE(is_refusal(wire::kEchoRequest, quote(kOwn, kPe)));
  EXPECT_FALSE(is_refusal(wire::kPortUnreachable, quote(kSandbox, kPe)));
  EXPECT_FALSE(is_refusal(wire::kPortUnreachable, quote(kOwn, {0x08080808})));
  EXPECT_FALSE(is_refusal(wire::kPortUnreachable, quote(kOwn, kPe, 3784)));
  const Buffer whole = quote(kOwn, kPe);
  for (size_t size = 0; size < 24; ++size)
    EXPECT_FALSE(is_refusal(wire::kPortUnreachable, Bytes(whole).first(size)));
}

}  // namespace
}  // namespace perch::forwarding
