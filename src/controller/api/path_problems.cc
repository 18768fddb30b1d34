#include "controller/api/path_problems.h"

namespace perch::controller {
namespace {

constexpr size_t kMostCustomersShown = 20;

Json problem(std::string_view kind, const std::string& message, const std::set<std::string>& nodes,
             std::vector<std::string> customers = {}) {
  const size_t count = customers.size();
  customers.resize(std::min(count, kMostCustomersShown));
  return {{"kind", kind}, {"message", message}, {"nodes", nodes}, {"customers", customers}, {"count", count}};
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
                             cell.switches.names_of(node.paths.lost.addresses())),
                 {node.name()}, std::move(customers));
}

void add_lossy_paths(const Cell& cell, const Node& node, Json& problems) {
  const std::set<Ipv4Address> switches = node.paths.lossy_switches();
  if (!node.up || switches.empty()) return;
  problems.push_back(problem(
      "path_lossy", fmt::format("{} loses packets to {}", node.name(), cell.switches.names_of(switches)),
      {node.name()}));
}

void add_lossy_links(const Cell& cell, Json& problems) {
  std::set<std::string> nodes;
  std::set<std::string> links;
  for (const auto& [name, node] : cell.fleet.nodes()) {
    if (!node.up || node.paths.count_lossy_peers() == 0) continue;
    for (const auto& [other_name, other] : cell.fleet.nodes()) {
      if (!other.up || !cell.fleet.is_lossy(node.process(), other.process())) continue;
      nodes.insert({name, other_name});
      links.insert(fmt::format("{} and {}", std::min(name, other_name), std::max(name, other_name)));
    }
  }
  if (links.empty()) return;
  problems.push_back(
      problem("path_lossy", "packets are lost between " + list_some({links.begin(), links.end()}), nodes));
}

}  // namespace

void add_paths(const Leader& leader, Json& status) {
  const Cell& cell = leader.cell;
  Json& problems = status["problems"];
  status["switches"] = {{"ready", leader.paths.reached()}, {"desired", cell.switches.size()}};
  for (const auto& [name, node] : cell.fleet.nodes()) {
    if (!node.paths.lost.empty()) problems.push_back(lost_path_problem(cell, node));
    add_lossy_paths(cell, node, problems);
  }
  add_lossy_links(cell, problems);
  if (const auto& silent = leader.paths.silent(); !silent.empty()) {
    problems.push_back(
        problem("switch_silent", "no I/O node gets an answer through " + cell.switches.names_of(silent), {}));
  }
  for (const NarrowPaths& narrow : leader.paths.narrow())
    problems.push_back(problem("path_mtu", narrow.message, narrow.nodes));
}

}  // namespace perch::controller
