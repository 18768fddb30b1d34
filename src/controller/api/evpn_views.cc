#include "controller/api/evpn_views.h"

#include "controller/api/responses.h"

namespace perch::controller {
namespace {

bool is_vtep(const Cell& cell, const Node& node) {
  return cell.site && cell.site->evpn && node.record.role == Role::io && node.up;
}

const proto::GateReport* report_of_gate(const Cell& cell, const Customer& customer) {
  const Process* gate = customer.seated(Seat::gate);
  return gate != nullptr && cell.fleet.up(*gate) ? customer.gate_report(*gate) : nullptr;
}

// With no such circuit, whether any of the customer's does.
bool comes_by_fabric(const Cell& cell, const Customer& customer, const std::string& name) {
  const auto has_leaf = [&](const config::Circuit& circuit) {
    return !circuit.shutdown && std::ranges::any_of(circuit.switches, [&](Endpoint each) {
      return cell.switches.is_evpn_leaf(each.address);
    });
  };
  const std::vector<config::Circuit>& circuits = customer.config().circuits;
  const auto named = std::ranges::find(circuits, name, &config::Circuit::name);
  return named != circuits.end() ? has_leaf(*named) : std::ranges::any_of(circuits, has_leaf);
}

Json evpn_step(const Node& gate, const MacAddress& mac, const proto::GateReport& report) {
  const bool is_in_fabric =
      std::ranges::any_of(gate.paths.vtep.sessions(), &proto::Vtep::Session::is_established);
  std::string detail = fmt::format("{} announces {} at VTEP {}, with sequence {}", gate.name(), mac,
                                   gate.process().endpoint.address, report.mac_sequence());
  if (const Ipv4Address rival{report.rival_vtep()}; rival != Ipv4Address{})
    detail += fmt::format("; in at least one VNI, the route of VTEP {} wins", rival);
  if (!is_in_fabric) detail = fmt::format("the gate, {}, has no session to the fabric", gate.name());
  return {{"step", "evpn"}, {"passed", is_in_fabric}, {"detail", detail}};
}

}  // namespace

Json vtep_view(const Cell& cell, const Node& node) {
  if (!is_vtep(cell, node)) return nullptr;
  Json peers = Json::array();
  size_t established = 0;
  for (const proto::Vtep::Session& session : node.paths.vtep.sessions()) {
    established += session.is_established() ? 1 : 0;
    peers.push_back(
        {{"address", to_string(Ipv4Address{session.peer()})}, {"state", printable(session.state())}});
    if (!session.last_error().empty()) peers.back()["last_error"] = printable(session.last_error());
  }
  return {{"sessions", peers.size()},
          {"established", established},
          {"routes", node.paths.vtep.routes()},
          {"peers", peers}};
}

std::string evpn_fault_of(const Cell& cell, const Node& node) {
  if (!is_vtep(cell, node)) return "";
  const auto is_its_peer = [&](const config::EvpnPeer& peer) {
    return peer.rack.empty() || peer.rack == node.record.rack;
  };
  if (std::ranges::none_of(cell.site->evpn->peers, is_its_peer))
    return fmt::format("has no EVPN peer; add one for rack {} to site.evpn.peers", node.rack());
  std::vector<std::string> down;
  for (const proto::Vtep::Session& session : node.paths.vtep.sessions()) {
    const std::string& cause = session.last_error().empty() ? session.state() : session.last_error();
    if (!session.is_established())
      down.push_back(fmt::format("{} ({})", Ipv4Address{session.peer()}, printable(cause)));
  }
  return down.empty() ? "" : "has no EVPN session with " + list_some(std::move(down));
}

std::map<Ipv4Address, std::vector<std::string>> find_mac_conflicts(const Cell& cell) {
  std::map<Ipv4Address, std::vector<std::string>> conflicts;
  if (!cell.site || !cell.site->evpn) return conflicts;
  std::set<CustomerId> suspects = cell.unwell;
  suspects.insert(cell.unsettled.begin(), cell.unsettled.end());
  for (const CustomerId id : suspects) {
    const Customer& customer = cell.customers.at(id);
    const proto::GateReport* report = customer.deleted ? nullptr : report_of_gate(cell, customer);
    if (report != nullptr && report->rival_vtep() != 0)
      conflicts[{report->rival_vtep()}].push_back(customer.name());
  }
  return conflicts;
}

Reply adding_evpn_step(const Cell& cell, const Customer& customer, const std::string& circuit, Reply reply) {
  const proto::GateReport* report = report_of_gate(cell, customer);
  if (report == nullptr || report->mac_sequence() == 0 || !comes_by_fabric(cell, customer, circuit))
    return reply;
  Json step = evpn_step(*cell.fleet.running(*customer.seated(Seat::gate)),
                        customer.config().identity.mac.value_or(MacAddress{}), *report);
  return [step = std::move(step), reply = std::move(reply)](Response page) {
    Json trace = page.status == 200 ? Json::parse(page.body, nullptr, /*allow_exceptions=*/false) : Json();
    if (!trace.contains("steps") || !trace["steps"].is_array()) return reply(std::move(page));
    if (step.at("passed") == false)
      trace = {{"steps", Json::array()},
               {"verdict", "dropped"},
               {"reason", "no_evpn_session"},
               {"sent", Json::array()}};
    trace["steps"].insert(trace["steps"].begin(), step);
    reply(ok(trace));
  };
}

}  // namespace perch::controller
