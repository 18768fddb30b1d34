#include "controller/site/sole_words.h"

namespace perch::controller {
namespace {

constexpr Duration kReportsTake = 3s;

// Of a session that has no way but through that switch.
std::optional<Duration> hold_time_through(const config::Customer& config, Ipv4Address address) {
  const auto is_there = [&](const config::Circuit& circuit) {
    return !circuit.shutdown && circuit.switches.size() == 1 && circuit.switches[0].address == address;
  };
  const auto circuit = std::ranges::find_if(config.circuits, is_there);
  if (circuit == config.circuits.end()) return std::nullopt;
  for (const config::Neighbour& neighbour : config.neighbours) {
    const auto has_it = [&](const Prefix& subnet) { return subnet.contains(neighbour.address); };
    if (!neighbour.shutdown && neighbour.hold_s != 0 && std::ranges::any_of(circuit->addresses, has_it))
      return neighbour.hold_s * 1s;
  }
  return std::nullopt;
}

}  // namespace

std::optional<SoleWords::Evidence> SoleWords::evidence_of(CustomerId id, const Node& node,
                                                          Ipv4Address address) const {
  const Customer* customer = cell_.find(id);
  const Process* gate = customer ? customer->seated(Seat::gate) : nullptr;
  if (!gate || *gate != node.process() || !cell_.fleet.up(*customer->serving())) return std::nullopt;
  const proto::ReplicaReport* report = customer->owner_report();
  if (!report || report->sessions() == 0 || report->established() < report->sessions()) return std::nullopt;
  const auto hold_time = hold_time_through(customer->config(), address);
  if (!hold_time) return std::nullopt;
  return Evidence{id, customer->active, report->resets(), cell_.now() + *hold_time + kReportsTake};
}

std::optional<SoleWords::Evidence> SoleWords::find_evidence(const Node& node, Ipv4Address address,
                                                            CustomerId witness) const {
  if (const auto known = evidence_.find({node.process().incarnation, address}); known != evidence_.end()) {
    const Evidence& before = known->second;
    const auto now = evidence_of(before.customer, node, address);
    if (now && now->epoch == before.epoch && now->resets == before.resets) return before;
  }
  for (const CustomerId id : node.customers) {
    if (const auto found = id == witness ? std::nullopt : evidence_of(id, node, address)) return found;
  }
  return std::nullopt;
}

void SoleWords::review(const std::map<Ipv4Address, proto::Switch::Router>& witnesses) {
  decltype(evidence_) evidence;
  for (const auto& [name, node] : cell_.fleet.nodes()) {
    for (const auto& [address, router] : witnesses) {
      if (!node.paths.lost.is_for_one_customer(address) && !node.paths.poor.is_for_one_customer(address))
        continue;
      const CustomerId witness{router.customer()};
      const auto found = find_evidence(node, address, witness);
      if (!found) continue;
      if (cell_.now() < found->conclusive_at) {
        evidence[{node.process().incarnation, address}] = *found;
      } else if (const Customer* customer = cell_.find(witness);
                 customer && cell_.switches.disregard(address, witness)) {
        cell_.log({.kind = "path_restored",
                   .customer = customer->name(),
                   .message = fmt::format("{} reaches {}, whatever the routers of {} say", name,
                                          cell_.switches.name_of(address), customer->name())});
      }
    }
  }
  evidence_ = std::move(evidence);
}

}  // namespace perch::controller
