#include "runtime/fabric_port.h"

#include "runtime/queue_sorter.h"
#include "runtime/system.h"

namespace perch::runtime {

Result<std::unique_ptr<FabricPort>> FabricPort::open(std::unique_ptr<UdpSocket> socket) {
  auto unhurried = socket->open_sibling();
  if (!unhurried) return unhurried.error();
  if (!socket->sort_with(fabric_sorter())) return system_failure("cannot sort UDP datagrams");
  return std::make_unique<FabricPort>(std::move(socket), *std::move(unhurried));
}

FabricPort::FabricPort(std::unique_ptr<UdpSocket> hurried, std::unique_ptr<UdpSocket> unhurried)
    : hurried_{std::move(hurried)}, unhurried_{std::move(unhurried)} {
  hurried_.socket->time_arrivals();
  unhurried_.socket->time_arrivals();
}

// Both sides' stamps go by one offset, which changes only if the clock was set. Else the error of each
// measurement would put datagrams out of order.
Time FabricPort::compare_clocks() {
  constexpr Duration kLeastJump = 100us;
  const Duration before = monotonic_now().time_since_epoch();
  const Duration wall = read_clock(CLOCK_REALTIME);
  const Time now = monotonic_now();
  const Duration least = wall - now.time_since_epoch();
  const bool has_jumped = least > wall_clock_ahead_ + kLeastJump;
  if (has_jumped || wall - before < wall_clock_ahead_ - kLeastJump) wall_clock_ahead_ = least;
  has_wall_clock_jumped_ |= has_jumped;
  return now;
}

void FabricPort::refill(Side& side) {
  if (!side.is_empty()) return;
  const Time asked_at = monotonic_now();
  side.batch = side.socket->receive();
  side.taken = 0;
  side.whole_until = side.socket->drained() ? asked_at : Time{};
  const Time now = compare_clocks();
  if (side.batch.empty()) return;
  side.read_at = std::min(now, Time(side.socket->received_at() - wall_clock_ahead_));
  side.whole_until = std::max(side.whole_until, side.read_at - side.socket->waited(side.batch.size() - 1));
}

std::span<const Datagram> FabricPort::receive() {
  has_wall_clock_jumped_ &= !drained();
  refill(unhurried_);
  refill(hurried_);
  read_at_ = monotonic_now();

  received_.clear();
  arrivals_.clear();
  // The side that is known for less long is taken whole, whatever the clock has done, so one always gets on.
  Side& shorter = hurried_.whole_until < unhurried_.whole_until ? hurried_ : unhurried_;
  Side& longer = &shorter == &hurried_ ? unhurried_ : hurried_;
  while (!shorter.is_empty() || longer.next_arrival() <= shorter.whole_until) {
    Side& side = longer.next_arrival() < shorter.next_arrival() ? longer : shorter;
    const Time arrival = side.next_arrival();
    Datagram datagram = side.batch[side.taken++];
    if (filter_ && filter_(datagram)) continue;
    datagram.traffic_class = &side == &unhurried_ ? kUnhurried : 0;
    received_.push_back(datagram);
    arrivals_.push_back(arrival);
  }
  return received_;
}

// The kernel's stamps are by the wall clock, and a lease is dated by this.
Duration FabricPort::surely_waited(const Datagram& datagram) const {
  return has_wall_clock_jumped_ ? Duration{} : waited(static_cast<size_t>(&datagram - received_.data()));
}

bool FabricPort::is_readable() const {
  return !drained() || socket().is_readable() || unhurried_.socket->is_readable();
}

uint64_t FabricPort::receive_drops() const {
  return socket().receive_drops() + unhurried_.socket->receive_drops();
}

uint64_t FabricPort::receive_overflows() const {
  return socket().receive_overflows() + unhurried_.socket->receive_overflows();
}

}  // namespace perch::runtime
