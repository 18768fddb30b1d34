#include "controller/site/trials.h"

#include "controller/site/dispatch.h"

namespace perch::controller {
namespace {

constexpr Duration kKeptFor = 3s;  // several of the planner's sweeps

void try_cut_links(Cell& cell, const Node& node) {
  if (node.silences.empty()) return;
  for (const auto& [name, other] : cell.fleet.nodes()) {
    if (!node.silences.contains(other.process().incarnation)) continue;
    try_link(cell, node.process(), other.process());
    try_link(cell, other.process(), node.process());
  }
}

void send_trials(Cell& cell, const Node& node) {
  proto::FromController message;
  proto::Trials& trials = *message.mutable_trials();
  for (const auto& [incarnation, trial] : node.trials) {
    const Node* peer = cell.fleet.running(trial.peer);
    if (!peer) continue;
    const bool by_stream = node.record.role == Role::host && peer->record.role == Role::host;
    to_proto(trial.peer, by_stream ? *trials.add_hosts() : *trials.add_on_fabric());
  }
  send(cell, node.stream, message);
}

}  // namespace

Duration try_link(Cell& cell, const Process& witness, const Process& peer) {
  if (witness == peer || !cell.fleet.up(witness) || !cell.fleet.up(peer)) return 0s;
  Node& node = *cell.fleet.find(witness.node);
  const Time now = cell.fleet.listening_time(cell.now());
  const auto [entry, is_new] = node.trials.try_emplace(peer.incarnation, LinkTrial{peer, now});
  if (is_new) node.has_its_trials = false;
  entry->second.wanted_at = now;
  return now - entry->second.since;
}

void review_trials(Cell& cell) {
  const Time stale = cell.fleet.listening_time(cell.now()) - kKeptFor;
  for (const auto& [name, node] : cell.fleet.nodes()) try_cut_links(cell, node);
  for (auto& [name, node] : cell.fleet.nodes()) {
    if (std::erase_if(node.trials, [&](const auto& entry) { return entry.second.wanted_at < stale; }) != 0)
      node.has_its_trials = false;
  }
}

void run_trials(Cell& cell) {
  bool has_news = false;
  for (auto& [name, node] : cell.fleet.nodes()) {
    has_news |= std::exchange(node.has_link_news, false);
    if (!node.up || node.has_its_trials) continue;
    try_cut_links(cell, node);  // or a new leader's first list would end them
    send_trials(cell, node);
    node.has_its_trials = true;
  }
  if (has_news) cell.to_plan.merge(std::exchange(cell.awaiting_trials, {}));
}

}  // namespace perch::controller
