#include "daemon/throttle.h"

namespace perch::daemon {

bool Throttle::begin(size_t client, Time now) {
  const std::scoped_lock lock(mutex_);
  Client& own = clients_[client];
  if (now < own.throttled_until && own.in_progress >= kAtOnce) {
    own.throttled_until = now + kLasts;
    return false;
  }
  ++own.in_progress;
  return true;
}

void Throttle::end(size_t client, bool was_rate_limited, Time now) {
  const std::scoped_lock lock(mutex_);
  Client& own = clients_[client];
  --own.in_progress;
  if (was_rate_limited) own.throttled_until = now + kLasts;
  std::erase_if(clients_, [now](const auto& entry) {
    return entry.second.in_progress == 0 && now >= entry.second.throttled_until;
  });
}

}  // namespace perch::daemon
