#pragma once

// An owner's streams, for one epoch: to its gate, and to every I/O node that may be its gate next.

#include "host/publishing/table_stream.h"

namespace perch::host {

class Publication {
 public:
  Publication(node::Fabric& fabric, TableLinks& links, node::Watch gate, CustomerId customer, Epoch epoch);

  // The gate stays, whether or not it is among them.
  void set_io_nodes(std::span<const node::Watch> nodes);

  void on_message(Time now, Incarnation from, const fib::Message& message);

  // As in TableStream.
  Time poll(Time now, const TableSource& source, Cost& spent);
  std::vector<fib::Neighbour> take_last_neighbours() { return streams_.front().take_last_neighbours(); }
  [[nodiscard]] bool shares_last_routes() const { return streams_.front().shares_last_routes(); }
  void ask(const fib::LookupRequest& request) { streams_.front().ask(request); }

  // These are as of the last poll().
  [[nodiscard]] uint64_t applied_through() const { return applied_through_; }
  [[nodiscard]] bool is_gate_far_behind() const { return is_gate_far_behind_; }

  [[nodiscard]] bool may_be_in_use() const { return streams_.front().may_be_in_use(); }
  [[nodiscard]] uint64_t first_unsent() const;

 private:
  node::Fabric& fabric_;
  TableLinks& links_;
  CustomerId customer_;
  Epoch epoch_;
  std::list<TableStream> streams_;  // the gate's first
  uint64_t applied_through_ = 0;
  bool is_gate_far_behind_ = false;
  Time ask_for_servers_at_{};
};

}  // namespace perch::host
