#include "host/scheduler.h"

#include "ownership/timing.h"

namespace perch::host {
namespace {

constexpr Duration kCpuBurst = 100ms;
constexpr Duration kShortestSlice = 1us;  // so that queues take turns by a clock that stands still, too

}  // namespace

void Scheduler::add(CustomerId customer, Work work, bool is_border) {
  Account& account = accounts_[customer];
  if (work == Work::copy ? account.is_queued_to_copy : account.queued && *account.queued <= work) return;
  if (!account.queued && !account.is_queued_to_copy) account.is_border |= is_border;
  if (work == Work::copy) {
    account.is_queued_to_copy = true;
  } else {
    dequeue(customer, account);
    account.queued = work;
    if (account.hurried) return hurried_.push_back(customer);
  }
  Queue& queue = queue_of(account, work);
  queue.virtual_time = std::max(queue.virtual_time, virtual_time_);  // an idle queue saves up nothing
  queue.customers.push_back(customer);
}

bool Scheduler::has_unhurried() const {
  return std::ranges::any_of(queues_, [](const Queue& queue) { return !queue.customers.empty(); });
}

void Scheduler::dequeue(CustomerId customer, Account& account) {
  if (const auto work = std::exchange(account.queued, std::nullopt))
    std::erase(account.hurried ? hurried_ : queue_of(account, *work).customers, customer);
}

void Scheduler::hurry(CustomerId customer) {
  set_hurried(customer, accounts_[customer], true);
  add(customer);
}

void Scheduler::stop_hurrying(CustomerId customer) {
  const auto found = accounts_.find(customer);
  if (found != accounts_.end() && found->second.hurried) set_hurried(customer, found->second, false);
}

void Scheduler::set_hurried(CustomerId customer, Account& account, bool hurried) {
  const std::optional<Work> work = account.queued;
  dequeue(customer, account);
  account.hurried = hurried;
  if (work) add(customer, *work);
}

Scheduler::Queue& Scheduler::choose_queue() {
  Queue& queue = *std::ranges::min_element(
      queues_, {}, [](const Queue& each) { return std::pair(each.customers.empty(), each.virtual_time); });
  virtual_time_ = queue.virtual_time;
  return queue;
}

std::optional<CustomerId> Scheduler::next(Time now) {
  if (empty()) return std::nullopt;
  const bool hurries = !hurried_.empty() && (!has_unhurried() || lead_ < ownership::kLongestHandover);
  chosen_ = hurries ? nullptr : &choose_queue();
  std::deque<CustomerId>& queue = hurries ? hurried_ : chosen_->customers;
  auto chosen = std::ranges::find_if(queue, [&](CustomerId customer) {
    return hurries || now >= accounts_.at(customer).cpu.ready_at({.burst = kCpuBurst});
  });
  if (chosen == queue.end()) chosen = queue.begin();
  const CustomerId customer = *chosen;
  queue.erase(chosen);
  Account& account = accounts_.at(customer);
  is_turn_of_copy_ = chosen_ == &queue_of(account, Work::copy);
  if (is_turn_of_copy_) {
    account.is_queued_to_copy = false;
  } else {
    account.queued.reset();
  }
  return customer;
}

void Scheduler::charge(Time now, CustomerId customer, Duration used, uint8_t limit_percent) {
  if (chosen_ != nullptr) chosen_->virtual_time += std::max(used, kShortestSlice) / chosen_->weight;
  lead_ =
      has_unhurried() ? std::max(chosen_ == nullptr ? lead_ + used : lead_ - used, Duration{}) : Duration{};
  charge_out_of_turn(now, customer, used, limit_percent);
}

void Scheduler::charge_out_of_turn(Time now, CustomerId customer, Duration used, uint8_t limit_percent) {
  TokenBucket& cpu = accounts_[customer].cpu;
  cpu.charge(now, {uint64_t{limit_percent} * 10'000}, used / 1us);
  // Time that nobody else wanted is not held against it for long.
  cpu.paid_until = std::min(cpu.paid_until, now + kCpuBurst + 5ms);
}

void Scheduler::forget(CustomerId customer) {
  for (Queue& queue : queues_) std::erase(queue.customers, customer);
  std::erase(hurried_, customer);
  accounts_.erase(customer);
}

}  // namespace perch::host
