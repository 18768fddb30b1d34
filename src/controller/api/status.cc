// GET /v1/status: the counts, and each problem by name.

#include <ranges>

#include <fmt/ranges.h>

#include "controller/api/border_views.h"
#include "controller/api/handlers.h"
#include "controller/api/path_problems.h"
#include "controller/api/rpki_problems.h"
#include "controller/api/session_problems.h"
#include "controller/api/table_problems.h"
#include "controller/api/untested.h"
#include "controller/api/views.h"
#include "controller/planning/placement.h"
#include "controller/site/border_pairs.h"
#include "controller/site/site_format.h"
#include "controller/site/well_customers.h"

namespace perch::controller {
namespace {

constexpr size_t kMaxCustomersShown = 20;
constexpr Duration kTimeToTakeEffect = 2s;  // before which a change is not called a problem

struct Count {
  size_t ready = 0;
  size_t desired = 0;

  void add(bool is_ready) {
    ++desired;
    ready += is_ready ? 1 : 0;
  }
  [[nodiscard]] Json view() const { return {{"ready", ready}, {"desired", desired}}; }
};

// Customers with equal troubles are shown together. In this order, the worst first.
struct Trouble {
  enum class Kind : uint8_t {
    waiting_for_fence,
    out_of_reach,
    not_serving,
    unplaced,
    recovering,
    behind,
    unprotected,
    no_standby
  };

  Kind kind{};
  std::set<std::string> nodes;
  std::string cause;

