// The card's program, one frame at a time.

#include <bpf/bpf.h>
#include <gtest/gtest.h>

#include "../forwarding/frames.h"
#include "ebpf/object.h"
#include "lab/port/card_memory.h"

namespace perch::ebpf {
Bytes card_object();
}

namespace perch::lab::card {
namespace {

constexpr Ipv4Address kNode{0x7f010001};
constexpr Ipv4Address kSwitch{0x7f020000};
constexpr uint16_t kPort = 4789;
constexpr uint32_t kRingSlots = 64;
constexpr size_t kOuterBytes = 42;

// It has no zero in its head but where it must.
Buffer datagram_of(size_t bytes, uint8_t fill) {
  Buffer datagram(bytes);
  for (size_t at = 0; at < std::min<size_t>(bytes, kHeadBytes); ++at) datagram[at] = (fill + at) | 0x80;
  datagram[0] = 8;
  store_be<uint16_t>(&datagram[kInnerIpAt - 2], 0x0800);
  datagram[kInnerIpAt + 9] = 17;
  store_be<uint16_t>(&datagram[kInnerIpAt + 22], 9);
  return datagram;
}

class CardProgram : public testing::Test {
 protected:
  void SetUp() override {
    if (!ebpf::Object::is_permitted()) GTEST_SKIP() << "kernel programs need root";
    object_.size_array("settings", sizeof(Settings));
    object_.size_array("rings", sizeof(Ring), 2);
    object_.size_array("slots", sizeof(Slot), size_t{2} * kRingSlots);
    ASSERT_TRUE(object_.load("perch_lab_card"));
    rings_ = object_.map_array_of<Ring>("rings");
    slots_ = object_.map_array_of<Slot>("slots");
    settings_ = new (object_.map_array("settings").data()) Settings{.switch_mac = ebpf::as_word(test::mac(1)),
                                                                    .node_address = kNode.value,
                                                                    .vxlan_port = kPort,
                                                                    .first_switch = kSwitch.value,
                                                                    .shards = 1,
                                                                    .ends = 1,
                                                                    .queues = 1,
                                                                    .ring_slots = kRingSlots};
  }

  // Returns the datagram that the shard would read, or nothing if it is left to the socket.
  std::optional<Buffer> arrive(const Buffer& datagram) {
    Buffer udp(wire::kUdpHeaderBytes + datagram.size());
    Writer out(udp);
    wire::write_udp(out, 1, kPort, datagram.size());
    out.bytes(datagram);
    const wire::IpHeader header{IpAddress::from(kNode), IpAddress::from(kSwitch), wire::Protocol::udp};
    const Buffer frame = test::frame_of({{}, test::mac(2), test::mac(1)}, test::packet_of(header, udp)).bytes;
    rings_[settings_->arrivals(0, 0)] = {};
    reply_.resize(kOuterBytes + kMostDatagramBytes);
    bpf_test_run_opts run;
    ebpf::clear_options(run);
    run.data_in = frame.data();
    run.data_size_in = frame.size();
    run.data_out = reply_.data();
    run.data_size_out = reply_.size();
    EXPECT_EQ(bpf_prog_test_run_opts(object_.program(), &run), 0);
    reply_.resize(run.retval == XDP_TX ? run.data_size_out : 0);
    if (run.retval == XDP_PASS) return std::nullopt;
    const Slot& slot = slots_[size_t{settings_->arrivals(0, 0)} * kRingSlots];
    Buffer filed(slot.head, slot.head + kHeadBytes);
    filed.resize(slot.bytes());
    return filed;
  }

  ebpf::Object object_{ebpf::card_object()};
  Settings* settings_ = nullptr;
  std::span<Ring> rings_;
  std::span<Slot> slots_;
  Buffer reply_;
};

TEST_F(CardProgram, FilesEveryByteOfAPacketOrLeavesItToTheSocket) {
  for (size_t bytes = kLeastDatagramBytes; bytes <= kMostDatagramBytes; bytes += bytes < 400 ? 1 : 100) {
    Buffer datagram = datagram_of(bytes, bytes);
    ASSERT_EQ(arrive(datagram), datagram) << bytes;
    for (size_t at = kHeadBytes; at < bytes; ++at) {
      datagram[at] = 1;
      ASSERT_EQ(arrive(datagram), std::nullopt) << "byte " << at << " of " << bytes;
      datagram[at] = 0;
    }
  }
}

TEST_F(CardProgram, MakesTheNextPacketOfAFrameOfAnySize) {
  constexpr std::array<size_t, 7> kSizes{kLeastDatagramBytes, 86, 119, kHeadBytes, 121, 598, 1522};
  for (const size_t before : kSizes) {
    for (const size_t bytes : kSizes) {
      const Buffer next = datagram_of(bytes, 7);
      slots_[0].word = Slot::word_of(bytes, 0, false, 1);
      std::copy_n(next.begin(), std::min<size_t>(bytes, kHeadBytes), slots_[0].head);
      ++settings_->batches[0].added;
      ASSERT_TRUE(arrive(datagram_of(before, 50)));
      ASSERT_EQ(reply_.size(), kOuterBytes + bytes);
      EXPECT_EQ(Buffer(reply_.begin() + kOuterBytes, reply_.end()), next) << before << " to " << bytes;
    }
  }
}

}  // namespace
}  // namespace perch::lab::card
