#include "daemon/solos.h"

#include <algorithm>

#include <spdlog/spdlog.h>

namespace perch::daemon {

void Solos::want(std::set<CustomerId> customers) {
  const std::scoped_lock lock(mutex_);
  if (customers == wanted_) return;
  wanted_ = std::move(customers);
  if (!thread_.joinable()) thread_ = std::jthread(std::bind_front(&Solos::run, this));
  changed_.notify_one();
}

void Solos::run(const std::stop_token& stop) {
  Slots slots;
  for (std::set<CustomerId> wanted; !stop.stop_requested(); reconcile(slots, wanted)) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, stop, 1s, [&] { return wanted != wanted_; });
    wanted = wanted_;
  }
}

void Solos::reconcile(Slots& slots, const std::set<CustomerId>& wanted) const {
  for (Solo& solo : slots) {
    if (solo.child && (!wanted.contains(solo.customer) || solo.child->wait())) solo = {};
  }
  for (const CustomerId customer : wanted) {
    auto* const slot = std::ranges::find(slots, CustomerId{}, &Solo::customer);
    if (slot == slots.end() || std::ranges::count(slots, customer, &Solo::customer) != 0) continue;
    const auto port = host_port_ + 1 + (slot - slots.begin());
    auto child = Child::start({"/proc/self/exe",
                               {"host", "--config", config_file_, "--solo", std::to_string(raw(customer)),
                                "--solo-port", std::to_string(port)}});
    if (child) {
      *slot = {customer, *std::move(child)};
    } else {
      spdlog::error("event=solo_failed customer={} cause={:?}", raw(customer), child.error().message);
    }
  }
}

}  // namespace perch::daemon
