// What a packet from the backbone costs at a host, by the number of known PEs. journal/known-pes.md
// has results.

#include <deque>

#include <benchmark/benchmark.h>

#include "edge.h"
#include "sandbox/control_plane.h"

namespace perch::test {
namespace {

Ipv4Address pe_address(uint64_t number) { return {0xc6120000 + static_cast<uint32_t>(number)}; }

void add_pes(routing::Table& table, uint64_t count) {
  const auto reflector =
      table.add_peer(ip("100.64.0.4"), routing::Protocol::ibgp, {routing::Policy::accept_all()});
  for (uint64_t number = 0; number < count; ++number) {
    const IpAddress pe = IpAddress::from(pe_address(number));
    table.announce(reflector, {.next_hop = {routing::NextHop::Kind::backbone, pe, {}, config::Label{200}}},
                   {}, std::array{Prefix{pe, 32}});
  }
}

void from_the_backbone(benchmark::State& state) {
  std::deque<Edge> customers(state.range(0));
  const auto pes = static_cast<uint64_t>(state.range(1));
  for (Edge& customer : customers) add_pes(customer.table, pes);
  Random random{1};
  std::vector<Sent> frames;
  while (frames.size() < 4096) {
    frames.push_back(
        frame_of(Edge::hop_on(kCore), labelled(to_string(pe_address(random.below(pes))), "100.64.0.10", 100,
                                               udp({"10.9.0.1", "10.1.0.1"}))));
  }
  sandbox::Discard out;
  const Time now = customers.front().now;
  while (state.KeepRunning()) {
    forwarding::Forwarder& forwarder = customers[random.below(customers.size())].forwarder;
    benchmark::DoNotOptimize(forwarder.on_frame(now, frames[random.below(frames.size())].frame(), out));
  }
}
BENCHMARK(from_the_backbone)
    ->ArgNames({"customers", "pes"})
    ->Args({1, 12})
    ->Args({1, 30'000})
    ->Args({2000, 12});

}  // namespace
}  // namespace perch::test
