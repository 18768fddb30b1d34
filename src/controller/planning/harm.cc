#include "controller/planning/harm.h"

#include "controller/site/outages.h"
#include "controller/site/takeovers.h"
#include "ownership/timing.h"

namespace perch::controller {
namespace {

// Of a customer that is not known to be served. Being out of our hearing is not being down, and a
// handover is no fault.
std::optional<std::string> cause_of_outage(const Customer& customer, const Fleet& fleet) {
  const Process& gate = customer.running()->gate;
  const Process& owner = *customer.serving();
  if (fleet.gone(gate) || fleet.gone(owner)) return (fleet.gone(gate) ? gate : owner).node + " is gone";
  if (fleet.cut(gate, owner)) return fmt::format("{} and {} do not hear each other", gate.node, owner.node);
  return std::nullopt;
}

bool is_presumed_down(const Customer& customer, const Fleet& fleet) {
  if (customer.deleted || !customer.serving()) return false;
  const Process& gate = customer.running()->gate;
  const Process& owner = *customer.serving();
  return !fleet.up(gate) && !fleet.up(owner) && !(fleet.is_heard(gate) && fleet.is_heard(owner));
}

// An owner that wakes from a stall reports as if all were well, until it has missed its gate afresh. Only
// then does it say when it really last heard that.
std::optional<Time> start_of_outage(const Cell& cell, const Customer& customer) {
  const std::optional<Time> served_at = last_served_at(cell, customer);
  const Node* gate = cell.fleet.running(customer.running()->gate);
  const Node* owner = cell.fleet.running(*customer.serving());
  if (!served_at || gate == nullptr || owner == nullptr) return served_at;
  const auto heard = owner->last_heard.find(gate->process().incarnation);
  if (heard == owner->last_heard.end()) return served_at;
  return std::min(*served_at, std::max(heard->second, gate->reported_after));
}

const Incident* incident_of_silence(const Cell& cell, const Customer& customer) {
  const Time since = last_served_at(cell, customer).value_or(Time::min());
  const std::vector<Incident>& all = cell.incidents.all();
  const auto found = std::find_if(all.rbegin(), all.rend(), [&](const Incident& each) {
    return each.ended_at >= since && each.victims.contains(customer.name());
  });
  return found == all.rend() ? nullptr : &*found;
}

// The two may be serving beyond a partition. All that is sure is that nothing could be repaired.
void note_silence(Cell& cell, const Customer& customer) {
  const Time now = cell.now();
  if (!is_presumed_down(customer, cell.fleet) || cell.fleet.gathering(now) ||
      is_out_of_sight(customer, cell.fleet, now) || incident_of_silence(cell, customer) != nullptr)
    return;
  const std::string cause =
      fmt::format("{} and {} are silent", customer.running()->gate.node, customer.serving()->node);
  cell.incidents.note_lost_protection(last_served_at(cell, customer).value_or(now),
                                      {.customer = customer.name(), .cause = cause});
}

}  // namespace

std::optional<Time> presumed_down_since(const Cell& cell, const Customer& customer,
                                        const Incident& incident) {
  if (!is_presumed_down(customer, cell.fleet) || incident_of_silence(cell, customer) != &incident)
    return std::nullopt;
  return last_served_at(cell, customer).value_or(incident.began_at);
}

void note_harm(Cell& cell, Customer& customer, bool is_served) {
  tell_of_failover(cell, customer);
  if (!customer.serving()) return;
  const Time now = cell.now();
  if (const auto cause = is_served ? std::nullopt : cause_of_outage(customer, cell.fleet)) {
    if (!customer.down_since) customer.down_cause = *cause;
    customer.down_since = now - longest_outage(customer, now);
    cell.incidents.note_outage(now, customer.name(), start_of_outage(cell, customer), *cause);
  } else {
    note_silence(cell, customer);
  }
  note_lost_spares(cell, customer, nullptr);
  if (is_served) cell.incidents.end_outage(now, customer.name());
}

// A short silence is no loss, unless the member is replaced for it.
void note_lost_spares(Cell& cell, Customer& customer, const Members* next) {
  if (!customer.serving()) return;
  const Fleet& fleet = cell.fleet;
  // If it proves to be down, the loss of a spare belongs to that outage, which began earlier.
  if (!customer.down_since && is_presumed_down(customer, fleet)) return;
  const Members& running = *customer.running();
  std::vector<Incarnation> lost;
  for (const Process* spare : {customer.standing_shadow(), running.standby ? &*running.standby : nullptr}) {
    if (spare == nullptr) continue;
    const bool is_noted = std::ranges::count(customer.lost_spares, spare->incarnation) != 0;
    const bool is_replaced = next != nullptr && !next->has_member(spare->incarnation);
    const auto has_lost_it = [&](const Process& member) {
      const Duration limit = is_noted || is_replaced ? ownership::kCutAfter : ownership::kHostLost;
      return fleet.up(member) && fleet.silence_between(member, *spare) >= limit;
    };
    const bool is_gone = fleet.gone(*spare);
    if (!is_gone && !has_lost_it(running.gate) && !has_lost_it(*customer.serving())) continue;
    lost.push_back(spare->incarnation);
    if (is_noted) continue;
    const Process& other = has_lost_it(running.gate) ? running.gate : *customer.serving();
    const std::string cause = is_gone
                                  ? spare->node + " is gone"
                                  : fmt::format("{} and {} do not hear each other", other.node, spare->node);
    cell.incidents.note_lost_protection(cell.now(), loss_of(customer, *spare, cause));
  }
  customer.lost_spares = std::move(lost);
}

}  // namespace perch::controller
