#include "controller/api/table_problems.h"

namespace perch::controller {

bool is_forwarded_at_gate(const Customer& customer) {
  const proto::GateReport* report =
      customer.running() ? customer.gate_report(customer.running()->gate) : nullptr;
  return report != nullptr && report->table() == proto::GateReport::TABLE_IN_USE;
}

std::map<std::string, std::vector<std::string>> find_refused_tables(const Cell& cell) {
  std::map<std::string, std::vector<std::string>> refused;
  for (const auto& [name, node] : cell.fleet.nodes()) {
    if (node.record.role != Role::io || !node.up) continue;
    for (const CustomerId id : node.customers) {
      const Customer& customer = cell.customers.at(id);
      const proto::GateReport* report = customer.gate_report(node.process());
      if (report != nullptr && report->table() == proto::GateReport::TABLE_NO_ROOM)
        refused[name].push_back(customer.name());
    }
  }
  return refused;
}

}  // namespace perch::controller
