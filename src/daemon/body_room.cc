#include "daemon/body_room.h"

namespace perch::daemon {

bool BodyRoom::take(size_t client, size_t bytes) {
  const std::scoped_lock lock(mutex_);
  const size_t own = taken_.contains(client) ? taken_[client] : 0;
  if (own + bytes > bytes_for_each_ || taken_in_all_ + bytes > 2 * bytes_for_each_) return false;
  taken_[client] += bytes;
  taken_in_all_ += bytes;
  return true;
}

void BodyRoom::release(size_t client, size_t bytes) {
  const std::scoped_lock lock(mutex_);
  taken_in_all_ -= bytes;
  taken_[client] -= bytes;
  if (taken_[client] == 0) taken_.erase(client);
}

}  // namespace perch::daemon
