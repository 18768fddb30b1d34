#pragma once

// Leaves out of a node's reports what the leader already has, so that its work follows what has changed.
//
// An entry is sent whole if anything but its figures has changed. The packet rate, CPU time and memory of a
// busy customer never stand still: a large change of them is sent at once, and a small one when its turn
// comes. See journal/a-leader-that-follows-changes.md.

#include <absl/container/flat_hash_map.h>

#include "proto/control.pb.h"

namespace perch::node {

class ReportFilter {
 public:
  void on_lead(const proto::Lead& lead) { wants_all_ = lead.pace().wants_all() || !lead.has_pace(); }

  // For every report that is sent.
  void apply(proto::Report& report);

 private:
  struct Figures {
    uint32_t packets_per_s = 0;
    uint64_t routes = 0;
    uint64_t memory_bytes = 0;
    uint32_t cpu_us_per_s = 0;
    uint64_t repeated_routes = 0;

    bool operator==(const Figures&) const = default;
  };

  struct Sent {
    std::string state;  // the entry without its figures, serialized
    Figures figures;
  };

  static Figures exchange_figures(proto::ReplicaReport& entry, const Figures& figures);
  static Figures exchange_figures(proto::GateReport& entry, const Figures& figures);

  template <class Entry>
  void filter(google::protobuf::RepeatedPtrField<Entry>& entries, proto::Report& report);

  absl::flat_hash_map<uint32_t, Sent> sent_;  // by customer
  bool wants_all_ = true;
  uint32_t round_ = 0;
};

}  // namespace perch::node
