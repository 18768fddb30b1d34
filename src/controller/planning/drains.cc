#include "controller/planning/drains.h"

#include "controller/planning/moves.h"
#include "controller/planning/placement.h"
#include "controller/planning/relief.h"
#include "controller/planning/repair.h"
#include "controller/planning/standby.h"
#include "controller/site/better_paths.h"
#include "ownership/solo.h"

namespace perch::controller {
namespace {

// They are still tried, in case the fault is mended.
std::optional<std::string> obstacle_to_moves(const Customer& customer) {
  for (const auto& [seat, move] : customer.moves) {
    if (move.is_overdue && move.phase == Phase::copying)
      return fmt::format("its copy to {} is too slow, though it goes on", move.to.node);
  }
  std::optional<std::string> obstacle;
  for (const auto& [seat, move] : customer.moves) {
    obstacle = customer.failed_targets.obstacle(move.to.node);
    if (!obstacle) break;
  }
  return obstacle;
}

// Nothing can be moved without orders to the gate or the owner.
std::optional<std::string> obstacle_to_orders(const Customer& customer, const Fleet& fleet, Time now) {
  const Process* member = member_beyond_relief(customer, fleet, now);
  return member ? std::optional(member->node + " does not reach the controllers") : std::nullopt;
}

std::optional<std::string> wait_for_path(const Customer& customer, const Node& drained, const Cell& cell) {
  const Move* move = customer.move(Seat::gate);
  if (!move || move->from != drained.name() || move->phase == Phase::handover || !customer.running())
    return std::nullopt;
  const Node* target = cell.fleet.running(move->to);
  const auto doubted = target ? doubted_switch(cell, customer, *target) : std::nullopt;
  if (!doubted) return std::nullopt;
  return fmt::format("it waits, as {} may be losing packets to switch {}", target->name(), *doubted);
}

bool waits_its_turn(const Customer& customer) {
  return !customer.moves.empty() &&
         std::ranges::all_of(customer.moves, [](auto& entry) { return entry.second.phase == Phase::queued; });
}

// A copy diverges only when its owner next sends something. So in a site where copies do, one that is in step
// must stay so for a while before a drain rests on it.
bool has_shadow_on_trial(const Customer& customer, const Cell& cell) {
  constexpr Duration kTrial = 5s;
  return cell.now() < cell.diverged_at + Divergences::kRemembered &&
         cell.now() < customer.link(*customer.standing_shadow())->progress_at + kTrial;
}

using State = DrainProgress::State;

// For so long a node that has stopped on SIGTERM still counts as drained, and not as missing.
constexpr Duration kRestartTakes = 10s;

// The customer is about to get a standby, or has one that has yet to report.
bool awaits_standby(const Customer& customer, const Fleet& fleet) {
  const std::optional<Process>& standby = customer.running()->standby;
  if (needs_new_standby(customer, fleet)) return true;
  if (!standby || !fleet.up(*standby)) return false;
  const proto::GateReport* report = customer.gate_report(*standby);
  return !report || Epoch{report->term_epoch()} < customer.running()->epoch;
}

// It has been cut off for longer than it takes to replace any member, and nothing is under way that could
// change that.
bool has_no_sound_standby(const Customer& customer, const Fleet& fleet) {
  const Members& running = *customer.running();
  return customer.moves.empty() && !needs_new_standby(customer, fleet) &&
         cut_off_for(*running.standby, running, fleet) >= kStrandedAfter;
}

// The drained node reaches a switch that the customer's new gate has lost, and not only on its own word.
bool has_lost_a_path(const Node& drained, const Customer& customer, const Fleet& fleet) {
  const Node* gate = customer.running() ? fleet.running(customer.running()->gate) : nullptr;
  return drained.record.role == Role::io && drained.up && drained.paths.has_passed_for(customer.config()) &&
         gate && gate->paths.lost_switch_of(customer.config()) &&
         gate->paths.lost.has_one_for_all_customers();
}

// What a customer that has no other obstacle waits for, if that has taken too long.
std::optional<std::string> overdue_wait(const Customer& customer, const Fleet& fleet, Duration waited) {
  if (waited < 1min + (customer.footprint() >> 20) * 1s) return std::nullopt;
  if (!is_served(customer, fleet)) return "it is not being served";
  if (customer.pending()) return "its next term does not start";
  if (awaits_standby(customer, fleet)) return "it waits for a standby";
  if (has_shadow_in_step(customer, fleet)) return std::nullopt;
  return fmt::format("it has no shadow that keeps up with {}", customer.serving()->node);
}

// The drained host had kept the customer's copies on two machines. Where they go is the planner's matter, and
// a patch, which brings the host back, asks only for the protection that the rest of the site allows.
bool leaves_on_one_machine(const Node& drained, const Company& hosts, const Fleet& fleet) {
  return drained.mark() == DrainMark::keep_protection && drained.record.role == Role::host &&
         drained.machine != 0 && !drained.is_solo() && !fleet.gone(drained.process()) &&
         share_a_machine(hosts.owner, hosts.shadow, fleet) &&
         fleet.running(*hosts.owner)->machine != drained.machine;
}

// The mark by which a host's drain takes customers back, or none if it takes nobody back.
DrainMark terms_of(const Node& node) {
  const bool takes_back =
      node.record.role == Role::host && node.up && node.mark() != DrainMark::allow_unprotected;
  return takes_back ? node.mark() : DrainMark::none;
}

constexpr const char* kOnOneMachine = "only one machine is left for its owner and its shadow";

Company hosts_of(const Customer& customer) {
  return {.owner = customer.serving(), .shadow = customer.standing_shadow()};
}

Company hosts_after(const Forecast& forecast, const Customer& customer) {
  Company hosts = hosts_of(customer);
  for (const Seat seat : {Seat::owner, Seat::shadow}) {
    if (const auto target = forecast.targets.find({customer.id, seat}); target != forecast.targets.end())
      hosts[seat] = &target->second;
  }
  return hosts;
}

constexpr const char* kDoesNotReport = "the node does not report, so what it holds is not known";

bool has_stopped_reporting(const Node& node, const Cell& cell) {
  return !cell.fleet.gone(node.process()) && cell.fleet.unheard_for(node.process(), cell.now()) >= kHostLost;
}

// The customers that have left the node, each with a switch that has not followed. The node may be relaying
// their frames, or may have taken them for flooded copies and stopped.
std::map<CustomerId, Ipv4Address> misdirected_to(const Node& node, const Cell& cell) {
  if (node.record.role != Role::io || cell.fleet.gone(node.process())) return {};
  std::map<CustomerId, Ipv4Address> found = cell.bypasses.toward(node);
  std::erase_if(found, [&](const auto& entry) {
    const Process* gate = cell.customers.at(entry.first).seated(Seat::gate);
    return gate != nullptr && gate->node == node.name();
  });
  for (const CustomerId id : node.customers) {
    const proto::GateReport* report = cell.customers.at(id).gate_report(node.process());
    if (report != nullptr && report->unheeding_switch() != 0) found[id] = {report->unheeding_switch()};
  }
  return found;
}

std::string blame_switch(Ipv4Address address) {
  return fmt::format("switch {} still sends its packets to this node", address);
}

DrainProgress outcome_for(const Node& node, const Forecast& forecast, const Cell& cell, bool was_left_empty) {
  DrainProgress outcome{.total = node.customers.size(),
                        .remaining = node.customers.size(),
                        .moved_aside = forecast.moved_aside};
  for (const CustomerId id : node.customers) {
    const Customer& customer = cell.customers.at(id);
    const auto first = forecast.obstacles.lower_bound({id, Seat{}});
    if (first != forecast.obstacles.end() && first->first.first == id) {
      outcome.blocked.push_back({customer.name(), first->second});
    } else if (leaves_on_one_machine(node, hosts_after(forecast, customer), cell.fleet)) {
      outcome.blocked.push_back({customer.name(), kOnOneMachine});
    }
  }
  for (const auto& [id, its_switch] : misdirected_to(node, cell))
    outcome.blocked.push_back({cell.customers.at(id).name(), blame_switch(its_switch)});
  if (outcome.blocked.empty() && !was_left_empty && has_stopped_reporting(node, cell))
    outcome.blocked.push_back({"", kDoesNotReport});
  if (!outcome.blocked.empty()) outcome.state = State::blocked;
  return outcome;
}

std::string describe(const std::vector<LostSessions>& losses) {
  if (losses.empty()) return "";
  return fmt::format(", but {} lost sessions{}", losses.front().customer,
                     losses.size() > 1 ? fmt::format(", as did {} other customers", losses.size() - 1) : "");
}

}  // namespace

Drains::Drains(Cell& cell, Errands& errands, const Stored& stored) : cell_(cell), errands_(errands) {
  for (const auto& [node, record] : stored.drains) {
    Drain& drain = drains_[node] = {record.had_shadow, SessionWatch(record.sessions),
                                    record.had_shadow.size(), record.had_standby};
    drain.emptied = record.emptied;
    drain.had_shadow = record.had_standby;  // of those that are through; see record_of()
    for (const auto& [id, had_shadow] : record.had_shadow)
      had_shadow ? void(drain.had_shadow.insert(id)) : void(drain.had_shadow.erase(id));
  }
}

void Drains::mark(Node& node, DrainMark mark) {
  if (mark != DrainMark::none) node.wave = Wave::none;
  if (node.record.drain == mark) return;
  node.record.drain = mark;
  cell_.save(node);
  on_marked(node);
}

void Drains::note_leaving(Node& node) {
  if (!std::exchange(node.leaving, true)) on_marked(node);
}

void Drains::on_marked(const Node& node) {
  cell_.log({.kind = node.draining() ? "drain" : "undrain",
             .message = node.name() + (node.leaving ? ", which is stopping" : "")});
  // Customers that were heading for it must turn back, and those that had nowhere to go may now have.
  for (const auto& [id, customer] : cell_.customers) {
    if (node.customers.contains(id) || !customer.obstacle.empty()) cell_.to_plan.insert(id);
  }
  for (const CustomerId id : node.customers) {
    Customer& customer = cell_.customers.at(id);
    customer.obstacle.clear();
    customer.failed_targets = {};
    customer.had_slow_copy = false;
  }
  errands_.start_over();
  tick();
}

// A link can fail after its trial.
bool Drains::has_stranded_standby(const Node& node, const Customer& customer) const {
  const auto drain = drains_.find(node.name());
  const Members* running = customer.running();
  return drain != drains_.end() && drain->second.had_standby.contains(customer.id) &&
         node.mark() != DrainMark::allow_unprotected && running && running->standby &&
         cell_.fleet.up(*running->standby) && !is_standby_in_touch(*running, cell_.fleet);
}

// The node that took a drained I/O node's place can fail, even after the customer was through. The drained
// one is then not safe to switch off until there is another standby.
std::set<CustomerId> Drains::bereft_of_standby(const Node& node) const {
  const Fleet& fleet = cell_.fleet;
  // One that stops on SIGTERM counts as drained, but not by anybody who has allowed for this drain.
  int unmarked = 0;
  bool is_any_missing = false;
  for (const auto& [name, other] : fleet.nodes()) {
    if (other.record.role != Role::io || other.record.drain != DrainMark::none) continue;
    ++unmarked;
    is_any_missing |= other.leaving || !fleet.up(other.process());
  }
  const auto drain = drains_.find(node.name());
  if (node.record.role != Role::io || !node.up || node.mark() == DrainMark::allow_unprotected ||
      drain == drains_.end() || unmarked < 2)
    return {};
  std::set<CustomerId> bereft;
  for (const CustomerId id : is_any_missing ? drain->second.had_standby : drain->second.bereft) {
    const Customer* customer = cell_.find(id);
    const Members* running = customer && !customer->keeps_crashing() ? customer->running() : nullptr;
    if (!running || turns_a_standby_down(*customer, *running, fleet)) continue;
    if (!running->standby || !fleet.up(*running->standby) ||
        (drain->second.bereft.contains(id) && awaits_standby(*customer, fleet)))
      bereft.insert(id);
  }
  return bereft;
}

// The same for a host. Such a customer is to be seen through again. So is one that may have been let through
// on easier terms: under another mark, or while the host was stopping or away.
void Drains::recall_bereft_of_shadow(Drain& drain, const Node& node) {
  const Fleet& fleet = cell_.fleet;
  const bool has_new_terms = std::exchange(drain.judged_by, terms_of(node)) != terms_of(node);
  if (terms_of(node) == DrainMark::none) return;
  const bool is_any_missing = std::ranges::any_of(fleet.nodes(), [&](const auto& entry) {
    const Node& other = entry.second;
    return other.record.role == Role::host && !other.is_solo() && other.record.drain == DrainMark::none &&
           (other.leaving || !fleet.up(other.process()));
  });
  if (!is_any_missing && !has_new_terms) return;
  for (const CustomerId id : drain.had_shadow) {
    const Customer* customer = cell_.find(id);
    const Members* running = customer ? customer->running() : nullptr;
    if (!running) continue;
    if (!(running->shadow && fleet.up(*running->shadow) && fleet.up(running->owner)) ||
        leaves_on_one_machine(node, hosts_of(*customer), fleet))
      drain.customers[id] = true;
  }
}

bool Drains::is_through(const Node& node, CustomerId id, bool was_protected) const {
  const Customer* customer = cell_.find(id);
  if (!customer) return true;
  if (node.customers.contains(id)) return false;
  if (customer->keeps_crashing()) return true;
  if (!is_served(*customer, cell_.fleet)) return false;
  if (customer->pending() || awaits_standby(*customer, cell_.fleet)) return false;
  if (has_stranded_standby(node, *customer) || has_lost_a_path(node, *customer, cell_.fleet)) return false;
  if (was_protected && leaves_on_one_machine(node, hosts_of(*customer), cell_.fleet)) return false;
  return (has_shadow_in_step(*customer, cell_.fleet) && !has_shadow_on_trial(*customer, cell_)) ||
         (!customer->move(Seat::shadow) && (!was_protected || node.mark() == DrainMark::allow_unprotected));
}

// A node that has been given nothing since it was empty need not say so again, as it cannot once it is off.
bool Drains::was_left_empty(const Node& node) const {
  const auto drain = drains_.find(node.name());
  return drain != drains_.end() && drain->second.emptied == node.process().incarnation &&
         !node.record.is_outdated && node.customers.empty() && node.strays.empty();
}

void Drains::tick() {
  // A process that is stopping, and was only out of hearing, asks again.
  for (auto& [name, node] : cell_.fleet.nodes()) {
    if (!node.leaving || node.up || cell_.fleet.unheard_for(node.process(), cell_.now()) < kRestartTakes)
      continue;
    node.leaving = false;
    if (!node.draining()) return on_marked(node);
  }
  std::erase_if(drains_, [this](const auto& entry) {
    const Node* node = cell_.fleet.find(entry.first);
    const bool has_ended = !node || !node->draining();
    if (has_ended) cell_.ledger.erase(keys::drain(entry.first));
    return has_ended;
  });
  for (const auto& entry : cell_.fleet.nodes()) {
    const Node& node = entry.second;
    if (!node.draining()) continue;
    Drain& drain = drains_[node.name()];
    const size_t total_before = drain.total;
    const size_t watched_before = drain.sessions.before().size();
    const bool had_customers = !drain.customers.empty();
    for (const CustomerId id : node.customers) {
      if (drain.customers.contains(id)) continue;
      const Customer& customer = cell_.customers.at(id);
      drain.customers[id] = customer.running() && customer.running()->shadow;
      if (drain.customers[id]) drain.had_shadow.insert(id);
      if (has_ready_standby(customer, cell_.fleet)) drain.had_standby.insert(id);
      drain.sessions.add(customer);
      ++drain.total;
    }
    recall_bereft_of_shadow(drain, node);
    // A new leader does not know a host's machine until it has heard it. In some sites no host says.
    const bool is_unheard = node.record.role == Role::host && node.machine == 0 && !node.up &&
                            !cell_.fleet.gone(node.process()) && !cell_.fleet.has_all_hosts_on(0);
    std::erase_if(drain.customers,
                  [&](const auto& each) { return !is_unheard && is_through(node, each.first, each.second); });
    drain.bereft = bereft_of_standby(node);
    note_waits(drain, node);
    const bool emptied = drain.customers.empty() && progress_of_moves(node).state == State::done;
    drain.sessions.tick(cell_, emptied);
    const Incarnation emptied_before = drain.emptied;
    drain.emptied = emptied || was_left_empty(node) ? node.process().incarnation : Incarnation{};
    // Not for each customer that is through: a new leader sees that for itself.
    if (drain.emptied != emptied_before || drain.total != total_before ||
        drain.sessions.before().size() != watched_before || (had_customers && drain.customers.empty()))
      cell_.ledger.put(keys::drain(node.name()), record_of(drain, node));
    const bool done = emptied && !drain.sessions.is_waiting(cell_);
    if (done && !drain.announced)
      cell_.log({.kind = "drained", .message = node.name() + describe(drain.sessions.losses(cell_))});
    drain.announced = done;
  }
}

void Drains::review_hints(bool is_patching) {
  if (!std::ranges::all_of(drains_, [](const auto& entry) { return entry.second.announced; })) return;
  for (auto& [name, node] : cell_.fleet.nodes()) {
    node.favoured &= is_patching;
    if (node.wave != Wave::none) node.wave = is_patching ? Wave::preparing : Wave::none;
  }
}

// A customer that is through is taken back for want of a standby by an I/O node's drain, and for want of a
// shadow by a host's.
DrainRecord Drains::record_of(const Drain& drain, const Node& node) {
  DrainRecord record{drain.customers, drain.sessions.before(), drain.had_standby, drain.emptied};
  if (node.record.role != Role::host) return record;
  std::erase_if(record.had_standby, [&](CustomerId id) { return !drain.customers.contains(id); });
  for (const CustomerId id : drain.had_shadow) {
    if (!drain.customers.contains(id)) record.had_standby.insert(id);
  }
  return record;
}

void Drains::note_waits(Drain& drain, const Node& node) {
  const Time now = cell_.fleet.listening_time(cell_.now());
  std::erase_if(drain.waits_since, [&](const auto& each) { return !drain.customers.contains(each.first); });
  for (const auto& [id, was_protected] : drain.customers) {
    Time& since = drain.waits_since.try_emplace(id, now).first->second;
    if (node.customers.contains(id) && cell_.moving.contains(id)) since = now;
  }
}

Duration Drains::waited(const Node& node, CustomerId id) const {
  const auto drain = drains_.find(node.name());
  if (drain == drains_.end() || !drain->second.waits_since.contains(id)) return 0s;
  return cell_.fleet.listening_time(cell_.now()) - drain->second.waits_since.at(id);
}

DrainProgress Drains::progress(const Node& node) const {
  DrainProgress progress = progress_of_moves(node);
  const auto found = drains_.find(node.name());
  if (found == drains_.end()) return progress;
  progress.lost_sessions = found->second.sessions.losses(cell_);
  for (const CustomerId id : node.customers) {
    const Customer& customer = cell_.customers.at(id);
    if (awaits_mac_moves(customer, cell_.fleet, cell_.now()) && customer.running()->gate == node.process())
      progress.blocked.push_back(
          {customer.name(), "it waits, as its MAC address has moved four times in 180 s"});
    if (auto wait = wait_for_path(customer, node, cell_))
      progress.blocked.push_back({customer.name(), *std::move(wait)});
  }
  const bool awaits_tick = terms_of(node) != DrainMark::none && terms_of(node) != found->second.judged_by;
  if (progress.state == State::done && (awaits_tick || found->second.sessions.is_waiting(cell_)))
    progress.state = State::draining;
  if (const Node* late = progress.state == State::done ? late_successor(found->second, node) : nullptr) {
    progress.state = State::draining;
    progress.blocked.push_back({"", "there is no fresh report from " + late->name()});
  }
  return progress;
}

// A node that has a former customer of `drained`, and whose reports are too old to show that it is protected.
const Node* Drains::late_successor(const Drain& drain, const Node& drained) const {
  if (!drained.up || drained.mark() == DrainMark::allow_unprotected) return nullptr;
  for (const auto& [name, node] : std::as_const(cell_.fleet).nodes()) {
    if (!node.up || node.has_fresh_report(cell_.now())) continue;
    if (std::ranges::any_of(node.customers, [&](CustomerId id) { return drain.had_shadow.contains(id); }))
      return &node;
  }
  return nullptr;
}

DrainProgress Drains::progress_of_moves(const Node& node) const {
  std::set<CustomerId> of_solos;
  for (const auto& [name, solo] : cell_.fleet.nodes()) {
    if (solo.is_solo() && ownership::host_of(name) == node.name())
      of_solos.insert(solo.customers.begin(), solo.customers.end());
  }
  std::set<CustomerId> remaining = node.customers;
  remaining.insert(of_solos.begin(), of_solos.end());
  DrainProgress progress;
  if (const auto found = drains_.find(node.name()); found != drains_.end()) {
    progress.total = found->second.total;
    for (const auto& [id, was_protected] : found->second.customers) {
      if (!is_through(node, id, was_protected)) remaining.insert(id);
    }
  }
  const std::set<CustomerId> bereft = bereft_of_standby(node);
  remaining.insert(bereft.begin(), bereft.end());
  const std::map<CustomerId, Ipv4Address> misdirected = misdirected_to(node, cell_);
  for (const auto& [id, its_switch] : misdirected) remaining.insert(id);
  std::vector<DrainProgress::Blocker> in_line;
  bool is_any_copy_held_up = false;
  for (const CustomerId id : remaining) {
    const Customer& customer = cell_.customers.at(id);
    const Link* link = customer.link(node.process());
    if (misdirected.contains(id)) {
      progress.blocked.push_back({customer.name(), blame_switch(misdirected.at(id))});
    } else if (customer.moves.empty() && !customer.obstacle.empty() && !(link && link->released)) {
      progress.blocked.push_back({customer.name(), customer.obstacle});
    } else if (customer.moves.empty() && has_lost_a_path(node, customer, cell_.fleet)) {
      progress.blocked.push_back(
          {customer.name(), fmt::format("its gate {} has lost a switch that this node reaches",
                                        customer.running()->gate.node)});
    } else if (auto obstacle = obstacle_to_moves(customer)) {
      progress.blocked.push_back({customer.name(), *std::move(obstacle)});
      is_any_copy_held_up = true;
    } else if (auto unreached = obstacle_to_orders(customer, cell_.fleet, cell_.now())) {
      progress.blocked.push_back({customer.name(), *std::move(unreached)});
    } else if (auto wait = overdue_wait(customer, cell_.fleet, waited(node, id))) {
      progress.blocked.push_back({customer.name(), *std::move(wait)});
    } else if (waits_its_turn(customer)) {
      in_line.push_back({customer.name(), "its copy waits behind others that do not end"});
    } else if (bereft.contains(id) && !could_have_standby(customer, *customer.running(), cell_.fleet)) {
      progress.blocked.push_back(
          {customer.name(), "it has lost its standby, and no other I/O node can be that"});
    } else if (has_stranded_standby(node, customer) && has_no_sound_standby(customer, cell_.fleet)) {
      progress.blocked.push_back(
          {customer.name(),
           fmt::format("its standby {} does not reach the rest of its term, and no other does better",
                       customer.running()->standby->node)});
    } else if (customer.moves.empty() && !customer.pending() &&
               leaves_on_one_machine(node, hosts_of(customer), cell_.fleet)) {
      progress.blocked.push_back({customer.name(), kOnOneMachine});
    } else if ((link || of_solos.contains(id)) && customer.moves.empty() && !customer.pending() &&
               !customer.in_any_term(node.process()) && has_stopped_reporting(node, cell_)) {
      progress.blocked.push_back({customer.name(), kDoesNotReport});
    }
  }
  if (is_any_copy_held_up && progress.blocked.size() + in_line.size() == remaining.size())
    std::ranges::move(in_line, std::back_inserter(progress.blocked));
  progress.remaining = remaining.size();
  progress.total = std::max(progress.total, progress.remaining);

  const bool gone = cell_.fleet.gone(node.process());
  if (!remaining.empty()) {
    if (progress.blocked.size() == remaining.size()) progress.state = State::blocked;
  } else if (gone || (node.up && node.strays.empty()) || was_left_empty(node)) {
    progress.state = State::done;
  } else if (has_stopped_reporting(node, cell_)) {
    progress.state = State::blocked;
    progress.blocked.push_back({"", kDoesNotReport});
  }
  return progress;
}

// Those that have left a host under an earlier drain are in no forecast, but can block this one.
void Drains::add_former_customers(DrainProgress& outcome, const Node& node) const {
  const auto drain = drains_.find(node.name());
  if (drain == drains_.end() || terms_of(node) != DrainMark::keep_protection) return;
  for (const CustomerId id : drain->second.had_shadow) {
    const Customer* customer = cell_.find(id);
    const bool is_judged = drain->second.customers.contains(id) || drain->second.judged_by != terms_of(node);
    if (!is_judged || !customer || node.customers.contains(id) || !customer->running() ||
        !customer->moves.empty() || customer->pending() || customer->keeps_crashing())
      continue;
    const bool lacks_shadow = !customer->running()->shadow && !customer->obstacle.empty();
    if (!lacks_shadow && !leaves_on_one_machine(node, hosts_of(*customer), cell_.fleet)) continue;
    outcome.blocked.push_back({customer->name(), lacks_shadow ? customer->obstacle : kOnOneMachine});
    outcome.state = State::blocked;
    ++outcome.total;
    ++outcome.remaining;
  }
}

DryRun Drains::rehearse(const std::vector<Node*>& nodes, DrainMark mark) {
  std::map<Node*, DrainMark> real_marks;
  for (Node* node : nodes) real_marks.emplace(node, std::exchange(node->record.drain, mark));
  const Forecast forecast = rehearse_drains(cell_);
  std::vector<DrainProgress> outcomes;
  for (const Node* node : nodes) {
    outcomes.push_back(outcome_for(*node, forecast, cell_, was_left_empty(*node)));
    add_former_customers(outcomes.back(), *node);
  }
  for (const auto& [node, real] : real_marks) node->record.drain = real;
  return {std::move(outcomes), forecast.shortages};
}

size_t holds(const Cell& cell, const Node& node) {
  return node.strays.size() + static_cast<size_t>(std::ranges::count_if(node.customers, [&](CustomerId id) {
           const Link* link = cell.customers.at(id).link(node.process());
           return link && (link->replica || link->gate);
         }));
}

}  // namespace perch::controller
