#include "tcp/mss_clamp.h"

#include <gtest/gtest.h>

#include "tcp/segment.h"
#include "wire/ip_frame.h"

namespace perch::tcp {
namespace {

struct OneFrame final : SegmentSink, wire::FrameSink {
  MutableBytes add_segment(const Tuple& tuple, size_t size) override {
    return wire::add_ip_frame(*this, {}, {tuple.local, tuple.remote, wire::Protocol::tcp}, size);
  }
  MutableBytes add_frame(wire::Port /*port*/, size_t size) override { return bytes = Buffer(size); }

  [[nodiscard]] Segment segment() const {
    const wire::IpPacket packet = wire::parse_ip(wire::parse_ethernet(bytes).value()).value();
    return decode(packet.source, packet.destination, packet.payload).value();
  }

  Buffer bytes;
};

OneFrame frame_with(const char* address, uint8_t flags, uint16_t mss) {
  OneFrame frame;
  const IpAddress ip = *IpAddress::parse(address);
  send({ip, ip, 179, 5000}, {.flags = flags, .mss = mss, .window_scale = 7}, {}, "secret", frame);
  return frame;
}

TEST(MssClamp, LowersTheMssOfASynAndKeepsItsChecksumAndSignature) {
  for (const auto& [address, mss] : {std::pair{"10.0.0.1", 1410}, {"fd00::1", 1390}}) {
    OneFrame frame = frame_with(address, kSyn | kAck, 8960);
    clamp_mss(frame.bytes, 1450);
    EXPECT_EQ(frame.segment().header.mss, mss);
    EXPECT_TRUE(frame.segment().signed_with("secret"));
  }
}

TEST(MssClamp, LeavesOtherFramesAlone) {
  EXPECT_FALSE(exceeds_mss(frame_with("10.0.0.1", kSyn, 1410).bytes, 1450));
  EXPECT_FALSE(exceeds_mss(frame_with("10.0.0.1", kAck, 8960).bytes, 1450));
  const Buffer syn = frame_with("10.0.0.1", kSyn, 8960).bytes;
  for (size_t size = 0; size < syn.size(); ++size) EXPECT_FALSE(exceeds_mss(Bytes(syn).first(size), 1450));
}

}  // namespace
}  // namespace perch::tcp
