#include "controller/planning/standby.h"

#include "base/random.h"
#include "controller/planning/placement.h"
#include "controller/site/better_paths.h"
#include "ownership/timing.h"

namespace perch::controller {
namespace {

// A standby is of no use when the gate's rack fails. When the owner's does, only the leader could give the
// shadow the customer (rule 8 of ownership).
std::pair<bool, bool> rack_risk_of(const Node& standby, const Members& members, const Fleet& fleet) {
  const auto fails_with = [&](const Process& member) {
    const Node* node = fleet.running(member);
    return node != nullptr && fleet.share_a_failure_domain(standby, *node);
  };
  return {fails_with(members.gate), fails_with(members.owner)};
}

// A failover to it would leave the customer with worse paths than it has, or be hard to make.
bool is_worse(const Customer& customer, const Node& standby, const Members& members, const Fleet& fleet) {
  bool is_lossy = fleet.is_lossy(standby.process(), members.gate);
  members.for_each_host([&](const Process& host) {
    is_lossy = is_lossy || (fleet.is_lossy(standby.process(), host) && fleet.is_clean(members.gate, host));
  });
  return is_lossy || worse_paths(customer, standby, fleet.running(members.gate));
}

Vacancy vacancy_of_standby(const Members& members) {
  return {.seat = Seat::gate,
          .company = {.owner = &members.owner, .shadow = holder(members, Seat::shadow)},
          .excluded = {members.gate.node},
          .may_be_cut_off = true};
}

// Such a standby is better than none, as that host can then be replaced.
int hosts_missed(const Node& standby, const Members& members, const Fleet& fleet) {
  int missed = 0;
  members.for_each_host([&](const Process& host) { missed += fleet.cut(standby.process(), host) ? 1 : 0; });
  return missed;
}

bool misses_a_host(const Node& standby, const Members& members, const Fleet& fleet) {
  return hosts_missed(standby, members, fleet) > 0;
}

// Each gate's load is spread evenly over the other nodes, so that a failover overloads none of them, and so
// that they share the work of announcing the circuits.
const Node* best_standby(const Customer& customer, const Members& members, const Fleet& fleet) {
  const Vacancy vacancy = vacancy_of_standby(members);
  const Node* gate = fleet.running(members.gate);
  const auto rank = [&](const Node* node) {
    return std::tuple(hosts_missed(*node, members, fleet), is_worse(customer, *node, members, fleet),
                      rack_risk_of(*node, members, fleet),
                      gate != nullptr ? load_with(*gate, node->name()) : 0,
                      mix(raw(node->process().incarnation) + raw(customer.id)));
  };
  const Node* best = nullptr;
  for (const auto& [name, node] : fleet.nodes()) {
    if (node.record.role != Role::io || !node.paths.has_passed_for(customer.config())) continue;
    if (fleet.cut(members.gate, node.process())) continue;
    if ((best == nullptr || rank(&node) < rank(best)) && check_fit(customer, vacancy, node, fleet))
      best = &node;
  }
  return best;
}

bool is_cut_off(const Node& standby, const Members& members, const Fleet& fleet) {
  const auto is_cut_from = [&](const Process& member) {
    return fleet.silence_between(member, standby.process()) >= ownership::kGateCutOff;
  };
  bool is_cut = standby.up && is_cut_from(members.gate);
  members.for_each_host(
      [&](const Process& host) { is_cut = is_cut || (fleet.up(host) && is_cut_from(host)); });
  return is_cut;
}

// Another node is to be preferred, if there is one.
bool is_impaired(const Customer& customer, const Node& standby, const Members& members, const Fleet& fleet) {
  bool is_heard = standby.up;
  members.for_each_host([&](const Process& host) { is_heard = is_heard || fleet.up(host); });
  return is_cut_off(standby, members, fleet) || !is_heard || standby.paths.lost_switch_of(customer.config());
}

// A drain takes no customer's last standby unless the operator allows it, or the site has too few I/O nodes
// for any. The drained node stays the standby, or changes seats with it.
const Node* drained_standby(const Customer& customer, const Members& members, const Fleet& fleet) {
  const Members& latest = *customer.latest();
  if (!latest.standby || !fleet.allows_standbys()) return nullptr;
  if (turns_a_standby_down(customer, members, fleet)) return nullptr;
  const Process& other = *latest.standby == members.gate ? latest.gate : *latest.standby;
  const Node* node = fleet.up(other) ? fleet.running(other) : nullptr;
  return node && node->mark() == DrainMark::keep_protection ? node : nullptr;
}

}  // namespace

std::optional<Process> choose_standby(const Customer& customer, const Members& members, const Fleet& fleet) {
  const Members* latest = customer.latest();
  const Node* present = latest && latest->standby ? fleet.running(*latest->standby) : nullptr;
  if (present &&
      (present->process() == members.gate || present->draining() || fleet.gone(present->process())))
    present = nullptr;
  // It could not be sent the term, and the gate would wait for it to be ready.
  if (present && fleet.is_out_of_reach(present->process())) present = nullptr;
  const auto risk = [&](const Node* node) { return rack_risk_of(*node, members, fleet); };
  const bool is_sound = present && !is_impaired(customer, *present, members, fleet);
  const bool is_good = is_sound && !is_worse(customer, *present, members, fleet);
  if (is_good && risk(present) == std::pair(false, false)) return present->process();

  const Node* best = best_standby(customer, members, fleet);
  if (present && best && misses_a_host(*best, members, fleet)) best = nullptr;
  const bool is_best_worse =
      best && (is_worse(customer, *best, members, fleet) || misses_a_host(*best, members, fleet));
  const bool is_no_better =
      best == nullptr || (is_sound && is_best_worse) || (is_good && risk(best) >= risk(present));
  const Node* chosen = present && is_no_better ? present : best;
  if (latest && (!chosen || (chosen != present && is_best_worse))) {
    const Node* drained = drained_standby(customer, members, fleet);
    if (drained && (!chosen || !(is_worse(customer, *drained, members, fleet) ||
                                 misses_a_host(*drained, members, fleet))))
      chosen = drained;
  }
  return chosen ? std::optional(chosen->process()) : std::nullopt;
}

Result<> check_drain_of_standby(const Customer& customer, const Members& members, const Fleet& fleet) {
  const std::optional<Process> standby = choose_standby(customer, members, fleet);
  if (!standby || !fleet.draining(*standby)) return Ok{};
  // A node that has just started tests its paths first, which holds a drain up and does not block it.
  const Vacancy vacancy = vacancy_of_standby(members);
  for (const auto& [name, node] : fleet.nodes()) {
    if (!node.paths.has_passed_for(customer.config()) && check_fit(customer, vacancy, node, fleet) &&
        !is_worse(customer, node, members, fleet))
      return Ok{};
  }
  // So does one that misses a host, until there has been time to move that.
  const Node* best = best_standby(customer, members, fleet);
  if (best && misses_a_host(*best, members, fleet) &&
      cut_off_for(best->process(), members, fleet) < kStrandedAfter)
    return Ok{};
  return fail("no other I/O node can be its standby");
}

Duration cut_off_for(const Process& standby, const Members& members, const Fleet& fleet) {
  Duration longest = fleet.silence_between(standby, members.gate);
  members.for_each_host(
      [&](const Process& host) { longest = std::max(longest, fleet.silence_between(standby, host)); });
  return longest;
}

const Process* lasting_standby(const Customer& customer, const Fleet& fleet) {
  const Members& running = *customer.running();
  if (!running.standby) return nullptr;
  const Node* present = fleet.running(*running.standby);
  if (present && present->in_service() && !fleet.cut(running.gate, present->process()) &&
      !present->paths.lost_switch_of(customer.config()) && hosts_missed(*present, running, fleet) < 2)
    return &*running.standby;
  const Node* best = best_standby(customer, running, fleet);
  return best ? &best->process() : nullptr;
}

bool turns_a_standby_down(const Customer& customer, const Members& members, const Fleet& fleet) {
  return std::ranges::any_of(fleet.nodes(), [&](const auto& entry) {
    const Node& node = entry.second;
    return node.in_service() && node.process() != members.gate &&
           node.paths.lost_switch_of(customer.config()) && !node.paths.lost.has_one_for_all_customers();
  });
}

bool could_have_standby(const Customer& customer, const Members& members, const Fleet& fleet) {
  return best_standby(customer, members, fleet) != nullptr;
}

bool needs_new_standby(const Customer& customer, const Fleet& fleet) {
  const Members& running = *customer.running();
  const std::optional<Process> chosen = choose_standby(customer, running, fleet);
  // One that takes no orders can still take over in the term that it has, which is better than none.
  const bool will_do = !chosen && running.standby && fleet.is_out_of_reach(*running.standby) &&
                       !fleet.draining(*running.standby);
  return (chosen != running.standby && !will_do) || has_begun_failover(customer);
}

}  // namespace perch::controller
