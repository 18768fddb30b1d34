#include "controller/api/disabled_rows.h"

#include <set>

#include "config/circuit_key_text.h"
#include "config/in_service.h"
#include "config/subnets.h"
#include "controller/api/responses.h"

namespace perch::controller {
namespace {

void add_circuits(const config::Customer& customer, Json& rows) {
  for (const config::Circuit& circuit : customer.circuits) {
    if (!circuit.shutdown) continue;
    Json addresses = Json::array();
    for (const Prefix& address : circuit.addresses) addresses.push_back(to_string(address));
    rows.push_back({{"name", circuit.name},
                    {"addresses", std::move(addresses)},
                    {"mtu", circuit.mtu},
                    {"disabled", true}});
    config::add_circuit_key(rows.back(), circuit.vni);
  }
}

// For a neighbour that is out of service. A multihop one may be so for its route or for our own address.
const config::Circuit* circuit_to_blame(const config::Customer& customer,
                                        const config::Neighbour& neighbour) {
  if (const auto* circuit = shut_circuit_of(customer, neighbour.address, neighbour.circuit)) return circuit;
  for (const config::StaticRoute& route : customer.static_routes) {
    if (!route.prefix.contains(neighbour.address)) continue;
    for (const IpAddress& via : route.via) {
      if (const auto* circuit = shut_circuit_of(customer, via, route.circuit)) return circuit;
    }
  }
  const auto subnet = config::Subnets(customer.circuits).of_session(neighbour);
  return subnet ? subnet->circuit : nullptr;
}

void add_peers(const config::Customer& customer, const std::optional<IpAddress>& only, Json& rows) {
  const config::Customer served = in_service(customer);
  std::set<std::pair<IpAddress, std::string>> listed;
  for (const config::Neighbour& each : served.neighbours) listed.emplace(each.address, each.circuit);
  for (const config::Neighbour& neighbour : customer.neighbours) {
    if (listed.contains({neighbour.address, neighbour.circuit})) continue;
    const config::Circuit* circuit = circuit_to_blame(customer, neighbour);
    if (circuit == nullptr || only.value_or(neighbour.address) != neighbour.address) continue;
    rows.push_back({{"peer", to_string(neighbour.address)},
                    {"role", "customer"},
                    {"asn", neighbour.asn},
                    {"state", "Idle"},
                    {"resets", 0},
                    {"options", {{"shutdown", true}}},
                    {"disabled_circuit", circuit->name},
                    {"why_down", fmt::format("its circuit {} is disabled", circuit->name)}});
    if (!neighbour.circuit.empty()) rows.back()["options"]["circuit"] = neighbour.circuit;
  }
}

}  // namespace

Reply adding_disabled_rows(std::shared_ptr<const CustomerRecord> customer, const std::string& what,
                           const std::string& peer, Reply reply) {
  if ((what != "circuits" && what != "peers") ||
      std::ranges::none_of(customer->config.circuits, &config::Circuit::shutdown))
    return reply;
  return [customer = std::move(customer), what, peer, reply = std::move(reply)](Response response) {
    if (response.status != 200) return reply(std::move(response));
    reply(deferred([customer, what, peer, response = std::move(response)] {
      Json page = parse_shallow(response.render ? response.render() : response.body);
      if (!page.contains(what) || !page[what].is_array() || page.contains("next")) return page;
      if (what == "circuits") {
        add_circuits(customer->config, page[what]);
      } else {
        add_peers(customer->config, IpAddress::parse(peer), page[what]);
      }
      return page;
    }));
  };
}

}  // namespace perch::controller
