#include "daemon/handshake_queue.h"

#include <algorithm>

#include <poll.h>

#include "runtime/system.h"

namespace perch::daemon {

using runtime::monotonic_now;

void HandshakeQueue::add(uint32_t address, runtime::Descriptor socket) {
  const std::scoped_lock lock(mutex_);
  auto own = std::ranges::find(addresses_, address, &Address::value);
  if (own == addresses_.end()) own = addresses_.insert(addresses_.end(), {address});
  own->sockets.push_back(std::move(socket));
  if (++waiting_ == 1) changed_.notify_one();
  if (waiting_ <= limits_.waiting) return;

  const auto most =
      std::ranges::max_element(addresses_, {}, [](const Address& each) { return each.sockets.size(); });
  most->sockets.pop_front();
  --waiting_;
  if (most->sockets.empty()) addresses_.erase(most);
}

std::optional<runtime::Descriptor> HandshakeQueue::take_turn(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const auto has_work = [this] { return waiting_ > 0 && running_ < limits_.at_once; };
  while (changed_.wait(lock, stop, has_work) && !stop.stop_requested()) {
    if (const Duration debt = affordable_at_ - monotonic_now(); debt > 0s) {
      changed_.wait_for(lock, stop, debt, [] { return false; });
    } else if (runtime::Descriptor socket = take_next(); !has_hung_up(socket.get())) {
      ++running_;
      return socket;
    }
  }
  return std::nullopt;
}

runtime::Descriptor HandshakeQueue::take_next() {
  addresses_.splice(addresses_.end(), addresses_, addresses_.begin());
  std::deque<runtime::Descriptor>& sockets = addresses_.back().sockets;
  runtime::Descriptor socket = std::move(sockets.back());
  sockets.pop_back();
  --waiting_;
  if (sockets.empty()) addresses_.pop_back();
  return socket;
}

void HandshakeQueue::end_turn() {
  const std::scoped_lock lock(mutex_);
  --running_;
  changed_.notify_one();
}

void HandshakeQueue::charge(Duration cpu_time) {
  const std::scoped_lock lock(mutex_);
  affordable_at_ =
      std::max(affordable_at_, monotonic_now() - limits_.burst) + cpu_time * 100 / limits_.percent_of_core;
}

bool has_hung_up(int socket) {
  pollfd wanted{socket, POLLRDHUP};
  return poll(&wanted, 1, 0) > 0;
}

}  // namespace perch::daemon
