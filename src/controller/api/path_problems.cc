#include "controller/api/path_problems.h"

#include <fmt/ranges.h>

#include "controller/api/evpn_views.h"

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
    if (gate && *gate == node.process() && !customer.is_border() &&
        node.paths.lost_switch_of(customer.config()))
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

void add_flood_lists(const LeaderState& leader, const Node& node, Json& problems) {
  std::vector<std::string> lists;
  for (const Ipv4Address address : node.paths.unlisted.addresses()) {
    std::vector<uint32_t> vnis;
    for (const Vni vni : leader.paths.flood_lists().vnis_lacking(node, address)) vnis.push_back(raw(vni));
    if (!vnis.empty())
      lists.push_back(
          fmt::format("{} (VNI {})", leader.cell.switches.name_of(address), fmt::join(vnis, ", ")));
  }
  if (lists.empty()) return;
  problems.push_back(
      problem("not_in_flood_list",
              fmt::format("{} gets no broadcasts from {}; add {} to the flood list of every VNI there",
                          node.name(), list_some(std::move(lists)), node.process().endpoint.address),
              {node.name()}));
}

void add_silent_switches(const LeaderState& leader, Json& problems) {
  std::set<Ipv4Address> lost;
  std::set<Ipv4Address> never_heard;
  for (const Ipv4Address address : leader.paths.silent())
    (leader.paths.has_answered(address) ? lost : never_heard).insert(address);
  const Switches& switches = leader.cell.switches;
  if (!lost.empty()) {
    problems.push_back(problem(
        "switch_silent",
        fmt::format("no I/O node gets an answer through {}; check the switch and the routers behind it",
                    switches.names_of(lost)),
        {}));
  }
  if (never_heard.empty()) return;
  problems.push_back(problem(
      "switch_silent",
      fmt::format("no I/O node has ever had an answer through {}; check that its routers are up, and that it "
                  "has the VNIs{}",
                  switches.names_of(never_heard),
                  switches.is_evpn_leaf(*never_heard.begin())
                      ? " and imports the I/O nodes' route targets"
                      : ", floods to every I/O node and learns MAC addresses, or else set site.evpn"),
      {}));
}

void add_bypassed_gates(const Cell& cell, Json& problems) {
  if (cell.bypasses.empty()) return;
  std::set<Ipv4Address> switches;
  std::set<std::string> gates;
  std::vector<std::string> customers;
  for (const auto& [name, id] : cell.ids) {
    const Customer& customer = cell.customers.at(id);
    const Process* gate = customer.seated(Seat::gate);
    const proto::GateReport* report = gate ? customer.gate_report(*gate) : nullptr;
    if (report == nullptr || report->bypassing_switch() == 0) continue;
    switches.insert(Ipv4Address{report->bypassing_switch()});
    gates.insert(gate->node);
    customers.push_back(name);
  }
  if (customers.empty()) return;
  const std::string message = fmt::format(
      "the frames of {} {} go from {} to another I/O node than the gate; {}", customers.size(),
      customers.size() == 1 ? "customer" : "customers", cell.switches.names_of(switches),
      cell.switches.is_evpn_leaf(*switches.begin())
          ? "check that the gate's EVPN routes arrive there"
          : "turn on MAC learning there, and remove any static or EVPN entry for the sandbox's MAC address");
  problems.push_back(problem("switch_not_following", message, gates, std::move(customers)));
}

void add_evpn(const Cell& cell, Json& problems) {
  for (const auto& [name, node] : cell.fleet.nodes()) {
    if (const std::string fault = evpn_fault_of(cell, node); !fault.empty())
      problems.push_back(problem("evpn_session_down", fmt::format("{} {}", name, fault), {name}));
  }
  for (const auto& [vtep, sandboxes] : find_mac_conflicts(cell)) {
    const std::string message = fmt::format(
        "VTEP {} has taken the MAC address of {}; remove the loop, the host or the static entry there that "
        "uses it",
        vtep, list_some(sandboxes));
    problems.push_back(problem("evpn_mac_conflict", message, {}, sandboxes));
  }
}

}  // namespace

void add_paths(const LeaderState& leader, Json& status) {
  const Cell& cell = leader.cell;
  Json& problems = status["problems"];
  status["switches"] = {{"ready", leader.paths.reached()}, {"desired", cell.switches.size()}};
  for (const auto& [name, node] : cell.fleet.nodes()) {
    if (!node.paths.lost.empty()) problems.push_back(lost_path_problem(cell, node));
    add_lossy_paths(cell, node, problems);
    add_flood_lists(leader, node, problems);
  }
  if (const std::set<Ipv4Address> stopped = leader.paths.flood_lists().stopped(); !stopped.empty()) {
    problems.push_back(problem(
        "not_in_flood_list",
        fmt::format(
            "no I/O node gets broadcasts from {} any more; put them all in the flood list of every VNI there",
            cell.switches.names_of(stopped)),
        {}));
  }
  add_evpn(cell, problems);
  add_lossy_links(cell, problems);
  add_silent_switches(leader, problems);
  add_bypassed_gates(cell, problems);
  for (const NarrowPaths& narrow : leader.paths.narrow())
    problems.push_back(problem("path_mtu", narrow.message, narrow.nodes));
}

}  // namespace perch::controller
