#include "controller/api/disabled_rows.h"

#include <set>

#include "config/circuit_key_text.h"
#include "config/in_service.h"
#include "config/subnets.h"
#include "controller/api/responses.h"

namespace perch::controller {
namespace {

constexpr std::string_view kCircuit = "circuit ";

struct Reason {
  std::string text;
  Revision revision{};
};
using Reasons = std::map<std::string, Reason>;  // by circuit

// A circuit's config has no place for the text of `perch disable`, so it is in the revision's comment.
Reasons reasons_in(const History& history, const config::Customer& customer) {
  Reasons reasons;
  for (const auto& [revision, record] : history.revisions()) {
    const Signature& signature = record.signature;
    std::string_view comment = signature.comment;
    if ((signature.action != "disable" && signature.action != "enable") || !comment.starts_with(kCircuit) ||
        std::ranges::count(record.changed, customer.name) == 0)
      continue;
    comment.remove_prefix(kCircuit.size());
    const size_t colon = comment.find(": ");
    const std::string circuit(comment.substr(0, colon));
    reasons.erase(circuit);
    if (signature.action == "disable" && colon != std::string_view::npos)
      reasons[circuit] = {std::string(comment.substr(colon + 2)), revision};
  }
  return reasons;
}

bool is_shut_down(const config::Customer& customer, const std::string& circuit) {
  const auto found = std::ranges::find(customer.circuits, circuit, &config::Circuit::name);
  return found != customer.circuits.end() && found->shutdown;
}

// A reason ends with whatever has brought its circuit back, such as an apply or a rollback. The function is
// slow, and safe on any thread.
std::function<Reasons()> standing_reasons(const History& history, const config::Customer& customer) {
  Reasons given = reasons_in(history, customer);
  std::erase_if(given, [&](const auto& entry) { return !is_shut_down(customer, entry.first); });
  if (given.empty()) return nullptr;
  Revision first = given.begin()->second.revision;
  for (const auto& [circuit, reason] : given) first = std::min(first, reason.revision);
  return [given = std::move(given), replaced = history.replaced_after(first, customer.name)] {
    Reasons standing = given;
    for (const auto& version : replaced()) {
      std::erase_if(standing, [&](const auto& entry) {
        const auto& [revision, before] = version;
        return revision > entry.second.revision && !(before && is_shut_down(before->config, entry.first));
      });
    }
    return standing;
  };
}

void add_circuits(const config::Customer& customer, const Reasons& reasons, Json& rows) {
  for (const config::Circuit& circuit : customer.circuits) {
    if (!circuit.shutdown) continue;
    Json addresses = Json::array();
    for (const Prefix& address : circuit.addresses) addresses.push_back(to_string(address));
    rows.push_back({{"name", circuit.name},
                    {"addresses", std::move(addresses)},
                    {"mtu", circuit.mtu},
                    {"disabled", true}});
    config::add_circuit_key(rows.back(), circuit.vni);
    if (!reasons.contains(circuit.name)) continue;
    const Reason& reason = reasons.at(circuit.name);
    rows.back()["why_disabled"] = fmt::format("{} (revision {})", reason.text, raw(reason.revision));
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

Reply adding_disabled_rows(const Call& call, std::shared_ptr<const CustomerRecord> customer, Reply reply) {
  const std::string& what = call.names[1];
  if ((what != "circuits" && what != "peers") ||
      std::ranges::none_of(customer->config.circuits, &config::Circuit::shutdown))
    return reply;
  // A customer's own token may not read the history.
  const std::function<Reasons()> reasons =
      call.request.caller.access == Access::customer
          ? nullptr
          : standing_reasons(call.leader.catalog.history(), customer->config);
  return [customer = std::move(customer), what, peer = call.argument("peer"), reasons,
          reply = std::move(reply)](Response response) {
    if (response.status != 200) return reply(std::move(response));
    reply(deferred([customer, what, peer, reasons, response = std::move(response)] {
      Json page = parse_shallow(response.render ? response.render() : response.body);
      if (!page.contains(what) || !page[what].is_array() || page.contains("next")) return page;
      if (what == "circuits") {
        add_circuits(customer->config, reasons ? reasons() : Reasons{}, page[what]);
      } else {
        add_peers(customer->config, IpAddress::parse(peer), page[what]);
      }
      return page;
    }));
  };
}

}  // namespace perch::controller
