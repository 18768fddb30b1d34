#include "routing/received_path.h"

#include "routing/state.h"
#include "routing/table.h"

namespace perch::routing {

std::optional<PathPosition> Table::visit_received(const PathPosition& from, Cost allowance,
                                                  ReceivedVisitor visitor) const {
  constexpr Cost kPathCost = 50;
  const Paths& paths = state_->paths;
  Cost spent = 0;
  bool wants_more = true;
  std::optional<PathPosition> next;
  state_->entries.visit(from.prefix, [&](const Prefix& prefix, uint64_t value) {
    for (const PathId path : paths.paths_of(Entry(value))) {
      const Source& source = paths.source_of(path);
      const PathPosition here{prefix, source.peer, source.via.rd};
      if (here < from) continue;
      if (spent >= allowance || !wants_more) {
        next = here;
        return false;
      }
      spent += kPathCost;
      if (source.peer == kNoPeer ||
          source.generation < state_->peer(source.peer).in[prefix.family()].generation)
        continue;
      // Upkeep is on its way to drop such a path.
      const std::vector<Prefix>& addresses = state_->peer(source.peer).addresses;
      if (!addresses.empty() && !source.via.indirect &&
          !is_on_circuit(addresses, source.via.next_hop.address))
        continue;
      spent += 2 * Policy().route_cost(paths[paths[path].received].bytes().size()) + 2 * state_->peers.size();
      Via as_received = source.via;
      as_received.next_hop.address = source.via.indirect.value_or(source.via.next_hop.address);
      wants_more = visitor(
          prefix, {source.peer_address, source.protocol, as_received, paths.received(path), source.peer});
    }
    return true;
  });
  return next;
}

}  // namespace perch::routing
