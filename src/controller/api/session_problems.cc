#include "controller/api/session_problems.h"

#include "config/in_service.h"
#include "config/text.h"
#include "controller/site/well_customers.h"

namespace perch::controller {
namespace {

using Sessions = proto::ReplicaReport::Sessions;

constexpr Duration kTimeToConnect = 3s;  // for a session that has never been up

// Null unless it is served in full. Whatever else it is, the status says so already.
const Sessions* sessions_of(const Customer& customer, const Cell& cell) {
  const proto::ReplicaReport* report = customer.owner_report();
  return report && !report->recovering() && is_served(customer, cell.fleet) ? &report->session_states()
                                                                            : nullptr;
}

bool has_lost_all_routers(const Customer& customer, const Sessions& sessions) {
  if (sessions.neighbours_up() > 0) return false;
  return sessions.neighbours_fallen() > 0 ||
         (customer.record.had_router && !std::ranges::all_of(config::InService(customer.config())->neighbours,
                                                             &config::Neighbour::shutdown));
}

// The customers behind one gate or switch that have ever had a session with a router.
struct Group {
  size_t size = 0;
  std::vector<std::string> fallen;

  void add(const Customer& customer, const Sessions& sessions) {
    if (has_lost_all_routers(customer, sessions)) {
      fallen.push_back(customer.name());
    } else if (sessions.neighbours_up() == 0) {
      return;
    }
    ++size;
  }
  [[nodiscard]] bool has_fallen_together() const { return fallen.size() > 1 && 2 * fallen.size() > size; }
};

void add_router_faults(const Cell& cell, std::vector<SessionFault>& faults) {
  std::map<std::string, Group> gates;
  std::map<Ipv4Address, Group> switches;
  for (const auto& [name, id] : cell.ids) {
    const Customer& customer = cell.customers.at(id);
    const Sessions* sessions = sessions_of(customer, cell);
    if (!sessions) continue;
    gates[customer.running()->gate.node].add(customer, *sessions);
    std::set<Ipv4Address> used;
    for (const config::Circuit& circuit : customer.config().circuits) {
      if (circuit.shutdown) continue;
      for (const Endpoint& each : circuit.switches) used.insert(each.address);
    }
    for (const Ipv4Address address : used) switches[address].add(customer, *sessions);
  }
  const auto add = [&](Group& group, const std::string& place, std::set<std::string> nodes) {
    if (!group.has_fallen_together()) return;
    faults.push_back({"sessions_down",
                      fmt::format("{} of {} customers behind {} have lost the sessions to all their routers",
                                  group.fallen.size(), group.size, place),
                      std::move(nodes), std::move(group.fallen)});
  };
  for (auto& [gate, group] : gates) add(group, gate, {gate});
  for (auto& [address, group] : switches) add(group, cell.switches.name_of(address), {});
}

// One fault for all, with the first as its example, since a shared service can have thousands of customers.
void add_refused_routes(const Cell& cell, const WellCustomers& well, std::vector<SessionFault>& faults) {
  SessionFault fault{"routes_refused"};
  for (const auto& [name, id] : well.others()) {
    const Customer& customer = cell.customers.at(id);
    const Sessions* sessions = sessions_of(customer, cell);
    if (!sessions || !sessions->has_refused()) continue;
    fault.customers.push_back(name);
    const proto::ReplicaReport::RefusedRoute& route = sessions->refused();
    if (route.tenant().empty()) {
      fault.message = fmt::format(
          "{} went over its limits, and discards the routes of {}; have that PE send fewer, "
          "or raise limits.routes or limits.memory_mb",
          name, route.next_hop());
    }
    if (!fault.message.empty()) continue;
    fault.message = fmt::format(
        "{0} refuses routes of tenant {1} that carry its {2}, such as {3} from {4}. If they are meant to be "
        "one VPN, "
        "add {{target: \"{2}\", with: [{1}]}} to its vpn.shared_targets, and {{target: \"{2}\", with: "
        "[{5}]}} to the "
        "other's; if not, give one of them another target",
        name, cell.tenant_names->present(route.tenant()),
        config::to_string(config::ExtendedCommunity{route.target()}), route.prefix(), route.next_hop(),
        cell.tenant_names->present(customer.config().tenant_or_name()));
  }
  if (!fault.customers.empty()) faults.push_back(std::move(fault));
}

// Customers that each name some addresses.
struct Complaints {
  std::vector<std::string> customers;
  std::set<std::string> addresses;

