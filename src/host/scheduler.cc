#include "host/scheduler.h"

namespace perch::host {
namespace {

constexpr Duration kCpuBurst = 100ms;

}  // namespace

void Scheduler::add(CustomerId customer) {
  Account& account = accounts_[customer];
  if (std::exchange(account.queued, true)) return;
  account.hurried ? queue_.push_front(customer) : queue_.push_back(customer);
}

void Scheduler::hurry(CustomerId customer) {
  Account& account = accounts_[customer];
  if (account.queued) std::erase(queue_, customer);
  account.queued = false;
  account.hurried = true;
  add(customer);
}

std::optional<CustomerId> Scheduler::next(Time now) {
  if (queue_.empty()) return std::nullopt;
  auto chosen = std::ranges::find_if(queue_, [&](CustomerId customer) {
    const Account& account = accounts_.at(customer);
    return account.hurried || now >= account.cpu.ready_at({.burst = kCpuBurst});
  });
  if (chosen == queue_.end()) chosen = queue_.begin();
  const CustomerId customer = *chosen;
  queue_.erase(chosen);
  accounts_.at(customer).queued = false;
  return customer;
}

void Scheduler::charge(Time now, CustomerId customer, Duration used, uint8_t limit_percent) {
  TokenBucket& cpu = accounts_[customer].cpu;
  cpu.charge(now, {uint64_t{limit_percent} * 10'000}, used / 1us);
  // Time that nobody else wanted is not held against it for long.
  cpu.paid_until = std::min(cpu.paid_until, now + kCpuBurst + 5ms);
}

void Scheduler::on_idle(CustomerId customer) {
  if (const auto found = accounts_.find(customer); found != accounts_.end()) found->second.hurried = false;
}

void Scheduler::forget(CustomerId customer) {
  std::erase(queue_, customer);
  accounts_.erase(customer);
}

}  // namespace perch::host
