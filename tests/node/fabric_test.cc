#include "node/fabric.h"

#include <gtest/gtest.h>

#include "ownership/timing.h"
#include "wiretap.h"

namespace perch::node {
namespace {

using ownership::Liveness;

struct End {
  End(uint64_t incarnation, uint32_t address)
      : self{"node", Incarnation{incarnation}, {{address}, 7400}}, fabric(self.incarnation, 1400, network) {}

  void poll() {
    fabric.poll(network.time);
    fabric.flush();
  }

  // The last of what `from` has sent.
  std::optional<Bundle> hear(End& from) {
    std::optional<Bundle> bundle;
    for (const auto& sent : std::exchange(from.network.sent, {})) {
      bundle = fabric.receive(network.time, {from.self.endpoint, sent.bytes});
    }
    return bundle;
  }

  ownership::Process self;
  Wiretap network;
  Fabric fabric;
};

class FabricTest : public testing::Test {
 protected:
  FabricTest() { run_for(50ms); }

  void run_for(Duration span, bool gate_heard = true, bool host_heard = true) {
    for (Duration done{}; done < span; done += 1ms) {
      for (End* end : {&gate, &host}) {
        end->network.time += 1ms;
        end->poll();
      }
      gate_heard ? void(host.hear(gate)) : gate.network.sent.clear();
      host_heard ? void(gate.hear(host)) : host.network.sent.clear();
    }
  }

  Liveness host_liveness() { return gate.fabric.liveness(host.self.incarnation); }

  End gate{1, 1};
  End host{2, 2};
  Watch watch = gate.fabric.watch(host.self);
};

TEST_F(FabricTest, SilenceTurnsToDoubtAndThenToDown) {
  EXPECT_EQ(host_liveness(), Liveness::up);
  run_for(ownership::kDoubtAfter + 1ms, true, false);
  EXPECT_EQ(host_liveness(), Liveness::doubted);
  run_for(ownership::kDownAfter, true, false);
  EXPECT_EQ(host_liveness(), Liveness::down);
}

TEST_F(FabricTest, AHostThatSpeaksButDoesNotHearIsDown) {
  const Watch back = host.fabric.watch(gate.self);
  run_for(600ms, false, true);
  EXPECT_EQ(host_liveness(), Liveness::down);
}

TEST_F(FabricTest, NobodyIsBlamedForOurOwnStall) {
  gate.network.time += 5s;
  gate.poll();
  EXPECT_EQ(host_liveness(), Liveness::up);
}

TEST_F(FabricTest, WhatWaitedOutAPauseHasExpired) {
  host.fabric.send(gate.self, CustomerId{1}, ownership::Stopped{});
  host.fabric.flush();
  gate.network.time += ownership::kExpiry + 1ms;
  EXPECT_TRUE(gate.hear(host)->expired);
}

TEST_F(FabricTest, ASuccessorAtTheSameAddressProvesAProcessGone) {
  End successor(3, 2);
  gate.network.time += ownership::kHeartbeat;
  gate.poll();
  EXPECT_FALSE(successor.hear(gate));
  successor.poll();
  gate.hear(successor);
  EXPECT_EQ(host_liveness(), Liveness::gone);
}

TEST_F(FabricTest, OnlyARefusedProbeProvesAProcessGone) {
  run_for(50ms, true, false);
  gate.fabric.on_closed(runtime::StreamId{gate.network.streams}, runtime::CloseReason::lost);
  run_for(50ms, true, false);
  EXPECT_EQ(host_liveness(), Liveness::doubted);
  gate.fabric.on_closed(runtime::StreamId{gate.network.streams}, runtime::CloseReason::refused);
  EXPECT_EQ(host_liveness(), Liveness::gone);
}

}  // namespace
}  // namespace perch::node