  auto operator<=>(const Trouble&) const = default;
};

Trouble trouble_of_waiting(const Customer& customer, const Cell& cell) {
  std::set<std::string> silent;
  for (const Process& process : customer.waiting_for) {
    if (cell.fleet.may_be_off(process, cell.now())) silent.insert(process.node);
  }
  if (!silent.empty()) return {Trouble::Kind::waiting_for_fence, std::move(silent)};
  return {Trouble::Kind::out_of_reach, awaited_nodes(customer)};
}

// The members' reports of a new term do not arrive together.
bool is_changing_term(const Customer& customer, const Cell& cell) {
  return customer.pending() && customer.standing_shadow() &&
         cell.now() < customer.stuck_since.value_or(cell.now()) + kTimeToTakeEffect;
}

// A gate or a host that the others hear, and that may well be in step.
const Process* unheard_member(const Customer& customer, const Cell& cell) {
  if (!customer.standing_shadow()) return nullptr;
  for (const Seat seat : kSeats) {
    const Process& member = *customer.seated(seat);
    if (!cell.fleet.has_fresh_report(member, cell.now()) && cell.fleet.is_heard(member)) return &member;
  }
  return nullptr;
}

std::optional<Trouble> trouble_of(const Customer& customer, std::string_view state, const Cell& cell) {
  using Kind = Trouble::Kind;
  if (state == "waiting") return trouble_of_waiting(customer, cell);
  if (is_out_of_sight(customer, cell.fleet, cell.now()))
    return Trouble{Kind::out_of_reach, {customer.running()->gate.node, customer.serving()->node}};
  if (state == "unplaced") return Trouble{.kind = Kind::unplaced, .cause = customer.obstacle};
  if (!customer.latest()) return Trouble{.kind = Kind::out_of_reach, .cause = customer.obstacle};
  if (state == "recovering") return Trouble{Kind::recovering};
  if (state == "serving") {
    if (customer.revision_in_effect() < customer.committed.revision &&
        cell.now() > customer.revised_at + kTimeToTakeEffect)
      return Trouble{Kind::behind};
    if (is_protected_as_site_allows(customer, cell.fleet, cell.now())) return std::nullopt;
    if (const Process* unheard = unheard_member(customer, cell))
      return Trouble{.kind = Kind::unprotected,
                     .nodes = {unheard->node},
                     .cause = "as far as is known, with no fresh report from " + unheard->node};
    if (is_changing_term(customer, cell)) return std::nullopt;
    if (has_shadow_in_step(customer, cell.fleet) && !has_ready_standby(customer, cell.fleet) &&
        cell.fleet.allows_standbys())
      return Trouble{Kind::no_standby};
    return Trouble{.kind = Kind::unprotected, .cause = customer.obstacle};
  }
  Trouble trouble{.kind = Kind::not_serving, .cause = customer.obstacle};
  if (const proto::GateReport* gate = customer.gate_report(customer.latest()->gate)) {
    trouble.nodes = {gate->waiting_for().begin(), gate->waiting_for().end()};
  }
  if (trouble.cause.empty() && !trouble.nodes.empty()) {
    trouble.cause = fmt::format("the gate waits for {}", fmt::join(trouble.nodes, " and "));
  }
  return trouble;
}

// Of some customers, or of one border.
Json problem_view(const Trouble& trouble, std::vector<std::string> customers,
                  const std::string& border = "") {
  static constexpr std::array kKinds{"waiting_for_fence", "out_of_reach", "not_serving",
                                     "unplaced",          "recovering",   "config_not_in_effect",
                                     "unprotected",       "no_standby"};
  static constexpr std::array kPhrases{
      "waiting for word of",       "out of the leader's reach, on nodes that may well be running",
      "not being served",          "not placed",
      "recovering from a restart", "not running the stored config",
      "without a shadow in step",  "without a standby gate"};
  const size_t count = customers.size();
  customers.resize(std::min(count, kMaxCustomersShown));
  const std::string subject = border.empty()
                                  ? fmt::format("{} {}", count, count == 1 ? "customer is" : "customers are")
                                  : border + " is";
  std::string message = fmt::format("{} {}", subject, kPhrases[raw(trouble.kind)]);
  Json view{{"kind", kKinds[raw(trouble.kind)]},
            {"nodes", trouble.nodes},
            {"customers", customers},
            {"count", count}};
  if (!border.empty()) view["border"] = border;
  if (trouble.kind == Trouble::Kind::waiting_for_fence) {
    message += fmt::format(" {}; if they are switched off, fence them", fmt::join(trouble.nodes, " and "));
    view["command"] = fmt::format("perch fence {}", fmt::join(trouble.nodes, " "));
  }
  view["message"] = trouble.cause.empty() ? message : message + ": " + trouble.cause;
  return view;
}

Json node_problem(std::string_view kind, const std::string& node, const std::string& message) {
  return {{"kind", kind},
          {"message", message},
          {"nodes", Json::array({node})},
          {"customers", Json::array()},
          {"count", 0}};
}

Json customers_problem(std::string_view kind, const std::string& message, const std::set<std::string>& nodes,
                       std::vector<std::string> customers) {
  const size_t count = customers.size();
  customers.resize(std::min(count, kMaxCustomersShown));
  return {{"kind", kind}, {"message", message}, {"nodes", nodes}, {"customers", customers}, {"count", count}};
}

Json quarantine_problem(const Customer& customer) {
  const bool quarantined = customer.strikes() >= kStrikesUntilQuarantine;
  return {{"kind", quarantined ? "quarantined" : "crashed_host"},
          {"message", customer.name() +
                          (quarantined ? " has crashed two hosts, and runs in processes of its own"
                                       : " has crashed a host, so its shadow runs in a process of its own")},
          {"nodes", Json::array()},
          {"customers", Json::array({customer.name()})},
          {"count", 1},
          {"command", "perch pardon " + customer.name()}};
}

void add_customers(const Cell& cell, const WellCustomers& well, Json& status) {
  const auto& others = well.others();
  Count served{cell.ids.size() - others.size(), cell.ids.size() - others.size()};
  size_t with_shadow = served.ready;
  size_t in_effect = served.ready;
  size_t unknown = 0;
  uint64_t routes = 0;
  for (const auto& [id, customer] : cell.customers) routes += well.contains(customer) ? customer.routes : 0;
  std::map<Trouble, std::vector<std::string>> troubles;
  for (const auto& [name, id] : others) {
    const Customer& customer = cell.customers.at(id);
    const std::string_view state = state_of(customer, cell);
    unknown += is_out_of_sight(customer, cell.fleet, cell.now()) ? 1 : 0;
    served.add(state == "serving" || state == "recovering");
    with_shadow += is_protected(customer, cell.fleet, cell.now()) ? 1 : 0;
    in_effect += customer.revision_in_effect() >= cell.revision_of(customer) ? 1 : 0;
    if (const proto::ReplicaReport* report = customer.owner_report()) routes += report->routes();
    if (const auto trouble = trouble_of(customer, state, cell)) troubles[*trouble].push_back(name);
    if (customer.strikes() > 0) status["problems"].push_back(quarantine_problem(customer));
  }
  for (auto& [trouble, names] : troubles)
    status["problems"].push_back(problem_view(trouble, std::move(names)));
  status["customers"] = served.view();
  status["customers"]["protected"] = with_shadow;
  status["customers"]["in_effect"] = in_effect;
  status["routes"] = routes;
  if (unknown > 0) status["customers"]["unknown"] = unknown;
  // Those that are unknown count too: a site that has lost all power must pass no monitor.
  if (served.ready < served.desired) status["verdict"] = "down";
}

void add_borders(const Cell& cell, Json& status) {
  if (cell.border_ids.empty()) return;
  Count served;
  for (const auto& [name, id] : cell.border_ids) {
    const Customer& border = cell.customers.at(id);
    const std::string_view state = state_of(border, cell);
    served.add(state == "serving" || state == "recovering");
    if (const auto trouble = trouble_of(border, state, cell))
      status["problems"].push_back(problem_view(*trouble, {}, name));
    if (border.strikes() > 0) status["problems"].push_back(quarantine_problem(border));
  }
  for (const SessionFault& fault : find_border_faults(cell))
    status["problems"].push_back(customers_problem(fault.kind, fault.message, {}, {}));
  status["borders"] = served.view();
  status["border_pairs"] = {{"configured", pair_count(cell.site.get())}, {"needed", pairs_needed(cell)}};
}

// Too few nodes of a role are in service, whether or not those are up.
void add_missing_roles(const Cell& cell, Json& status) {
  std::map<Role, std::set<std::string>> drained;
  std::map<Role, size_t> undrained;
  for (const auto& [name, node] : cell.fleet.nodes()) {
    if (node.is_solo()) continue;
    if (node.draining()) {
      drained[node.record.role].insert(name);
    } else {
      ++undrained[node.record.role];
    }
  }
  const auto add = [&](std::string_view kind, Role role, std::string message,
                       std::vector<std::string> customers) {
    const std::set<std::string>& names = drained[role];
    if (!names.empty())
      message +=
          fmt::format(" while {} {} drained", fmt::join(names, " and "), names.size() == 1 ? "is" : "are");
    status["problems"].push_back(customers_problem(kind, message, names, std::move(customers)));
  };
  if (undrained[Role::host] == 0) add("no_host", Role::host, "the site has no host", {});
  if (undrained[Role::io] == 0) add("no_io_node", Role::io, "the site has no I/O node", {});
  if (undrained[Role::io] != 1 || cell.ids.empty()) return;
  const auto names = std::views::keys(cell.ids);
  add("no_standby", Role::io, "no customer has a standby gate: the site has only one I/O node",
      {names.begin(), names.end()});
}

void add_tables(const Cell& cell, const WellCustomers& well, Json& status) {
  for (auto& [node, customers] : find_refused_tables(cell, well)) {
    const std::string message = fmt::format(
        "{} has no room for the forwarding tables of {} {}, so hosts forward their packets while it is their "
        "gate, "
        "which is far slower; give it more memory, or add an I/O node",
        node, customers.size(), customers.size() == 1 ? "customer" : "customers");
    status["problems"].push_back(customers_problem("tables_full", message, {node}, std::move(customers)));
  }
}

void add_sessions(const Cell& cell, const WellCustomers& well, Json& status) {
  for (SessionFault& fault : find_session_faults(cell, well))
    status["problems"].push_back(
        customers_problem(fault.kind, fault.message, fault.nodes, std::move(fault.customers)));
}

void add_deletions(const LeaderState& leader, Json& status) {
  std::vector<std::string> customers;
  std::set<std::string> nodes;
  for (Vacated::Deletion& deletion : leader.catalog.vacated().deletions_not_in_effect()) {
    if (leader.cell.now() <= deletion.at + kTimeToTakeEffect) continue;
    customers.push_back(std::move(deletion.customer));
    nodes.merge(deletion.nodes);
  }
  if (customers.empty()) return;
  const std::string message =
      fmt::format("{} deleted {} may still be routing, with no word from {} of letting go", customers.size(),
                  customers.size() == 1 ? "customer" : "customers", fmt::join(nodes, " and "));
  status["problems"].push_back(
      customers_problem("config_not_in_effect", message, nodes, std::move(customers)));
}

// What the site was built without, so that nothing is amiss.
void add_lack(Json& status, const std::string& lack) {
  status["lacks"] = status.contains("lacks") ? status["lacks"].get<std::string>() + "; " + lack : lack;
}

std::vector<const Node*> nodes_of(Role role, const Fleet& fleet) {
  std::vector<const Node*> nodes;
  for (const auto& [name, node] : fleet.nodes()) {
    if (node.record.role == role && !node.is_solo()) nodes.push_back(&node);
  }
  return nodes;
}

// Whether the site was built with some node of that role outside the failure domain of some host.
bool has_one_apart_from_a_host(Role role, const Fleet& fleet) {
  const std::vector<const Node*> hosts = nodes_of(Role::host, fleet);
  return std::ranges::any_of(nodes_of(role, fleet), [&](const Node* node) {
    return std::ranges::any_of(
        hosts, [&](const Node* host) { return host != node && !fleet.share_a_failure_domain(*node, *host); });
  });
}

void add_unnamed_racks(const Cell& cell, Json& status) {
  std::set<std::string_view> named;
  for (const auto& [name, node] : cell.fleet.nodes()) {
    if (node.has_rack()) named.insert(node.record.rack);
  }
  std::vector<std::string> nodes;
  for (const auto& [name, node] : cell.fleet.nodes()) {
    if (!node.is_solo() && !named.contains(node.record.rack)) nodes.push_back(name);
  }
  if (nodes.empty()) return;
  add_lack(status,
           fmt::format("a `rack` in the node.yaml of {}, so a customer's two copies may be in one rack",
                       list_some(nodes)));
}

void add_hosts_together(const Cell& cell, const WellCustomers& well, Json& status) {
  const bool has_hosts_apart = has_one_apart_from_a_host(Role::host, cell.fleet);
  uint64_t machine = 0;
  for (const Node* host : nodes_of(Role::host, cell.fleet)) machine = std::max(machine, host->machine);
  if (machine != 0 && !cell.ids.empty() && cell.fleet.has_all_hosts_on(machine))
    add_lack(status, "hosts on a second machine, so the loss of their one would reset every session");
  std::map<std::string_view, std::vector<std::string>> together;
  for (const auto& [name, id] : well.others()) {
    const Customer& customer = cell.customers.at(id);
    const Company hosts{.owner = customer.serving(), .shadow = customer.standing_shadow()};
    if (machine_risk(hosts, cell.fleet) > 0) {
      together["on one machine"].push_back(name);
    } else if (has_hosts_apart && customer.moves.empty() && rack_risk(hosts, cell.fleet) > 0) {
      together["in one rack"].push_back(name);
    }
  }
  for (auto& [where, customers] : together) {
    const std::string message =
        fmt::format("{} {} owner and shadow {}, and would lose sessions with it", customers.size(),
                    customers.size() == 1 ? "customer has" : "customers have", where);
    status["problems"].push_back(customers_problem("shared_rack", message, {}, std::move(customers)));
  }
}

// A gate and an owner that lose power together must be fenced, and only the power-status hook does that
// unasked.
void add_racks(const LeaderState& leader, const WellCustomers& well, Json& status) {
  const Cell& cell = leader.cell;
  if (leader.options.power_status) return;
  std::vector<std::string> customers;
  for (const auto& [name, id] : well.others()) {
    const Customer& customer = cell.customers.at(id);
    const Process* gate = customer.seated(Seat::gate);
    if (!gate || !customer.moves.empty()) continue;
    if (rack_risk({.owner = customer.serving(), .gate = gate}, cell.fleet) > 0) customers.push_back(name);
  }
  if (customers.empty()) return;
  const std::vector<const Node*> gates = nodes_of(Role::io, cell.fleet);
  const bool are_on_one_machine = std::ranges::all_of(gates, [&](const Node* gate) {
    return !gate->has_rack() && gate->machine != 0 && gate->machine == gates.front()->machine;
  });
  if (are_on_one_machine) {
    add_lack(status,
             "an I/O node on a second machine or a power-status hook, so a loss of power would need `perch "
             "fence`");
    return;
  }
  if (!has_one_apart_from_a_host(Role::io, cell.fleet)) {
    add_lack(status, "a second rack or a power-status hook, so a loss of power would need `perch fence`");
    return;
  }
  const std::string message =
      fmt::format("{} {} gate and owner in one rack, and would wait for `perch fence` if it lost power",
                  customers.size(), customers.size() == 1 ? "customer has" : "customers have");
  status["problems"].push_back(customers_problem("shared_rack", message, {}, std::move(customers)));
}

void add_nodes(const LeaderState& leader, Json& status) {
  Json& problems = status["problems"];
  Count controllers;
  for (const Peer& peer : leader.options.controllers) {
    const std::optional<ControllerState> state = leader.heard_from(peer);
    controllers.add(state && state->voting);
    if (state && state->voting) continue;
    const char* trouble = state ? " does not vote in etcd; its log says why" : " is silent";
    problems.push_back(node_problem("node_down", peer.name, peer.name + trouble));
  }
  std::map<Role, Count> counts;
  for (const auto& [name, node] : leader.cell.fleet.nodes()) {
    const std::string_view state = state_of(node, leader.cell.fleet);
    if (node.is_solo()) continue;
    counts[node.record.role].add(state == "up");
    if (state != "up")
      problems.push_back(node_problem("node_down", name, fmt::format("{} is {}", name, state)));
    if (state == "up" && (node.overloaded || node.short_of_cpu)) {
      const char* sign = node.overloaded ? "it delays or drops the data of those who send most"
                                         : "it is short of CPU time, and delays packets";
      problems.push_back(node_problem("overloaded", name, fmt::format("{} is overloaded: {}", name, sign)));
    }
    if (state == "up" && !node.paths.fast_path_fault.empty()) {
      problems.push_back(node_problem("fast_path_lost", name,
                                      fmt::format("{} forwards in user space, which is far slower: {}", name,
                                                  node.paths.fast_path_fault)));
    }
    if (state == "up" && !node.speaks(leader.cell.fleet.site_format().format))
      problems.push_back(node_problem("incompatible_build", name, format_mismatch(node, leader.cell.fleet)));
    if (!node.draining()) continue;
    if (const DrainProgress drain = leader.drains.progress(node);
        drain.state == DrainProgress::State::blocked) {
      problems.push_back(
          node_problem("drain_blocked", name,
                       fmt::format("the drain of {} is blocked: {}", name, drain.blocked.front().reason)));
      problems.back()["command"] = "perch undrain " + name;
    }
  }
  add_rpki_problems(leader.cell, problems);
  status["controllers"] = controllers.view();
  status["hosts"] = counts[Role::host].view();
  status["io_nodes"] = counts[Role::io].view();
  if (!leader.cell.fleet.allows_standbys() && !leader.cell.ids.empty()) {
    status["lacks"] = "standby gates, which need a second I/O node that is not drained";
  }
}

void add_left_drained(const LeaderState& leader, Json& status) {
  const std::set<std::string> nodes = leader.patch.left_drained();
  if (nodes.empty()) return;
  std::vector<std::string> held;
  std::ranges::copy_if(nodes, std::back_inserter(held),
                       [&](const std::string& node) { return !leader.patch.may_undrain(node); });
  const std::string other_way =
      held.empty()
          ? "undrain"
          : fmt::format(
                "see that {} has restarted, and undrain once the patch's claim has lapsed, {} s later",
                list_some({held.begin(), held.end()}), PatchClaim::kLapse / 1s);
  status["problems"].push_back(customers_problem(
      "left_drained",
      fmt::format("a patch has stopped, and has left {} drained; repeat its command with --resume, or {}",
                  list_some({nodes.begin(), nodes.end()}), other_way),
      nodes, {}));
  if (held.empty())
    status["problems"].back()["command"] = fmt::format("perch undrain {}", fmt::join(nodes, " "));
}

// A drain takes headroom on purpose, and its dry run has said how much.
void add_headroom(const Cell& cell, Json& status) {
  if (std::ranges::any_of(cell.fleet.nodes(), [](const auto& entry) { return entry.second.draining(); }))
    return;
  Headroom headroom(cell.fleet, Headroom::Load::present);
  headroom.add_all(cell);
  for (const Shortage& shortage : headroom.shortages()) {
    if (shortage.resource == "packets") {
      status["problems"].push_back(customers_problem("no_headroom", shortage.message, shortage.nodes, {}));
    } else if (shortage.resource != "nodes") {
      add_lack(status, (shortage.resource == "cpu" ? "spare CPU: " : "spare memory: ") + shortage.message);
    }
  }
}

void add_era(const Cell& cell, Json& status) {
  if (awaits_restore(cell)) {
    const size_t reported = cell.reported_terms.size();
    status["problems"].push_back(
        node_problem("config_lost", status["leader"],
                     fmt::format("etcd has no config, but the nodes still serve {}customers",
                                 reported == 0 ? "" : fmt::format("{} ", reported))));
    status["problems"].back()["command"] = "perch restore FILE";
  }
  // By name, whether any of its processes is heard.
  std::map<std::string, bool> missing;
  for (const Process& gate : cell.era.awaited_gates) {
    if (!reporting_at(cell.fleet, gate)) missing[gate.node] |= cell.fleet.is_heard(gate);
  }
  for (const auto& [name, is_heard] : missing) {
    status["problems"].push_back(node_problem(
        is_heard ? "out_of_reach" : "waiting_for_fence", name,
        fmt::format(
            "etcd has lost writes, and no customer can be placed, moved or repaired until {} says what "
            "it holds{}",
            name, is_heard ? "" : "; if it is switched off, fence it")));
    if (!is_heard) status["problems"].back()["command"] = "perch fence " + name;
  }
}

// A connection outlives its certificate, so nothing else shows until the next election cuts the node off.
void add_certificates(const LeaderState& leader, Json& status) {
  constexpr int64_t kDayS = 86'400;
  constexpr int64_t kNoticeS = 90 * kDayS;
  std::vector<std::string> nodes;
  int64_t least_s = kNoticeS;
  for (const auto& [name, left_s] : leader.certificates_left_s()) {
    if (left_s >= kNoticeS) continue;
    nodes.push_back(name);
    least_s = std::min(least_s, left_s);
  }
  if (nodes.empty()) return;
  const std::string names = fmt::to_string(fmt::join(nodes, " "));
  const std::string first = least_s <= 0 ? "has expired" : fmt::format("expires in {} days", least_s / kDayS);
  status["problems"].push_back(node_problem(
      "certificate_expiring", nodes.front(),
      fmt::format("the certificates of {} nodes need renewing, and the first {}", nodes.size(), first)));
  status["problems"].back()["nodes"] = nodes;
  status["problems"].back()["command"] = "perch renew FOLDER " + names;
}

// One that has yet to let go of what `revision` gave up, and that the leader does not hear.
const Process* silent_gate_after(Revision revision, const LeaderState& leader) {
  for (const auto& [id, record] : leader.catalog.vacated().records()) {
    for (const Process& gate : record.gates) {
      if (record.revision == revision && !leader.cell.fleet.up(gate)) return &gate;
    }
  }
  return nullptr;
}

Json trial_problem(const LeaderState& leader, Revision revision, const OpenTrial& trial) {
  const History& history = leader.catalog.history();
  const int64_t left_s = std::chrono::ceil<std::chrono::seconds>(history.left(trial)).count();
  const std::string when = left_s > 0 ? fmt::format("in {} s", left_s)
                           : trial.obstacle.empty()
                               ? "now"
                               : fmt::format("as soon as it can be ({})", trial.obstacle);
  std::string message =
      fmt::format("revision {} is rolled back {}, unless it is confirmed", raw(revision), when);
  std::string command = fmt::format("perch confirm {}", raw(revision));
  if (const Process* gate = trial.obstacle.empty() ? nullptr : silent_gate_after(revision, leader)) {
    message += fmt::format("; bring {} back, or switch it off and fence it", gate->node);
    command = "perch fence " + gate->node;
  }
  const std::set<std::string> names = Extent::of(*history.find(revision)).customers;
  Json problem = customers_problem("unconfirmed", message, {}, {names.begin(), names.end()});
  problem["command"] = command;
  return problem;
}

void add_trials(const LeaderState& leader, Json& status) {
  const History& history = leader.catalog.history();
  for (const auto& [revision, trial] : history.trials())
    status["problems"].push_back(trial_problem(leader, revision, trial));
  if (!history.has_overtaken_trial()) return;
  status["format"] = raw(std::max(kPairsFormat, leader.cell.fleet.site_format().format));
  for (const Peer& peer : leader.options.controllers) {
    if (const auto state = leader.heard_from(peer); state && state->newest_format < kPairsFormat) {
      status["problems"].push_back(node_problem(
          "incompatible_build", peer.name,
          fmt::format(
              "{} cannot lead until the revisions on trial are confirmed or rolled back (its build is {})",
              peer.name, state->build)));
    }
  }
}

void add_tokens(const LeaderState& leader, Json& status) {
  const std::map<std::string, int64_t> left_s = leader.tokens.expiring();
  if (left_s.empty()) return;
  const auto names = std::views::keys(left_s);
  const int64_t least_s = std::ranges::min(std::views::values(left_s));
  const std::string when =
      least_s < 7'200 ? fmt::format("{} s", least_s) : fmt::format("{} h", least_s / 3'600);
  status["problems"].push_back(customers_problem(
      "token_expiring",
      fmt::format("tokens are about to expire, the first in {}: {}; create others, and revoke these", when,
                  list_some({names.begin(), names.end()})),
      {}, {}));
}

}  // namespace

