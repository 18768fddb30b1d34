#include "base/random.h"
#include "fabric_fixture.h"

namespace perch::node {
namespace {

// A gate and a host, on a path that silently drops datagrams of more than `path_bytes`.
class FabricMtu : public testing::Test {
 protected:
  void run_for(Duration span) {
    for (Duration done{}; done < span; done += 1ms) {
      for (End* end : {&gate, &host}) {
        end->network.time += 1ms;
        end->poll();
      }
      carry(gate, host);
      carry(host, gate);
    }
  }

  void carry(End& from, End& to) {
    auto sent = std::exchange(from.network.sent, {});
    if (reverses) std::ranges::reverse(sent);
    for (const auto& datagram : sent) {
      longest = std::max(longest, datagram.bytes.size());
      if (datagram.bytes.size() > path_bytes || random.chance(loss)) continue;
      const auto bundle = to.fabric.receive(to.network.time, {from.self.endpoint, datagram.bytes});
      for (Reader in(bundle ? bundle->records : Bytes()); wire::has_entries(in);)
        arrived.push_back(copy_of(wire::read_record(in).value().payload));
    }
  }

  // Returns the frames, whose sizes lie around every limit.
  std::vector<Buffer> send_frames() {
    std::vector<Buffer> frames;
    for (size_t size = 1; size <= wire::kMaxPayloadBytes; size += size < 1500 ? 1 : 97) {
      Buffer& frame = frames.emplace_back(size);
      std::ranges::generate(frame, [&] { return static_cast<uint8_t>(random.next()); });
      std::ranges::copy(frame, gate.fabric.add(*to_host, {.customer = CustomerId{1}}, size).begin());
    }
    return frames;
  }

  std::optional<size_t> reported() {
    proto::PeerMtus report;
    gate.fabric.report_mtus(report);
    return report.entries().empty() ? std::nullopt : std::optional(report.entries(0).datagram_bytes());
  }

  End gate{1, 1, NodeRole::io};  // its `bundle_bytes` are 1,400
  End host{2, 2, NodeRole::host};
  Watch to_host = gate.fabric.watch(host.self);
  Watch to_gate = host.fabric.watch(gate.self);
  size_t path_bytes = 9000;
  double loss = 0;
  bool reverses = false;
  Random random{1};
  size_t longest = 0;
  std::vector<Buffer> arrived;
};

TEST_F(FabricMtu, NoDatagramIsLongerThanBundleBytesAndFramesOfEverySizeArriveInOrder) {
  run_for(50ms);
  const auto frames = send_frames();
  run_for(5ms);
  EXPECT_TRUE(arrived == frames);
  EXPECT_EQ(longest, 1400);
  EXPECT_EQ(reported(), std::nullopt);
}

TEST_F(FabricMtu, PartsMayComeInAnyOrder) {
  run_for(50ms);
  reverses = true;
  const Buffer frame(9000, 7);
  std::ranges::copy(frame, gate.fabric.add(*to_host, {.customer = CustomerId{1}}, frame.size()).begin());
  run_for(5ms);
  EXPECT_TRUE(arrived == std::vector<Buffer>(1, frame));
}

TEST_F(FabricMtu, ANarrowPathLosesNoFrameWhileItIsSearchedAndIsReportedToTheByte) {
  path_bytes = 1301;
  run_for(50ms);
  for (int i = 0; i < 10; ++i) {
    const auto frames = send_frames();
    run_for(150ms);
    EXPECT_TRUE(std::exchange(arrived, {}) == frames);
  }
  EXPECT_EQ(reported(), 1301);
}

TEST_F(FabricMtu, APathThatNarrowsOrWidensInUseIsFollowed) {
  run_for(50ms);
  for (const size_t bytes : {1250, 1399, 1400}) {
    path_bytes = bytes;
    run_for(4s);
    EXPECT_EQ(reported().value_or(1400), bytes);
  }
}

TEST_F(FabricMtu, NeitherLossNorAnOutageIsTakenForANarrowPath) {
  for (const double share : {0.05, 1.0, 0.05}) {
    loss = share;
    for (int i = 0; i < 200; ++i) {
      run_for(100ms);
      ASSERT_EQ(reported(), std::nullopt);
    }
  }
}

TEST_F(FabricMtu, AHostLearnsItsGatesMtusToTheSwitchesEvenIfTheFirstNoticeIsLost) {
  run_for(50ms);
  wire::SwitchMtus mtus;
  for (uint32_t address = 1; address <= 1000; ++address) mtus.set({address}, 1450);
  gate.fabric.set_switch_mtus(mtus);
  run_for(2ms);
  EXPECT_EQ(to_gate->switch_mtus(), mtus);

  gate.fabric.set_switch_mtus({});
  gate.fabric.flush();
  gate.network.sent.clear();
  run_for(2100ms);
  EXPECT_EQ(to_gate->switch_mtus().toward({1}), wire::kMaxFrameBytes);
}

}  // namespace
}  // namespace perch::node
