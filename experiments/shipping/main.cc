// Compares two ways to get a full table to another host; see journal/copying-tables.md.

#include <benchmark/benchmark.h>

#include "image.h"
#include "routing/copy.h"
#include "sample_table.h"

namespace perch::experiments {
namespace {

using routing::Table;

void compare(benchmark::State& state, void (*send)(Table&, Buffer&), Table (*receive)(Bytes)) {
  Table table = bench::table_of(bench::sample(bench::kFullTable));
  Buffer stream(64 << 20);  // touched now, so that neither sender pays for its pages
  stream.clear();
  bench::resident_bytes();  // and both receivers pay for theirs
  for (auto _ : state) {
    const clock_t start = clock();
    send(table, stream);
    const clock_t sent = clock();
    const Table copy = receive(stream);
    state.counters["receive_ms"] = 1e3 * (clock() - sent) / CLOCKS_PER_SEC;
    state.counters["send_ms"] = 1e3 * (sent - start) / CLOCKS_PER_SEC;
    state.counters["bytes_a_route"] = 1.0 * stream.size() / bench::kFullTable;

    for (std::optional<Prefix> from = Prefix{}; from; from = table.read(*from, 1000).next) {
      PERCH_CHECK(copy.read(*from, 1000).routes == table.read(*from, 1000).routes);
    }
  }
}

void rebuild_at_the_target(benchmark::State& state) {
  const auto send = [](Table& table, Buffer& stream) {
    for (routing::TableSender sender(table); !sender.next(64 * 1024, stream);) continue;
  };
  compare(state, send, [](Bytes stream) { return **routing::TableReceiver().add(stream); });
}
BENCHMARK(rebuild_at_the_target)->Iterations(1);

void ship_as_built(benchmark::State& state) {
  compare(
      state, [](Table& table, Buffer& image) { ship(table, image); }, land);
}
BENCHMARK(ship_as_built)->Iterations(1);

}  // namespace
}  // namespace perch::experiments
