// Plays a script of bundles, frames and stream messages at a host and an I/O node that share a customer. The
// script can name both nodes' incarnations, so it reaches the signals, the journal and the copy protocol.

#include <spdlog/spdlog.h>

#include "gate_and_host.h"

namespace perch::node {
namespace {

void play(Reader script) {
  GateAndHost pair(/*host_owns=*/script.u8() % 2 == 0);
  const auto& gate = pair.gate;
  const auto& host = pair.host;
  for (int step = 0; step < 64 && script.ok(); ++step) {
    const uint8_t kind = script.u8();
    const Bytes bytes = script.take(script.u8());
    const Incarnation from{1u + kind / 8 % 3};
    if (kind % 8 == 0) gate.deliver(bytes);
    if (kind % 8 == 1) gate.deliver(bytes, {{9}, 1}, runtime::Socket::outside);
    if (kind % 8 == 2) gate.deliver(gate.bundle_from(from, bytes));
    if (kind % 8 == 3) host.deliver(host.bundle_from(from, bytes));
    if (kind % 8 == 4) host.node->on_message(runtime::StreamId{2u + kind / 8}, bytes);
    pair.run_round();
  }
}

}  // namespace
}  // namespace perch::node

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  perch::node::play(perch::Reader({data, size}));
  return 0;
}
