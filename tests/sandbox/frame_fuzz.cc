// Frames into a sandbox with live sessions. Whatever they are, its follower must end up the same.

#include "net/specimen.h"

namespace perch::test {
namespace {

// Or nearly every edit would stop at a checksum.
void mend_checksums(Buffer& frame) {
  if (frame.size() < wire::kEthernetHeaderBytes + wire::kIpv4HeaderBytes) return;
  const MutableBytes bytes = MutableBytes(frame).subspan(wire::kEthernetHeaderBytes);
  if (bytes[0] >> 4 == 4) {
    store_be<uint16_t>(&bytes[10], 0);
    store_be(&bytes[10], wire::checksum(bytes.first(std::min<size_t>(bytes.size(), (bytes[0] & 0xfu) * 4))));
  }
  const auto packet = wire::parse_ip(Bytes(bytes));
  if (!packet) return;
  const wire::Protocol protocol = packet->protocol;
  const size_t at = protocol == wire::Protocol::tcp ? 16 : protocol == wire::Protocol::udp ? 6 : 2;
  if (packet->payload.size() < at + 2) return;
  uint8_t* field = &bytes[packet->bytes.size() - packet->payload.size() + at];
  store_be<uint16_t>(field, 0);
  store_be(field, protocol == wire::Protocol::icmp ? wire::checksum(packet->payload)
                                                   : wire::transport_checksum(*packet, packet->payload));
}

Sent next_frame(Reader& script) {
  const std::vector<Sent>& genuine = Specimen::get().frames;
  const uint8_t choice = script.u8();
  Sent frame = genuine[choice % genuine.size()];
  if (choice >= 240) frame.bytes.resize(12);  // the script goes on from the addresses
  if (choice >= 240) append(frame.bytes, script.take(script.u8()));
  frame.bytes = edited(std::move(frame.bytes), script);
  mend_checksums(frame.bytes);
  return frame;
}

void play(Reader script) {
  Time now{};
  const auto owner = Specimen::get().revive(now);
  const auto follower = Specimen::get().revive(now);
  Capture sent;
  while (!script.empty()) {
    const int pause = script.u8();
    now += pause * pause * 50us;
    const Sent frame = next_frame(script);
    owner->on_frame(now, frame.frame(), {sent, sent});
    owner->work(now, 100, {sent, sent});
    owner->poll(now, {sent, sent});
  }
  for (const Sent& frame : sent.take())
    PERCH_CHECK(frame.ethernet().source == owner->config().outline().customer.identity.mac);
  PERCH_CHECK(follower->replay(now, owner->take_journal(now, true)));
}

}  // namespace
}  // namespace perch::test

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  perch::test::play(perch::Reader({data, size}));
  return 0;
}
