#include "controller/site/usage.h"

namespace perch::controller {
namespace {

constexpr int64_t kLargeLoad = 1000;

template <class Key>
void add_to(std::map<Key, int64_t>& loads, const Key& key, int64_t load) {
  const auto entry = loads.try_emplace(key).first;
  entry->second += load;
  if (entry->second == 0) loads.erase(entry);
}

void apply(const Charge& charge, int64_t sign) {
  Usage& usage = charge.node->usage;
  usage.memory += sign * charge.memory;
  if (charge.arriving) usage.arriving += sign * charge.memory;
  if (charge.leaving) usage.leaving += sign * charge.memory;
  usage.reserved += sign * charge.reserved;
  usage.cpu_us_per_s += sign * charge.cpu_us_per_s;
  usage.load += sign * charge.load;
  if (charge.load != 0) usage.customers += sign;
  if (charge.load >= kLargeLoad) add_to(usage.large_loads, charge.load, sign);
  usage.sessions += sign * charge.sessions;
  usage.tables += sign * charge.tables;
  if (charge.primary != nullptr) add_to(usage.inherited, charge.primarys_rack, sign * charge.inherited);
  if (charge.shadow) usage.shadows += sign;
  if (charge.border_pair != 0) {
    usage.borders += sign;
    add_to(usage.borders_by_pair, charge.border_pair, sign);
  }
  for (const std::string& partner : charge.partners) add_to(usage.load_with, partner, sign * charge.load);
}

// Who will have the seat once the moves are done.
const Process* heir(const Customer& customer, Seat seat) {
  if (const Move* move = customer.move(seat)) return &move->to;
  if (!customer.latest()) return nullptr;
  if (customer.pending() || seat == Seat::gate) return holder(*customer.latest(), seat);
  return seat == Seat::owner ? customer.serving() : customer.standing_shadow();
}

const Process* heir_to_standby(const Customer& customer) {
  if (customer.next_standby) return &*customer.next_standby;
  return customer.latest() && customer.latest()->standby ? &*customer.latest()->standby : nullptr;
}

std::vector<Charge> charges_of(const Customer& customer, Fleet& fleet) {
  const Process* owner = heir(customer, Seat::owner);
  const Process* shadow = heir(customer, Seat::shadow);
  const Process* gate = heir(customer, Seat::gate);
  const Process* standby = heir_to_standby(customer);
  const auto is = [](const Process* heir, const Node& node) { return heir && *heir == node.process(); };
  const int64_t footprint = customer.footprint();

  std::vector<Charge> charges;
  charges.reserve(kSeats.size() + 1);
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
    if (stays) {
      charge.sessions = customer.sessions();
      charge.reserved = customer.reserved_bytes();
      charge.cpu_us_per_s = customer.cpu_us_per_s(is(owner, *node) ? Seat::owner : Seat::shadow);
    }
    if (customer.is_border() && (stays || is(gate, *node))) charge.border_pair = customer.config().pair();
    charge.shadow = is(shadow, *node) && !is(owner, *node);
    if (is(owner, *node) || is(gate, *node)) charge.load = customer.load(node->record.role);
    if (is(owner, *node) && gate) charge.partners.push_back(gate->node);
    if (is(owner, *node) && shadow) charge.partners.push_back(shadow->node);
    if (is(gate, *node) || is(standby, *node)) charge.tables = customer.table_bytes();
    const Process* primary = is(shadow, *node) ? owner : is(standby, *node) ? gate : nullptr;
    if (primary && charge.load == 0) charge.primary = fleet.find(primary->node);
    if (!charge.primary) return;
    charge.primarys_rack = charge.primary->rack();
    charge.inherited = customer.load(node->record.role);
  };
  if (customer.record.term) for_each_member(*customer.record.term, involve);
  for (const auto& [seat, move] : customer.moves) involve(move.to);
  if (customer.next_standby) involve(*customer.next_standby);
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
  std::vector<Charge> charges = charges_of(customer, fleet);
  // New figures change no node's set of customers.
  const bool keeps_nodes = std::ranges::equal(charges, customer.charges, {}, &Charge::node, &Charge::node);
  if (!keeps_nodes) discharge(customer);
  for (const Charge& charge : charges) {
    apply(charge, +1);
    if (!keeps_nodes) charge.node->customers.insert(customer.id);
  }
  for (const Charge& charge : customer.charges) apply(charge, -1);
  customer.charges = std::move(charges);
}

std::vector<uint32_t> switches_of(const config::Customer& config) {
  std::vector<uint32_t> addresses;
  for (const config::Circuit& circuit : config.circuits) {
    if (circuit.shutdown) continue;
    for (const Endpoint its_switch : circuit.switches) addresses.push_back(its_switch.address.value);
  }
  std::ranges::sort(addresses);
  addresses.erase(std::unique(addresses.begin(), addresses.end()), addresses.end());
  return addresses;
}

void charge_switches(Customer& customer, Fleet& fleet) {
  const Process* gate = customer.deleted ? nullptr : heir(customer, Seat::gate);
  const std::string_view name = gate ? std::string_view(gate->node) : "";
  if (name == customer.switches_gate && customer.stored == customer.switches_config) return;
  if (Node* former = fleet.find(customer.switches_gate)) {
    for (const uint32_t address : switches_of(customer.switches_config->config)) {
      const auto entry = former->switches.find(address);
      if (entry != former->switches.end() && --entry->second == 0) former->switches.erase(entry);
    }
  }
  customer.switches_gate = name;
  customer.switches_config = customer.stored;
  if (Node* node = fleet.find(customer.switches_gate)) {
    for (const uint32_t address : switches_of(customer.config())) ++node->switches[address];
  }
}

bool is_traffic_measured(const Customer& customer, Time now) {
  constexpr Duration kTwoRoundsOfFigures = 2500ms;
  return now >= customer.active_since + kTwoRoundsOfFigures && !customer.pending();
}

void measure_traffic(Customer& customer, Time now) {
  const proto::ReplicaReport* at_owner = customer.owner_report();
  const proto::GateReport* at_gate = at_owner ? customer.gate_report(customer.running()->gate) : nullptr;
  const Traffic least = at_gate && is_traffic_measured(customer, now) ? Traffic{} : customer.traffic;
  customer.routes = at_owner && !customer.is_border() ? at_owner->routes() : 0;
  Traffic& traffic = customer.traffic;
  traffic.at_owner = std::max<int64_t>(least.at_owner, at_owner ? at_owner->packets_per_s() : 0);
  traffic.at_gate =
      std::max<int64_t>({least.at_gate, traffic.at_owner, at_gate ? at_gate->packets_per_s() : 0});

  // A host's first figures are of its catching up.
  if (!at_owner || !is_traffic_measured(customer, now)) return;
  customer.cpu_at_owner = at_owner->cpu_us_per_s();
  if (const Process* shadow = customer.standing_shadow(); shadow && customer.in_step(*shadow))
    customer.cpu_at_shadow = customer.replica(*shadow)->cpu_us_per_s();
}

}  // namespace perch::controller
