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

bool is_pinned(const Customer& customer, const Node& node) {
  return node.name() ==
         (node.record.role == Role::io ? customer.record.chosen_gate : customer.config().preferred_host);
}

int64_t mean_load_without(const std::string& rack, Role role, const Fleet& fleet) {
  int64_t total = 0;
  int64_t survivors = 0;
  for (const auto& [name, node] : fleet.nodes()) {
    if (node.record.role != role || !node.in_service()) continue;
    total += node.usage.load;
    survivors += node.rack() != rack ? 1 : 0;
  }
  return total / std::max<int64_t>(survivors, 1);
}

// The node serves the customer; or, with a rack, would once that were lost.
bool is_charged(const Customer& customer, const Node& node, const std::string& lost_rack) {
  return std::ranges::any_of(customer.charges, [&](const Charge& charge) {
    return charge.node == &node && (lost_rack.empty() ? charge.load != 0 : charge.primarys_rack == lost_rack);
  });
}

}  // namespace

bool evens_load(const Customer& customer, const Node& from, const Node& to, const Node* primary) {
  const bool is_too_much = would_exceed_capacity(customer, from, primary);
  if (is_too_much != would_exceed_capacity(customer, to, primary)) return is_too_much;
  const auto load_of = [&](const Node& node) {
    return primary ? load_after_loss(node, *primary) : node.usage.load;
  };
  const int64_t load = customer.load(from.record.role);
  return narrows(load, load_of(from) + load - load_of(to));
}

void Balance::tick(int64_t unix_s) {
  relieve_full_gates();
  if (cell_.now() < review_at_) return;
  review_at_ = cell_.now() + kReviewInterval;
  peak_.tick(cell_, unix_s);
  withdraw_requests();
  review(Seat::gate);
  review_border_hosts();
  if (hosts_are_copying()) {
    busy_since_.erase(Seat::owner);
  } else {
    review(Seat::owner);
  }
}

// These wait for no review, and for no patience. Only a gate's own word will do: after a sudden rise the
// first to send its figures looks the busiest, and its customers would go to the one that truly is.
void Balance::relieve_full_gates() {
  for (const auto& [name, node] : std::as_const(cell_.fleet).nodes()) {
    if (node.record.role != Role::io || !node.in_service() || !(node.has_standing_queue || node.overloaded))
      continue;
    const LoadSpread spread = LoadSpread::of(Seat::gate, cell_.fleet);
    if (spread.is_excessive(node.usage.load)) relieve(node, {"", node.usage.load, spread.mean}, spread);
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
    if (customer && (!customer->moves.empty() || customer->next_standby)) return false;
    if (customer) customer->relieves.clear();
    return true;
  });
}

void Balance::review(Seat seat) {
  const LoadSpread spread = LoadSpread::of(seat, cell_.fleet);
  const Time now = cell_.now();
  auto before = std::exchange(busy_since_[seat], {});
  for (const auto& [name, node] : cell_.fleet.nodes()) {
    if (node.record.role != role_for(seat) || !node.in_service()) continue;
    for (const Strain& strain : strains_of(node, spread)) {
      const std::pair key(name, strain.lost_rack);
      const Time since = busy_since_[seat][key] = before.try_emplace(key, now).first->second;
      if (now - since >= (seat == Seat::gate ? kGatePatience : kHostPatience)) relieve(node, strain, spread);
    }
  }
}

std::vector<Balance::Strain> Balance::strains_of(const Node& node, const LoadSpread& spread) const {
  std::vector<Strain> strains;
  const int64_t own = node.usage.load;
  const int64_t bearable = own - excess_after_worst_loss(node);
  const int64_t goal = spread.is_excessive(own) ? std::min(spread.mean, bearable) : bearable;
  if (goal < own) strains.push_back({"", own, goal});
  for (const auto& [rack, inherited] : node.usage.inherited) {
    const int64_t load = own + inherited;
    const int64_t limit = node.capacity_pps != 0 ? node.capacity_pps : load;
    if (!spread.is_excessive(load) && load <= limit) continue;
    // It does no harm to carry after a loss what some node carries all the time.
    const LoadSpread after{
        .mean = std::max(mean_load_without(rack, node.record.role, cell_.fleet), spread.heaviest)};
    const int64_t goal_after = after.is_excessive(load) ? std::min(after.mean, limit) : limit;
    if (goal_after < load) strains.push_back({rack, load, goal_after});
  }
  return strains;
}

