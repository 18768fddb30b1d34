// What origin validation costs at the Internet's size. journal/origin-validation.md has results.

#include <benchmark/benchmark.h>

#include "base/random.h"
#include "routing/table.h"
#include "sandbox/verdicts.h"

namespace perch {
namespace {

constexpr uint32_t kVrps = 800'000;
constexpr uint32_t kRoutes = 1'000'000;
constexpr uint32_t kRoutesOfAnOrigin = 8;

// Distinct /24s, scattered over the address space.
Prefix prefix_of(uint32_t number) { return {IpAddress::from(Ipv4Address{number * 0x9e3779U << 8}), 24}; }
config::Asn origin_of(uint32_t number) { return 1 + number / kRoutesOfAnOrigin; }

rpki::VrpTable load() {
  rpki::VrpTable::Changes changes;
  for (uint32_t number = 0; number < kVrps; ++number)
    changes.announce({prefix_of(number), 24, origin_of(number)});
  return *rpki::VrpTable().with(std::move(changes));
}

routing::Table import_routes(config::OriginValidation mode, routing::OriginValidator& validator) {
  routing::Table table;
  table.set_validator(&validator);
  const routing::PeerId peer = table.add_peer(
      {}, routing::Protocol::ebgp, {.policy = routing::Policy::accept_all(), .origin_validation = mode});
  for (uint32_t number = 0; number < kRoutes;) {
    routing::Attributes attributes;
    for (const config::Asn asn : {origin_of(number), 3356U, 1299U}) attributes.as_path.prepend(asn);
    std::array<Prefix, kRoutesOfAnOrigin> prefixes;
    for (Prefix& prefix : prefixes) prefix = prefix_of(number++);
    table.announce(peer, {}, attributes, prefixes);
  }
  return table;
}

void load_all(benchmark::State& state) {
  while (state.KeepRunning()) benchmark::DoNotOptimize(load());
}
BENCHMARK(load_all)->Unit(benchmark::kMillisecond);

void change_one(benchmark::State& state) {
  const rpki::VrpTable vrps = load();
  rpki::VrpTable::Changes changes;
  changes.announce({prefix_of(kVrps), 24, 1});
  while (state.KeepRunning()) benchmark::DoNotOptimize(vrps.with(changes));
}
BENCHMARK(change_one)->Unit(benchmark::kMillisecond);

void import_all(benchmark::State& state, config::OriginValidation mode) {
  const rpki::VrpTable vrps = load();
  while (state.KeepRunning()) {
    sandbox::VerdictRecorder recorder(vrps);
    benchmark::DoNotOptimize(import_routes(mode, recorder));
    state.counters["journal_bytes"] = static_cast<double>(std::move(recorder).finish().size());
  }
}
BENCHMARK_CAPTURE(import_all, unvalidated, config::OriginValidation::off)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(import_all, validated, config::OriginValidation::reject_invalid)
    ->Unit(benchmark::kMillisecond);

void revalidate_all(benchmark::State& state) {
  const rpki::VrpTable vrps = load();
  sandbox::VerdictRecorder recorder(vrps);
  routing::Table table = import_routes(config::OriginValidation::reject_invalid, recorder);
  while (state.KeepRunning()) {
    table.set_rpki_digest(table.rpki_digest() + 1);
    while (table.has_work()) table.work();
  }
}
BENCHMARK(revalidate_all)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace perch
