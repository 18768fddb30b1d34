#include "controller/planning/balance.h"

namespace perch::controller {
namespace {

constexpr Duration kReviewInterval = 1s;

// A gate moves without a copy, so it is relieved sooner.
constexpr Duration kGatePatience = 3s;
constexpr Duration kHostPatience = 15s;

// A customer with less than this part of the mean node's load is not worth a move.
constexpr int64_t kNegligiblePart = 200;
constexpr size_t kMostAtOnce = 8;  // from one node

// Three quarters of the difference may change sides, so that the last moves still gain something.
bool narrows(int64_t moved, int64_t difference) { return 4 * moved <= 3 * difference; }

bool is_pinned(const Customer& customer, Seat seat, const Node& node) {
  return node.name() == (seat == Seat::gate ? customer.record.chosen_gate : customer.config().preferred_host);
}

}  // namespace

bool evens_load(const Customer& customer, const Node& from, const Node& to) {
  return narrows(customer.load(), from.usage.load + customer.load() - to.usage.load);
}

void Balance::tick() {
  if (cell_.now() < review_at_) return;
  review_at_ = cell_.now() + kReviewInterval;
  withdraw_requests();
  review(Seat::gate);
  if (hosts_are_copying()) {
    busy_since_.erase(Seat::owner);
  } else {
    review(Seat::owner);
  }
}

// A drain or a lost shadow needs the targets' time more, and changes the loads, so the wait begins anew.
bool Balance::hosts_are_copying() const {
  return std::ranges::any_of(cell_.moving, [this](CustomerId id) {
    const Customer& customer = cell_.customers.at(id);
    return customer.relieves.empty() && (customer.move(Seat::owner) || customer.move(Seat::shadow));
  });
}

// Those that have been met or declined.
void Balance::withdraw_requests() {
  std::erase_if(asked_, [this](CustomerId id) {
    Customer* customer = cell_.find(id);
    if (customer && !customer->moves.empty()) return false;
    if (customer) customer->relieves.clear();
    return true;
  });
}

void Balance::review(Seat seat) {
  const LoadSpread spread = LoadSpread::of(seat, cell_.fleet);
  for (const auto& [name, node] : cell_.fleet.nodes()) {
    if (node.record.role != role_for(seat)) continue;
    if (!node.in_service() || !spread.is_excessive(node.usage.load)) {
      busy_since_[seat].erase(name);
      continue;
    }
    const Time since = busy_since_[seat].try_emplace(name, cell_.now()).first->second;
    if (cell_.now() - since >= (seat == Seat::gate ? kGatePatience : kHostPatience))
      relieve(node, seat, spread);
  }
}

void Balance::relieve(const Node& node, Seat seat, const LoadSpread& spread) {
  std::vector<Customer*> seated;
  size_t asked = 0;
  for (const CustomerId id : node.customers) {
    Customer& customer = cell_.customers.at(id);
    const Process* holder = customer.seated(seat);
    asked += customer.relieves == node.name();
    if (holder && *holder == node.process() && !customer.move(seat)) seated.push_back(&customer);
  }
  std::ranges::stable_sort(seated, std::greater(), &Customer::load);

  int64_t load = node.usage.load;
  for (Customer* customer : std::span(seated).subspan(std::min<size_t>(1, seated.size()))) {
    if (asked >= kMostAtOnce || load <= spread.mean || customer->load() * kNegligiblePart < spread.mean)
      return;
    const bool free =
        customer->moves.empty() && customer->relieves.empty() && !is_pinned(*customer, seat, node);
    if (!free || !narrows(customer->load(), load - spread.lightest)) continue;
    customer->relieves = node.name();
    asked_.insert(customer->id);
    cell_.to_plan.insert(customer->id);
    load -= customer->load();
    ++asked;
  }
}

}  // namespace perch::controller
