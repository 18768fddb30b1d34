#include "node/counts.h"

#include <map>

namespace perch::node {
namespace {

using Circuit = proto::Counts::Circuit;
using Join = uint64_t (*)(uint64_t, uint64_t);

uint64_t higher(uint64_t a, uint64_t b) { return std::max(a, b); }
uint64_t sum(uint64_t a, uint64_t b) { return a + b; }

template <class Counted>
void join_drops(Counted& into, const Counted& other, Join join) {
  auto& drops = *into.mutable_drops();
  for (const auto& [reason, count] : other.drops()) drops[reason] = join(drops[reason], count);
}

void join_figures(Circuit& circuit, const Circuit& other, Join join) {
  circuit.set_received_packets(join(circuit.received_packets(), other.received_packets()));
  circuit.set_received_bytes(join(circuit.received_bytes(), other.received_bytes()));
  circuit.set_sent_packets(join(circuit.sent_packets(), other.sent_packets()));
  circuit.set_sent_bytes(join(circuit.sent_bytes(), other.sent_bytes()));
  join_drops(circuit, other, join);
}

void join_circuits(proto::Counts& counts, const proto::Counts& other, auto join) {
  std::map<std::string, Circuit> by_name;
  for (const proto::Counts* each : {&std::as_const(counts), &other}) {
    for (const auto& [key, circuit] : each->circuits()) {
      if (const auto [known, is_new] = by_name.try_emplace(circuit.name(), circuit); !is_new)
        join(known->second, circuit);
    }
  }
  counts.clear_circuits();
  uint64_t key = 0;
  for (auto& [name, circuit] : by_name) (*counts.mutable_circuits())[key++] = std::move(circuit);
}

}  // namespace

void raise(proto::Counts& counts, const proto::Counts& other) {
  if (other.discontinuity_ms() > counts.discontinuity_ms()) counts = other;
  if (other.discontinuity_ms() != counts.discontinuity_ms()) return;
  counts.set_forwarded_packets(higher(counts.forwarded_packets(), other.forwarded_packets()));
  join_drops(counts, other, higher);
  join_circuits(counts, other, [](Circuit& circuit, const Circuit& same) {
    if (same.discontinuity_ms() > circuit.discontinuity_ms()) circuit = same;
    if (same.discontinuity_ms() == circuit.discontinuity_ms()) join_figures(circuit, same, higher);
  });
}

void add(proto::Counts& counts, const proto::Counts& later) {
  counts.set_forwarded_packets(counts.forwarded_packets() + later.forwarded_packets());
  join_drops(counts, later, sum);
  join_circuits(counts, later,
                [](Circuit& circuit, const Circuit& same) { join_figures(circuit, same, sum); });
}

}  // namespace perch::node
