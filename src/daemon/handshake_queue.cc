#include "daemon/handshake_queue.h"

#include "runtime/system.h"

namespace perch::daemon {
namespace {

using runtime::monotonic_now;

constexpr Duration kGiveUpCheck = 100ms;

}  // namespace

bool HandshakeQueue::enter(uint32_t address, const std::function<bool()>& give_up) {
  std::condition_variable woken;
  std::unique_lock lock(mutex_);
  auto own = std::ranges::find(addresses_, address, &Address::value);
  if (own == addresses_.end()) own = addresses_.insert(addresses_.end(), {address});
  const auto place = own->waiters.insert(own->waiters.begin(), &woken);

  bool entered = false;
  while (!give_up()) {
    const Time now = monotonic_now();
    const bool is_next =
        own == addresses_.begin() && place == own->waiters.begin() && running_ < limits_.at_once;
    entered = is_next && now >= affordable_at_;
    if (entered) break;
    woken.wait_for(lock, is_next ? std::min(affordable_at_ - now, kGiveUpCheck) : kGiveUpCheck);
  }

  own->waiters.erase(place);
  if (entered) {
    ++running_;
    addresses_.splice(addresses_.end(), addresses_, own);
  }
  if (own->waiters.empty()) addresses_.erase(own);
  wake_next();
  return entered;
}

void HandshakeQueue::leave() {
  const std::scoped_lock lock(mutex_);
  --running_;
  wake_next();
}

void HandshakeQueue::charge(Duration cpu_time) {
  const std::scoped_lock lock(mutex_);
  affordable_at_ =
      std::max(affordable_at_, monotonic_now() - limits_.burst) + cpu_time * 100 / limits_.percent_of_core;
}

size_t HandshakeQueue::waiting() const {
  const std::scoped_lock lock(mutex_);
  size_t count = 0;
  for (const Address& address : addresses_) count += address.waiters.size();
  return count;
}

void HandshakeQueue::wake_next() {
  if (!addresses_.empty()) addresses_.front().waiters.front()->notify_one();
}

}  // namespace perch::daemon