Json status_view(const LeaderState& leader) {
  const Cell& cell = leader.cell;
  Json status{{"site", cell.site ? Json(cell.site->name) : Json()},
              {"leader", leader.options.name},
              {"generation", leader.generation},
              {"format", raw(cell.fleet.site_format().format)},
              {"revision", raw(leader.catalog.revision())},
              {"moving", cell.moving.size()},
              {"problems", Json::array()}};
  if (cell.site) status["numbering"] = numbering_view(*cell.site);
  if (const auto& patch = leader.patch.holder()) status["patch"] = {{"by", patch->by}, {"note", patch->note}};
  if (leader.patch.holder() && !leader.patch.is_at_work()) status["patch"]["is_silent"] = true;
  const WellCustomers well(cell);
  add_customers(cell, well, status);
  add_borders(cell, status);
  add_nodes(leader, status);
  add_left_drained(leader, status);
  add_missing_roles(cell, status);
  add_sessions(cell, well, status);
  add_tables(cell, well, status);
  add_deletions(leader, status);
  add_racks(leader, well, status);
  add_hosts_together(cell, well, status);
  add_unnamed_racks(cell, status);
  add_headroom(cell, status);
  add_paths(leader, status);
  add_untested(leader, well, status);
  add_era(cell, status);
  add_certificates(leader, status);
  for (const auto& [kind, warning] : leader.options.etcd_warnings())
    status["problems"].push_back(node_problem(kind, leader.options.name, warning));
  add_tokens(leader, status);
  add_trials(leader, status);
  if (!status.contains("verdict")) status["verdict"] = status["problems"].empty() ? "healthy" : "degraded";
  return status;
}

Json leaderless_status_view(const Options& options, bool has_quorum, const std::string& election_problem) {
  std::string message = has_quorum ? "a leader is being elected"
                                   : options.name +
                                         " cannot reach a majority of the controllers; "
                                         "forwarding goes on, but nothing can be changed here";
  std::string problem = options.etcd_problem();
  if (problem.empty() && has_quorum) problem = election_problem;
  if (!problem.empty()) message += ": " + problem;
  return {{"verdict", "no_leader"},
          {"leader", nullptr},
          {"problems", Json::array({node_problem("no_leader", options.name, message)})}};
}

}  // namespace perch::controller
