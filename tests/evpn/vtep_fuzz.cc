// The first byte says how the rest reaches a VTEP: as all that its peer sends, as what follows the OPEN, or
// as the body of an UPDATE.

#include "scripted_leaf.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace perch;
  if (size == 0 || size > bgp::kMaxMessageBytes - bgp::kHeaderBytes) return 0;
  const Bytes bytes(data + 1, size - 1);
  const int way = data[0] % 3;

  evpn::ScriptedLeaf leaf;
  leaf.vtep.set_station(evpn::kSandboxMac, {{{1001, {}}}, 2});
  way == 0 ? leaf.run_for(1s) : leaf.establish();
  Buffer update;
  bgp::MessageWriter(update, bgp::MessageType::update).bytes(bytes);
  leaf.say(way == 2 ? update : bytes);
  leaf.run_for(1s);
  for (const evpn::Rival& rival : leaf.vtep.rivals_of(evpn::kSandboxMac))
    PERCH_CHECK(rival.vni == 1001 && rival.sequence >= 2);

  // Whatever it was told, it comes back.
  leaf.hang_up();
  leaf.establish();
  PERCH_CHECK(leaf.session().established() != nullptr && leaf.vtep.count_routes() == 2);
  return 0;
}
