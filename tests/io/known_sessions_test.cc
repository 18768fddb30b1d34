#include "io/datapath/known_sessions.h"

#include <gtest/gtest.h>

#include "wire/ip_frame.h"

namespace perch::io {
namespace {

constexpr Vni kCore{100};
constexpr Ipv4Address kBorder{0x6440000b};
constexpr uint16_t kBgpPort = 179;

Endpoint client(uint32_t number) { return {{0x64408000 + number}, static_cast<uint16_t>(50'000 + number)}; }

Buffer segment(Endpoint from, Endpoint to, size_t data_bytes) {
  constexpr size_t kHeaderBytes = 20;
  Buffer frame(wire::kEthernetHeaderBytes + wire::ip_header_bytes(Family::ipv4) + kHeaderBytes + data_bytes);
  Writer out(frame);
  wire::write_ethernet(out, {{}, {}, wire::EtherType::ipv4});
  wire::write_ip(out, {IpAddress::from(from.address), IpAddress::from(to.address), wire::Protocol::tcp, 64},
                 kHeaderBytes + data_bytes);
  out.u16(from.port);
  out.u16(to.port);
  out.u64(0);
  out.u8(kHeaderBytes / 4 << 4);
  return frame;
}

bool knows(const KnownSessions& sessions, Endpoint from) {
  const Buffer frame = segment(from, {kBorder, kBgpPort}, 0);
  return sessions.has_segment(kCore, wire::parse_ip(wire::parse_ethernet(frame).value()).value());
}

TEST(KnownSessions, OfABorderAreThoseOnWhichItHasSentData) {
  constexpr uint32_t kClients = 5000;
  KnownSessions sessions;
  for (uint32_t number = 0; number < kClients; ++number)
    sessions.note_border_segment({{kCore}, segment({kBorder, kBgpPort}, client(number), 19)});
  const Endpoint refused{client(7).address, 1234};
  sessions.note_border_segment({{kCore}, segment({kBorder, kBgpPort}, refused, 0)});

  for (uint32_t number = 0; number < kClients; ++number) ASSERT_TRUE(knows(sessions, client(number)));
  EXPECT_FALSE(knows(sessions, refused));
  EXPECT_FALSE(knows(sessions, client(kClients)));
}

}  // namespace
}  // namespace perch::io
