#include "wire/vxlan.h"

#include <map>

#include <gtest/gtest.h>

#include "base/random.h"

namespace perch::wire {
namespace {

using Frames = std::vector<std::pair<Vni, Buffer>>;

std::optional<Frames> frames_of(Bytes datagram) {
  Frames frames;
  if (!for_each_frame(datagram, [&](Vni vni, Bytes frame) { frames.emplace_back(vni, copy_of(frame)); })) {
    return std::nullopt;
  }
  return frames;
}

TEST(Vxlan, ReadsBothKindsOfDatagram) {
  EXPECT_EQ(frames_of(Buffer{8, 0, 0, 0, 0, 1, 2, 0, 0xaa}), (Frames{{Vni{0x102}, {0xaa}}}));
  EXPECT_EQ(frames_of(Buffer{0x50, 1, 0, 0, 0, 0, 0, 5, 0, 1, 0xaa, 0, 0, 0, 6, 0, 1, 0xbb}),
            (Frames{{Vni{5}, {0xaa}}, {Vni{6}, {0xbb}}}));
}

TEST(Vxlan, RefusesWhatIsCutShortOrUnknown) {
  EXPECT_FALSE(frames_of(Buffer{}));
  EXPECT_FALSE(frames_of(Buffer{8, 0, 0, 0, 0, 1, 2}));
  EXPECT_FALSE(frames_of(Buffer{0, 0, 0, 0, 0, 1, 2, 0, 0xaa}));
  EXPECT_FALSE(frames_of(Buffer{0x50, 2, 0, 0}));
  EXPECT_FALSE(frames_of(Buffer{0x50, 1, 0, 0, 0, 0, 0, 5, 0, 2, 0xaa}));
}

TEST(Batcher, DeliversEveryFrameInOrderWithinTheBundleSize) {
  constexpr size_t kBundleBytes = 1400;
  std::map<Endpoint, Frames> sent;
  std::map<Endpoint, Frames> received;
  size_t fullest = 0;
  Batcher batcher(kBundleBytes, [&](std::span<const Datagram> batch) {
    for (const Datagram& datagram : batch) {
      const Frames frames = frames_of(datagram.bytes).value();
      EXPECT_TRUE(datagram.bytes.size() <= kBundleBytes || frames.size() == 1);
      fullest = std::max(fullest, frames.size());
      std::ranges::copy(frames, std::back_inserter(received[datagram.peer]));
    }
  });
  Random random{3};
  for (uint32_t i = 0; i < 30'000; ++i) {
    const Endpoint to{{static_cast<uint32_t>(random.below(8))}, 4789};
    const Buffer frame(random.below(random.chance(0.05) ? kMaxFrameBytes : 200), static_cast<uint8_t>(i));
    const MutableBytes room = to.address.value == 0 ? add_plain_frame(batcher, to, Vni{i}, frame.size())
                                                    : add_bundled_frame(batcher, to, Vni{i}, frame.size());
    std::ranges::copy(frame, room.begin());
    sent[to].emplace_back(Vni{i}, frame);
  }
  batcher.flush();
  EXPECT_TRUE(sent == received);
  EXPECT_GT(fullest, 10u);
}

TEST(Batcher, BundlesEachPrecedenceApartAndKeepsItsOrder) {
  using Bundles = std::vector<std::pair<uint8_t, std::vector<uint32_t>>>;
  Bundles sent;
  Batcher batcher(1000, [&](std::span<const Datagram> batch) {
    for (const Datagram& each : batch) {
      sent.push_back({each.traffic_class, {}});
      EXPECT_TRUE(for_each_frame(each.bytes,
                                 [&](Vni vni, Bytes /*frame*/) { sent.back().second.push_back(raw(vni)); }));
    }
  });
  constexpr uint8_t kAf11 = 10 << 2;
  constexpr uint8_t kAf13 = 14 << 2;
  constexpr uint8_t kCs6 = 48 << 2;
  for (uint32_t vni = 1;
       const uint8_t traffic_class : {uint8_t{0}, kCs6, kAf11, uint8_t{0}, kAf13, kCs6, kAf11})
    std::ranges::fill(add_bundled_frame_within(1000, batcher, {}, Vni{vni++}, 20, traffic_class), 1);
  batcher.flush();
  EXPECT_EQ(sent, (Bundles{{0, {1, 4}}, {kCs6, {2, 6}}, {kAf11, {3, 5, 7}}}));
}

TEST(Batcher, HandsOverEachPeersBundlesAsARunOfOneSize) {
  std::vector<std::pair<uint32_t, size_t>> sent;
  Batcher batcher(1000, [&](std::span<const Datagram> batch) {
    for (const Datagram& each : batch) sent.emplace_back(each.peer.address.value, each.bytes.size());
  });
  for (uint32_t i = 0; i < 14; ++i)
    std::ranges::fill(add_bundled_frame(batcher, {{i % 2}}, Vni{1}, 294), 0xff);
  batcher.flush();
  EXPECT_EQ(sent, (decltype(sent){{0, 1000}, {0, 1000}, {0, 304}, {1, 1000}, {1, 1000}, {1, 304}}));
}

TEST(Batcher, PutsDatagramsOfOneSizeTogetherButKeepsEachFlowInOrder) {
  constexpr uint32_t kFlows = 300;
  constexpr uint32_t kNoFlow = kFlows;
  std::vector<uint32_t> last(kFlows + 1);
  size_t changes_of_size = 0;
  Batcher batcher(1400, [&](std::span<const Datagram> datagrams) {
    for (size_t size = 0; const Datagram& datagram : datagrams) {
      Reader in(datagram.bytes);
      const uint32_t flow = in.u32();
      const uint32_t number = in.u32();
      ASSERT_GT(number, flow == kNoFlow ? std::ranges::max(last) : std::max(last[flow], last[kNoFlow]));
      last[flow] = number;
      changes_of_size += std::exchange(size, datagram.bytes.size()) != datagram.bytes.size();
    }
  });
  Random random{1};
  for (uint32_t number = 1; number <= 10'000; ++number) {
    const uint32_t flow = number % 500 == 0 ? kNoFlow : random.below(kFlows);
    Writer out(batcher.add_datagram({}, std::array{64, 576, 1500}[random.below(3)]));
    out.u32(flow);
    out.u32(number);
    if (flow != kNoFlow) batcher.set_flow(mix(flow));
  }
  batcher.flush();
  EXPECT_EQ(last[kNoFlow], 10'000U);
  EXPECT_LT(changes_of_size, 1000U);
}

TEST(Bundles, NoneIsLongerThanTheLimitAndAFrameThatFitsInNoneKeepsItsTurn) {
  std::vector<size_t> frames;
  std::vector<size_t> datagrams;
  Batcher batcher(8900, [&](std::span<const Datagram> sent) {
    for (const Datagram& datagram : sent) {
      datagrams.push_back(datagram.bytes.size());
      EXPECT_TRUE(for_each_frame(datagram.bytes, [&](Vni, Bytes frame) { frames.push_back(frame.size()); }));
    }
  });
  const std::vector<size_t> sizes{100, 1464, 200, 1000, 1462, 60};
  for (const size_t size : sizes)
    std::ranges::fill(add_bundled_frame_within(1472, batcher, {}, Vni{1}, size), 1);
  batcher.flush();
  EXPECT_EQ(frames, sizes);
  EXPECT_EQ(std::ranges::max(datagrams), 1472);
}

}  // namespace
}  // namespace perch::wire
