#include "controller/planning/planner.h"

#include "controller/planning/harm.h"
#include "controller/planning/moves.h"
#include "controller/planning/new_links.h"
#include "controller/planning/placement.h"
#include "controller/planning/relief.h"
#include "controller/planning/repair.h"
#include "controller/planning/rest.h"
#include "controller/planning/standby.h"
#include "controller/site/outages.h"
#include "controller/site/reports.h"
#include "controller/site/usage.h"

namespace perch::controller {
namespace {

constexpr size_t kMostStarting = 96;

std::string describe(const Members& members) {
  return fmt::format("epoch {}: gate {}, owner {}, shadow {}, standby {}", raw(members.epoch),
                     members.gate.node, members.owner.node, members.shadow ? members.shadow->node : "none",
                     members.standby ? members.standby->node : "none");
}

// After a promotion, the running term still names the owner that has failed.
std::string describe_serving(const Customer& customer, const Fleet& fleet) {
  Members members = present_members(customer, fleet);
  members.epoch = customer.active;
  members.standby = customer.running()->standby;
  return describe(members);
}

std::string describe(Seat seat, const Move& move) {
  return fmt::format("{} from {} to {}", to_string(seat), move.from.empty() ? "nowhere" : move.from,
                     move.to.node);
}

bool is_handing_over(const Customer& customer, Seat seat) {
  return customer.move(seat) && customer.move(seat)->phase == Phase::handover;
}

// Nothing if the owner's report has overtaken the gate's, or if it was another gate that held the frames.
std::optional<Duration> last_pause(const Customer& customer) {
  const proto::GateReport* report = customer.gate_report(customer.running()->gate);
  if (!report || Epoch{report->epoch()} != customer.active || customer.move(Seat::gate)) return std::nullopt;
  return report->pause_us() * 1us;
}

void finish_moves(Cell& cell, Customer& customer) {
  for (const Seat seat : kSeats) {
    if (!is_handing_over(customer, seat)) continue;
    if (seat != Seat::shadow && !customer.is_border()) ++cell.totals.moves;
    const Move& move = *customer.move(seat);
    cell.log({"moved", customer.name(), seat, describe(seat, move), move.from, move.to.node,
              std::string(move.cause), cell.now() - move.began_at,
              seat == Seat::owner ? last_pause(customer) : std::nullopt});
    if (customer.relieves == move.from) customer.relieves.clear();
    if (customer.record.move_to == customer.move(seat)->to.node) customer.record.move_to.clear();
    customer.moves.erase(seat);
    if (customer.moves.empty()) customer.had_slow_copy = false;
  }
}

// Returns whether there were any.
bool forget_dead_terms(Customer& customer) {
  return std::erase_if(customer.record.term->earlier, [&](const Members& members) {
           return members.epoch < ownership::term_of(customer.active);
         }) != 0;
}

// A gate that has started a term proves the earlier ones dead too. They are listed until a host serves, as
// they could tell a next gate of the mark. But once the new owner is gone they cannot (rule 3).
void note_false_start(Cell& cell, Customer& customer) {
  if (customer.serving() && cell.fleet.gone(*customer.serving()) && forget_dead_terms(customer))
    cell.save(customer);
}

// A host that serves proves every earlier term dead.
void note_start(Cell& cell, Customer& customer) {
  if (customer.active == customer.record.started || !customer.serving()) return;
  const proto::ReplicaReport* report = customer.owner_report();
  const bool says_so = report && report->state() == proto::ReplicaReport::STATE_SERVING &&
                       Epoch{report->epoch()} == customer.active;
  if (!says_so && !lacks_leader(customer, *customer.serving(), cell.fleet)) return;
  customer.record.started = customer.active;
  // The terms that failed had made us patient, and the gate's report may be just behind the owner's.
  if (customer.record.term->earlier.size() > 1 && !customer.pending()) customer.stuck_since = cell.now();
  forget_dead_terms(customer);
  if (!customer.pending()) finish_moves(cell, customer);
  cell.save(customer);
}

// A next gate waits for its table, and any other would have to begin again. The bound is for one that gets
// none.
bool is_loading_next_gate(const Cell& cell, const Customer& customer) {
  const Process& next = customer.latest()->gate;
  const Link* link = customer.link(next);
  const proto::GateReport* report = customer.gate_report(next);
  return next != customer.running()->gate && cell.fleet.up(next) && report != nullptr &&
         report->table() == proto::GateReport::TABLE_LOADING &&
         cell.now() < link->term_sent_at + (customer.footprint() >> 20) * 1s;
}

void note_health(Cell& cell, Customer& customer) {
  const bool served = is_served(customer, cell.fleet);
  if (served && !customer.pending()) {
    customer.stuck_since.reset();
  } else if (!customer.stuck_since || (served && is_loading_next_gate(cell, customer))) {
    customer.stuck_since = cell.now();
  }

  note_harm(cell, customer, served);
  if (served && !customer.recovering() && customer.down_since) {
    cell.outages.observe(cell.now() - *customer.down_since);
    cell.log({.kind = "recovered",
              .customer = customer.name(),
              .message = describe_serving(customer, cell.fleet),
              .cause = std::exchange(customer.down_cause, {}),
              .duration = cell.now() - *customer.down_since});
    customer.down_since.reset();
  }
}

// Once its preferred host has been drained or has died under it, a customer stays wherever it went.
void note_departure(Cell& cell, Customer& customer) {
  const Members* members = customer.running();
  if (!members || customer.record.left_preferred || members->owner.node != customer.config().preferred_host)
    return;
  const bool drained = cell.fleet.draining(members->owner) && customer.move(Seat::owner);
  if (!drained && !cell.fleet.gone(members->owner)) return;
  customer.record.left_preferred = true;
  cell.save(customer);
}

// A fabric need not tell a gate of the routes that a deleted customer's gates have left behind.
void note_reused_mac(const Cell& cell, Customer& customer) {
  const auto former = cell.vacated_macs.find(customer.config().identity.mac.value_or(MacAddress{}));
  if (former != cell.vacated_macs.end()) customer.mac_moves.raise_floor(raw(former->second), cell.era);
}

Epoch next_epoch(const Cell& cell, const Customer& customer) {
  const Epoch first = cell.era.first_epoch_of(customer.id);
  return customer.latest() ? std::max({first, customer.latest()->end(), customer.mac_moves.floor()}) : first;
}

// The operator has chosen neither a gate that the customer comes back to, nor an owner that has ended up in
// the gate's rack.
bool outlives_choice_of_gate(const Customer& customer, const Members& next, const Fleet& fleet) {
  const TermRecord& record = customer.record;
  if (!customer.latest() || record.move_to == record.chosen_gate) return false;
  if (next.gate.node != record.chosen_gate) return true;
  const std::string& owner = next.owner.node;
  return owner != customer.latest()->owner.node && owner != record.move_to &&
         owner != customer.config().preferred_host &&
         rack_risk({.owner = &next.owner, .gate = &next.gate}, fleet) > 0;
}

void propose(Cell& cell, Customer& customer, Members members, bool planned) {
  members.standby = choose_standby(customer, members, cell.fleet);
  customer.next_standby.reset();
  note_lost_spares(cell, customer, &members);
  if (customer.moves.empty()) customer.relieves.clear();
  TermRecord& record = customer.record;
  if (outlives_choice_of_gate(customer, members, cell.fleet)) record.chosen_gate.clear();
  members.epoch = next_epoch(cell, customer);
  if (record.unkept_counts_from == Epoch{}) record.unkept_counts_from = members.epoch;
  if (record.term) {
    record.term->earlier.push_back(std::exchange(record.term->members, std::move(members)));
  } else {
    record.term = Term{.members = std::move(members)};
  }
  record.planned = planned;
  record.proposed_over = customer.active;
  customer.stuck_since = cell.now();
  customer.obstacle.clear();
  cell.save(customer);
}

void repair(Cell& cell, Customer& customer, const Repair& needed) {
  for (const Seat seat : kSeats) {
    if (!is_handing_over(customer, seat)) continue;
    const std::string target = customer.move(seat)->to.node;
    fail_move(cell, customer, seat, "its term was superseded");
    customer.failed_targets.add(cell.now(), target, FailedTargets::Kind::handover);
    if (customer.record.move_to == target) customer.record.move_to.clear();
  }
  const bool first = !customer.latest();
  if (needed.replaces_failed) ++cell.totals.repairs;
  propose(cell, customer, *needed.next, /*planned=*/false);
  cell.log({first ? "placed" : "repaired", customer.name(), std::nullopt, describe(*customer.latest())});
}

// The running term's owner and standby could start `next` by themselves (rule 8 of ownership). Were they to
// fail, nobody could rule that out, and only a pledge in the gate's hand would let the shadow take over.
bool needs_owners_pledge(const Customer& customer, const Members& next) {
  return customer.standing_shadow() && next.gate == customer.running()->standby &&
         next.owner == customer.running()->owner && !customer.relieved;
}

bool is_owner_pledged(const Customer& customer) {
  const proto::ReplicaReport* report = customer.owner_report();
  return report && Epoch{report->pledged_term()} == customer.active;
}

// It is losing its packets or its sessions where it is, or soon will.
bool cannot_wait(const Customer& customer, const Fleet& fleet) {
  return customer.relieved || std::ranges::any_of(customer.moves, [&](const auto& entry) {
           const Node* from = fleet.find(entry.second.from);
           return from && (from->leaving || from->paths.lost_switch_of(customer.config()));
         });
}

void hand_over(Cell& cell, Customer& customer, Members members) {
  if (!missing_witnesses(customer, members.gate, cell.fleet).empty()) return;
  members.standby = choose_standby(customer, members, cell.fleet);
  if (awaits_trials(cell, customer, members)) {
    cell.awaiting_trials.insert(customer.id);
    return;
  }
  if (!cannot_wait(customer, cell.fleet) && !cell.pace.take_turn(cell.now(), customer, members, cell.fleet))
    return;
  customer.needs_pledge = needs_owners_pledge(customer, members);
  if (customer.needs_pledge && !is_owner_pledged(customer)) return;
  if (has_lost_a_host(customer, cell.fleet)) ++cell.totals.repairs;
  propose(cell, customer, members, /*planned=*/true);
  for (auto& [seat, move] : customer.moves) {
    const Process* next = holder(members, seat);
    if (!next || *next != move.to) continue;
    move.phase = Phase::handover;
    move.since = cell.now();
    cell.log({"handover", customer.name(), seat, describe(seat, move)});
  }
}

void join_line(Cell& cell, Customer& customer) {
  customer.place_in_line = -customer.weight();
  cell.in_line.emplace(customer.place_in_line, customer.id);
}

void renew_term(Cell& cell, Customer& customer) {
  if (cell.fleet.gathering(cell.now()) || !may_start_another(cell)) return join_line(cell, customer);
  hand_over(cell, customer, present_members(customer, cell.fleet));
}

// No term that leaves such a member in its seat can start, so none is waited for or repaired.
bool awaits_relief(const Customer& customer, const Fleet& fleet) {
  if (!customer.relieved) return false;
  const Members& latest = *customer.latest();
  return !customer.pending() || *holder(latest, *customer.relieved) == *customer.seated(*customer.relieved) ||
         (latest.owner == *customer.serving() && !fleet.up(latest.owner));
}

void relieve_gate_and_owner(Cell& cell, Customer& customer) {
  customer.moves.clear();
  const auto members = members_around_shadow(customer, cell.fleet);
  if (!members) {
    customer.obstacle = members.error().message;
    return;
  }
  // Should the term not start, another gate is tried next.
  hand_over(cell, customer, *members);
  if (customer.latest()->gate == members->gate && customer.latest()->owner == members->owner)
    customer.failed_targets.add(cell.now(), members->gate.node, FailedTargets::Kind::handover);
}

void relieve(Cell& cell, Customer& customer) {
  customer.obstacle.clear();
  customer.waiting_for.clear();
  if (customer.relieved == Seat::gate && !cell.fleet.up(*customer.serving()))
    return relieve_gate_and_owner(cell, customer);
  review_moves(cell, customer);
  const auto members = members_after_moves(cell, customer);
  if (members && *holder(*members, *customer.relieved) != *customer.seated(*customer.relieved))
    hand_over(cell, customer, *members);
}

void decide(Cell& cell, Customer& customer) {
  // Its owner has taken the stored config, and so had those targets all along.
  if (customer.latest() && !cell.predates_era(customer)) customer.held_back.clear();
  if (cell.era.is_gathering) {
    customer.obstacle = cell.era.obstacle();
    return;
  }
  if (!customer.held_back.empty()) {
    customer.obstacle = customer.held_back;
    return;
  }
  if (!customer.latest() && !may_start_another(cell)) return join_line(cell, customer);
  customer.failover_since = has_begun_failover(customer)
                                ? std::optional(customer.failover_since.value_or(cell.now()))
                                : std::nullopt;
  plan_relief(customer, cell.fleet, cell.now());
  customer.needs_pledge =
      customer.pending() && customer.record.planned && needs_owners_pledge(customer, *customer.latest());
  if (awaits_relief(customer, cell.fleet)) return relieve(cell, customer);
  if (are_hosts_waking(customer, cell.fleet, cell.now())) return;
  Repair needed = plan_repair(customer, cell.fleet, cell.now());
  customer.obstacle = std::move(needed.obstacle);
  customer.waiting_for = std::move(needed.waiting_for);
  if (needed.next) return repair(cell, customer, needed);

  if (!may_move(customer, cell.fleet)) return;
  // The shadow's report of a failover comes first. A term that named the old gate would undo it.
  if (customer.failover_since && cell.now() < *customer.failover_since + ownership::kDownAfter) {
    cell.failing_over.insert(customer.id);
    return;
  }
  review_moves(cell, customer);
  review_standby(customer, cell.fleet);
  try_links_of_moves(cell, customer);
  if (awaits_rest_of_rack(cell, customer)) return;
  if (const auto members = members_after_moves(cell, customer)) return hand_over(cell, customer, *members);
  const Members& running = *customer.running();
  if (needs_new_standby(customer, cell.fleet) || running.epoch < customer.mac_moves.floor())
    return renew_term(cell, customer);
  if (!running.standby || !cell.fleet.draining(*running.standby) || !customer.obstacle.empty()) return;
  if (const auto free = check_drain_of_standby(customer, running, cell.fleet); !free)
    customer.obstacle = free.error().message;
}

// One that waits for a fence or for room may wait for long, and must not keep others in line.
bool is_starting(const Customer& customer) {
  if (!customer.pending() || !customer.obstacle.empty()) return false;
  const auto has_handover = [&](Seat seat) { return is_handing_over(customer, seat); };
  const bool is_for_standby = customer.record.planned && std::ranges::none_of(kSeats, has_handover);
  return is_for_standby || (customer.record.started == Epoch{} && customer.record.term->earlier.empty());
}

void keep_in(std::set<CustomerId>& set, CustomerId id, bool wanted) {
  wanted ? void(set.insert(id)) : void(set.erase(id));
}

}  // namespace

bool may_start_another(const Cell& cell) {
  return cell.starting.size() < kMostStarting && !cell.fleet.wavering(cell.now());
}

void call_next_in_line(Cell& cell) {
  cell.pace.tick(cell.now(), cell.fleet, cell.to_plan);
  if (!may_start_another(cell)) return;
  cell.to_plan.merge(std::exchange(cell.failing_over, {}));
  for (size_t n = 0; n < kMostStarting && !cell.in_line.empty(); ++n)
    cell.to_plan.insert(cell.in_line.extract(cell.in_line.begin()).value().second);
}

void plan(Cell& cell, Customer& customer) {
  if (customer.deleted) return;
  ++cell.plans;
  cell.in_line.erase({customer.place_in_line, customer.id});
  discharge(customer);
  std::erase_if(customer.links, [&](const auto& entry) {
    return !cell.fleet.running(entry.second.process) || cell.fleet.gone(entry.second.process);
  });
  if (customer.serving()) customer.divergences.forget_old(cell.now(), customer.serving()->incarnation);
  note_departure(cell, customer);
  note_reused_mac(cell, customer);
  note_start(cell, customer);
  note_false_start(cell, customer);
  advance_healthy_at(customer, cell.fleet);
  note_health(cell, customer);
  measure_traffic(customer, cell.now());
  decide(cell, customer);
  note_rest(cell, customer);
  recharge(customer, cell.fleet);
  charge_switches(customer, cell.fleet);
  for (auto& [name, link] : customer.links) {
    if (customer.in_any_term(link.process)) count_bytes(cell, link);
  }

  keep_in(cell.starting, customer.id, is_starting(customer));
  if (!customer.pending() && !customer.needs_pledge)
    cell.pace.end_turn(customer.id, cell.fleet, cell.to_plan);
  keep_in(cell.moving, customer.id, is_moving(customer));
  keep_in(cell.recovering, customer.id, customer.recovering());
  cell.to_dispatch.insert(customer.id);
}

}  // namespace perch::controller
