#include "io/datapath/egress.h"

#include <gtest/gtest.h>

namespace perch::io {
namespace {

class EgressTest : public ::testing::Test, runtime::Network {
 protected:
  void add(size_t frames) {
    for (size_t i = 0; i < frames; ++i)
      egress.add_frame(config::Framing::plain, Endpoint{}, Vni{}, 64, 0, [](MutableBytes /*room*/) {});
  }

  Time clock = Time{} + 1h;
  size_t sent = 0;
  Duration paused_in_next_send{};
  Drops drops;
  wire::SwitchMtus mtus;
  Egress egress{*this, 1400, mtus, drops};

 private:
  [[nodiscard]] Time now() const override { return clock; }
  void send(runtime::Socket, std::span<const Datagram> datagrams) override {
    clock += std::exchange(paused_in_next_send, {});
    sent += datagrams.size();
  }
  runtime::StreamId connect(Endpoint) override { return {}; }
  void send(runtime::StreamId, Bytes) override {}
  void close(runtime::StreamId) override {}
  [[nodiscard]] size_t backlog(runtime::StreamId) const override { return 0; }
};

TEST_F(EgressTest, SendsWhatWaitedOutAShortStall) {
  egress.note_check(clock);
  add(500);
  clock += 450ms;
  egress.flush();
  EXPECT_EQ(sent, 500);
}

TEST_F(EgressTest, SendsAtMost64DatagramsLate) {
  egress.note_check(clock);
  add(500);
  paused_in_next_send = 8s;
  egress.flush();
  EXPECT_EQ(sent, 64);
}

TEST_F(EgressTest, DropsWhatWasCheckedBeforeALongPauseAndSendsWhatComesAfter) {
  egress.note_check(clock);
  add(500);
  clock += 8s;
  add(2 * wire::Batcher::kMaxDatagrams);
  egress.flush();
  EXPECT_EQ(sent, 0);
  EXPECT_EQ(drops.counts()[raw(Drop::expired)], 500 + 2 * wire::Batcher::kMaxDatagrams);

  egress.note_check(clock);
  add(3);
  egress.flush();
  EXPECT_EQ(sent, 3);
}

}  // namespace
}  // namespace perch::io
