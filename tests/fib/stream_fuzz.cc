// A host sends anything at all as its customer's chunks. The gate must survive, send that customer's packets
// by no other's circuit, and leave the other's table alone.

#include "base/archive.h"
#include "fib/stream.h"
#include "gate.h"

namespace perch::fib {
namespace {

constexpr Time kNow{1h};

std::unique_ptr<Vrf> add_customer(Fib& fib, Grantor grantor, uint8_t id) {
  std::unique_ptr<Vrf> vrf = Vrf::create(fib, config_of(id));
  vrf->begin_overlay();
  PERCH_CHECK(vrf->apply(kNow, table_of(id)));
  vrf->set_usable(true);
  vrf->set_lease({{{{grantor, grantor}}}});
  return vrf;
}

// Zero if it is not sent.
uint32_t exit_of(const Fib& fib, uint8_t customer, const std::string& destination) {
  const test::Sent frame = from_west({"10.1.0.1", destination}, customer);
  Packet packet{kNow.time_since_epoch().count(),
                raw(frame.port.vni),
                frame.port.via.value,
                static_cast<u32>(frame.bytes.size()),
                0,
                Stage::user_space};
  decide(fib.memory(), UserFrame{frame.bytes}, packet);
  return packet.verdict == Verdict::send ? packet.out_vni : 0;
}

void take(const Fib& fib, Vrf& vrf, const Chunk& chunk) {
  const std::optional<Update> update = decode(chunk.update);
  if (!update) return;
  PERCH_CHECK(decode(encode(*update)) == update);
  if (chunk.start == Chunk::Start::replace) vrf.begin_table();
  if (chunk.start == Chunk::Start::overlay) vrf.begin_overlay();
  if (!vrf.apply(kNow, *update)) return vrf.clear();
  if (chunk.state.version.complete != Position{}) vrf.commit_table();
  if (!chunk.state.is_recovering) vrf.sweep();

  std::vector<std::string> destinations{"10.2.0.1"};
  for (const Route& route : update->routes) {
    if (route.prefix.family() == Family::ipv4) destinations.push_back(to_string(route.prefix.address));
  }
  for (const std::string& destination : destinations) PERCH_CHECK(exit_of(fib, 1, destination) <= raw(kEast));
}

void play(Bytes input) {
  struct alignas(64) Block {
    std::array<uint8_t, 1 << 20> bytes{};
  };
  const auto block = std::make_unique<Block>();
  Fib fib(block->bytes, 1);
  const Grantor grantor = fib.add_grantor();
  fib.renew(grantor, kNever);
  const std::unique_ptr<Vrf> other = add_customer(fib, grantor, 2);
  const std::unique_ptr<Vrf> vrf = add_customer(fib, grantor, 1);
  for (Reader in(input); in.ok() && !in.empty();) {
    const auto message = load<Message>(in.take(in.u16()));
    if (const Chunk* chunk = message ? std::get_if<Chunk>(&message->body) : nullptr) take(fib, *vrf, *chunk);
    fib.poll();
  }
  PERCH_CHECK(exit_of(fib, 2, "10.2.0.1") == 21);
}

}  // namespace
}  // namespace perch::fib

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  perch::fib::play({data, size});
  return 0;
}
