#include "daemon/client_slots.h"

#include "base/time.h"

namespace perch::daemon {
namespace {

constexpr Duration kGiveUpCheck = 100ms;

}  // namespace

bool ClientSlots::take(size_t client, const std::function<bool()>& give_up) {
  std::unique_lock lock(mutex_);
  Client& own = clients_[client];
  ++own.waiting;
  while (own.taken >= for_each_ && !give_up()) own.released.wait_for(lock, kGiveUpCheck);
  --own.waiting;
  if (own.taken >= for_each_) return false;
  ++own.taken;
  return true;
}

void ClientSlots::release(size_t client) {
  const std::scoped_lock lock(mutex_);
  Client& own = clients_[client];
  --own.taken;
  own.released.notify_one();
  if (own.taken == 0 && own.waiting == 0) clients_.erase(client);
}

}  // namespace perch::daemon
