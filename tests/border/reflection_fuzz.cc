// Any UPDATEs, from a client or a reflector. The other peers check that all they are sent is well formed, and
// lose no session.

#include "crowd.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using perch::border::Crowd;
  using namespace std::chrono_literals;
  Crowd crowd;
  const std::array peers{Crowd::kReflector, Crowd::client(1), Crowd::client(2)};
  for (const perch::Ipv4Address peer : peers) crowd.add(peer);
  crowd.run_for(1ms);
  crowd.import(peers[2], perch::border::target(1));
  // Each step is a byte that says who sends and whether the border moves, and then an UPDATE with its length.
  for (perch::Reader in({data, size}); !in.empty();) {
    const uint8_t step = in.u8();
    perch::Buffer message;
    perch::bgp::MessageWriter(message, perch::bgp::MessageType::update).bytes(in.take(in.u16() % 4000));
    crowd.send(peers[step % 2], message);
    crowd.run_for(1ms);
    if ((step & 2) != 0) crowd.move();
  }
  PERCH_CHECK(crowd.at(peers[2]).session.resets() == 0);
  return 0;
}
