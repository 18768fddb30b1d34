// A gate that was paused as it sent a batch sends that when it wakes, and so turns the switches to itself.

#include "seats_fixture.h"

namespace perch::sim {
namespace {

class LateBatch : public SeatsTest, public testing::WithParamInterface<const char*> {
 protected:
  LateBatch()
      : SeatsTest({.name = "c"}, {.io_nodes = 2, .hosts = 2}, {.pps = 10'000, .size_bytes = 128},
                  GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(ForwardingAt, LateBatch, testing::Values("gate", "host"));

TEST_P(LateBatch, CostsNoPacket) {
  start_customers();
  Machine& gate = holder_of("gate");
  std::deque<std::pair<Endpoint, Buffer>> batch;
  gate.set_tap([&](const Machine& /*gate*/, runtime::Socket socket, bool sent, const Datagram& datagram) {
    if (socket != runtime::Socket::outside || !sent) return;
    batch.emplace_back(datagram.peer, copy_of(datagram.bytes));
    if (batch.size() > 64) batch.pop_front();
  });
  timeline.run_for(1s);
  gate.pause();
  timeline.run_for(2400ms);
  outside.shard().begin_window(timeline.now());
  timeline.run_for(100ms);
  for (const auto& [to, bytes] : batch) underlay.send({gate.address(), kOutsidePort}, {to, bytes});
  gate.resume();
  timeline.run_for(3s);
  outside.shard().stop_load(timeline.now());
  timeline.run_for(3s);
  const lab::Figures since = outside.shard().finish(timeline.now()).windows.back();
  EXPECT_GT(since.packets_sent, 20'000u);
  EXPECT_EQ(since.packets_lost, 0u);
}

}  // namespace
}  // namespace perch::sim
