#include "io/datapath/circuit_counters.h"

namespace perch::io {

void CircuitCounters::configure(const config::Router& config, uint64_t unix_ms,
                                const google::protobuf::Map<uint64_t, std::string>& disabled) {
  // In the order of Circuit::index.
  std::vector<std::pair<Vni, std::string>> circuits{{config.site.core.vni, ""}};
  for (const config::Circuit& each : config.customer.circuits) circuits.emplace_back(each.vni, each.name);
  std::sort(circuits.begin() + 1, circuits.end());
  for (const auto& [key, name] : disabled) circuits.emplace_back(Vni{key}, name);

  absl::flat_hash_map<Vni, size_t> old_index;
  for (size_t i = 0; i < details_.size(); ++i) old_index[details_[i].vni] = i;
  std::vector<BothWays> traffic(circuits.size());
  std::vector<Details> details(circuits.size());
  for (size_t i = 0; i < circuits.size(); ++i) {
    auto& [vni, name] = circuits[i];
    const auto old = old_index.find(vni);
    // A series is named by its circuit, so counts that went on under another name would be billed again.
    if (old != old_index.end() && details_[old->second].name == name) {
      traffic[i] = traffic_[old->second];
      details[i] = std::move(details_[old->second]);
      continue;
    }
    details[i].vni = vni;
    details[i].name = std::move(name);
    details[i].discontinuity_ms = unix_ms;
  }
  traffic_ = std::move(traffic);
  details_ = std::move(details);
}

void CircuitCounters::count_drop(std::optional<size_t> circuit, wire::Verdict reason) {
  ++drops_[raw(reason)];
  if (circuit) ++details_[*circuit].drops[raw(reason)];
}

void CircuitCounters::add(std::optional<size_t> circuit, const fib::Counts& counts) {
  forwarded_ += counts.traffic.sent_packets;
  if (circuit) {
    traffic_[*circuit].received.add(counts.traffic.received_packets, counts.traffic.received_bytes);
    traffic_[*circuit].sent.add(counts.traffic.sent_packets, counts.traffic.sent_bytes);
  }
  for (uint32_t slot = 0; slot < fib::kDropSlots; ++slot) {
    if (counts.drops[slot] == 0) continue;
    drops_[fib::kFirstDrop + slot] += counts.drops[slot];
    if (circuit) details_[*circuit].drops[fib::kFirstDrop + slot] += counts.drops[slot];
  }
}

CircuitCounters::Traffic CircuitCounters::received(size_t circuit) const {
  const Traffic& counted = traffic_[circuit].received;
  const Traffic& least = details_[circuit].least_received;
  return {std::max(counted.packets, least.packets), std::max(counted.bytes, least.bytes)};
}

void CircuitCounters::discount_received(size_t circuit, size_t bytes) {
  Traffic& counted = traffic_[circuit].received;
  if (counted.packets == 0 || counted.bytes < bytes) return;  // it was counted before a discontinuity
  details_[circuit].least_received = received(circuit);
  --counted.packets;
  counted.bytes -= bytes;
}

void CircuitCounters::clear(uint64_t unix_ms) {
  std::ranges::fill(traffic_, BothWays{});
  for (Details& each : details_) each = {each.vni, each.name, unix_ms};
  forwarded_ = 0;
  drops_.clear();
  discontinuity_ms_ = unix_ms;
  gap_ms_ = 0;
}

void CircuitCounters::add(const proto::Counts& earlier) {
  discontinuity_ms_ = earlier.discontinuity_ms();
  note_gap(earlier.gap_ms());
  forwarded_ += earlier.forwarded_packets();
  for (const auto& [reason, count] : earlier.drops()) drops_[reason] += count;
  for (size_t i = 0; i < details_.size(); ++i) {
    const auto found = earlier.circuits().find(raw(details_[i].vni));
    if (found == earlier.circuits().end() || found->second.name() != details_[i].name) continue;
    const proto::Counts::Circuit& circuit = found->second;
    traffic_[i].received.add(circuit.received_packets(), circuit.received_bytes());
    traffic_[i].sent.add(circuit.sent_packets(), circuit.sent_bytes());
    details_[i].least_received.add(circuit.received_packets(), circuit.received_bytes());
    for (const auto& [reason, count] : circuit.drops()) details_[i].drops[reason] += count;
    details_[i].discontinuity_ms = circuit.discontinuity_ms();
  }
}

void CircuitCounters::write(proto::Counts& counts) const {
  counts.set_discontinuity_ms(discontinuity_ms_);
  counts.set_gap_ms(gap_ms_);
  counts.set_forwarded_packets(forwarded_);
  for (const auto& [reason, count] : drops_) (*counts.mutable_drops())[reason] = count;
  for (size_t i = 0; i < details_.size(); ++i) {
    proto::Counts::Circuit& circuit = (*counts.mutable_circuits())[raw(details_[i].vni)];
    circuit.set_name(details_[i].name);
    circuit.set_discontinuity_ms(details_[i].discontinuity_ms);
    circuit.set_received_packets(received(i).packets);
    circuit.set_received_bytes(received(i).bytes);
    circuit.set_sent_packets(traffic_[i].sent.packets);
    circuit.set_sent_bytes(traffic_[i].sent.bytes);
    for (const auto& [reason, count] : details_[i].drops) (*circuit.mutable_drops())[reason] = count;
  }
}

}  // namespace perch::io
