#include "io/datapath/circuit_counters.h"

#include "node/counts.h"

namespace perch::io {
namespace {

constexpr size_t kMostRemoved = 4096;                // four times all that a customer can have
constexpr uint64_t kRemovedKey = uint64_t{1} << 63;  // no CircuitKey has this bit

}  // namespace

absl::flat_hash_map<std::string, size_t> CircuitCounters::rows_by_name() const {
  absl::flat_hash_map<std::string, size_t> rows;
  for (size_t i = 0; i < details_.size(); ++i) rows[details_[i].name] = i;
  return rows;
}

void CircuitCounters::configure(const config::Router& config, uint64_t unix_ms,
                                const google::protobuf::Map<uint64_t, std::string>& disabled) {
  // In the order of Circuit::index.
  std::vector<std::pair<Vni, std::string>> circuits{{config.site.core.vni, ""}};
  for (const config::Circuit& each : config.customer.circuits) circuits.emplace_back(each.vni, each.name);
  std::sort(circuits.begin() + 1, circuits.end());
  for (const auto& [key, name] : disabled) circuits.emplace_back(Vni{key}, name);

  const auto old_rows = rows_by_name();
  std::vector<std::optional<size_t>> new_rows(details_.size());
  std::vector<BothWays> traffic;
  std::vector<Details> details;
  former_rows_.clear();
  const auto keep = [&](size_t old) -> Details& {
    new_rows[old] = details.size();
    if (details_[old].removed_ms == 0) former_rows_.emplace_back(details_[old].vni, details.size());
    traffic.push_back(traffic_[old]);
    return details.emplace_back(std::move(details_[old]));
  };
  for (auto& [vni, name] : circuits) {
    if (const auto old = old_rows.find(name); old != old_rows.end() && !new_rows[old->second]) {
      Details& kept = keep(old->second);
      kept.vni = vni;
      kept.removed_ms = 0;
    } else {
      traffic.emplace_back();
      details.push_back({vni, std::move(name), unix_ms});
    }
  }
  // Those that were removed last come first.
  for (size_t old = 0; old < new_rows.size() && details.size() < circuits.size() + kMostRemoved; ++old) {
    if (new_rows[old]) continue;
    Details& removed = keep(old);
    if (removed.removed_ms == 0) removed.removed_ms = std::max<uint64_t>(unix_ms, 1);
  }
  traffic_ = std::move(traffic);
  details_ = std::move(details);
  ++layout_;
}

void CircuitCounters::forget_removed(uint64_t unix_ms) {
  former_rows_.clear();
  for (size_t row = rows(); row > 0 && details_[row - 1].removed_ms != 0;) {
    if (sum_of(--row) != 0 && unix_ms < details_[row].removed_ms + node::kLastCountsShownFor / 1ms) continue;
    traffic_.erase(traffic_.begin() + static_cast<ptrdiff_t>(row));
    details_.erase(details_.begin() + static_cast<ptrdiff_t>(row));
    ++layout_;
  }
}

void CircuitCounters::add_drops(size_t row, uint32_t reason, uint64_t count) {
  details_[row].drops[reason] += count;
  details_[row].dropped += count;
}

void CircuitCounters::count_drop(std::optional<size_t> circuit, wire::Verdict reason) {
  ++drops_[raw(reason)];
  if (circuit && *circuit < rows()) add_drops(*circuit, raw(reason), 1);
}

void CircuitCounters::add(std::optional<size_t> circuit, const fib::Counts& counts) {
  if (!circuit) {
    const auto former = std::ranges::find(former_rows_, counts.circuit, &std::pair<Vni, size_t>::first);
    if (former != former_rows_.end()) circuit = former->second;
  }
  forwarded_ += counts.traffic.sent_packets;
  if (circuit) {
    traffic_[*circuit].received.add(counts.traffic.received_packets, counts.traffic.received_bytes);
    traffic_[*circuit].sent.add(counts.traffic.sent_packets, counts.traffic.sent_bytes);
  }
  for (uint32_t slot = 0; slot < fib::kDropSlots; ++slot) {
    if (counts.drops[slot] == 0) continue;
    drops_[fib::kFirstDrop + slot] += counts.drops[slot];
    if (circuit) add_drops(*circuit, fib::kFirstDrop + slot, counts.drops[slot]);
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
  for (Details& each : details_) each = {each.vni, each.name, unix_ms, each.removed_ms};
  forwarded_ = 0;
  drops_.clear();
  discontinuity_ms_ = unix_ms;
  gap_ms_ = 0;
  forget_removed(unix_ms);
  ++layout_;
}

void CircuitCounters::add(const proto::Counts& earlier, uint64_t unix_ms) {
  discontinuity_ms_ = earlier.discontinuity_ms();
  note_gap(earlier.gap_ms());
  forwarded_ += earlier.forwarded_packets();
  for (const auto& [reason, count] : earlier.drops()) drops_[reason] += count;
  auto known = rows_by_name();
  for (const auto& [key, circuit] : earlier.circuits()) {
    const auto [found, is_new] = known.try_emplace(circuit.name(), rows());
    if (is_new) {
      traffic_.emplace_back();
      details_.push_back(
          {.name = circuit.name(),
           .removed_ms = circuit.removed_ms() != 0 ? circuit.removed_ms() : std::max<uint64_t>(unix_ms, 1)});
    }
    const size_t row = found->second;
    traffic_[row].received.add(circuit.received_packets(), circuit.received_bytes());
    traffic_[row].sent.add(circuit.sent_packets(), circuit.sent_bytes());
    details_[row].least_received.add(circuit.received_packets(), circuit.received_bytes());
    for (const auto& [reason, count] : circuit.drops()) add_drops(row, reason, count);
    details_[row].discontinuity_ms = circuit.discontinuity_ms();
  }
  ++layout_;
}

uint64_t CircuitCounters::sum_of(size_t row) const {
  const Traffic in = received(row);
  return in.packets + in.bytes + traffic_[row].sent.packets + traffic_[row].sent.bytes +
         details_[row].dropped;
}

uint64_t CircuitCounters::write_row(size_t row, proto::Counts::Circuit& circuit) const {
  const Details& details = details_[row];
  circuit.set_name(details.name);
  circuit.set_discontinuity_ms(details.discontinuity_ms);
  circuit.set_removed_ms(details.removed_ms);
  circuit.set_received_packets(received(row).packets);
  circuit.set_received_bytes(received(row).bytes);
  circuit.set_sent_packets(traffic_[row].sent.packets);
  circuit.set_sent_bytes(traffic_[row].sent.bytes);
  for (const auto& [reason, count] : details.drops) (*circuit.mutable_drops())[reason] = count;
  return details.removed_ms != 0 ? kRemovedKey + row : raw(details.vni);
}

void CircuitCounters::write_rest(proto::Counts& counts) const {
  counts.set_discontinuity_ms(discontinuity_ms_);
  counts.set_gap_ms(gap_ms_);
  counts.set_forwarded_packets(forwarded_);
  for (const auto& [reason, count] : drops_) (*counts.mutable_drops())[reason] = count;
}

void CircuitCounters::write(proto::Counts& counts) const {
  write_rest(counts);
  for (size_t row = 0; row < rows(); ++row) {
    proto::Counts::Circuit circuit;
    const uint64_t key = write_row(row, circuit);
    (*counts.mutable_circuits())[key] = std::move(circuit);
  }
}

}  // namespace perch::io
