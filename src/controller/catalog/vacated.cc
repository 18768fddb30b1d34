#include "controller/catalog/vacated.h"

namespace perch::controller {

void Vacated::note(const Customer& customer, const config::Customer* next, Revision revision) {
  if (!customer.record.term) return;
  std::set<Vni> vnis;
  for (const config::Circuit& circuit : customer.config().circuits) {
    if (!next || std::ranges::count(next->circuits, circuit.vni, &config::Circuit::vni) == 0)
      vnis.insert(circuit.vni);
  }
  if (next && vnis.empty()) return;

  VacatedRecord& record = records_[customer.id];
  record.customer = customer.name();
  record.revision = revision;
  record.vnis.merge(vnis);
  if (!next) record.address = customer.config().identity.address;
  const auto add_gate = [&](const Members& members) {
    if (std::ranges::count(record.gates, members.gate) == 0) record.gates.push_back(members.gate);
  };
  std::ranges::for_each(customer.record.term->earlier, add_gate);
  add_gate(customer.record.term->members);
  cell_.ledger.put(keys::vacated(customer.id), record);
}

Result<> Vacated::check(const config::Customer& customer, CustomerId id) const {
  for (const auto& entry : records_) {
    const VacatedRecord& record = entry.second;
    if (entry.first == id) continue;
    const auto held = [&](const std::string& what) {
      return fail("{} was customer {}'s, and {} has not yet confirmed letting it go", what, record.customer,
                  record.gates.front().node);
    };
    if (record.address == customer.identity.address) return held(to_string(*record.address));
    for (const config::Circuit& circuit : customer.circuits) {
      if (record.vnis.contains(circuit.vni)) return held(fmt::format("VNI {}", raw(circuit.vni)));
    }
  }
  return Ok{};
}

bool Vacated::has_heard(const Process& gate, CustomerId id, Revision revision) const {
  if (cell_.fleet.gone(gate)) return true;
  if (!cell_.fleet.up(gate)) return false;
  const Customer* customer = cell_.find(id);
  if (!customer) return !cell_.fleet.running(gate)->strays.contains(id);
  if (customer->committed.revision < revision) return false;
  const proto::GateReport* report = customer->gate_report(gate);
  return report ? Revision{report->assigned_revision()} >= revision : !customer->link(gate);
}

void Vacated::tick() {
  for (auto it = records_.begin(); it != records_.end();) {
    const CustomerId id = it->first;
    VacatedRecord& record = it->second;
    std::erase_if(record.gates, [&](const Process& gate) { return has_heard(gate, id, record.revision); });
    if (record.gates.empty()) cell_.ledger.erase(keys::vacated(id));
    it = record.gates.empty() ? records_.erase(it) : std::next(it);
  }
}

}  // namespace perch::controller
