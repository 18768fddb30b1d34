#include "controller/planning/standby.h"

#include "base/random.h"
#include "controller/planning/balance.h"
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

// Each rack's load is spread over the other nodes, so that its loss overloads none of them, and so that they
// share the work of announcing the circuits.
const Node* best_standby(const Customer& customer, const Members& members, const Fleet& fleet,
                         bool goes_by_load = false) {
  constexpr double kFavouredShare = 1.1;
  const Vacancy vacancy = vacancy_of_standby(members);
  const Node* gate = fleet.running(members.gate);
  const int64_t mean = LoadSpread::of(Seat::gate, fleet).mean;
  std::vector<std::pair<const Node*, int64_t>> fitting;  // with the load that a failover would leave each
  int64_t total = 0;
  for (const auto& [name, node] : fleet.nodes()) {
    if (node.record.role != Role::io || !node.paths.has_passed_for(customer.config())) continue;
    if (fleet.cut(members.gate, node.process()) || !check_fit(customer, vacancy, node, fleet)) continue;
    const int64_t load = gate != nullptr ? load_after_loss(node, *gate, mean) : 0;
    fitting.emplace_back(&node, load);
    total += load + customer.load(Role::io);
  }
  const BorderHosts borders(fleet);
  const auto rank = [&](const std::pair<const Node*, int64_t>& entry) {
    const Node& node = *entry.first;
    const double share = static_cast<double>(entry.second * std::ssize(fitting)) / static_cast<double>(total);
    const bool is_in_group =
        !goes_by_load && gate != nullptr && node.group == gate->group && share <= kGroupShare;
    const bool is_favoured = !goes_by_load && node.favoured && share <= kFavouredShare;
    const auto [fails_with_gate, fails_with_owner] = rack_risk_of(node, members, fleet);
    return std::tuple(hosts_missed(node, members, fleet), is_worse(customer, node, members, fleet),
                      fails_with_gate, would_exceed_capacity(customer, node, gate), fails_with_owner,
                      borders.is_kept_for_a_border(node), !is_in_group, !is_favoured, entry.second,
                      mix(raw(node.process().incarnation) + raw(customer.id)));
  };
  return fitting.empty() ? nullptr : std::ranges::min(fitting, {}, rank).first;
}

// A node that would be as good a standby as `present`, and that a failover would leave with less load.
const Node* lighter_standby(const Customer& customer, const Node& present, const Members& members,
                            const Fleet& fleet) {
  const Node* gate = fleet.running(members.gate);
  if (gate == nullptr) return nullptr;
  for (const bool goes_by_load : {false, true}) {
    const Node* best = best_standby(customer, members, fleet, goes_by_load);
    if (best != nullptr && best != &present && evens_load(customer, present, *best, gate) &&
        rack_risk_of(*best, members, fleet) <= rack_risk_of(present, members, fleet) &&
        !is_worse(customer, *best, members, fleet) && !misses_a_host(*best, members, fleet))
      return best;
  }
  return nullptr;
}

// The standby that a term with these members has unless there is a fault with it.
const Node* incumbent(const Customer& customer, const Members& members, const Fleet& fleet) {
  const auto if_usable = [&](const std::optional<Process>& process) -> const Node* {
    // One that is out of reach could not be sent the term, and the gate would wait for it to be ready.
    if (!process || *process == members.gate || fleet.draining(*process) || fleet.gone(*process) ||
        fleet.is_out_of_reach(*process))
      return nullptr;
    return fleet.running(*process);
  };
  if (const Node* next = if_usable(customer.next_standby); next != nullptr && next->up) return next;
  const Node* present = customer.latest() ? if_usable(customer.latest()->standby) : nullptr;
  const Node* gate =
      present != nullptr && members.gate != customer.latest()->gate ? fleet.running(members.gate) : nullptr;
  if (gate == nullptr) return present;
  // It was chosen for the loss of another gate.
  const bool is_busy = would_exceed_capacity(customer, *present, gate) ||
                       LoadSpread::of(Seat::gate, fleet)
                           .is_excessive(load_after_loss(*present, *gate) + customer.load(Role::io));
  const Node* lighter = is_busy ? lighter_standby(customer, *present, members, fleet) : nullptr;
  return lighter != nullptr ? lighter : present;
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
  const Node* present = incumbent(customer, members, fleet);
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

void review_standby(Customer& customer, const Fleet& fleet) {
  const Members& running = *customer.running();
  const Node* present = running.standby ? fleet.running(*running.standby) : nullptr;
  if (!customer.next_standby && present != nullptr && customer.relieves == present->name() &&
      customer.moves.empty()) {
    if (const Node* lighter = lighter_standby(customer, *present, running, fleet))
      customer.next_standby = lighter->process();
  }
  if (customer.next_standby && choose_standby(customer, running, fleet) != customer.next_standby)
    customer.next_standby.reset();
}

bool has_ideal_standby(const Customer& customer, const Fleet& fleet) {
  const Members& running = *customer.running();
  const Node* standby = running.standby ? fleet.running(*running.standby) : nullptr;
  return standby != nullptr && rack_risk_of(*standby, running, fleet) == std::pair(false, false) &&
         !is_impaired(customer, *standby, running, fleet) && !is_worse(customer, *standby, running, fleet);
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
