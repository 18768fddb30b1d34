#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "wire/tagged_frame.h"
#include "wire/vxlan.h"

namespace perch::wire {
namespace {

constexpr uint32_t kVni = 500;

Buffer frame_with(const std::string& tags) {
  return copy_of(
      bytes_of(absl::HexStringToBytes("020000000001020000000002" + tags + "08004500001400000000")));
}

TEST(VlanTags, NameTheCircuitAndAreTakenOff) {
  constexpr VlanProtocol kAd = VlanProtocol::dot1ad;
  const std::vector<std::tuple<std::string, CircuitKey, std::string>> cases{
      {"", circuit_key(kVni), ""},
      {"8100a000", circuit_key(kVni), ""},
      {"8100b007", circuit_key(kVni, 7), ""},
      {"88a80007", circuit_key(kVni, 7, 0, kAd), ""},
      {"8100000781000014", circuit_key(kVni, 7, 20), ""},
      {"88a80ffe8100effd", circuit_key(kVni, 4094, 4093, kAd), ""},
      {"810000078100a000", circuit_key(kVni, 7), ""},
      {"8100000081000007", circuit_key(kVni), "81000007"},
      {"8100000788a80014", circuit_key(kVni, 7), "88a80014"},
      {"810000078100001481000003", circuit_key(kVni, 7, 20), "81000003"},
      {"91000007", circuit_key(kVni), "91000007"}};
  for (const auto& [tags, circuit, left] : cases) {
    const Buffer tagged = frame_with(tags);
    Frame frame{{circuit_key(kVni)}, tagged};
    Buffer copy;
    remove_tags(frame, copy);
    EXPECT_EQ(frame.port.vni, circuit) << tags;
    EXPECT_EQ(copy_of(frame.bytes), frame_with(left)) << tags;
  }
}

TEST(VlanTags, ArePutOnWithThePacketsPrecedence) {
  const Buffer bare = frame_with("");
  EXPECT_EQ(with_tags(bare, circuit_key(kVni), 0xb8), bare);
  EXPECT_EQ(with_tags(bare, circuit_key(kVni, 7), 3), frame_with("81000007"));
  EXPECT_EQ(with_tags(bare, circuit_key(kVni, 7, 20, VlanProtocol::dot1ad), 0xb8),
            frame_with("88a8a0078100a014"));
}

TEST(VlanTags, CannotBeSmuggledInABundlesVni) {
  const Buffer bundle{kBundleMark, kBundleVersion, 0, 0, 7, 0, 1, 0xf4, 0, 1, 0xaa};
  EXPECT_FALSE(for_each_frame(bundle, [](CircuitKey /*circuit*/, Bytes /*frame*/) { ADD_FAILURE(); }));
}

}  // namespace
}  // namespace perch::wire
