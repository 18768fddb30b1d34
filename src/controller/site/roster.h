#pragma once

// Tells every node which I/O nodes the site has. Should etcd lose one, any node that is heard can then name
// it to the era that follows (catalog/eras.h), and not only those that share a term with it.

#include "controller/site/cell.h"

namespace perch::controller {

class Roster {
 public:
  explicit Roster(const Cell& cell) : cell_(cell) {}

  void review();

  // Only for a stream whose complete report has been read, since the node forgets the roster that it had.
  void tell(runtime::StreamId stream, proto::Lead& lead);
  void on_closed(runtime::StreamId stream) { told_.erase(stream); }

 private:
  const Cell& cell_;
  std::vector<Process> io_nodes_;
  std::set<runtime::StreamId> told_;
};

}  // namespace perch::controller
