#include "controller/catalog/fences.h"

#include "ownership/solo.h"

namespace perch::controller {
namespace {

constexpr Duration kAskEvery = 2s;

// The hook knows machines by node name, so it cannot speak for an address that the node has left. A solo's
// machine is its host's.
bool is_at_its_machine(const Fleet& fleet, const Process& process) {
  const Node* node = fleet.find(std::string(ownership::host_of(process.node)));
  return fleet.running(process) && node && node->process().endpoint.address == process.endpoint.address;
}

}  // namespace

void Fences::for_each_awaited(const auto& visit) const {
  std::ranges::for_each(cell_.era.awaited_gates, visit);
  for (const auto& [id, record] : vacated_.records()) std::ranges::for_each(record.gates, visit);
  for (const auto& [id, customer] : cell_.customers) {
    if (customer.record.term) for_each_member(*customer.record.term, visit);
  }
}

bool Fences::is_awaited(const Process& process) const {
  bool found = false;
  for_each_awaited([&](const Process& each) { found = found || each.incarnation == process.incarnation; });
  return found;
}

bool Fences::is_another_nodes(const Process& process) const {
  bool found = false;
  const auto check = [&](const Process& each) {
    found |= each.incarnation == process.incarnation && each.node != process.node;
  };
  for (const auto& [name, node] : cell_.fleet.nodes()) check(node.process());
  for (const auto& [id, customer] : cell_.customers) {
    if (customer.record.term) for_each_member(*customer.record.term, check);
  }
  return found;
}

std::vector<Process> Fences::named_processes() const {
  std::map<Incarnation, const Process*> named;
  const auto add = [&](const Process& process) { named[process.incarnation] = &process; };
  for (const auto& [name, node] : cell_.fleet.nodes()) add(node.process());
  for_each_awaited(add);
  std::vector<Process> processes;
  for (const auto& [incarnation, process] : named) processes.push_back(*process);
  return processes;
}

std::vector<Process> Fences::processes_of(const std::string& node) const {
  std::vector<Process> processes = named_processes();
  std::erase_if(processes, [&](const Process& process) { return process.node != node; });
  return processes;
}

std::vector<Process> Fences::silent_processes(const std::string& node) const {
  std::vector<Process> processes = processes_of(node);
  std::erase_if(processes, [&](const Process& process) {
    // A process that its successor has replaced needs no fence, and a repeat must not hit the successor.
    const bool replaced = cell_.fleet.find(node) && !cell_.fleet.running(process) &&
                          cell_.fleet.certainly_gone(process) && !cell_.era.awaits(process.incarnation);
    return replaced || cell_.fleet.is_heard(process);
  });
  return processes;
}

void Fences::forget_unnamed() {
  const std::vector<Process> processes = named_processes();
  std::set<Incarnation> named;
  for (const Process& process : processes) named.insert(process.incarnation);
  cell_.fleet.forget_all_but(named);
  note_predecessors(processes);
}

void Fences::note_predecessors(const std::vector<Process>& named) {
  predecessors_.clear();
  for (const Process& process : named) {
    if (!cell_.fleet.running(process)) predecessors_.emplace(process.incarnation, process);
  }
}

std::vector<Incarnation> Fences::succeeded_among_silences_of(const Node& witness) const {
  std::vector<Incarnation> succeeded;
  for (const auto& [incarnation, silence] : witness.silences) {
    const auto found = predecessors_.find(incarnation);
    if (found != predecessors_.end() && cell_.fleet.certainly_gone(found->second))
      succeeded.push_back(incarnation);
  }
  return succeeded;
}

void Fences::fence(const Process& process, std::string_view on_word_of) {
  if (cell_.era.awaits(process.incarnation)) vacated_.hold_unknown();
  if (cell_.era.account_for(process.incarnation)) cell_.save_era();
  if (cell_.fleet.fenced().contains(process.incarnation)) return;
  cell_.fleet.fence(process.incarnation);
  cell_.log({.kind = "fenced", .message = fmt::format("{}, on the word of {}", process.node, on_word_of)});
  save();
}

void Fences::restore(const std::set<Incarnation>& fenced) {
  for (const Incarnation incarnation : fenced) cell_.fleet.fence(incarnation);
  if (!fenced.empty()) save();
}

void Fences::save() {
  cell_.ledger.put(keys::kFenced, cell_.fleet.fenced());
  cell_.ledger.then([this, fenced = cell_.fleet.fenced()](Outcome outcome) {
    if (outcome == Outcome::committed) committed_ = fenced;
  });
}

void Fences::tick() {
  if (!power_status_ || cell_.now() < next_round_) return;
  std::map<Incarnation, Process> awaited;
  for (const CustomerId id : cell_.unsettled) {
    for (const Process& process : cell_.customers.at(id).waiting_for)
      awaited.try_emplace(process.incarnation, process);
  }
  for (const Process& gate : cell_.era.awaited_gates) {
    if (cell_.fleet.may_be_off(gate, cell_.now())) awaited.try_emplace(gate.incarnation, gate);
  }
  if (!awaited.empty()) next_round_ = cell_.now() + kAskEvery;
  for (const auto& entry : awaited) {
    const Process& process = entry.second;
    if (!is_at_its_machine(cell_.fleet, process) || !asking_.insert(process.incarnation).second) continue;
    power_status_(std::string(ownership::host_of(process.node)),
                  [weak = std::weak_ptr(self_), process](bool off) {
                    const auto self = weak.lock();
                    if (!self) return;
                    (*self)->asking_.erase(process.incarnation);
                    const Fleet& fleet = (*self)->cell_.fleet;
                    if (off && is_at_its_machine(fleet, process) && !fleet.up(process))
                      (*self)->fence(process, "the power-status hook");
                  });
  }
}

}  // namespace perch::controller