  void add(const Customer& customer, const auto& named) {
    if (named.empty()) return;
    customers.push_back(customer.name());
    addresses.insert(named.begin(), named.end());
  }
  [[nodiscard]] std::string count() const {
    return fmt::format("{} {}", customers.size(), customers.size() == 1 ? "customer" : "customers");
  }
  [[nodiscard]] std::string listed() const { return list_some({addresses.begin(), addresses.end()}); }
};

std::vector<std::string> texts_of(const auto& addresses) {
  std::vector<std::string> texts;
  for (const uint32_t each : addresses) texts.push_back(to_string(Ipv4Address{each}));
  return texts;
}

void add_complaints(const Cell& cell, const WellCustomers& well, std::vector<SessionFault>& faults) {
  Complaints backbone;
  Complaints routers;
  Complaints pes;
  Complaints gateways;
  for (const auto& [name, id] : well.others()) {
    const Customer& customer = cell.customers.at(id);
    const Sessions* sessions = sessions_of(customer, cell);
    if (!sessions) continue;
    backbone.add(customer, sessions->flapping_backbone_peers());
    routers.add(customer, sessions->flapping_routers());
    pes.add(customer, texts_of(sessions->refusing_pes()));
    gateways.add(customer, texts_of(sessions->failing_gateways()));
  }
  for (const auto& [name, id] : cell.border_ids) {
    const Customer& border = cell.customers.at(id);
    if (const Sessions* sessions = sessions_of(border, cell))
      gateways.add(border, texts_of(sessions->failing_gateways()));
  }
  const auto add = [&](std::string_view kind, Complaints& complaints, const char* text) {
    if (complaints.customers.empty()) return;
    std::string message = fmt::format(fmt::runtime(text), complaints.count(), printable(complaints.listed()));
    faults.push_back({kind, std::move(message), {}, std::move(complaints.customers)});
  };
  add("backbone_flapping", backbone,
      "the backbone sessions of {} to {} are reset again and again; `perch show history` says why");
  add("router_flapping", routers,
      "the sessions of {} to the routers {} are reset again and again; `perch show history` says why");
  add("gateway_failing", gateways,
      "the probes of {} do not come back through the gateway {}, which is down, or drops ICMP or BGP; they "
      "use the others");
  add("tunnel_refused", pes,
      "the packets of {} to the PE {} are lost, with ICMP \"unreachable\" for an answer; a PE must be "
      "reachable "
      "by IP, and take MPLS in UDP at port 6635");
}

}  // namespace

std::vector<Ipv4Address> backbone_sessions_down(const Customer& customer, const Cell& cell) {
  std::vector<Ipv4Address> peers;
  const Sessions* sessions = sessions_of(customer, cell);
  if (!sessions) return peers;
  if (!sessions->has_reflector_fallen() && cell.now() - kTimeToConnect < customer.lacks_reflector_since)
    return peers;
  for (const uint32_t peer : sessions->reflectors_down()) peers.push_back({peer});
  return peers;
}

std::vector<SessionFault> find_session_faults(const Cell& cell, const WellCustomers& well) {
  std::map<Ipv4Address, std::vector<std::string>> lacking;
  std::vector<std::string> without_gateway;
  SessionFault full{"host_full"};
  size_t without_routers = 0;
  for (const auto& [name, id] : well.others()) {
    const Customer& customer = cell.customers.at(id);
    const Sessions* sessions = sessions_of(customer, cell);
    if (!sessions) continue;
    without_routers += has_lost_all_routers(customer, *sessions) ? 1 : 0;
    if (sessions->lacks_gateway()) without_gateway.push_back(name);
    if (sessions->has_fallen_to_full_host()) {
      full.customers.push_back(name);
      full.nodes.insert(customer.serving()->node);
    }
    if (sessions->reflectors_down().empty()) continue;
    for (const Ipv4Address peer : backbone_sessions_down(customer, cell)) {
      if (cell.site && (std::ranges::count(cell.site->reflectors, peer) != 0 || cell.site->border_at(peer)))
        lacking[peer].push_back(name);
    }
  }
  std::vector<SessionFault> faults;
  for (auto& [reflector, customers] : lacking) {
    const auto border = cell.site->border_index_of(reflector);
    const std::string peer =
        border ? config::Borders::name_at(*border) : fmt::format("reflector {}", reflector);
    std::string message = fmt::format("{} {} no session to {}", customers.size(),
                                      customers.size() == 1 ? "customer has" : "customers have", peer);
    faults.push_back({"reflector_down", std::move(message), {}, std::move(customers)});
  }
  if (!without_gateway.empty()) {
    std::string message = fmt::format("{} {} no answer from any gateway of the core", without_gateway.size(),
                                      without_gateway.size() == 1 ? "customer gets" : "customers get");
    faults.push_back({"gateways_down", std::move(message), {}, std::move(without_gateway)});
  }
  if (!full.customers.empty()) {
    full.message = fmt::format("{} {} lost a session because a host was out of memory", full.customers.size(),
                               full.customers.size() == 1 ? "customer has" : "customers have");
    faults.push_back(std::move(full));
  }
  if (without_routers > 1) add_router_faults(cell, faults);
  add_refused_routes(cell, well, faults);
  add_complaints(cell, well, faults);
  return faults;
}

}  // namespace perch::controller