void Balance::relieve(const Node& node, const Strain& strain, const LoadSpread& spread) {
  const auto load_of = [&](const Customer* customer) { return customer->load(node.record.role); };
  std::vector<Customer*> charged;
  size_t asked = 0;
  for (const CustomerId id : node.customers) {
    Customer& customer = cell_.customers.at(id);
    asked += customer.relieves == node.name() && !customer.moves.empty() ? 1 : 0;
    if (is_charged(customer, node, strain.lost_rack)) charged.push_back(&customer);
  }
  std::ranges::stable_sort(charged, std::greater(), load_of);

  const bool is_own = strain.lost_rack.empty();
  const bool is_over_capacity = excess_after_worst_loss(node) > 0;
  int64_t load = strain.load;
  for (Customer* customer : std::span(charged).subspan(is_own && !charged.empty() ? 1 : 0)) {
    const int64_t moved = load_of(customer);
    if (asked >= kMostAtOnce || load <= strain.goal) return;
    const bool is_worth_it = moved * kNegligiblePart >= spread.mean && narrows(moved, load - spread.lightest);
    const bool is_free = customer->moves.empty() && customer->relieves.empty() && !is_pinned(*customer, node);
    if (!is_free || !(is_worth_it || is_over_capacity)) continue;
    ask(*customer, node);
    load -= moved;
    ++asked;
  }
}

void Balance::ask(Customer& customer, const Node& node) {
  customer.relieves = node.name();
  asked_.insert(customer.id);
  cell_.to_plan.insert(customer.id);
}

// A burst of routes passes by itself, but memory that is used stays so.
void Balance::review_border_hosts() {
  const BorderHosts hosts(cell_.fleet);
  const Time now = cell_.now();
  auto before = std::exchange(border_short_of_cpu_since_, {});
  for (const auto& [name, node] : std::as_const(cell_.fleet).nodes()) {
    BorderHosts::Excess excess = node.in_service() ? hosts.excess_of(node) : BorderHosts::Excess{};
    if (excess.cpu_us_per_s > 0) {
      const Time since = border_short_of_cpu_since_[name] = before.try_emplace(name, now).first->second;
      if (now - since < kHostPatience) excess.cpu_us_per_s = 0;
    }
    if (excess != BorderHosts::Excess{}) clear_for_border(node, excess);
  }
}

// Those that free most go first, so that few need move.
void Balance::clear_for_border(const Node& host, BorderHosts::Excess excess) {
  std::vector<std::pair<int64_t, Customer*>> candidates;
  size_t asked = 0;
  for (const CustomerId id : host.customers) {
    Customer& customer = cell_.customers.at(id);
    asked += customer.relieves == host.name() ? 1 : 0;
    if (customer.is_border() || !customer.moves.empty() || !customer.relieves.empty() ||
        is_pinned(customer, host))
      continue;
    const Charge& charge = *std::ranges::find(customer.charges, &host, &Charge::node);
    if (host.record.role == Role::io) {
      candidates.emplace_back(charge.load != 0, &customer);
    } else if (!charge.leaving) {
      candidates.emplace_back(excess.bytes > 0 ? charge.memory : charge.cpu_us_per_s, &customer);
    }
  }
  std::ranges::stable_sort(candidates, std::greater(), [](const auto& each) { return each.first; });
  int64_t left = excess.bytes > 0 ? excess.bytes : excess.cpu_us_per_s;
  for (const auto& [freed, customer] : candidates) {
    if (asked++ >= kMostAtOnce || left <= 0 || freed == 0) return;
    ask(*customer, host);
    left -= freed;
  }
}

}  // namespace perch::controller
