#include "daemon/handshake_queue.h"

#include <algorithm>

#include <poll.h>

#include "runtime/system.h"

namespace perch::daemon {

using runtime::monotonic_now;

namespace {

// A handshake and its request are charged after their turn, so many together can run up seconds of debt.
constexpr Duration kMaxSharedDebt = 100ms;

}  // namespace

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
    const Time now = monotonic_now();
    const auto next = std::ranges::min_element(
        addresses_, {}, [&](const Address& each) { return std::max(affordable_at(each), now); });
    if (const Duration debt = affordable_at(*next) - now; debt > 0s) {
      // No longer, since an address without a debt may come.
      changed_.wait_for(lock, stop, std::min(debt, kMaxSharedDebt), [] { return false; });
    } else if (runtime::Descriptor socket = take_from(next); !has_hung_up(socket.get())) {
      ++running_;
      return socket;
    }
  }
  return std::nullopt;
}

Time HandshakeQueue::affordable_at(const Address& address) const {
  const auto own = own_affordable_at_.find(address.value);
  return own == own_affordable_at_.end() ? affordable_at_ : std::max(affordable_at_, own->second);
}

runtime::Descriptor HandshakeQueue::take_from(std::list<Address>::iterator address) {
  addresses_.splice(addresses_.end(), addresses_, address);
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

void HandshakeQueue::charge(uint32_t address, Duration cpu_time) {
  const std::scoped_lock lock(mutex_);
  const Time now = monotonic_now();
  const Time earliest = now - limits_.burst;
  const Duration price = cpu_time * 100 / limits_.percent_of_core;
  affordable_at_ = std::min(std::max(affordable_at_, earliest) + price, now + kMaxSharedDebt);
  std::erase_if(own_affordable_at_, [&](const auto& entry) { return entry.second < earliest; });
  own_affordable_at_.try_emplace(address, earliest).first->second += price;
}

bool has_hung_up(int socket) {
  pollfd wanted{socket, POLLRDHUP};
  return poll(&wanted, 1, 0) > 0;
}

}  // namespace perch::daemon
