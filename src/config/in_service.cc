#include "config/in_service.h"

#include <algorithm>
#include <utility>

#include "config/subnets.h"

namespace perch::config {
namespace {

void remove_unreachable_multihop_neighbours(Customer& customer) {
  const Subnets subnets(customer.circuits);
  std::erase_if(customer.neighbours, [&](const Neighbour& neighbour) {
    if (neighbour.multihop == 0) return false;
    const auto leads_there = [&](const StaticRoute& route) {
      return !route.via.empty() && route.prefix.contains(neighbour.address);
    };
    return !subnets.of_session(neighbour) || (!subnets.contains(neighbour.address) &&
                                              std::ranges::none_of(customer.static_routes, leads_there));
  });
}

}  // namespace

const Circuit* shut_circuit_of(const Customer& customer, const IpAddress& address,
                               const std::string& circuit_name) {
  const auto holds = [&](const Prefix& subnet) { return subnet.contains(address); };
  const auto found = std::ranges::find_if(customer.circuits, [&](const Circuit& circuit) {
    return circuit.shutdown && (circuit_name.empty() ? std::ranges::any_of(circuit.addresses, holds)
                                                     : circuit.name == circuit_name);
  });
  return found == customer.circuits.end() ? nullptr : &*found;
}

Customer in_service(Customer customer) {
  if (std::ranges::none_of(customer.circuits, &Circuit::shutdown)) return customer;
  std::erase_if(customer.neighbours, [&](const Neighbour& neighbour) {
    return shut_circuit_of(customer, neighbour.address, neighbour.circuit) != nullptr;
  });
  for (StaticRoute& route : std::exchange(customer.static_routes, {})) {
    const size_t cut_off = std::erase_if(route.via, [&](const IpAddress& via) {
      return shut_circuit_of(customer, via, route.circuit) != nullptr;
    });
    // A route that was left with no next hop would discard its packets.
    if (cut_off == 0 || !route.via.empty()) customer.static_routes.push_back(std::move(route));
  }
  std::erase_if(customer.circuits, [](const Circuit& circuit) { return circuit.shutdown; });
  remove_unreachable_multihop_neighbours(customer);
  return customer;
}

}  // namespace perch::config
