#include "controller/planning/dry_run.h"

#include "controller/planning/moves.h"
#include "controller/planning/standby.h"
#include "controller/site/usage.h"

namespace perch::controller {
namespace {

// Enough for a swap of the hosts, and then a term of its own for each seat and for the standby.
constexpr size_t kMostTerms = kSeats.size() + 2;

// The largest first, as the leader plans them.
std::vector<Customer*> customers_of_marked_nodes(Cell& cell) {
  std::set<std::pair<int64_t, CustomerId>> by_size;
  for (const auto& [name, node] : cell.fleet.nodes()) {
    if (!node.draining()) continue;
    for (const CustomerId id : node.customers) by_size.emplace(-cell.customers.at(id).weight(), id);
  }
  std::vector<Customer*> customers;
  for (const auto& [size, id] : by_size) {
    Customer& customer = cell.customers.at(id);
    if (!customer.deleted && customer.record.term) customers.push_back(&customer);
  }
  return customers;
}

// A copy of a customer, which takes the original's place in the nodes' usage for as long as it lives.
class ScratchCustomer {
 public:
  ScratchCustomer(Customer& original, Fleet& fleet) : original_(original), copy_(original), fleet_(fleet) {
    original_.charges.clear();
    copy_.errands.clear();
    if (!copy_.pending()) return;
    start_term(*original.latest());
    recharge(copy_, fleet_);
  }
  ScratchCustomer(const ScratchCustomer&) = delete;
  ScratchCustomer& operator=(const ScratchCustomer&) = delete;
  ~ScratchCustomer() {
    discharge(copy_);
    recharge(original_, fleet_);
  }

  [[nodiscard]] const Customer& copy() const { return copy_; }

  // Returns whether the planner wants another term.
  bool plan(Time now) {
    if (!is_to_move()) return false;
    discharge(copy_);
    copy_.obstacle.clear();
    MoveOutcome outcome = plan_moves(copy_, fleet_, now, Waits::skipped);
    for (auto& [seat, obstacle] : outcome.obstacles) {
      if (const Process* stuck = copy_.seated(seat)) obstacles_[stuck->node] = std::move(obstacle);
    }
    next_ = next_members();
    const Members& running = *copy_.running();
    if (!next_ && running.standby) {
      if (const auto free = check_drain_of_standby(copy_, running, fleet_); !free)
        obstacles_[running.standby->node] = free.error().message;
    }
    recharge(copy_, fleet_);
    return next_.has_value();
  }

  void finish_moves() {
    if (!next_) return;
    start_term(*std::exchange(next_, {}));
    recharge(copy_, fleet_);
  }

  // An obstacle is put down to the seat that its node has now, which a swap may have changed.
  void add_to(Forecast& forecast) const {
    for (const auto& [node, obstacle] : obstacles_) {
      const Node* stuck = fleet_.find(node);
      if (stuck != nullptr && stuck->draining())
        forecast.obstacles[{copy_.id, present_seat(*stuck)}] = obstacle;
    }
    for (const Seat seat : kSeats) {
      if (const Process* last = copy_.seated(seat)) forecast.targets[{copy_.id, seat}] = *last;
    }
  }

 private:
  // A customer whose gate or owner has ended is repaired, which no drain holds up.
  [[nodiscard]] bool is_to_move() const {
    const auto runs = [this](const Process& member) {
      return fleet_.running(member) != nullptr && !fleet_.gone(member);
    };
    bool is_on_marked_node = false;
    for_each_member(*copy_.record.term,
                    [&](const Process& member) { is_on_marked_node |= fleet_.draining(member); });
    for (const auto& [seat, move] : copy_.moves) is_on_marked_node |= fleet_.draining(move.to);
    return is_on_marked_node && copy_.serving() != nullptr && runs(*copy_.serving()) &&
           runs(copy_.running()->gate);
  }

  [[nodiscard]] std::optional<Members> next_members() const {
    Company targets;
    for (const auto& [seat, move] : copy_.moves) targets[seat] = &move.to;
    std::optional<Members> next = members_with(copy_, targets, fleet_);
    if (!next && needs_new_standby(copy_, fleet_)) next = present_members(copy_, fleet_);
    if (!next) return std::nullopt;
    next->standby = choose_standby(copy_, *next, fleet_);
    next->epoch = copy_.latest()->end();
    return next;
  }

  // As if the members had reported the term's start, and the former members that they have let go.
  void start_term(const Members& members) {
    const proto::ReplicaReport* at_owner = copy_.owner_report();
    proto::ReplicaReport report = at_owner != nullptr ? *at_owner : proto::ReplicaReport{};
    report.set_epoch(raw(members.epoch));
    report.set_has_left_term(false);
    copy_.links.clear();
    members.for_each_host([&](const Process& host) {
      report.set_state(host == members.owner ? proto::ReplicaReport::STATE_SERVING
                                             : proto::ReplicaReport::STATE_IN_STEP);
      copy_.links[host.node] = {.process = host, .replica = report};
    });
    std::erase_if(copy_.moves, [&](const auto& entry) {
      const Process* seated = holder(members, entry.first);
      return seated != nullptr && *seated == entry.second.to;
    });
    copy_.next_standby.reset();
    copy_.record.term = Term{.members = members};
    copy_.active = copy_.record.started = members.epoch;
    obstacles_.clear();
  }

  [[nodiscard]] Seat present_seat(const Node& node) const {
    if (node.record.role == Role::io) return Seat::gate;
    const Process* owner = original_.serving();
    return owner != nullptr && owner->node == node.name() ? Seat::owner : Seat::shadow;
  }

  Customer& original_;
  Customer copy_;
  Fleet& fleet_;
  std::optional<Members> next_;
  std::map<std::string, std::string> obstacles_;  // by the node that the customer cannot leave
};

}  // namespace

Forecast dry_run_planner(Cell& cell) {
  Forecast forecast;
  std::deque<ScratchCustomer> customers;
  for (Customer* customer : customers_of_marked_nodes(cell)) {
    // A term that is only starting, as in a handover, holds a drain up for a moment and does not block it.
    if (customer->stuck_since && !customer->obstacle.empty()) {
      forecast.obstacles[{customer->id, Seat::owner}] = customer->obstacle;
    } else {
      customers.emplace_back(*customer, cell.fleet);
    }
  }
  // As in a real drain, all choose their targets before any has freed its old place.
  const Time now = cell.now();
  bool is_moving = true;
  for (size_t terms = 0; is_moving && terms <= kMostTerms; ++terms) {
    is_moving = false;
    for (ScratchCustomer& customer : customers) is_moving |= customer.plan(now);
    for (ScratchCustomer& customer : customers) customer.finish_moves();
  }
  for (const ScratchCustomer& customer : customers) customer.add_to(forecast);
  Headroom headroom(cell.fleet, Headroom::Load::peak);
  headroom.add_all(cell);  // those with a copy have no charges
  for (const ScratchCustomer& customer : customers) headroom.add(customer.copy());
  forecast.shortages = headroom.shortages();
  return forecast;
}

}  // namespace perch::controller
