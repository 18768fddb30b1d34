// The gate's tables alone, with no sockets: what they take to build and to keep, and what a packet costs.

#include <benchmark/benchmark.h>

#include "../tests/fib/gate.h"
#include "base/check.h"
#include "base/random.h"
#include "sample_table.h"

namespace perch::fib {
namespace {

constexpr Time kNow{1h};
constexpr size_t kRoutesInUpdate = 300;

std::vector<Update> updates_of(const bench::Sample& sample, bool is_sorted) {
  std::vector<Route> routes;
  for (const bench::Update& update : sample) {
    for (const Prefix& prefix : update.prefixes)
      routes.push_back({prefix, routes.size() % 2 != 0 ? kToEast : kToWest});
  }
  if (is_sorted) std::ranges::sort(routes, {}, &Route::prefix);
  std::vector<Update> updates((routes.size() + kRoutesInUpdate - 1) / kRoutesInUpdate);
  for (size_t i = 0; i < routes.size(); ++i) updates[i / kRoutesInUpdate].routes.push_back(routes[i]);
  return updates;
}

std::unique_ptr<Vrf> load(Fib& fib, const std::vector<Update>& updates, uint8_t id = 1) {
  auto vrf = Vrf::create(fib, config_of(id));
  vrf->begin_overlay();
  PERCH_CHECK(vrf->apply(kNow, table_of(id)));
  for (const Update& update : updates) PERCH_CHECK(vrf->apply(kNow, update));
  const Grantor owner = fib.add_grantor();
  fib.renew(owner, kNever);
  vrf->set_lease({{{{owner, owner}}}});
  vrf->set_usable(true);
  return vrf;
}

void build(benchmark::State& state, size_t routes, Family family, bool is_sorted) {
  const std::vector<Update> updates = updates_of(bench::sample(routes, family), is_sorted);
  while (state.KeepRunningBatch(static_cast<int64_t>(routes))) {
    Fib fib;
    state.counters["bytes_per_route"] = static_cast<double>(load(fib, updates)->bytes()) / routes;
  }
}
BENCHMARK_CAPTURE(build, full_sorted, bench::kFullTable, Family::ipv4, true);
BENCHMARK_CAPTURE(build, full_unsorted, bench::kFullTable, Family::ipv4, false);
BENCHMARK_CAPTURE(build, sparse_20000, 20'000, Family::ipv4, true);
BENCHMARK_CAPTURE(build, sparse_500, 500, Family::ipv4, true);
BENCHMARK_CAPTURE(build, ipv6_full, 170'000, Family::ipv6, true);
BENCHMARK_CAPTURE(build, ipv6_sparse_500, 500, Family::ipv6, true);

void build_and_free(benchmark::State& state) {
  const std::vector<Update> updates = updates_of(bench::sample(bench::kFullTable), true);
  while (state.KeepRunningBatch(bench::kFullTable)) {
    Fib fib;
    load(fib, updates);
    while (fib.poll()) {
    }
  }
}
BENCHMARK(build_and_free);

// Every customer and prefix alike. The frames are in the cache, as they are when they have just been read.
void forward(benchmark::State& state, uint8_t customers, size_t routes, size_t batch) {
  const bench::Sample& sample = bench::sample(routes);
  const std::vector<IpAddress> destinations = bench::destinations(sample, 1 << 20);
  Fib fib;
  std::vector<std::unique_ptr<Vrf>> vrfs;
  for (uint8_t id = 1; id <= customers; ++id) vrfs.push_back(load(fib, updates_of(sample, true), id));
  std::vector received(batch, from_west({"10.1.0.1", "10.2.0.1"}).bytes);
  std::vector<UserFrame> frames(batch);
  std::vector<Packet> packets(batch);
  Buffer sent(kMaxFrameBytes);
  wire::IpHeader header{test::ip("10.1.0.1"), {}, wire::Protocol::udp};
  Random random{1};
  for (size_t next = 0; state.KeepRunningBatch(static_cast<int64_t>(batch));) {
    for (size_t i = 0; i < batch; ++i) {
      const uint8_t id = received[i][5] = 1 + random.below(customers);
      header.destination = destinations[next++ % (1 << 20)];
      Writer out(MutableBytes(received[i]).subspan(kEthernetBytes));
      wire::write_ip(out, header, received[i].size() - kEthernetBytes - kIpv4Bytes);
      frames[i] = {received[i]};
      packets[i] = {kNow.time_since_epoch().count(), 10U * id, kSwitch.value,
                    static_cast<u32>(received[i].size())};
    }
    decide_batch(fib.memory(), frames, packets);
    for (size_t i = 0; i < batch; ++i) {
      if (packets[i].verdict == Verdict::send) write_sent_frame(frames[i], packets[i], sent);
    }
  }
}
BENCHMARK_CAPTURE(forward, small_table, 1, 500, 128);
BENCHMARK_CAPTURE(forward, full_table, 1, bench::kFullTable, 128);
BENCHMARK_CAPTURE(forward, full_table_singly, 1, bench::kFullTable, 1);
BENCHMARK_CAPTURE(forward, many_customers, 150, 20'000, 128);
BENCHMARK_CAPTURE(forward, many_customers_singly, 150, 20'000, 1);

}  // namespace
}  // namespace perch::fib
