#pragma once

#include <gtest/gtest.h>

#include "fake_peers.h"
#include "ownership/gate_fsm.h"

namespace perch::ownership {

using Kind = Steering::Kind;

class GateTest : public testing::Test {
 protected:
  explicit GateTest(const Process& self) : gate(peers.port(self)) {}

  void tell(const Process& from, const Signal& signal) {
    gate.on_signal(now, from, signal);
    gate.poll(now);
  }

  void propose(const Term& term, bool in_step = true) {
    gate.assign(now, term, Duration{});
    if (term.members.standby) tell(*term.members.standby, Ready{term.members.epoch});
    tell(*term.members.shadow, Ready{term.members.epoch, in_step});
    tell(term.members.owner, Ready{term.members.epoch, in_step});
  }

  void wait(Duration span) { gate.poll(now += span); }

  Time now{100s};
  FakePeers peers;
  GateFsm gate;
};

}  // namespace perch::ownership
