#include "controller/api/table_problems.h"

#include "controller/site/well_customers.h"

namespace perch::controller {

bool is_forwarded_at_gate(const Customer& customer) {
  const proto::GateReport* report =
      customer.running() ? customer.gate_report(customer.running()->gate) : nullptr;
  return report != nullptr && report->table() == proto::GateReport::TABLE_IN_USE;
}

std::map<std::string, std::vector<std::string>> find_refused_tables(const Cell& cell,
                                                                    const WellCustomers& well) {
  std::map<std::string, std::vector<std::string>> refused;
  for (const auto& [name, id] : well.others()) {
    for (const auto& [node, link] : cell.customers.at(id).links) {
      if (link.gate && link.gate->table() == proto::GateReport::TABLE_NO_ROOM && cell.fleet.up(link.process))
        refused[node].push_back(name);
    }
  }
  return refused;
}

}  // namespace perch::controller
