#include "controller/api/path_problems.h"

#include <fmt/ranges.h>

namespace perch::controller {
namespace {

constexpr size_t kMostNamed = 5;
constexpr size_t kMostCustomersShown = 20;

std::string list_some(std::vector<std::string> names) {
  const size_t more = names.size() - std::min(names.size(), kMostNamed);
  names.resize(names.size() - more);
  return fmt::format("{}{}", fmt::join(names, ", "), more > 0 ? fmt::format(" and {} more", more) : "");
}

Json problem(std::string_view kind, const std::string& message, const std::set<std::string>& nodes,
             std::vector<std::string> customers = {}) {
  const size_t count = customers.size();
  customers.resize(std::min(count, kMostCustomersShown));
  return {{"kind", kind}, {"message", message}, {"nodes", nodes}, {"customers", customers}, {"count", count}};
}

std::string list_switches(const Cell& cell, const std::set<Ipv4Address>& addresses) {
  std::vector<std::string> names;
  for (const Ipv4Address address : addresses) names.push_back(cell.switches.name_of(address));
  return list_some(std::move(names));
}

// Its customers are those that have yet to leave it.
Json lost_path_problem(const Cell& cell, const Node& node) {
  std::vector<std::string> customers;
  for (const CustomerId id : node.customers) {
    const Customer& customer = cell.customers.at(id);
    const Process* gate = customer.seated(Seat::gate);
    if (gate && *gate == node.process() && node.paths.lost_switch_of(customer.config()))
      customers.push_back(customer.name());
  }
  return problem("path_lost",
                 fmt::format("{} cannot reach {}, which other I/O nodes do", node.name(),
                             list_switches(cell, node.paths.lost.addresses())),
                 {node.name()}, std::move(customers));
}

}  // namespace

void add_paths(const Leader& leader, Json& status) {
  const Cell& cell = leader.cell;
  Json& problems = status["problems"];
  status["switches"] = {{"ready", leader.paths.reached()}, {"desired", cell.switches.size()}};
  for (const auto& [name, node] : cell.fleet.nodes()) {
    if (!node.paths.lost.empty()) problems.push_back(lost_path_problem(cell, node));
  }
  if (const auto& silent = leader.paths.silent(); !silent.empty()) {
    problems.push_back(
        problem("switch_silent", "no I/O node gets an answer through " + list_switches(cell, silent), {}));
  }
}

}  // namespace perch::controller
