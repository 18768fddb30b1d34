#include "controller/site/paths.h"

namespace perch::controller {

void SwitchSet::insert(Ipv4Address address, bool is_core) {
  addresses_.insert(address);
  if (is_core) of_core_.insert(address);
}

void SwitchSet::insert_for(Ipv4Address address, Vni vni) {
  addresses_.insert(address);
  only_for_[address] = vni;
}

std::optional<Ipv4Address> SwitchSet::used_by(const config::Customer& customer) const {
  return used_by(customer, [](Ipv4Address /*address*/) { return true; });
}

std::optional<Ipv4Address> SwitchSet::used_by(const config::Customer& customer,
                                              absl::FunctionRef<bool(Ipv4Address)> counts) const {
  if (addresses_.empty()) return std::nullopt;
  if (const auto found = std::ranges::find_if(of_core_, counts); found != of_core_.end()) return *found;
  for (const config::Circuit& circuit : customer.circuits) {
    if (circuit.shutdown) continue;
    for (const Endpoint its_switch : circuit.switches) {
      const auto only_for = only_for_.find(its_switch.address);
      if (only_for != only_for_.end() && only_for->second != circuit.vni &&
          only_for->second != circuit_key(vni_of(circuit.vni)))
        continue;
      if (addresses_.contains(its_switch.address) && counts(its_switch.address)) return its_switch.address;
    }
  }
  return std::nullopt;
}

node::LinkVerdict NodePaths::verdict(Ipv4Address its_switch) const {
  const auto found = reported.find(its_switch);
  if (found == reported.end()) return node::LinkVerdict::slow;
  return node::verdict_of(static_cast<node::PathState>(found->second.state()),
                          static_cast<node::Grade>(found->second.grade()));
}

std::set<Ipv4Address> NodePaths::lossy_switches() const {
  std::set<Ipv4Address> switches = poor.addresses();
  for (const auto& [address, path] : reported) {
    if (path.grade() == proto::GRADE_LOSSY && !path.has_sole_loser()) switches.insert(address);
  }
  return switches;
}

}  // namespace perch::controller
