// The table alone, with BGP's real renderer but no parsing, framing or TCP. `longest_us` is the longest
// single call, by the thread's CPU clock.

#include <benchmark/benchmark.h>

#include "base/check.h"
#include "bgp/render.h"
#include "routing/copy.h"
#include "runtime/system.h"
#include "sample_table.h"

namespace perch::bench {
namespace {

using benchmark::State;
using routing::PeerId;
using routing::Policy;
using routing::Table;

class Stopwatch {
 public:
  auto time(auto&& call) {
    const Duration start = runtime::thread_cpu_time();
    auto result = call();
    const double took_s = to_seconds(runtime::thread_cpu_time() - start);
    total_s += took_s;
    longest_s = std::max(longest_s, took_s);
    return result;
  }

  double total_s = 0;
  double longest_s = 0;
};

// Refuses long prefixes, as most real policies do, and sets a preference and a community.
Policy usual_policy(uint32_t local_pref = 200) {
  const config::PrefixRange too_long{Prefix{}, 25, 32};
  const config::Set set{.local_pref = local_pref, .add_communities = {.standard = {config::Community{1}}}};
  return Policy(
      {.terms = {{.match = {.prefixes = {too_long}}, .action = config::Action::reject}, {.set = set}}});
}

struct Readers {
  Readers(Table& of, size_t count, const Policy& policy) : table(of) {
    while (peers.size() < count) {
      peers.push_back(add_feeder(table));
      table.set_export_view(peers.back(), {{true, true}, true, policy, {}, {.asn = 64501}});
    }
  }

  // False when all are up to date.
  bool pull() {
    bool any = false;
    for (const PeerId peer : peers) {
      any |= table.has_updates(peer);
      table.pull(peer, 1024, bgp::render, [&](const routing::Batch&) { ++batches; });
    }
    return any;
  }

  void catch_up() {
    while (pull()) continue;
  }

