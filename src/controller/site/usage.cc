#include "controller/site/usage.h"

namespace perch::controller {
namespace {

void apply(const Charge& charge, int64_t sign) {
  Usage& usage = charge.node->usage;
  usage.memory += sign * charge.memory;
  if (charge.arriving) usage.arriving += sign * charge.memory;
  if (charge.leaving) usage.leaving += sign * charge.memory;
  usage.load += sign * charge.load;
  if (charge.load != 0) usage.customers += sign;
  usage.sessions += sign * charge.sessions;
  if (charge.shadow) usage.shadows += sign;
  if (charge.border) usage.borders += sign;
  for (const std::string& partner : charge.partners) {
    if ((usage.load_with[partner] += sign * charge.load) == 0) usage.load_with.erase(partner);
  }
}

// Who will have the seat once the moves are done.
const Process* heir(const Customer& customer, Seat seat) {
  if (const Move* move = customer.move(seat)) return &move->to;
  if (!customer.latest()) return nullptr;
  if (customer.pending() || seat == Seat::gate) return holder(*customer.latest(), seat);
  return seat == Seat::owner ? customer.serving() : customer.standing_shadow();
}

std::vector<Charge> charges_of(const Customer& customer, Fleet& fleet) {
  const Process* owner = heir(customer, Seat::owner);
  const Process* shadow = heir(customer, Seat::shadow);
  const Process* gate = heir(customer, Seat::gate);
  const auto is = [](const Process* heir, const Node& node) { return heir && *heir == node.process(); };
  const int64_t footprint = customer.footprint();

  std::vector<Charge> charges;
  const auto involve = [&](const Process& process) {
    Node* node = fleet.find(process.node);
    if (!node || std::ranges::find(charges, node, &Charge::node) != charges.end()) return;
    Charge& charge = charges.emplace_back(Charge{.node = node});
    const bool stays = is(owner, *node) || is(shadow, *node);
    if (stays || (node->record.role == Role::host && customer.link(node->process()))) {
      charge.memory = footprint;
      charge.arriving = stays && !customer.has_copy(node->process());
      charge.leaving = !stays;
    }
    if (stays) charge.sessions = customer.sessions();
    charge.border = customer.is_border() && (stays || is(gate, *node));
    charge.shadow = is(shadow, *node) && !is(owner, *node);
    if (is(owner, *node) || is(gate, *node)) charge.load = customer.load();
    if (is(owner, *node) && gate) charge.partners.push_back(gate->node);
    if (is(owner, *node) && shadow) charge.partners.push_back(shadow->node);
    if (is(gate, *node) && customer.latest()->standby)
      charge.partners.push_back(customer.latest()->standby->node);
  };
  if (customer.record.term) for_each_member(*customer.record.term, involve);
  for (const auto& [seat, move] : customer.moves) involve(move.to);
  for (const auto& [name, link] : customer.links) involve(link.process);
  return charges;
}

}  // namespace

void discharge(Customer& customer) {
  for (const Charge& charge : std::exchange(customer.charges, {})) {
    apply(charge, -1);
    charge.node->customers.erase(customer.id);
  }
}

void recharge(Customer& customer, Fleet& fleet) {
  discharge(customer);
  customer.charges = charges_of(customer, fleet);
  for (const Charge& charge : customer.charges) {
    apply(charge, +1);
    charge.node->customers.insert(customer.id);
  }
}

}  // namespace perch::controller
