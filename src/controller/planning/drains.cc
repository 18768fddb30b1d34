#include "controller/planning/drains.h"

#include "controller/planning/moves.h"
#include "controller/planning/repair.h"
#include "controller/site/usage.h"
#include "ownership/solo.h"

namespace perch::controller {
namespace {

using State = DrainProgress::State;

// Gives each seat that is on a marked node a move, as the planner would.
std::optional<std::string> rehearse_moves(Customer& customer, Fleet& fleet, DrainMark mark) {
  if (customer.stuck_since || !customer.serving()) return "it is not being served";
  std::optional<std::string> obstacle;
  discharge(customer);
  for (const Seat seat : kSeats) {
    Vacancy vacancy = vacancy_for(customer, seat);
    const Process* from = vacancy.company[seat];
    if (!from || !fleet.draining(*from) || customer.move(seat)) continue;
    const auto target = choose(customer, vacancy, fleet);
    const Process* shadow = customer.standing_shadow();
    const bool has_other_host =
        seat == Seat::shadow || (seat == Seat::owner && shadow && !fleet.draining(*shadow));
    if (target) {
      customer.moves[seat] = {.to = *target};
    } else if (!obstacle && (mark != DrainMark::allow_unprotected || !has_other_host)) {
      obstacle = target.error().message;
    }
  }
  recharge(customer, fleet);
  return obstacle;
}

}  // namespace

void Drains::mark(Node& node, DrainMark mark) {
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
  for (const CustomerId id : node.customers) cell_.customers.at(id).obstacle.clear();
  tick();
}

bool Drains::is_through(const Node& node, CustomerId id, bool was_protected) const {
  const Customer* customer = cell_.find(id);
  if (!customer) return true;
  if (node.customers.contains(id) || !is_served(*customer, cell_.fleet)) return false;
  return is_protected(*customer, cell_.fleet) ||
         (!customer->move(Seat::shadow) && (!was_protected || node.mark() == DrainMark::allow_unprotected));
}

void Drains::tick() {
  std::erase_if(drains_, [this](const auto& entry) {
    const Node* node = cell_.fleet.find(entry.first);
    return !node || !node->draining();
  });
  for (const auto& entry : cell_.fleet.nodes()) {
    const Node& node = entry.second;
    if (!node.draining()) continue;
    Drain& drain = drains_[node.name()];
    for (const CustomerId id : node.customers) {
      if (drain.customers.contains(id)) continue;
      const Customer& customer = cell_.customers.at(id);
      drain.customers[id] = customer.running() && customer.running()->shadow;
      ++drain.total;
    }
    std::erase_if(drain.customers,
                  [&](const auto& each) { return is_through(node, each.first, each.second); });
    const bool done = drain.customers.empty() && progress(node).state == State::done;
    if (done && !drain.announced) cell_.log({.kind = "drained", .message = node.name()});
    drain.announced = done;
  }
  if (std::ranges::all_of(drains_, [](const auto& entry) { return entry.second.announced; })) {
    for (auto& [name, node] : cell_.fleet.nodes()) node.favoured = false;
  }
}

DrainProgress Drains::progress(const Node& node) const {
  std::set<CustomerId> remaining = node.customers;
  for (const auto& [name, solo] : cell_.fleet.nodes()) {
    if (solo.is_solo() && ownership::host_of(name) == node.name())
      remaining.insert(solo.customers.begin(), solo.customers.end());
  }
  DrainProgress progress;
  if (const auto found = drains_.find(node.name()); found != drains_.end()) {
    progress.total = found->second.total;
    for (const auto& [id, was_protected] : found->second.customers) {
      if (!is_through(node, id, was_protected)) remaining.insert(id);
    }
  }
  for (const CustomerId id : remaining) {
    const Customer& customer = cell_.customers.at(id);
    const Link* link = customer.link(node.process());
    if (customer.moves.empty() && !customer.obstacle.empty() && !(link && link->released)) {
      progress.blocked.push_back({customer.name(), customer.obstacle});
    }
  }
  progress.remaining = remaining.size();
  progress.total = std::max(progress.total, progress.remaining);

  const bool gone = cell_.fleet.gone(node.process());
  if (!remaining.empty()) {
    if (progress.blocked.size() == remaining.size()) progress.state = State::blocked;
  } else if (gone || (node.up && node.strays.empty())) {
    progress.state = State::done;
  } else if (cell_.fleet.unheard_for(node.process(), cell_.now()) >= kHostLost) {
    progress.state = State::blocked;
    progress.blocked.push_back({"", "the node does not report, so what it holds is not known"});
  }
  return progress;
}

std::vector<DrainProgress> Drains::rehearse(const std::vector<Node*>& nodes, DrainMark mark) {
  std::vector<std::pair<Node*, DrainMark>> marks;
  std::vector<std::set<CustomerId>> held;
  std::map<CustomerId, std::map<Seat, Move>> real_moves;
  for (Node* node : nodes) {
    marks.emplace_back(node, std::exchange(node->record.drain, mark));
    held.push_back(node->customers);
    for (const CustomerId id : node->customers) real_moves[id] = cell_.customers.at(id).moves;
  }

  std::map<CustomerId, std::string> obstacles;
  for (const auto& [id, moves] : real_moves) {
    if (auto obstacle = rehearse_moves(cell_.customers.at(id), cell_.fleet, mark)) obstacles[id] = *obstacle;
  }

  for (auto& [id, moves] : real_moves) {
    cell_.customers.at(id).moves = std::move(moves);
    recharge(cell_.customers.at(id), cell_.fleet);
  }
  for (auto it = marks.rbegin(); it != marks.rend(); ++it) it->first->record.drain = it->second;

  std::vector<DrainProgress> outcomes;
  for (const std::set<CustomerId>& ids : held) {
    DrainProgress& outcome =
        outcomes.emplace_back(DrainProgress{.total = ids.size(), .remaining = ids.size()});
    for (const CustomerId id : ids) {
      if (obstacles.contains(id)) outcome.blocked.push_back({cell_.customers.at(id).name(), obstacles[id]});
    }
    if (!outcome.blocked.empty()) outcome.state = State::blocked;
  }
  return outcomes;
}

size_t holds(const Cell& cell, const Node& node) {
  return node.strays.size() + static_cast<size_t>(std::ranges::count_if(node.customers, [&](CustomerId id) {
           const Link* link = cell.customers.at(id).link(node.process());
           return link && (link->replica || link->gate);
         }));
}

}  // namespace perch::controller
