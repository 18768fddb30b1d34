#include "controller/site/customer.h"

#include "controller/site/better_paths.h"
#include "ownership/solo.h"

namespace perch::controller {
namespace {

using Replica = proto::ReplicaReport;

// Guesses, used only until a sandbox reports its size. They err on the large side.
constexpr int64_t kBaseBytes = 128 << 10;
constexpr int64_t kBytesPerRoute = 100;

// Makes idle customers count for something, so that they spread too.
constexpr int64_t kBaseLoad = 100;

// A sparse table takes 30 to 100 bytes a route, and a full one about 6.
constexpr int64_t kBaseTableBytes = 16 << 10;
constexpr int64_t kTableBytesPerRoute = 48;

bool has_fresh_standby(const Customer& customer, const Fleet& fleet, Time now) {
  return has_ready_standby(customer, fleet) && fleet.has_fresh_report(*customer.running()->standby, now);
}

}  // namespace

std::string_view to_string(Seat seat) { return std::array{"owner", "shadow", "gate"}[raw(seat)]; }
std::string_view to_string(Phase phase) { return std::array{"queued", "copying", "handover"}[raw(phase)]; }

const Process* holder(const Members& members, Seat seat) {
  if (seat == Seat::shadow) return members.shadow ? &*members.shadow : nullptr;
  return seat == Seat::owner ? &members.owner : &members.gate;
}

const Members* Customer::running() const { return record.term ? record.term->find(active) : nullptr; }

const Process* Customer::serving() const {
  const Members* members = running();
  return members ? members->host_at(active) : nullptr;
}

const Process* Customer::standing_shadow() const {
  const Members* members = running();
  return members && members->epoch == active ? holder(*members, Seat::shadow) : nullptr;
}

const Process* Customer::seated(Seat seat) const {
  if (seat == Seat::gate) return running() ? &running()->gate : nullptr;
  return seat == Seat::owner ? serving() : standing_shadow();
}

const Errand* Customer::errand(Seat seat) const {
  const auto found = errands.find(seat);
  if (found == errands.end()) return nullptr;
  const Process* holder = seated(seat);
  return holder && *holder == found->second.from ? &found->second : nullptr;
}

bool Customer::belongs(const Node& host, Seat seat) const {
  if (host.is_solo()) return host.record.solo_for == id && strikes() > 0;
  return strikes() < (seat == Seat::owner ? kStrikesUntilQuarantine : 1);
}

bool Customer::pending() const { return latest() && ownership::term_of(record.started) != latest()->epoch; }

bool Customer::keeps_crashing() const {
  return strikes() >= kStrikesUntilQuarantine && record.term && record.started < record.term->oldest().epoch;
}

bool Customer::in_any_term(const Process& process) const {
  bool found = false;
  if (record.term) for_each_member(*record.term, [&](const Process& member) { found |= member == process; });
  return found;
}

const Move* Customer::move(Seat seat) const {
  const auto found = moves.find(seat);
  return found == moves.end() ? nullptr : &found->second;
}

const Link* Customer::link(const Process& process) const {
  // There are few, and comparing names costs more than looking at them all.
  for (const auto& [name, link] : links) {
    if (link.process.incarnation == process.incarnation && name == process.node) return &link;
  }
  return nullptr;
}

const Replica* Customer::replica(const Process& host) const {
  const Link* found = link(host);
  return found && found->replica && !found->released ? &*found->replica : nullptr;
}

const proto::GateReport* Customer::gate_report(const Process& gate) const {
  const Link* found = link(gate);
  return found && found->gate ? &*found->gate : nullptr;
}

const Replica* Customer::owner_report() const {
  const Process* owner = serving();
  return owner ? replica(*owner) : nullptr;
}

bool Customer::has_copy(const Process& host) const {
  const Replica* report = replica(host);
  return report && report->state() != Replica::STATE_EMPTY && report->state() != Replica::STATE_COPYING;
}

bool Customer::in_step(const Process& host) const {
  const Replica* report = replica(host);
  return report && report->state() == Replica::STATE_IN_STEP && Epoch{report->epoch()} == active;
}

bool Customer::recovering() const {
  const Replica* report = owner_report();
  return report && report->recovering();
}

int64_t Customer::footprint() const {
  int64_t bytes = kBaseBytes;
  int64_t routes = 0;
  for (const auto& [name, link] : links) {
    if (!link.replica) continue;
    bytes = std::max(bytes, static_cast<int64_t>(link.replica->memory_bytes()));
    const uint64_t all = link.replica->routes();
    routes = std::max(routes, static_cast<int64_t>(all - std::min(all, link.replica->repeated_routes())));
  }
  return bytes + std::max<int64_t>(config().expected_routes - routes, 0) * kBytesPerRoute;
}

int64_t Customer::table_bytes() const {
  if (is_border()) return 0;  // it forwards nothing
  const uint64_t planned = std::clamp<uint64_t>(routes, config().expected_routes, UINT32_MAX);
  return kBaseTableBytes + static_cast<int64_t>(planned) * kTableBytesPerRoute;
}

int64_t Customer::load(Role role) const { return kBaseLoad + traffic.at(role); }

int64_t Customer::weight() const {
  constexpr int64_t kBytesPerPacketPerS = 1000;  // so a full table weighs as much as 100,000 packets a second
  return footprint() + traffic.at_gate * kBytesPerPacketPerS;
}

bool lacks_leader(const Customer& customer, const Process& host, const Fleet& fleet) {
  if (std::ranges::count(customer.unreached, host.incarnation) == 0 || !customer.running()) return false;
  const Process& gate = customer.running()->gate;
  const proto::GateReport* report = customer.gate_report(gate);
  return report && Epoch{report->epoch()} == customer.active &&
         std::ranges::count(report->leaderless(), raw(host.incarnation)) != 0 && fleet.up(gate) &&
         !fleet.up(host) && !fleet.gone(host);
}

bool is_served(const Customer& customer, const Fleet& fleet) {
  const Process* owner = customer.serving();
  if (!owner) return false;
  const Process& gate = customer.running()->gate;
  const Replica* replica = customer.replica(*owner);
  const proto::GateReport* at_gate = customer.gate_report(gate);
  // An unheard owner's last report may be from before its term started.
  if (replica && Epoch{replica->epoch()} < customer.active && !fleet.up(*owner)) replica = nullptr;
  // One of the two may be out of our hearing, as long as the other vouches for it.
  const bool owner_serves = (replica ? replica->state() == Replica::STATE_SERVING : !fleet.up(*owner)) ||
                            lacks_leader(customer, *owner, fleet);
  // Its last report may be from before it took over.
  if (at_gate && Epoch{at_gate->epoch()} < customer.active && fleet.is_out_of_reach(gate)) at_gate = nullptr;
  const bool gate_open = at_gate ? at_gate->state() == proto::GateReport::STATE_OPEN : !fleet.up(gate);
  return owner_serves && gate_open && (fleet.up(*owner) || fleet.up(gate)) && !fleet.gone(*owner) &&
         !fleet.gone(gate) && !fleet.cut(gate, *owner);
}

bool is_out_of_sight(const Customer& customer, const Fleet& fleet, Time now) {
  const auto is_only_unheard = [&](const Process& member) {
    return !fleet.up(member) && !fleet.gone(member) && !fleet.may_be_off(member, now);
  };
  return customer.serving() && is_only_unheard(*customer.serving()) &&
         is_only_unheard(customer.running()->gate);
}

bool awaits_blame(const Customer& customer, const Fleet& fleet, Time fault_at, Time now) {
  constexpr Duration kBlameWait = 200ms;
  bool missing = false;
  customer.latest()->for_each_host([&](const Process& host) {
    const Node* node = fleet.find(host.node);
    missing |= node != nullptr && !fleet.up(node->process());
  });
  return missing && now < fault_at + kBlameWait;
}

bool share_a_host(const Process& a, const Process& b) {
  return ownership::host_of(a.node) == ownership::host_of(b.node);
}

bool share_a_machine(const Process* a, const Process* b, const Fleet& fleet) {
  const Node* first = a ? fleet.running(*a) : nullptr;
  const Node* second = b ? fleet.running(*b) : nullptr;
  return first && second && first->machine != 0 && first->machine == second->machine &&
         !fleet.has_all_hosts_on(first->machine);
}

bool has_shadow_in_step(const Customer& customer, const Fleet& fleet) {
  const Process* shadow = customer.standing_shadow();
  if (!shadow || !customer.in_step(*shadow) || !is_served(customer, fleet)) return false;
  if (customer.divergences.recur_on(shadow->node)) return false;
  const Process& owner = *customer.serving();
  const Process& gate = customer.running()->gate;
  const Replica* at_owner = customer.replica(owner);
  const proto::GateReport* at_gate = customer.gate_report(gate);
  return at_owner && at_owner->shadow_has_all() && Epoch{at_owner->epoch()} == customer.active && at_gate &&
         at_gate->has_ready_shadow() && Epoch{at_gate->epoch()} == customer.active &&
         !at_gate->awaits_expiry() && fleet.up(owner) && fleet.up(*shadow) && fleet.up(gate) &&
         !fleet.cut(gate, *shadow) && !fleet.cut(owner, *shadow) && !share_a_host(owner, *shadow);
}

bool has_fresh_shadow(const Customer& customer, const Fleet& fleet, Time now) {
  return has_shadow_in_step(customer, fleet) && std::ranges::all_of(kSeats, [&](Seat seat) {
           return fleet.has_fresh_report(*customer.seated(seat), now);
         });
}

bool has_ready_standby(const Customer& customer, const Fleet& fleet) {
  const Members* running = customer.running();
  if (!running || !running->standby || !fleet.up(*running->standby) || has_begun_failover(customer))
    return false;
  const Process& standby = *running->standby;
  const proto::GateReport* report = customer.gate_report(standby);
  const proto::GateReport* at_gate = customer.gate_report(running->gate);
  // With older config than the owner's it would wait before it took over.
  if (!report || !at_gate || report->assigned_revision() < at_gate->noted_revision()) return false;
  if (at_gate->has_last_routes() &&
      (!report->has_last_routes() || report->table() == proto::GateReport::TABLE_LOADING))
    return false;
  return Epoch{report->term_epoch()} >= running->epoch && is_standby_in_touch(*running, fleet) &&
         has_paths_of_gate(customer, *fleet.running(standby), fleet.running(running->gate)) &&
         !worse_paths(customer, *fleet.running(standby), fleet.running(running->gate));
}

bool is_standby_in_touch(const Members& members, const Fleet& fleet) {
  bool in_touch = fleet.are_in_touch(*members.standby, members.gate);
  members.for_each_host(
      [&](const Process& host) { in_touch = in_touch && fleet.are_in_touch(*members.standby, host); });
  return in_touch;
}

bool has_begun_failover(const Customer& customer) {
  const Process* shadow = customer.standing_shadow();
  const Replica* report = shadow ? customer.replica(*shadow) : nullptr;
  return report && report->has_left_term() && Epoch{report->term_epoch()} == customer.running()->epoch;
}

bool is_protected(const Customer& customer, const Fleet& fleet, Time now) {
  return has_fresh_shadow(customer, fleet, now) && has_fresh_standby(customer, fleet, now) &&
         !share_a_machine(customer.serving(), customer.standing_shadow(), fleet);
}

bool is_protected_as_site_allows(const Customer& customer, const Fleet& fleet, Time now) {
  return has_fresh_shadow(customer, fleet, now) &&
         (!fleet.allows_standbys() || has_fresh_standby(customer, fleet, now));
}

}  // namespace perch::controller
