#include "controller/site/roster.h"

namespace perch::controller {

void Roster::review() {
  std::vector<Process> present;
  for (const auto& [name, node] : cell_.fleet.nodes()) {
    if (node.record.role == Role::io && !cell_.fleet.fenced().contains(node.process().incarnation))
      present.push_back(node.process());
  }
  if (present != io_nodes_) told_.clear();
  io_nodes_ = std::move(present);
}

void Roster::tell(runtime::StreamId stream, proto::Lead& lead) {
  const bool may_know_less = cell_.is_blank() || cell_.era.is_gathering;
  if (may_know_less || io_nodes_.empty() || !told_.insert(stream).second) return;
  for (const Process& process : io_nodes_) to_proto(process, *lead.mutable_roster()->add_io_nodes());
}

}  // namespace perch::controller
