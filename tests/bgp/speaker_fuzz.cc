// Plays a script at a running speaker: messages from two peers, time, restarts and copies. Whatever those two
// send, the other sessions must stay up and be sent nothing malformed or twice.

#include <gtest/gtest.h>

#include "sim.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace perch;
  using namespace perch::bgp;
  bgp::testing::Sim sim;
  sim.ce(0).open.graceful_restart->notification = true;
  sim.ce(0).open.long_lived = sim.ce(1).open.long_lived = {{AfiSafi::ipv4}, {AfiSafi::ipv4}, 10};
  sim.ce(2).open.four_byte_as = false;
  sim.neighbour(2).remove_private_as = sim.neighbour(2).as_override = true;
  sim.start();

  Reader script({data, size});
  for (int steps = 0; steps < 24 && !script.empty(); ++steps) {
    const uint8_t action = script.u8();
    auto& router = (action & 0x80) != 0 ? sim.reflector(0) : sim.ce(0);
    switch (const uint8_t verb = action & 0x0f) {
      case 6:
        router.close();
        break;
      case 7:
        router.connect();
        break;
      case 8:
        router.silent = !router.silent;
        break;
      case 9:
        sim.move();
        break;
      case 10:
        sim.run_for(11s);
        break;
      default:
        router.send(bgp::testing::message(MessageType{verb}, script.take(script.u8())));
    }
    sim.run_for(3ms);
  }
  for (const auto* bystander : {&sim.ce(1), &sim.ce(2), &sim.reflector(1)}) {
    PERCH_CHECK(bystander->established && bystander->sessions == 1 && bystander->redundant == 0);
  }
  PERCH_CHECK(!::testing::Test::HasFailure());
  return 0;
}
