#include "host/scheduler.h"

#include "ownership/timing.h"

namespace perch::host {
namespace {

constexpr Duration kCpuBurst = 100ms;

}  // namespace

void Scheduler::add(CustomerId customer) {
  Account& account = accounts_[customer];
  if (std::exchange(account.queued, true)) return;
  (account.hurried ? hurried_ : queue_).push_back(customer);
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
  const bool was_hurried = std::exchange(account.hurried, hurried);
  if (!std::exchange(account.queued, false)) return;
  std::erase(was_hurried ? hurried_ : queue_, customer);
  add(customer);
}

std::optional<CustomerId> Scheduler::next(Time now) {
  if (empty()) return std::nullopt;
  chose_hurried_ = !hurried_.empty() && (queue_.empty() || lead_ < ownership::kLongestHandover);
  std::deque<CustomerId>& queue = chose_hurried_ ? hurried_ : queue_;
  auto chosen = std::ranges::find_if(queue, [&](CustomerId customer) {
    return chose_hurried_ || now >= accounts_.at(customer).cpu.ready_at({.burst = kCpuBurst});
  });
  if (chosen == queue.end()) chosen = queue.begin();
  const CustomerId customer = *chosen;
  queue.erase(chosen);
  accounts_.at(customer).queued = false;
  return customer;
}

void Scheduler::charge(Time now, CustomerId customer, Duration used, uint8_t limit_percent) {
  lead_ = queue_.empty() ? Duration{} : std::max(chose_hurried_ ? lead_ + used : lead_ - used, Duration{});
  TokenBucket& cpu = accounts_[customer].cpu;
  cpu.charge(now, {uint64_t{limit_percent} * 10'000}, used / 1us);
  // Time that nobody else wanted is not held against it for long.
  cpu.paid_until = std::min(cpu.paid_until, now + kCpuBurst + 5ms);
}

void Scheduler::forget(CustomerId customer) {
  std::erase(queue_, customer);
  std::erase(hurried_, customer);
  accounts_.erase(customer);
}

}  // namespace perch::host
