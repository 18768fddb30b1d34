#include "controller/planning/relief.h"

#include "controller/planning/moves.h"
#include "controller/planning/placement.h"
#include "controller/planning/standby.h"
#include "ownership/timing.h"

namespace perch::controller {
namespace {

constexpr Duration kLongestWithoutOrders = 30s;
constexpr Duration kStandbyTakes = 5s;

bool has_waited(const Process& member, const Fleet& fleet, Time now) {
  return fleet.unheard_for(member, now) >= kLongestWithoutOrders;
}

bool needs_new_term(const Customer& customer, const Fleet& fleet) {
  const Members& running = *customer.running();
  bool is_drained = fleet.draining(running.gate) || (running.standby && fleet.draining(*running.standby));
  running.for_each_host([&](const Process& host) { is_drained |= fleet.draining(host); });
  const Process* shadow = customer.standing_shadow();
  return is_drained || customer.pending() || !customer.record.move_to.empty() || !shadow ||
         !fleet.is_heard(*shadow) || !fleet.is_heard(*customer.serving());
}

bool gate_needs_orders(const Customer& customer, const Fleet& fleet) {
  const proto::GateReport* report = customer.gate_report(customer.running()->gate);
  return (report && Revision{report->assigned_revision()} < customer.committed.revision) ||
         needs_new_term(customer, fleet);
}

// An owner and a shadow could both be had from hosts that take orders.
bool could_keep_two_copies(const Customer& customer, const Fleet& fleet) {
  const Vacancy vacancy{.seat = Seat::shadow, .company = {.gate = &customer.running()->gate}};
  const auto fits = [&](const auto& entry) -> bool {
    return entry.second.record.role == Role::host && check_fit(customer, vacancy, entry.second, fleet);
  };
  return std::ranges::count_if(fleet.nodes(), fits) >= 2;
}

// A new gate or standby needs a new term, which leaves out any host that takes no orders.
bool may_relieve_idle_gate(const Customer& customer, const Fleet& fleet, Time now) {
  if (!has_waited(customer.running()->gate, fleet, now)) return false;
  const Process* shadow = customer.standing_shadow();
  const bool do_hosts_take_orders = fleet.up(*customer.serving()) && (!shadow || fleet.up(*shadow));
  return do_hosts_take_orders || could_keep_two_copies(customer, fleet);
}

// A shadow gets its config through the journal. A new leader knows the owner's only from the gate.
bool host_needs_orders(const Customer& customer, const Process& host, const Fleet& fleet, Time now) {
  const proto::GateReport* at_gate = customer.gate_report(customer.running()->gate);
  const Revision known =
      std::max(customer.revision_at_owner, Revision{at_gate ? at_gate->noted_revision() : 0});
  const bool lacks_config = host == *customer.serving() && known < customer.committed.revision;
  return lacks_config || needs_new_term(customer, fleet) ||
         (has_waited(host, fleet, now) && could_keep_two_copies(customer, fleet));
}

bool has_fit_standby(const Customer& customer, const Fleet& fleet) {
  const std::optional<Process>& standby = customer.running()->standby;
  if (!standby || !fleet.up(*standby) || fleet.cut(*standby, *customer.serving())) return false;
  const Node& node = *fleet.running(*standby);
  return !node.draining() && !node.paths.lost_switch_of(customer.config());
}

// The standby needs no new term for that, so neither need the owner take orders.
bool should_standby_take_over(const Customer& customer, const Fleet& fleet, Time now) {
  const Members& running = *customer.running();
  if (!fleet.is_out_of_reach(running.gate) || !has_fit_standby(customer, fleet)) return false;
  if (!customer.gate_report(running.gate))
    return true;  // it may lack config, for all that a new leader knows
  // With nothing to be done, only if the customer would have a standby afterwards.
  const Members after{.gate = *running.standby, .owner = running.owner, .shadow = running.shadow};
  return gate_needs_orders(customer, fleet) ||
         (may_relieve_idle_gate(customer, fleet, now) && could_have_standby(customer, after, fleet));
}

bool has_standby_failed_to(const Customer& customer, const Fleet& fleet, Time now) {
  return now >= customer.relief_since.value_or(now) + kStandbyTakes ||
         fleet.cut(*customer.running()->standby, customer.running()->gate);
}

// Of the three, only the shadow takes orders. It follows the owner, and so vouches for it.
bool is_left_to_shadow(const Customer& customer, const Fleet& fleet, Time now) {
  const Process& owner = *customer.serving();
  const Process* shadow = customer.standing_shadow();
  return shadow && fleet.up(*shadow) && customer.in_step(*shadow) && !fleet.cut(*shadow, owner) &&
         !fleet.up(owner) && !fleet.gone(owner) &&
         fleet.unheard_for(owner, now) >= ownership::kLeaderlessAfter;
}

// A standby that takes no orders can still take over, but is named in no new term.
bool would_move_cost_standby(const Customer& customer, const Fleet& fleet) {
  const Members& running = *customer.running();
  if (!running.standby || !fleet.is_out_of_reach(*running.standby)) return false;
  const auto gate = choose(customer, vacancy_for(customer, Seat::gate, fleet), fleet);
  return gate && !could_have_standby(
                     customer, {.gate = *gate, .owner = running.owner, .shadow = running.shadow}, fleet);
}

bool should_move_gate(const Customer& customer, const Fleet& fleet, Time now) {
  const Process& gate = customer.running()->gate;
  if (!fleet.is_out_of_reach(gate)) return false;
  if (!fleet.up(*customer.serving()) && !is_left_to_shadow(customer, fleet, now)) return false;
  if (has_fit_standby(customer, fleet) && !has_standby_failed_to(customer, fleet, now)) return false;
  return gate_needs_orders(customer, fleet) ||
         (may_relieve_idle_gate(customer, fleet, now) && !would_move_cost_standby(customer, fleet));
}

}  // namespace

void plan_relief(Customer& customer, const Fleet& fleet, Time now) {
  const std::optional<Time> since = std::exchange(customer.relief_since, std::nullopt);
  customer.unreached.clear();
  customer.relieved.reset();
  if (!customer.serving()) return;
  if (should_standby_take_over(customer, fleet, now)) customer.relief_since = since.value_or(now);
  for (const Process* host : {customer.serving(), customer.standing_shadow()}) {
    if (host && fleet.is_out_of_reach(*host) && host_needs_orders(customer, *host, fleet, now))
      customer.unreached.push_back(host->incarnation);
  }
  const bool moves_owner = lacks_leader(customer, *customer.serving(), fleet);
  if (!moves_owner && !should_move_gate(customer, fleet, now)) return;
  if (is_served(customer, fleet) || is_left_to_shadow(customer, fleet, now))
    customer.relieved = moves_owner ? Seat::owner : Seat::gate;
}

Result<Members> members_around_shadow(const Customer& customer, const Fleet& fleet) {
  const Process& shadow = *customer.standing_shadow();
  const auto gate =
      choose(customer,
             {.seat = Seat::gate, .company = {.owner = &shadow}, .excluded = {customer.running()->gate.node}},
             fleet);
  if (!gate) return gate.error();
  return Members{.gate = *gate, .owner = shadow};
}

const Process* member_beyond_relief(const Customer& customer, const Fleet& fleet, Time now) {
  if (!customer.serving()) return nullptr;
  if (should_standby_take_over(customer, fleet, now) && !has_standby_failed_to(customer, fleet, now))
    return nullptr;
  const Process& gate = customer.running()->gate;
  const Process& owner = *customer.serving();
  if (fleet.up(gate) || fleet.up(owner) || is_left_to_shadow(customer, fleet, now)) return nullptr;
  return fleet.is_out_of_reach(gate) ? &gate : fleet.is_out_of_reach(owner) ? &owner : nullptr;
}

}  // namespace perch::controller
