#include "controller/metrics.h"

#include "controller/api/border_views.h"
#include "controller/api/evpn_views.h"
#include "controller/api/session_problems.h"
#include "controller/api/views.h"
#include "controller/site/border_pairs.h"
#include "controller/site/outages.h"
#include "controller/site/well_customers.h"

namespace perch::controller {
namespace {

// The usual labels are there even at zero, so that their first rise shows.
class Census {
 public:
  Census(std::initializer_list<std::string_view> labels) {
    for (const std::string_view label : labels) counts_[label] = 0;
  }

  void count(std::string_view label, uint64_t amount = 1) { counts_[label] += amount; }

  void add_to(Metrics& metrics, Metrics::Family family, std::string_view key) const {
    for (const auto& [label, count] : counts_) metrics.add(family, count, key, label);
  }

 private:
  std::map<std::string_view, uint64_t> counts_;
};

void measure_customers(const Leader& leader, const WellCustomers& well, Metrics& metrics) {
  const Cell& cell = leader.cell;
  Census states{"unplaced", "starting", "serving", "recovering", "down", "waiting", "unknown"};
  size_t unprotected = 0;
  size_t behind = leader.catalog.vacated().deletions_not_in_effect().size();
  size_t quarantined = 0;
  Time down_since = cell.now();
  const auto& others = well.others();
  states.count("serving", cell.ids.size() - others.size());
  for (const auto& [name, id] : others) {
    const Customer& customer = cell.customers.at(id);
    const std::string_view state = state_of(customer, cell);
    states.count(state);
    unprotected += state == "serving" && !is_protected(customer, cell.fleet, cell.now()) ? 1 : 0;
    behind += customer.revision_in_effect() < cell.revision_of(customer) ? 1 : 0;
    quarantined += customer.strikes() >= kStrikesUntilQuarantine ? 1 : 0;
    down_since = std::min(down_since, customer.down_since.value_or(kNever));
    // Its gate and owner are both silent, so nobody has seen the fault.
    if (state == "waiting")
      down_since = std::min(down_since, cell.now() - longest_outage(customer, cell.now()));
  }
  states.add_to(metrics, {"customers", "Customers, by state."}, "state");
  metrics.add(
      {"customers_unprotected", "Customers that are served without a shadow in step or a standby gate."},
      unprotected);
  metrics.add({"customers_behind_config", "Customers whose stored config is not yet in effect."}, behind);
  metrics.add({"customers_quarantined", "Customers that have crashed two hosts."}, quarantined);
  metrics.add({"longest_outage_seconds", "Since the oldest fault from which a customer has not recovered."},
              to_seconds(cell.now() - down_since));
}

void measure_borders(const Cell& cell, Metrics& metrics) {
  size_t down = 0;
  size_t sessions_down = 0;
  for (const auto& [name, id] : cell.border_ids) {
    down += is_served(cell.customers.at(id), cell.fleet) ? 0 : 1;
    sessions_down += border_peers_down(cell.customers.at(id), cell).size();
  }
  metrics.add({"borders_down", "Borders that are not being served."}, down);
  metrics.add(
      {"border_sessions_down", "Sessions between borders and routers outside the site that are down."},
      sessions_down);
  metrics.add({"border_pairs_lacking", "Further pairs of borders that the site's routes need."},
              static_cast<size_t>(std::max(pairs_needed(cell) - pair_count(cell.site.get()), 0)));
  const auto lacks_routes = [](const SessionFault& fault) { return fault.kind == "border_lacks_routes"; };
  metrics.add({"borders_lacking_routes", "Borders that have dropped routes for lack of memory."},
              static_cast<size_t>(std::ranges::count_if(find_border_faults(cell), lacks_routes)));
  metrics.add(
      {"asbr_faults", "Faults of ASBRs whose sessions are up."},
      static_cast<size_t>(std::ranges::count(find_border_faults(cell), "asbr_unfit", &SessionFault::kind)));
}

void measure_sessions(const Cell& cell, const WellCustomers& well, Metrics& metrics) {
  std::map<std::string_view, std::set<std::string>> customers{
      {"reflector_down", {}}, {"sessions_down", {}}, {"gateways_down", {}}, {"host_full", {}}};
  for (const SessionFault& fault : find_session_faults(cell, well))
    customers[fault.kind].insert(fault.customers.begin(), fault.customers.end());
  metrics.add(
      {"customers_refusing_routes", "Customers that are offered a stranger's routes by a target of theirs."},
      customers["routes_refused"].size());
  customers.erase("routes_refused");
  metrics.add({"customers_with_refused_tunnels", "Customers whose packets to some PE draw ICMP unreachable."},
              customers["tunnel_refused"].size());
  customers.erase("tunnel_refused");
  metrics.add(
      {"sandboxes_avoiding_a_gateway", "Customers and borders that find a gateway of the core failing."},
      customers["gateway_failing"].size());
  customers.erase("gateway_failing");
  const auto flaps = [](const SessionFault& fault) { return fault.kind == "backbone_flapping"; };
  const auto borders = static_cast<size_t>(std::ranges::count_if(find_border_faults(cell), flaps));
  for (const std::string_view kind : {"backbone_flapping", "router_flapping"}) {
    metrics.add({"sandboxes_flapping", "Customers and borders with a session that is reset again and again."},
                customers[kind].size() + (kind == "backbone_flapping" ? borders : 0), "problem", kind);
    customers.erase(kind);
  }
  for (const auto& [kind, names] : customers) {
    metrics.add(
        {"customers_without_sessions",
         "Customers that lack a reflector or all gateways, or lost routers together or to a full host."},
        names.size(), "problem", kind);
  }
}

void measure_nodes(const Leader& leader, Metrics& metrics) {
  Census states{"up", "silent", "gone", "fenced"};
  Census drains{"draining", "blocked", "done"};
  size_t down_in_service = 0;
  for (const Peer& peer : leader.options.controllers) states.count(leader.hears(peer) ? "up" : "silent");
  for (const auto& [name, node] : leader.cell.fleet.nodes()) {
    if (node.is_solo()) continue;
    states.count(state_of(node, leader.cell.fleet));
    down_in_service += !node.up && !node.draining() ? 1 : 0;
    if (node.draining()) drains.count(to_string(leader.drains.progress(node).state));
  }
  states.add_to(metrics, {"nodes", "Nodes of all roles, as the leader sees them."}, "state");
  metrics.add({"nodes_down_in_service", "Hosts and I/O nodes that are neither up nor marked as drained."},
              down_in_service);
  metrics.add({"nodes_left_drained", "Nodes that were drained by a patch which has since stopped."},
              leader.patch.left_drained().size());
  metrics.add({"nodes_without_fast_path", "I/O nodes whose kernel does not forward, though it was set to."},
              static_cast<size_t>(std::ranges::count_if(leader.cell.fleet.nodes(), [](const auto& entry) {
                return entry.second.up && !entry.second.paths.fast_path_fault.empty();
              })));
  metrics.add({"tokens_expiring", "Tokens that are in the last tenth of their lives."},
              leader.tokens.expiring().size());
  if (const auto left_s = leader.certificates_left_s(); !left_s.empty()) {
    metrics.add({"certificate_left_seconds", "Until the first of the nodes' certificates expires."},
                static_cast<double>(std::ranges::min_element(left_s, {}, [](const auto& each) {
                                      return each.second;
                                    })->second));
  }
  drains.add_to(metrics, {"drains", "Nodes that are marked to be drained."}, "state");
}

// The series of a fault name its switch, and exist only while it lasts.
void measure_paths(const Leader& leader, Metrics& metrics) {
  std::map<Ipv4Address, size_t> lost_by;
  for (const auto& [name, node] : leader.cell.fleet.nodes()) {
    std::set<Ipv4Address> lost = node.paths.lost.addresses();
    lost.merge(std::set(node.paths.unlisted.addresses()));
    if (node.record.role == Role::io) lost.merge(leader.paths.flood_lists().stopped());
    for (const Ipv4Address address : lost) ++lost_by[address];
  }
  constexpr Metrics::Family kLost{
      "switch_paths_lost",
      "I/O nodes that cannot reach a switch which others do, or that its flood list lacks."};
  if (lost_by.empty()) metrics.add(kLost, 0);
  for (const auto& [address, nodes] : lost_by) metrics.add(kLost, nodes, "switch", to_string(address));

  const auto lacks_evpn = [&](const auto& entry) {
    return !evpn_fault_of(leader.cell, entry.second).empty();
  };
  metrics.add({"nodes_lacking_evpn_sessions", "I/O nodes that lack a session to the EVPN fabric."},
              static_cast<size_t>(std::ranges::count_if(leader.cell.fleet.nodes(), lacks_evpn)));

  constexpr Metrics::Family kSilent{"switches_silent", "Switches that answer no node."};
  if (leader.paths.silent().empty()) metrics.add(kSilent, 0);
  for (const Ipv4Address address : leader.paths.silent())
    metrics.add(kSilent, 1, "switch", to_string(address));

  const auto has_lossy_path = [](const auto& entry) {
    return entry.second.up && entry.second.paths.has_lossy_path();
  };
  metrics.add({"paths_lossy", "Nodes that find a path to a switch or another node lossy or flapping."},
              static_cast<size_t>(std::ranges::count_if(leader.cell.fleet.nodes(), has_lossy_path)));

  constexpr Metrics::Family kNarrow{"paths_too_narrow",
                                    "Nodes whose path has a smaller MTU than the config needs."};
  size_t between_nodes = 0;
  std::map<Ipv4Address, size_t> to_switches;
  for (const NarrowPaths& narrow : leader.paths.narrow()) {
    if (narrow.switches.empty()) between_nodes += narrow.nodes.size();
    for (const auto& [address, nodes] : narrow.switches) to_switches[address] += nodes;
  }
  metrics.add(kNarrow, between_nodes, "to", "nodes");
  for (const auto& [address, nodes] : to_switches) metrics.add(kNarrow, nodes, "to", to_string(address));
}

}  // namespace

void measure_site(const Leader& leader, Metrics& metrics) {
  const Cell& cell = leader.cell;
  if (cell.fleet.warming(cell.now())) return;
  const WellCustomers well(leader.cell);
  measure_customers(leader, well, metrics);
  measure_borders(cell, metrics);
  measure_sessions(cell, well, metrics);
  measure_nodes(leader, metrics);
  measure_paths(leader, metrics);
  metrics.add({"config_revision", "The latest that is stored."}, raw(leader.cell.committed.revision));
  metrics.add({"customers_moving", "Customers with a move that is queued or under way."}, cell.moving.size());
  metrics.add(
      {"customers_unsettled", "Customers that the leader plans each second, as they are not at rest."},
      cell.unsettled.size());
  metrics.add({"plans_total", "Times that this leader has planned a customer."}, cell.plans);
  metrics.add({"found_by_resync_total",
               "Times that it found work for a customer of which no change had given notice."},
              cell.found_by_resync);
  metrics.add({"moves_total", "Planned changes of owner or gate, in the life of the site."},
              leader.committed_totals.moves);
  metrics.add({"moves_failed_total", "Moves that were given up, in the life of the site."},
              leader.committed_totals.moves_failed);
  metrics.add(
      {"gate_failovers_total", "Times that a standby gate took over unasked, in the life of the site."},
      leader.committed_totals.gate_failovers);
  metrics.add({"repairs_total", "Terms made because a node was taken for failed, in the life of the site."},
              leader.committed_totals.repairs);
  metrics.add(
      {"copies_diverged_total", "Copies that no longer matched their owner, in the life of the site."},
      leader.committed_totals.copies_diverged);
  metrics.add({"copied_bytes_total", "Bytes of sandboxes copied, in the life of the site."},
              leader.committed_totals.bytes_copied);
  metrics.add(
      {"outage_seconds", "From a fault until a customer was wholly served again, as the leader saw it."},
      cell.outages);
  metrics.add({"etcd_commit_seconds", "The time that the leader's transactions took."},
              cell.ledger.commit_times());
}

}  // namespace perch::controller
