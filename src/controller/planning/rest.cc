#include "controller/planning/rest.h"

#include <spdlog/spdlog.h>

#include "controller/planning/placement.h"
#include "controller/planning/standby.h"
#include "controller/site/usage.h"

namespace perch::controller {
namespace {

bool has_work(const Customer& customer, const Fleet& fleet) {
  return customer.running() == nullptr || customer.pending() || !customer.moves.empty() ||
         !customer.obstacle.empty() || needs_new_standby(customer, fleet) ||
         customer.running()->epoch < customer.mac_moves.floor();
}

bool is_waiting(const Customer& customer) {
  return customer.stuck_since || customer.down_since || customer.recovering() || customer.awaits_target ||
         customer.record.started != customer.active || !customer.errands.empty() ||
         !customer.relieves.empty() || customer.strikes() > 0;
}

bool has_running_timer(const Customer& customer, Time now) {
  return !customer.shadow_lag.is_idle() || !customer.shunned.empty() || !customer.cut_from_standby.empty() ||
         customer.divergences.first_host() != nullptr || !customer.mac_moves.allows_optional_move(now) ||
         !is_traffic_measured(customer, now);
}

bool is_away_from_preferred_host(const Customer& customer) {
  const std::string& preferred = customer.config().preferred_host;
  return !preferred.empty() && !customer.record.left_preferred && customer.serving()->node != preferred;
}

// A node has yet to let it go, to pass its counters on or to be put right; or has a lossy link to
// another.
bool has_loose_end(const Customer& customer, const Fleet& fleet) {
  return std::ranges::any_of(customer.links, [&](const auto& entry) {
    const Link& link = entry.second;
    const auto is_lossy = [&](const auto& other) {
      return fleet.is_lossy(link.process, other.second.process);
    };
    if (!customer.in_any_term(link.process)) return true;
    if (fleet.running(link.process)->paths.count_lossy_peers() > 0 &&
        std::ranges::any_of(customer.links, is_lossy))
      return true;
    return link.gate && (link.gate->lacks_earlier_counts() || !link.gate->final_counts().empty() ||
                         Revision{link.gate->noted_revision()} > customer.committed.revision);
  });
}

bool is_at_rest(const Cell& cell, const Customer& customer) {
  const Fleet& fleet = cell.fleet;
  return !is_waiting(customer) && has_shadow_in_step(customer, fleet) && !has_work(customer, fleet) &&
         (!customer.running()->standby || has_ready_standby(customer, fleet)) &&
         customer.revision_in_effect() >= cell.revision_of(customer) &&
         !has_running_timer(customer, cell.now()) && !is_away_from_preferred_host(customer) &&
         !has_loose_end(customer, fleet);
}

// One that the planner can do nothing about.
bool has_fault_to_show(const Customer& customer) {
  const proto::ReplicaReport::Sessions& sessions = customer.owner_report()->session_states();
  const bool lacks_routers =
      sessions.neighbours_up() == 0 && (customer.record.had_router || sessions.neighbours_fallen() > 0);
  return lacks_routers || !sessions.reflectors_down().empty() || sessions.lacks_gateway() ||
         !sessions.failing_gateways().empty() || sessions.has_fallen_to_full_host() ||
         sessions.has_refused() || !sessions.refusing_pes().empty() ||
         !sessions.flapping_backbone_peers().empty() || !sessions.flapping_routers().empty() ||
         std::ranges::any_of(customer.links, [](const auto& entry) {
           const auto& gate = entry.second.gate;
           return gate && (gate->table() == proto::GateReport::TABLE_NO_ROOM || gate->rival_vtep() != 0 ||
                           !gate->untested_switches().empty());
         });
}

}  // namespace

void note_rest(Cell& cell, Customer& customer) {
  const Fleet& fleet = cell.fleet;
  if (customer.rest == Rest::resynced && has_work(customer, fleet)) {
    ++cell.found_by_resync;
    spdlog::info("event=found_by_resync customer={}", customer.name());
  }
  // Only a sweep has read the reports in the light of each other.
  if (customer.rest < Rest::swept || !is_at_rest(cell, customer)) return cell.unsettle(customer);

  const bool has_standby = customer.running()->standby.has_value();
  const bool is_spread =
      rack_risk({customer.serving(), customer.standing_shadow(), &customer.running()->gate}, fleet) == 0;
  const bool is_ideal = is_spread && has_ideal_standby(customer, fleet);
  customer.rest = is_ideal ? Rest::at_rest : Rest::improvable;
  if (is_spread && has_standby && !has_fault_to_show(customer)) {
    cell.unwell.erase(customer.id);
  } else {
    cell.unwell.insert(customer.id);
  }
  cell.unsettled.erase(customer.id);
}

}  // namespace perch::controller
