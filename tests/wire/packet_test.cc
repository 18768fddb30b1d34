#include <gtest/gtest.h>

#include "base/random.h"
#include "wire/arp.h"
#include "wire/mpls.h"

namespace perch::wire {
namespace {

uint16_t obvious_checksum(Bytes bytes) {
  uint64_t sum = 0;
  for (size_t i = 0; i < bytes.size(); ++i) sum += uint64_t{bytes[i]} << (i % 2 == 0 ? 8 : 0);
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return static_cast<uint16_t>(~sum);
}

Buffer packet_of(const IpHeader& header, const Buffer& payload) {
  Buffer bytes(ip_header_bytes(header.family()) + payload.size());
  Writer out(bytes);
  write_ip(out, header, payload.size());
  out.bytes(payload);
  return bytes;
}

const IpHeader kV4{*IpAddress::parse("192.168.0.1"), *IpAddress::parse("192.168.0.199"), Protocol::udp};
const IpHeader kV6{*IpAddress::parse("2001:db8::1"), *IpAddress::parse("2001:db8::2"), Protocol::hop_by_hop};

TEST(Checksum, AgreesWithTheObviousSumAtEveryLength) {
  Random random{1};
  for (size_t size = 0; size < 2000; ++size) {
    Buffer bytes(size, 0xff);
    ASSERT_EQ(checksum(bytes), obvious_checksum(bytes)) << size;
    for (uint8_t& byte : bytes) byte = static_cast<uint8_t>(random.next());
    ASSERT_EQ(checksum(bytes), obvious_checksum(bytes)) << size;
  }
}

TEST(Ip, WritesAKnownHeader) {
  Buffer packet = packet_of(kV4, Buffer(95));
  packet.resize(kIpv4HeaderBytes);
  EXPECT_EQ(packet, (Buffer{0x45, 0,    0,   0x73, 0, 0, 0x40, 0,   0x40, 0x11,
                            0xb8, 0x61, 192, 168,  0, 1, 192,  168, 0,    199}));
}

TEST(Ip, ChangingTheTtlKeepsTheChecksumRight) {
  IpHeader header = kV4;
  for (uint32_t id = 0; id <= 0xffff; ++id) {
    header.identification = static_cast<uint16_t>(id);
    Buffer bytes = packet_of(header, {});
    set_ttl(bytes, 63);
    const auto packet = parse_ip(bytes);
    ASSERT_TRUE(packet && packet->ttl == 63) << id;
  }
}

TEST(Ip, IgnoresPaddingAndRefusesDamage) {
  for (const IpHeader& header : {kV4, kV6}) {
    Buffer bytes = packet_of(header, {1, 2, 3});
    EXPECT_FALSE(parse_ip(Bytes(bytes).first(bytes.size() - 1)));
    bytes.resize(60);
    EXPECT_EQ(copy_of(parse_ip(bytes)->payload), (Buffer{1, 2, 3}));
    EXPECT_EQ(parse_ip(bytes)->destination, header.destination);
    bytes[4] ^= 1;
    EXPECT_FALSE(parse_ip(bytes));
  }
}

TEST(Ip, FindsTheTransportBehindExtensionHeaders) {
  const Buffer chain{44, 0, 0, 0, 0, 0, 0, 0, /* fragment */ 17, 0, 0, 1, 0, 0, 0, 7, /* UDP */ 9, 9};
  const Buffer whole = packet_of(kV6, chain);
  const auto transport = find_transport(*parse_ip(whole));
  EXPECT_EQ(transport->protocol, Protocol::udp);
  EXPECT_TRUE(transport->fragment && transport->has_header);
  EXPECT_EQ(copy_of(transport->bytes), (Buffer{9, 9}));
  EXPECT_FALSE(find_transport(*parse_ip(packet_of(kV6, {44, 0, 0, 0, 0, 0, 0, 0, 17}))));
}

TEST(Udp, ChecksumCoversThePayload) {
  Buffer bytes = packet_of(kV4, {0, 1, 0, 2, 0, 11, 0, 0, 7, 8, 9});
  seal_udp(kV4, MutableBytes(bytes).subspan(kIpv4HeaderBytes));
  const IpPacket packet = *parse_ip(bytes);
  EXPECT_TRUE(udp_checksum_ok(packet, *parse_udp(packet.payload)));
  bytes.back() ^= 1;
  EXPECT_FALSE(udp_checksum_ok(packet, *parse_udp(packet.payload)));
}

TEST(Mpls, TravelsInUdp) {
  Buffer bytes(kMplsInUdpBytes + 1, 0x77);
  Writer out(bytes);
  write_mpls_in_udp(out, {{1}, {2}, 5, {.label = 0xabcde, .ttl = 9}}, 1);
  const UdpDatagram udp = *parse_udp(parse_ip(bytes)->payload);
  EXPECT_EQ(udp.destination_port, 6635);
  EXPECT_EQ(copy_of(udp.payload), (Buffer{0xab, 0xcd, 0xe1, 9, 0x77}));
  EXPECT_EQ(parse_mpls(udp.payload)->label, 0xabcdeu);
}

TEST(Arp, ReadsWhatItWrote) {
  Buffer bytes(kArpFrameBytes);
  Writer out(bytes);
  write_arp_frame(out, MacAddress::broadcast(), {ArpOperation::request, {{2, 0, 0, 0, 0, 1}}, {7}, {}, {8}});
  const EthernetFrame frame = *parse_ethernet(bytes);
  EXPECT_EQ(parse_arp(frame.payload)->sender_mac, frame.source);
  EXPECT_EQ(parse_arp(frame.payload)->target, Ipv4Address{8});
  EXPECT_FALSE(parse_arp(frame.payload.first(kArpBytes - 1)));
}

}  // namespace
}  // namespace perch::wire
