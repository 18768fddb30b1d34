#include "controller/planning/rehearsal.h"

#include "controller/planning/moves.h"
#include "controller/planning/packing.h"

namespace perch::controller {
namespace {

using Obstacles = std::map<SeatOf, std::string>;

// Prices are in bytes copied. Even a small customer is not moved for nothing, and a shadow goes before an
// owner, whose frames would be held for a moment. A shared rack is the last resort.
constexpr int64_t kPricePerMove = 1 << 20;
constexpr int64_t kOwnerPriceFactor = 2;
constexpr int64_t kPricePerRackRisk = int64_t{1} << 32;

// The seat that the customer waits for, if any.
std::optional<Vacancy> empty_seat(const Customer& customer, const Fleet& fleet) {
  if (customer.deleted || customer.obstacle.empty() || !customer.held_back.empty()) return std::nullopt;
  if (!customer.latest()) return Vacancy{};
  if (!may_move(customer, fleet) || sound_shadow(customer, fleet) || !customer.moves.empty())
    return std::nullopt;
  Vacancy vacancy = vacancy_for(customer, Seat::shadow, fleet);
  if (const Process* lost = customer.standing_shadow()) std::erase(vacancy.excluded, lost->node);
  return vacancy;
}

// The site as a PackingProblem, and the way back from its steps to errands.
class Inventory {
 public:
  // For the seats on marked nodes, or else for the empty seat of `waiting`.
  explicit Inventory(const Cell& cell, const Customer* waiting = nullptr)
      : fleet_(cell.fleet), waiting_(waiting) {
    for (const auto& [name, node] : fleet_.nodes()) {
      if (node.record.role != Role::host || !node.in_service() || node.full) continue;
      hosts_.push_back(&node);
      problem_.free_bytes.push_back(capacity(node) - node.usage.memory + node.usage.leaving);
    }
    for (const auto& [id, customer] : cell.customers) {
      if (!customer.deleted && may_move(customer, fleet_)) add_copies_of(customer);
    }
    if (waiting) add_leaving({waiting, empty_seat(*waiting, fleet_)->seat});
    problem_.surcharge = [this](size_t copy, size_t host) { return surcharge(seats_[copy], *hosts_[host]); };
  }

  [[nodiscard]] bool could_help(const Obstacles& obstacles) const {
    return std::ranges::any_of(seats_, [&](const Held& held) { return obstacles.contains(held.id()); });
  }

  [[nodiscard]] std::vector<std::pair<SeatOf, Errand>> errands() const {
    std::vector<std::pair<SeatOf, Errand>> errands;
    for (const auto& [copy, host] : pack(problem_).value_or(std::vector<PackingStep>())) {
      const Held& held = seats_[copy];
      if (held.customer == waiting_) continue;
      errands.emplace_back(held.id(), Errand{.from = held.host(), .to = hosts_[host]->process()});
    }
    return errands;
  }

 private:
  struct Held {
    const Customer* customer = nullptr;
    Seat seat{};

    [[nodiscard]] SeatOf id() const { return {customer->id, seat}; }
    [[nodiscard]] const Process& host() const { return *customer->seated(seat); }
  };

  void add_copies_of(const Customer& customer) {
    const size_t first = seats_.size();
    for (const Seat seat : {Seat::owner, Seat::shadow}) {
      if (!customer.seated(seat) || customer.move(seat)) continue;
      const Held held{&customer, seat};
      if (!fleet_.draining(held.host())) {
        add_resident(held);
      } else if (!waiting_) {
        add_leaving(held);
      }
    }
    if (seats_.size() != first + 2) return;
    problem_.copies[first].twin = first + 1;
    problem_.copies[first + 1].twin = first;
  }

  // One that no host could take even with room stays an obstacle, and need not hold up the others.
  void add_leaving(const Held& held) {
    if (std::ranges::none_of(hosts_, [&](const Node* host) { return surcharge(held, *host).has_value(); }))
      return;
    seats_.push_back(held);
    problem_.copies.push_back({.bytes = held.customer->footprint()});
  }

  void add_resident(const Held& held) {
    const Customer& customer = *held.customer;
    const auto host = std::ranges::find(hosts_, fleet_.running(held.host()));
    const bool is_owner = held.seat == Seat::owner;
    const bool pinned = is_owner && held.host().node == customer.config().preferred_host;
    if (host == hosts_.end() || pinned || !customer.moves.empty() || !has_shadow_in_step(customer, fleet_))
      return;
    seats_.push_back(held);
    const int64_t bytes = customer.footprint();
    problem_.copies.push_back({.bytes = bytes,
                               .host = static_cast<size_t>(host - hosts_.begin()),
                               .price = (bytes + kPricePerMove) * (is_owner ? kOwnerPriceFactor : 1)});
  }

  // A customer that only makes room is left no worse off.
  [[nodiscard]] std::optional<int64_t> surcharge(const Held& held, const Node& host) const {
    const bool is_waiting = held.customer == waiting_;
    Vacancy vacancy =
        is_waiting ? *empty_seat(*waiting_, fleet_) : vacancy_for(*held.customer, held.seat, fleet_);
    vacancy.may_overcommit = true;
    if (!check_fit(*held.customer, vacancy, host, fleet_)) return std::nullopt;
    const int before = rack_risk(vacancy.company, fleet_);
    vacancy.company[held.seat] = &host.process();
    const int added = std::max(rack_risk(vacancy.company, fleet_) - before, 0);
    if (added > 0 && !is_waiting && !fleet_.draining(held.host())) return std::nullopt;
    return added * kPricePerRackRisk;
  }

  const Fleet& fleet_;
  const Customer* waiting_;
  std::vector<const Node*> hosts_;
  std::vector<Held> seats_;  // of the problem's copies
  PackingProblem problem_;
};

}  // namespace

Forecast rehearse_drains(Cell& cell) {
  Forecast forecast = dry_run_planner(cell);
  if (forecast.obstacles.empty()) return forecast;
  if (const Inventory inventory(cell); inventory.could_help(forecast.obstacles))
    forecast.errands = inventory.errands();
  // A packing starts from where the copies are now, so a swap that the planner would make is off.
  for (const auto& [seat, errand] : forecast.errands) {
    for (const Seat each : {Seat::owner, Seat::shadow}) forecast.targets.erase({seat.first, each});
  }
  for (const auto& [seat, errand] : forecast.errands) {
    forecast.obstacles.erase(seat);
    forecast.targets[seat] = errand.to;
    if (!cell.fleet.draining(errand.from)) ++forecast.moved_aside;
  }
  return forecast;
}

bool waits_for_room(const Customer& customer, const Fleet& fleet) {
  std::optional<Vacancy> vacancy = empty_seat(customer, fleet);
  if (!vacancy || choose(customer, *vacancy, fleet)) return false;
  vacancy->may_overcommit = true;
  return static_cast<bool>(choose(customer, *vacancy, fleet));
}

Forecast rehearse_room_for(const Customer& customer, const Cell& cell) {
  Forecast forecast{.errands = Inventory(cell, &customer).errands()};
  forecast.moved_aside = forecast.errands.size();
  return forecast;
}

}  // namespace perch::controller
