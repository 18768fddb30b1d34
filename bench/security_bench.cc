// What a host's one thread spends on security. journal/sealing-bundles.md and journal/mutual-tls.md have
// results.

#include <benchmark/benchmark.h>

#include "node/seals.h"
#include "runtime/system.h"
#include "security/authority.h"
#include "security/tls.h"

namespace perch {
namespace {

using security::TlsSession;

std::shared_ptr<const security::Credentials> host_at(uint32_t address) {
  static const auto authority = security::Authority::create("bench");
  return *security::Credentials::from_pem(authority.issue({"host", security::NodeRole::host, {address}}),
                                          authority.certificate_pem());
}

// A host does both for each bundle's worth of packets: it opens one and seals one.
void seal_and_open(benchmark::State& state) {
  node::Seals one(Incarnation{1}, {{1}, 7400}, host_at(1));
  node::Seals two(Incarnation{2}, {{2}, 7400}, host_at(2));
  PERCH_CHECK(one.meet({}, {2}, two.certificate()) && two.meet({}, {1}, one.certificate()));
  Buffer bundle(state.range(0));
  Writer out(bundle);
  wire::write(out, {wire::BundleKind::watching, Incarnation{1}, Incarnation{2}});
  for (auto _ : state) {
    PERCH_CHECK(one.seal({}, {{2}, 7400}, bundle));
    Reader in(bundle);
    PERCH_CHECK(two.open({}, {{1}, 7400}, *wire::read_fabric_header(in), bundle));
  }
}
BENCHMARK(seal_and_open)->Arg(wire::FabricHeader::kBytes)->Arg(1400)->Arg(8900);

void meet(benchmark::State& state) {
  const auto one = host_at(1);
  const auto two = host_at(2);
  for (auto _ : state) PERCH_CHECK(one->meet(two->certificate()));
}
BENCHMARK(meet)->Unit(benchmark::kMicrosecond);

// A gate does this for each promotion.
void sign(benchmark::State& state) {
  const auto one = host_at(1);
  for (auto _ : state) benchmark::DoNotOptimize(one->sign(bytes_of("a promotion")));
}
BENCHMARK(sign)->Unit(benchmark::kMicrosecond);

void check_signature(benchmark::State& state) {
  const auto one = host_at(1);
  const Buffer signature = one->sign(bytes_of("a promotion"));
  for (auto _ : state) PERCH_CHECK(one->signer_of(bytes_of("a promotion"), signature, one->certificate()));
}
BENCHMARK(check_signature)->Unit(benchmark::kMicrosecond);

// Each step is one turn in an event loop.
void handshake(benchmark::State& state) {
  const auto client_context = TlsSession::context_for(*host_at(1));
  const auto server_context = TlsSession::context_for(*host_at(2));
  const auto timed = [&](const char* step, TlsSession& from, TlsSession& to) {
    Buffer bytes;
    from.take_output(bytes);
    const Time start = runtime::monotonic_now();
    PERCH_CHECK(to.receive(bytes));
    state.counters[step].value += to_seconds(runtime::monotonic_now() - start);
    state.counters[step].flags = benchmark::Counter::kAvgIterations;
  };
  for (auto _ : state) {
    TlsSession client(*client_context, TlsSession::Side::client, {2});
    TlsSession server(*server_context, TlsSession::Side::server, {1});
    timed("1_server_s", client, server);
    timed("2_client_s", server, client);
    timed("3_server_s", client, server);
  }
}
BENCHMARK(handshake)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace perch
