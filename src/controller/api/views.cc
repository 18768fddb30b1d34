#include "controller/api/views.h"

#include "config/numbering_json.h"
#include "config/route_targets.h"
#include "config/secrets.h"
#include "config/text.h"
#include "controller/api/evpn_views.h"
#include "controller/api/table_problems.h"
#include "controller/api/untested.h"
#include "controller/catalog/eras.h"
#include "controller/planning/placement.h"

namespace perch::controller {
namespace {

// A restore has taken its term from a gate that still runs, and its members have yet to report on it.
bool is_unreported(const Customer& customer, const Cell& cell) {
  const Members* latest = customer.latest();
  return cell.era.is_gathering && latest && customer.record.started == Epoch{} &&
         latest->epoch < cell.era.first_epoch_of(customer.id) && cell.fleet.up(latest->gate);
}

Epoch shown_epoch(const Customer& customer, const Cell& cell) {
  if (customer.active != Epoch{} || !is_unreported(customer, cell)) return customer.active;
  const Term& term = *customer.record.term;
  return term.earlier.empty() ? term.members.epoch : term.earlier.front().epoch;
}

constexpr size_t kMaxBlockersShown = 20;

Json name_or_null(const std::string& name) { return name.empty() ? Json() : Json(name); }
std::string name_of(const Process* process) { return process ? process->node : ""; }

Json move_view(const Customer& customer, Seat seat, const Move& move) {
  const proto::ReplicaReport* replica = customer.replica(move.to);
  return {{"customer", customer.name()},     {"what", to_string(seat)},
          {"from", name_or_null(move.from)}, {"to", move.to.node},
          {"phase", to_string(move.phase)},  {"bytes_copied", replica ? replica->bytes_copied() : 0}};
}

// The owner's before the others. A request that the planner has not taken up yet counts as queued.
Json first_move(const Cell& cell, const Customer& customer) {
  const Node* requested = cell.fleet.find(customer.record.move_to);
  if (!requested) {
    return customer.moves.empty()
               ? Json()
               : move_view(customer, customer.moves.begin()->first, customer.moves.begin()->second);
  }
  const Seat seat = requested->record.role == Role::io ? Seat::gate : Seat::owner;
  const Move* move = customer.move(seat);
  return move_view(customer, seat, move ? *move : Move{.to = requested->process()});
}

// Who has each seat now; until a first term has started, who is to.
Company seated(const Customer& customer) {
  if (customer.running()) return {customer.serving(), customer.standing_shadow(), &customer.running()->gate};
  const Members* latest = customer.latest();
  return latest ? Company{&latest->owner, holder(*latest, Seat::shadow), &latest->gate} : Company{};
}

const Process* standby_of(const Customer& customer) {
  const Members* members = customer.running() ? customer.running() : customer.latest();
  return members && members->standby ? &*members->standby : nullptr;
}

// A copy that was given up half way, on a host that cannot say that it has dropped it.
bool is_abandoned(const Link& link, const Customer& customer, const Fleet& fleet) {
  const auto state = link.replica->state();
  const auto is_its_move = [&](const auto& entry) { return entry.second.to == link.process; };
  return (state == proto::ReplicaReport::STATE_EMPTY || state == proto::ReplicaReport::STATE_COPYING) &&
         !fleet.up(link.process) && !customer.in_any_term(link.process) &&
         std::ranges::none_of(customer.moves, is_its_move);
}

struct CustomerFacts {
  CustomerId id{};
  std::shared_ptr<const CustomerRecord> stored;
  Revision revision{};
  Revision revision_in_effect{};
  Whereabouts whereabouts;
  proto::ReplicaReport figures;
  Json move;
  std::string problem;
  bool is_forwarded_at_gate = false;
  Duration pause{};
  std::shared_ptr<const config::TenantNames> tenant_names;
};

Json to_json(const CustomerFacts& facts, bool with_config) {
  Json view = whereabouts_view(facts.whereabouts);
  view.update({{"id", raw(facts.id)},
               {"revision", raw(facts.revision)},
               {"revision_in_effect", raw(facts.revision_in_effect)},
               {"routes", facts.figures.routes()},
               {"memory_bytes", facts.figures.memory_bytes()},
               {"packets_per_s", facts.figures.packets_per_s()},
               {"forwarding", facts.is_forwarded_at_gate ? "gate" : "host"},
               {"sessions", facts.figures.sessions()},
               {"established", facts.figures.established()},
               {"resets", facts.figures.resets()},
               {"pause_s", to_seconds(facts.pause)}});
  if (is_disabled(facts.stored->config)) view["is_disabled"] = true;
  if (!facts.move.is_null()) view["move"] = facts.move;
  if (!facts.problem.empty()) view["problem"] = facts.problem;
  if (with_config)
    view["config"] = config::to_json(facts.tenant_names->shown(config::redacted(facts.stored->config)));
  return view;
}

}  // namespace

std::set<std::string> awaited_nodes(const Customer& customer) {
  std::set<std::string> nodes;
  for (const Process& process : customer.waiting_for) nodes.insert(process.node);
  return nodes;
}

std::string_view state_of(const Customer& customer, const Cell& cell) {
  const Fleet& fleet = cell.fleet;
  if (!customer.latest()) return may_run_unheard(customer, cell) ? "unknown" : "unplaced";
  if (is_served(customer, fleet)) return customer.recovering() ? "recovering" : "serving";
  if (is_out_of_sight(customer, fleet, cell.now())) {
    const bool are_heard = fleet.is_heard(*customer.serving()) && fleet.is_heard(customer.running()->gate);
    return are_heard || fleet.gathering(cell.now()) ? "unknown" : "down";
  }
  if (!customer.waiting_for.empty()) return "waiting";
  if (customer.record.started == Epoch{}) return is_unreported(customer, cell) ? "unknown" : "starting";
  // The members' reports of a handover do not arrive together. That excuses none who are all silent.
  const bool is_heard =
      customer.serving() && (fleet.up(*customer.serving()) || fleet.up(customer.running()->gate));
  return customer.pending() && customer.record.planned && !customer.down_since && is_heard ? "serving"
                                                                                           : "down";
}

Whereabouts whereabouts_of(const Cell& cell, const Customer& customer) {
  const Company company = seated(customer);
  Whereabouts whereabouts{
      .name = customer.name(),
      .state = state_of(customer, cell),
      .is_protected = is_protected(customer, cell.fleet, cell.now()),
      .is_protected_as_site_allows = is_protected_as_site_allows(customer, cell.fleet, cell.now()),
      .shadow_in_step = has_fresh_shadow(customer, cell.fleet, cell.now()),
      .epoch = shown_epoch(customer, cell),
      .gate = name_of(company.gate),
      .owner = name_of(company.owner),
      .shadow = name_of(company.shadow),
      .standby = name_of(standby_of(customer))};
  for (const auto& [name, link] : customer.links) {
    if (link.replica && name != whereabouts.owner && !is_abandoned(link, customer, cell.fleet))
      whereabouts.holders.push_back(name);
  }
  return whereabouts;
}

Json whereabouts_view(const Whereabouts& whereabouts) {
  return {{"name", whereabouts.name},
          {"state", whereabouts.state},
          {"protected", whereabouts.is_protected},
          {"protected_as_site_allows", whereabouts.is_protected_as_site_allows},
          {"shadow_in_step", whereabouts.shadow_in_step},
          {"epoch", raw(whereabouts.epoch)},
          {"gate", name_or_null(whereabouts.gate)},
          {"owner", name_or_null(whereabouts.owner)},
          {"shadow", name_or_null(whereabouts.shadow)},
          {"standby", name_or_null(whereabouts.standby)},
          {"holders", whereabouts.holders}};
}

Deferred customer_view(const Cell& cell, const Customer& customer, bool with_config, Access reader) {
  CustomerFacts facts{.id = customer.id,
                      .stored = customer.stored,
                      .revision = cell.revision_of(customer),
                      .revision_in_effect = customer.revision_in_effect(),
                      .whereabouts = whereabouts_of(cell, customer),
                      .move = first_move(cell, customer),
                      .problem = customer.obstacle,
                      .is_forwarded_at_gate = is_forwarded_at_gate(customer),
                      .tenant_names = cell.tenant_names};
  // The reason for which it is held back may name another customer.
  if (reader == Access::customer && !customer.latest() && !facts.problem.empty())
    facts.problem = "it cannot be started yet; the site's operators can see why";
  else if (reader == Access::customer && cell.predates_era(customer) && !facts.problem.empty())
    facts.problem = "its config cannot take effect yet; the site's operators can see why";
  if (const proto::ReplicaReport* report = customer.owner_report()) facts.figures = *report;
  if (const auto* at_gate = customer.running() ? customer.gate_report(customer.running()->gate) : nullptr)
    facts.pause = at_gate->pause_us() * 1us;
  // The last word of an owner that has fallen silent holds only while its gate vouches for it.
  if (customer.serving() && !cell.fleet.up(*customer.serving())) {
    const bool is_vouched_for =
        facts.whereabouts.state == "serving" || facts.whereabouts.state == "recovering";
    const proto::GateReport* at_gate = customer.gate_report(customer.running()->gate);
    if (!is_vouched_for) facts.figures.set_established(0);
    facts.figures.set_packets_per_s(is_vouched_for && at_gate ? at_gate->packets_per_s() : 0);
  }
  // An owner stops its timers while it does not hear its gate, so it goes on counting sessions that have
  // ended.
  if (facts.whereabouts.state == "down" || facts.whereabouts.state == "waiting")
    facts.figures.set_established(0);
  if (facts.is_forwarded_at_gate) {
    const Process& gate = customer.running()->gate;
    facts.figures.set_packets_per_s(cell.fleet.up(gate) ? customer.gate_report(gate)->packets_per_s() : 0);
  }

  return [facts = std::move(facts), with_config] { return to_json(facts, with_config); };
}

bool is_disabled(const config::Customer& customer) {
  return !customer.circuits.empty() && std::ranges::all_of(customer.circuits, &config::Circuit::shutdown);
}

Json numbering_view(const config::Site& site) { return config::numbering_json(site); }

Json identity_view(const config::Customer& customer) {
  const config::Identity& identity = customer.identity;
  Json view{{"name", customer.name},
            {"tenant", customer.tenant_or_name()},
            {"address", to_string(identity.address.value_or(Ipv4Address{}))},
            {"mac", to_string(identity.mac.value_or(MacAddress{}))},
            {"rd", config::to_string(identity.rd.value_or(config::RouteDistinguisher{}))},
            {"targets", targets_view(config::targets_used_by(customer))}};
  for (const Prefix& prefix : customer.public_prefixes) view["public_prefixes"].push_back(to_string(prefix));
  for (const auto& [target, with] : customer.vpn.shared_targets)
    view["shared_with"][config::to_string(target)] = with;
  if (!customer.vpn.extranet_targets) return view;
  for (const auto target : *customer.vpn.extranet_targets)
    view["extranet_targets"].push_back(config::to_string(target));
  return view;
}

Json targets_view(const std::vector<config::SharedTarget>& uses) {
  std::set<std::string> targets;
  for (const auto& use : uses) targets.insert(config::to_string(use.target));
  return targets;
}

Json node_view(const LeaderState& leader, const Node& node) {
  const Cell& cell = leader.cell;
  std::map<Seat, size_t> seats;
  size_t standbys = 0;
  uint64_t routes = 0;
  uint64_t packets_per_s = 0;
  std::set<std::string> borders;
  for (const CustomerId id : node.customers) {
    const Customer& customer = cell.customers.at(id);
    const Link* link = customer.link(node.process());
    if (link && link->replica) routes += link->replica->routes();
    if (customer.is_border()) {
      borders.insert(customer.name());
      continue;
    }
    Company company = seated(customer);
    for (const Seat seat : kSeats) seats[seat] += company[seat] && *company[seat] == node.process() ? 1 : 0;
    if (const Process* standby = standby_of(customer); standby && *standby == node.process()) ++standbys;
    if (!node.up) continue;  // its last rates say nothing of the present
    if (link && link->replica) packets_per_s += link->replica->packets_per_s();
    if (link && link->gate) packets_per_s += link->gate->packets_per_s();
  }
  Json view{{"name", node.name()},
            {"role", node.record.role == Role::io ? "io" : "host"},
            {"rack", node.record.rack},
            {"address", to_string(node.process().endpoint.address)},
            {"incarnation", fmt::format("{:016x}", raw(node.process().incarnation))},
            {"state", state_of(node, cell.fleet)},
            {"build", node.build},
            {"oldest_format", raw(node.formats().oldest)},
            {"newest_format", raw(node.formats().newest)},
            {"owners", seats[Seat::owner]},
            {"shadows", seats[Seat::shadow]},
            {"gates", seats[Seat::gate]},
            {"standbys", standbys},
            {"holds", holds(cell, node)},
            {"routes", routes},
            {"packets_per_s", packets_per_s},
            {"memory_bytes", node.record.memory_bytes},
            {"memory_planned_bytes", node.usage.memory},
            {"counters", node.counters}};
  if (node.record.role == Role::io)
    view.update({{"table_bytes", node.table_bytes}, {"table_capacity_bytes", node.table_capacity_bytes}});
  if (!borders.empty()) view["borders"] = borders;
  view["group"] = node.group;
  if (node.capacity_pps != 0) view["capacity_pps"] = node.capacity_pps;
  if (const auto us_per_s = node.cpu.us_per_s(); us_per_s && node.up)
    view["cpu_percent"] = *us_per_s / 10'000;
  if (!node.fast_path.empty()) view["fast_path"] = node.fast_path;
  if (!node.fast_path_reason.empty()) view["fast_path_reason"] = node.fast_path_reason;
  if (!node.paths.fast_path_fault.empty()) {
    view["fast_path"] = "udp";
    view["fast_path_reason"] = node.paths.fast_path_fault;
  }
  const bool needs_rpki = node.record.role == Role::host && cell.site && !cell.site->rpki_caches.empty();
  if (needs_rpki && !node.has_rpki_data && node.rpki_problem.empty()) view["loading_rpki"] = true;
  if (Json vtep = vtep_view(cell, node); !vtep.is_null()) view["evpn"] = std::move(vtep);
  if (node.record.refill) view["refilling"] = true;
  if (node.leaving) view["stopping"] = true;
  if (node.draining()) view["drain"] = drain_view(leader, node, leader.drains.progress(node));
  return view;
}

Json controller_view(const LeaderState& leader, const Peer& controller) {
  const auto heard = leader.heard_from(controller);
  return {{"name", controller.name},
          {"role", "controller"},
          {"rack", heard ? heard->rack : ""},
          {"address", to_string(heard ? heard->address : controller.address)},
          {"state", heard ? "up" : "silent"},
          {"incarnation", heard ? Json(fmt::format("{:016x}", raw(heard->incarnation))) : Json()},
          {"build", heard ? heard->build : ""},
          {"voting", heard && heard->voting},
          {"leader", controller.name == leader.options.name}};
}

Json drain_view(const LeaderState& leader, const Node& node, const DrainProgress& progress) {
  Json blocked = Json::array();
  for (const DrainProgress::Blocker& blocker : progress.blocked) {
    if (blocked.size() < kMaxBlockersShown)
      blocked.push_back({{"customer", blocker.customer}, {"reason", blocker.reason}});
  }
  Json view{{"node", node.name()},
            {"state", to_string(progress.state)},
            {"total", progress.total},
            {"remaining", progress.remaining},
            {"holds", holds(leader.cell, node)},
            {"blocked", std::move(blocked)}};
  if (progress.blocked.size() > kMaxBlockersShown)
    view["more_blocked"] = progress.blocked.size() - kMaxBlockersShown;
  for (const LostSessions& lost : progress.lost_sessions)
    view["lost_sessions"].push_back(
        {{"customer", lost.customer}, {"before", lost.before}, {"now", lost.now}});
  if (progress.state == DrainProgress::State::done) {
    if (Json untested = untested_switches_view(leader, node); !untested.empty())
      view["untested"] = std::move(untested);
  }
  if (node.record.drain == DrainMark::for_patch) view["for_patch"] = true;
  if (progress.moved_aside != 0) view["moved_aside"] = progress.moved_aside;
  return view;
}

Json moves_view(const LeaderState& leader) {
  const Cell& cell = leader.cell;
  const Totals& totals = leader.committed_totals;
  Json in_progress = Json::array();
  size_t queued = 0;
  for (const CustomerId id : cell.moving) {
    const Customer& customer = cell.customers.at(id);
    for (const auto& [seat, move] : customer.moves) {
      move.phase == Phase::queued ? void(++queued) : in_progress.push_back(move_view(customer, seat, move));
    }
  }
  return {{"moves", totals.moves},
          {"moves_failed", totals.moves_failed},
          {"bytes_copied", totals.bytes_copied},
          {"gate_failovers", totals.gate_failovers},
          {"repairs", totals.repairs},
          {"copies_diverged", totals.copies_diverged},
          {"queued", queued},
          {"in_progress", std::move(in_progress)}};
}

}  // namespace perch::controller
