#include "config/subnets.h"

#include "config/checker.h"

namespace perch::config {

Subnets::Subnets(std::span<const Circuit> circuits) {
  for (const Circuit& circuit : circuits) {
    for (const Prefix& ours : circuit.addresses) add({ours, &circuit});
  }
}

std::optional<Subnet> Subnets::add(const Subnet& subnet) {
  by_name_.emplace(subnet.circuit->name, subnet.circuit);
  const Prefix network = subnet.ours.network();
  if (!subnet.ours.address.is_link_local()) {
    std::optional<Entry>& routable = routable_[raw(network.family())];
    routable = {subnet, routable.has_value()};
  }
  const Entry* other = entry_of(network.address);
  const auto after = by_network_.lower_bound(network.address);
  if (after != by_network_.end() && network.contains(after->first)) other = &after->second;
  if (other == nullptr) {
    by_network_.emplace_hint(after, network.address, Entry{subnet});
    return std::nullopt;
  }
  const auto is_same_network = [&](const Prefix& each) { return each.network() == network; };
  if (!network.address.is_link_local() || !is_same_network(other->first.ours) ||
      std::ranges::count_if(subnet.circuit->addresses, is_same_network) > 1)
    return other->first;
  after->second.is_repeated = true;
  return std::nullopt;
}

const Subnets::Entry* Subnets::entry_of(const IpAddress& address) const {
  const auto after = by_network_.upper_bound(address);
  if (after == by_network_.begin()) return nullptr;
  const Entry& entry = std::prev(after)->second;
  return entry.first.ours.contains(address) ? &entry : nullptr;
}

Result<Subnet> Subnets::find(const IpAddress& address, std::string_view circuit) const {
  if (circuit.empty()) {
    const Entry* entry = entry_of(address);
    if (entry == nullptr) return fail("{} is not on the subnet of any circuit", address);
    if (entry->is_repeated)
      return fail("several circuits have the subnet of {}; name one as `circuit`", address);
    return entry->first;
  }
  const auto named = by_name_.find(circuit);
  if (named == by_name_.end()) return fail("\"{}\" is not among this customer's circuits", abridged(circuit));
  for (const Prefix& ours : named->second->addresses) {
    if (ours.contains(address)) return Subnet{ours, named->second};
  }
  return fail("{} is not on a subnet of circuit {}", address, circuit);
}

Result<Subnet> Subnets::of_session(const Neighbour& neighbour) const {
  if (neighbour.multihop == 0) return find(neighbour.address, neighbour.circuit);
  const Family family = neighbour.address.family;
  if (const std::optional<IpAddress>& local = neighbour.local_address) {
    const Entry* entry = entry_of(*local);
    if (entry == nullptr || entry->first.ours.address != local || local->family != family ||
        local->is_link_local())
      return fail("{} is not a routable {} address of ours on any circuit", *local, family);
    return entry->first;
  }
  const std::optional<Entry>& routable = routable_[raw(family)];
  if (!routable) return fail("no circuit has a routable {} address for the session", family);
  if (routable->is_repeated) return fail("is needed, as the circuits have several {} addresses", family);
  return routable->first;
}

}  // namespace perch::config