  Table& table;
  std::vector<PeerId> peers;
  size_t batches = 0;
};

// The readers catch up after each 64 kB of UPDATEs or so.
void feed(Table& table, PeerId peer, const Sample& updates, Readers& readers) {
  readers.catch_up();
  for (size_t i = 0; i < updates.size(); ++i) {
    announce(table, peer, updates[i]);
    if (i % 700 == 0) readers.catch_up();
  }
  readers.catch_up();
}

void pass_through(State& state, size_t readers, Policy import, Policy export_policy) {
  const Sample& updates = sample(kFullTable);
  for (auto _ : state) {
    Table table;
    Readers out(table, readers, export_policy);
    feed(table, add_feeder(table, import), updates, out);
    state.counters["batches"] = out.batches / std::max<size_t>(readers, 1);
  }
  state.counters["updates"] = updates.size();
}
#define ONCE Iterations(1)->Unit(benchmark::kMillisecond)
BENCHMARK_CAPTURE(pass_through, to_nobody, 0, Policy::accept_all(), Policy())->ONCE;
BENCHMARK_CAPTURE(pass_through, to_1, 1, Policy::accept_all(), Policy::accept_all())->ONCE;
BENCHMARK_CAPTURE(pass_through, to_28, 28, Policy::accept_all(), Policy::accept_all())->ONCE;
BENCHMARK_CAPTURE(pass_through, to_28_default_only, 28, Policy::accept_all(), Policy())->ONCE;
BENCHMARK_CAPTURE(pass_through, to_1_with_policies, 1, usual_policy(), usual_policy())->ONCE;
BENCHMARK_CAPTURE(pass_through, to_28_with_policies, 28, usual_policy(), usual_policy())->ONCE;

void first_feed(State& state) {
  Table table = table_of(sample(kFullTable));
  Readers out(table, state.range(0), Policy::accept_all());
  Stopwatch watch;
  for (auto _ : state) {
    while (watch.time([&] { return out.pull(); })) continue;
  }
  state.counters["batches"] = out.batches / out.peers.size();
  state.counters["longest_us"] = watch.longest_s * 1e6 / out.peers.size();
}
BENCHMARK(first_feed)->Arg(1)->Arg(28)->ONCE;

void walk(State& state, void (*start)(Table&)) {
  Table table = table_of(sample(kFullTable));
  Readers out(table, 1, Policy::accept_all());
  out.catch_up();
  Stopwatch watch;
  for (auto _ : state) {
    start(table);
    while (watch.time([&] { return table.work(), table.has_work(); })) out.catch_up();
  }
  state.counters["longest_us"] = watch.longest_s * 1e6;
}
BENCHMARK_CAPTURE(walk, flush, [](Table& table) { table.flush(PeerId{0}, Family::ipv4); })->ONCE;
BENCHMARK_CAPTURE(walk, new_policy, [](Table& table) { table.set_import_rules({}, {usual_policy()}); })->ONCE;

// Each feeder sends every route, as two reflectors do.
void memory(State& state, size_t routes, Family family, size_t feeders) {
  const Sample& updates = sample(routes, family);
  for (auto _ : state) {
    const double resident = resident_bytes();
    const double allocated = allocated_bytes();
    Table table;
    Readers out(table, 2, Policy::accept_all());
    for (size_t i = 0; i < feeders; ++i) feed(table, add_feeder(table, usual_policy()), updates, out);
    state.counters["resident"] = (resident_bytes() - resident) / routes;
    state.counters["allocated"] = (allocated_bytes() - allocated) / routes;
    state.counters["logical"] = 1.0 * table.memory_bytes() / routes;

    for (size_t i = 0; i < feeders; ++i) table.flush(PeerId(2 + i), family);
    while (out.pull() || table.has_work()) table.work();
    state.counters["withdrawn"] = (resident_bytes() - resident) / routes;
  }
}
BENCHMARK_CAPTURE(memory, ipv4, kFullTable, Family::ipv4, 1)->ONCE;
BENCHMARK_CAPTURE(memory, ipv4_twice, kFullTable, Family::ipv4, 2)->ONCE;
BENCHMARK_CAPTURE(memory, ipv6, 177'000, Family::ipv6, 1)->ONCE;

// Fifty routes from so many peers, each of which is sent the others'.
void small_table(State& state) {
  const Sample& updates = sample(50);
  std::vector<Table> tables;
  const double allocated = allocated_bytes();
  for (auto _ : state) {
    Table& table = tables.emplace_back();
    table.configure({.neighbours = std::vector<config::Neighbour>(state.range(0) - 2)});
    Readers out(table, state.range(0), Policy::accept_all());
    for (size_t i = 0; i < updates.size(); ++i) announce(table, out.peers[i % out.peers.size()], updates[i]);
    out.catch_up();
  }
  state.counters["bytes"] = (allocated_bytes() - allocated) / tables.size();
}
BENCHMARK(small_table)->Arg(3)->Arg(30)->Iterations(1000)->Unit(benchmark::kMicrosecond);

// Each batch of lookups waits for the one before, as it does when packets' other work lies between them.
void lookup(State& state, size_t routes, Family family, size_t count) {
  std::vector<Table> tables;
  while (tables.size() < count) tables.push_back(table_of(sample(routes, family)));
  const std::vector<IpAddress> addresses = destinations(sample(routes, family), 1 << 22);
  size_t next = 0;
  std::vector<routing::Lookup> batch(state.range(0));
  while (state.KeepRunningBatch(state.range(0))) {
    for (routing::Lookup& one : batch) {
      one.table = &tables[next % count];
      one.destination = addresses[next++ % addresses.size()];
    }
    if (batch.size() == 1) batch[0].next_hops = batch[0].table->lookup(batch[0].destination);
    if (batch.size() > 1) Table::lookup(batch);
    // The labels are zero, but the processor cannot know that.
    for (const routing::Lookup& one : batch) next += raw(one.next_hops.front().label);
  }
  benchmark::DoNotOptimize(next);
}
#define BATCHES Arg(1)->Arg(32)->Iterations(4'000'000)
BENCHMARK_CAPTURE(lookup, tiny, 50, Family::ipv4, 75)->BATCHES;
BENCHMARK_CAPTURE(lookup, one_full, kFullTable, Family::ipv4, 1)->BATCHES;
BENCHMARK_CAPTURE(lookup, ten_full, kFullTable, Family::ipv4, 10)->BATCHES;
BENCHMARK_CAPTURE(lookup, ten_full_ipv6, 177'000, Family::ipv6, 10)->BATCHES;

void copy(State& state) {
  Table table = table_of(sample(kFullTable));
  Stopwatch sending;
  Stopwatch receiving;
  std::optional<Table> copy;
  size_t bytes = 0;
  for (auto _ : state) {
    routing::TableSender sender(table);
    routing::TableReceiver receiver;
    while (!copy) {
      Buffer chunk;
      sending.time([&] { return sender.next(state.range(0), chunk); });
      copy = *receiving.time([&] { return receiver.add(chunk); });
      bytes += chunk.size();
    }
  }
  state.counters["bytes_a_route"] = 1.0 * bytes / kFullTable;
  state.counters["send_ms"] = sending.total_s * 1e3;
  state.counters["receive_ms"] = receiving.total_s * 1e3;
  state.counters["longest_send_us"] = sending.longest_s * 1e6;
  state.counters["longest_receive_us"] = receiving.longest_s * 1e6;
}
BENCHMARK(copy)->Arg(16 * 1024)->Arg(64 * 1024)->ONCE;

void dismantle(State& state) {
  Table table = table_of(sample(kFullTable));
  Stopwatch watch;
  for (auto _ : state) {
    while (!watch.time([&] { return table.dismantle(); })) continue;
    watch.time([&] { return table = Table(), true; });
  }
  state.counters["longest_us"] = watch.longest_s * 1e6;
}
BENCHMARK(dismantle)->ONCE;

}  // namespace
}  // namespace perch::bench
