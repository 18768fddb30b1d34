// Compares the table's trie with its rivals; see journal/table-layout.md.

#include <benchmark/benchmark.h>

#include "base/random.h"
#include "rivals.h"
#include "routing/prefix_map.h"
#include "sample_table.h"

namespace perch::experiments {
namespace {

class BurstTrie {
 public:
  void set(uint32_t bits, uint8_t length, uint64_t value) {
    if (value != 0) {
      trie_.insert({bits, length}) = value;
    } else {
      trie_.erase({bits, length});
    }
  }
  [[nodiscard]] uint64_t lookup(uint32_t address) const { return trie_.longest_match(address, ~uint64_t{0}); }

 private:
  routing::Trie<uint32_t> trie_;
};

using Routes = std::vector<std::pair<uint32_t, uint8_t>>;

Routes routes_of(const bench::Sample& sample) {
  Routes routes;
  for (const bench::Update& update : sample) {
    for (const Prefix& prefix : update.prefixes)
      routes.emplace_back(prefix.address.v4().value, prefix.length);
  }
  return routes;
}

// Values are odd, so that a lookup can be made to wait for the one before.
void load(auto& table, const Routes& routes) {
  for (size_t i = 0; i < routes.size(); ++i) table.set(routes[i].first, routes[i].second, 2 * i + 1);
  if constexpr (requires { table.shrink(); }) table.shrink();
}

double nanoseconds_each(size_t count, auto&& work) {
  const clock_t start = clock();
  work();
  return 1e9 * (clock() - start) / CLOCKS_PER_SEC / count;
}

template <class Table>
void compare(benchmark::State& state) {
  const bench::Sample& sample = bench::sample(state.range(0));
  const Routes routes = routes_of(sample);
  std::vector<uint32_t> addresses;
  for (const IpAddress& address : bench::destinations(sample, 1 << 21))
    addresses.push_back(address.v4().value);
  HashByLength reference;
  load(reference, routes);

  for (auto _ : state) {
    const size_t allocated = bench::allocated_bytes();
    std::vector<Table> tables(state.range(1));
    const size_t total = tables.size() * routes.size();
    state.counters["insert_ns"] = nanoseconds_each(total, [&] {
      for (Table& table : tables) load(table, routes);
    });
    state.counters["bytes_a_route"] = 1.0 * (bench::allocated_bytes() - allocated) / total;

    constexpr size_t kFlaps = 500'000;
    state.counters["flap_ns"] = nanoseconds_each(kFlaps, [&] {
      Random random;
      for (size_t i = 0; i < kFlaps; ++i) {
        const size_t route = random.below(routes.size());
        tables[i % tables.size()].set(routes[route].first, routes[route].second, 0);
        tables[i % tables.size()].set(routes[route].first, routes[route].second, 2 * route + 1);
      }
    });
    state.counters["lookup_ns"] = nanoseconds_each(addresses.size(), [&] {
      size_t i = 0;
      while (i < addresses.size()) i += tables[i % tables.size()].lookup(addresses[i]) & 1;
      benchmark::DoNotOptimize(i);
    });
    for (const uint32_t address : addresses)
      PERCH_CHECK(tables[0].lookup(address) == reference.lookup(address));
  }
}

// Routes in a table, and tables that share the caches.
void sizes(benchmark::internal::Benchmark* benchmark) {
  benchmark->Args({50, 75})->Args({5000, 75})->Args({bench::kFullTable, 1})->Args({bench::kFullTable, 10});
  benchmark->Iterations(1)->Unit(benchmark::kMillisecond);
}
BENCHMARK(compare<BurstTrie>)->Apply(sizes);
BENCHMARK(compare<HashByLength>)->Apply(sizes);
BENCHMARK(compare<Patricia>)->Apply(sizes);
BENCHMARK(compare<ExpandedArrays>)->Apply(sizes);

}  // namespace
}  // namespace perch::experiments
