#include "host/publishing/publication.h"

#include "forwarding/dhcp_servers.h"

namespace perch::host {

Publication::Publication(node::Fabric& fabric, TableLinks& links, node::Watch gate, CustomerId customer,
                         Epoch epoch)
    : fabric_(fabric), links_(links), customer_(customer), epoch_(epoch) {
  streams_.emplace_back(fabric, links, std::move(gate), customer, epoch, /*is_to_gate=*/true);
}

void Publication::set_io_nodes(std::span<const node::Watch> nodes) {
  std::erase_if(streams_, [&](const TableStream& stream) {
    return &stream != &streams_.front() &&
           std::ranges::count(nodes, stream.node(), &node::Link::incarnation) == 0;
  });
  for (const node::Watch& node : nodes) {
    if (std::ranges::count(streams_, node->incarnation(), &TableStream::node) == 0)
      streams_.emplace_back(fabric_, links_, node, customer_, epoch_, /*is_to_gate=*/false);
  }
}

void Publication::on_message(Time now, Incarnation from, const fib::Message& message) {
  const auto stream = std::ranges::find(streams_, from, &TableStream::node);
  if (stream != streams_.end()) stream->on_message(now, message);
}

Time Publication::poll(Time now, const TableSource& source, Cost& spent) {
  const TableStream& to_gate = streams_.front();
  Time poll_at = kNever;
  for (TableStream& stream : streams_) poll_at = std::min(poll_at, stream.poll(now, source, to_gate, spent));
  applied_through_ = std::max(applied_through_, to_gate.applied_through(source));
  const uint64_t end = source.entries.log.end();
  is_gate_far_behind_ = to_gate.may_be_in_use() && !to_gate.is_walking() &&
                        end - std::min(end, to_gate.cursor()) > FibHistory::kMaxUnsentChanges;
  if (!shares_last_routes()) return poll_at;

  // A request that the sandbox relays does not name them.
  if (now >= ask_for_servers_at_) {
    ask_for_servers_at_ = now + 1s;
    for (const IpAddress& server : forwarding::dhcp_servers_of(*source.entries.links.interfaces()))
      ask({server, server});
  }
  return std::min(poll_at, ask_for_servers_at_);
}

uint64_t Publication::first_unsent() const {
  return std::ranges::min_element(streams_, {}, &TableStream::cursor)->cursor();
}

}  // namespace perch::host
