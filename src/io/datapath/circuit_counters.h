#pragma once

// What a gate has counted on each of a customer's circuits. Hosts cannot count exactly: a frame that one left
// unanswered is sent to another, and only the gate knows whose answer it used.

#include <absl/container/flat_hash_map.h>

#include "base/time.h"
#include "config/site.h"
#include "fib/counts.h"
#include "proto/control.pb.h"
#include "wire/frame.h"

namespace perch::io {

class CircuitCounters {
 public:
  // Counts belong to a circuit's name, as a series does. A name that is neither in `config` nor among the
  // `disabled` is kept as removed. A new one starts from zero at `unix_ms`.
  void configure(const config::Router& config, uint64_t unix_ms,
                 const google::protobuf::Map<uint64_t, std::string>& disabled = {});
  void forget_removed(uint64_t unix_ms);

  // `circuit` is a Circuit::index.
  void count_received(size_t circuit, size_t bytes) { traffic_[circuit].received.add(1, bytes); }
  void count_sent(size_t circuit, size_t bytes) { traffic_[circuit].sent.add(1, bytes); }
  void count_forwarded() { ++forwarded_; }
  void count_drop(std::optional<size_t> circuit, wire::Verdict reason);
  void add(std::optional<size_t> circuit, const fib::Counts& counts);
  void prefetch(size_t circuit) const { __builtin_prefetch(&traffic_[circuit], 1); }

  // A frame that was counted is about to be counted again. The figures that are read do not fall meanwhile.
  void discount_received(size_t circuit, size_t bytes);

  void clear(uint64_t unix_ms);
  void note_gap(uint64_t unix_ms) { gap_ms_ = std::max(gap_ms_, unix_ms); }

  // Adds what earlier gates counted, and takes over their times of discontinuity.
  void add(const proto::Counts& earlier, uint64_t unix_ms);
  void write(proto::Counts& counts) const;

  // The same in pieces. A row is a circuit, and keeps its number for as long as layout() stays the same.
  [[nodiscard]] uint32_t layout() const { return layout_; }
  [[nodiscard]] size_t rows() const { return traffic_.size(); }
  [[nodiscard]] uint64_t sum_of(size_t row) const;  // grows with each of its counters
  // Returns its key.
  uint64_t write_row(size_t row, proto::Counts::Circuit& circuit) const;
  void write_rest(proto::Counts& counts) const;

 private:
  struct Traffic {
    uint64_t packets = 0;
    uint64_t bytes = 0;  // of Ethernet frames

    void add(uint64_t more_packets, uint64_t more_bytes) {
      packets += more_packets;
      bytes += more_bytes;
    }
  };

  struct alignas(32) BothWays {
    Traffic received;
    Traffic sent;
  };

  using DropCounts = absl::flat_hash_map<uint32_t, uint64_t>;

  // What a forwarded packet does not touch.
  struct Details {
    Vni vni{};
    std::string name;
    uint64_t discontinuity_ms = 0;
    uint64_t removed_ms = 0;  // if it has been
    uint64_t dropped = 0;     // the sum of `drops`
    Traffic least_received;
    DropCounts drops;
  };

  [[nodiscard]] Traffic received(size_t circuit) const;
  [[nodiscard]] absl::flat_hash_map<std::string, size_t> rows_by_name() const;
  void add_drops(size_t row, uint32_t reason, uint64_t count);

  std::vector<BothWays> traffic_;
  uint64_t forwarded_ = 0;
  std::vector<Details> details_;   // in step with traffic_
  DropCounts drops_;               // of all circuits, past ones too
  uint64_t discontinuity_ms_ = 0;  // of those drops, and of forwarded_
  uint64_t gap_ms_ = 0;            // as in proto::Counts
  uint32_t layout_ = 0;
  // A table's last counts for a VNI come after the config that has removed it.
  std::vector<std::pair<Vni, size_t>> former_rows_;
};

}  // namespace perch::io
